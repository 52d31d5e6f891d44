//! Fills the feed of a topic with the events that its object broadcasts.
//!
//! The feed's answer is the last second of events. So listeners share its encoding, its differences
//! and its beats as any watchers do, and one that is slower than that only misses events.

use std::collections::VecDeque;
use std::collections::hash_map::Entry;
use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use foldhash::HashMap;
use parking_lot::Mutex;
use roost_core::ids::{ObjectKey, ShardId, Term};
use roost_core::io::{Broadcast, LISTENING_LASTS, Watch};
use roost_core::request::Operation;
use roost_core::wire::broadcast::LastBatch;
use roost_sdk::runtime::DeployNumber;
use tokio::sync::mpsc::{self, Sender};
use tokio::task::coop::unconstrained;
use tokio::time::{Instant, sleep};

use super::feed::Feed;
use super::gateway::{self, Gateway};
use crate::clock;

/// Events are missed for up to this long once a new owner has followed one that died.
const RENEW_AFTER: Duration = Duration::from_millis(1500);
const WAITING_BATCHES: usize = 256;
const LOOK_FOR_DEPLOY_EVERY: Duration = Duration::from_millis(10);

/// Events before the latest batch are kept within both.
const KEPT_FOR: Duration = Duration::from_secs(1);
const KEPT_BYTES: usize = 32 << 10;

/// The tasks of each topic that is listened to here: one for each deploy under which listeners came.
#[derive(Default)]
pub struct Topics(Mutex<HashMap<TopicName, Vec<Sender<Broadcast>>>>);

type TopicName = (ObjectKey, String);

impl Topics {
    pub fn deliver(&self, mut batch: Broadcast) {
        let name = (batch.object.clone(), std::mem::take(&mut batch.topic));
        for task in self.0.lock().get(&name).into_iter().flatten() {
            _ = task.try_send(batch.clone());
        }
    }
}

/// Returns the task, which runs for as long as the feed has watchers. It passes on no event from the
/// code of a deploy before `since`.
pub fn listen(
    node: impl Gateway,
    feed: Arc<Feed>,
    since: DeployNumber,
) -> impl Future<Output = ()> {
    let name = (feed.watch.object.clone(), feed.watch.call.method.clone());
    let (sender, batches) = mpsc::channel(WAITING_BATCHES);
    feed.watches.topics.0.lock().entry(name.clone()).or_default().push(sender);
    async move {
        tokio::select! {
            () = feed.ended.notified() => {}
            never = relay(&node, &feed, since, batches) => match never {},
        }
        if let Entry::Occupied(mut tasks) = feed.watches.topics.0.lock().entry(name) {
            tasks.get_mut().retain(|task| !task.is_closed());
            if tasks.get().is_empty() {
                tasks.remove();
            }
        }
    }
}

async fn relay(
    node: &impl Gateway,
    feed: &Arc<Feed>,
    since: DeployNumber,
    mut batches: mpsc::Receiver<Broadcast>,
) -> Infallible {
    let renew_after = async |served, pause| {
        feed.newcomers.pause(served, pause).await;
        let Watch { object, call, .. } = Watch::clone(&feed.watch);
        let (arrived, asked_at) = (feed.newcomers.arrived(), clock::instant());
        let response = node.call(gateway::renewal(object, Operation::Read(call))).await;
        (arrived, asked_at, response.answer.ok().and_then(|answer| answer.result.ok()))
    };
    let mut renewal = Box::pin(renew_after(0, Duration::ZERO));
    let (mut recent, mut admitted) = (RecentEvents::default(), 0);
    let mut overtaken: Option<OvertakenBatch> = None;
    loop {
        tokio::select! {
            biased;
            // A renewal's answer follows the batches that left before it, and must not pass them here.
            Some(batch) = unconstrained(batches.recv()) => {
                // That deploy may have taken a listener's right away.
                while node.latest_deploy() < batch.deploy {
                    sleep(LOOK_FOR_DEPLOY_EVERY).await;
                }
                if batch.events.is_empty() {
                    renewal.set(renew_after(0, Duration::ZERO));
                } else if batch.deploy >= since && recent.add(Instant::now(), batch) {
                    feed.show(Ok(recent.to_json()));
                    if let Some(it) = overtaken.take_if(|it| !recent.lacks(it.last)) {
                        recent.on_renewal(Some(it.last), true);
                        admitted = it.arrived;
                        feed.newcomers.admit(admitted);
                    }
                }
            }
            (arrived, asked_at, answer) = &mut renewal => {
                if let Some(answer) = answer {
                    let (last, now) = (serde_json::from_slice(&answer).ok(), Instant::now());
                    let until = overtaken.map_or(now + KEPT_FOR, |it| it.until);
                    let may_wait = (1..arrived).contains(&admitted) && now < until;
                    overtaken = (last.filter(|&last| may_wait && recent.lacks(last)))
                        .map(|last| OvertakenBatch { last, arrived, until });
                    if overtaken.is_none() {
                        recent.on_renewal(last, admitted < arrived);
                        admitted = arrived;
                    }
                    feed.show(Ok(recent.to_json()));
                    feed.prove_until(asked_at + LISTENING_LASTS);
                    feed.newcomers.admit(admitted);
                }
                let left = overtaken.and_then(|it| it.until.checked_duration_since(Instant::now()));
                renewal.set(renew_after(arrived, left.unwrap_or(RENEW_AFTER)));
            }
        }
    }
}

/// A renewal's answer has passed it. Newcomers wait for it, since it must be dropped once they start,
/// and the older listeners would then miss it.
#[derive(Clone, Copy)]
struct OvertakenBatch {
    last: LastBatch,
    /// How many had come when that answer was asked for.
    arrived: u64,
    until: Instant,
}

struct RecentEvents {
    stream: u32,
    /// How many there have been.
    count: u64,
    /// Each with when it came.
    events: VecDeque<(Instant, Bytes)>,
    bytes: usize,
    /// The last batch from each shard that has owned the object.
    last_batches: HashMap<ShardId, (Term, u64)>,
    /// Until the next renewal, the shard that has just let new listeners start. They may have heard
    /// what an earlier owner sent.
    only_from: Option<ShardId>,
}

impl Default for RecentEvents {
    fn default() -> Self {
        let (events, last_batches) = Default::default();
        Self {
            stream: fastrand::u32(1..),
            count: 0,
            events,
            bytes: 0,
            last_batches,
            only_from: None,
        }
    }
}

impl RecentEvents {
    /// A new listener may have heard at another node any batch that was sent before it came. So those
    /// that the owner's answer has overtaken are dropped.
    fn on_renewal(&mut self, last: Option<LastBatch>, has_newcomers: bool) {
        self.only_from = last.filter(|_| has_newcomers).map(|it| it.leader.0);
        if let Some(LastBatch { leader: (shard, term), number, .. }) = last {
            let known = self.last_batches.entry(shard).or_default();
            *known = (term, if has_newcomers { number } else { 0 }).max(*known);
        }
    }

    fn lacks(&self, LastBatch { leader: (shard, term), yours, .. }: LastBatch) -> bool {
        yours > 0 && self.last_batches.get(&shard) < Some(&(term, yours))
    }

    /// Returns false for a batch that is a repeat, or has been overtaken.
    fn add(&mut self, now: Instant, batch: Broadcast) -> bool {
        let Broadcast { leader: (shard, term), number, events, .. } = batch;
        if self.only_from.is_some_and(|it| it != shard)
            || self.last_batches.get(&shard) >= Some(&(term, number))
        {
            return false;
        }
        self.last_batches.insert(shard, (term, number));
        while let Some((_, old)) =
            self.events.pop_front_if(|(at, _)| self.bytes > KEPT_BYTES || now - *at > KEPT_FOR)
        {
            self.bytes -= old.len() + 1;
        }
        self.count += events.len() as u64;
        self.bytes += events.iter().map(|json| json.len() + 1).sum::<usize>();
        self.events.extend(events.into_iter().map(|json| (now, json)));
        true
    }

    /// As [`roost_sdk::Events`].
    fn to_json(&self) -> Bytes {
        let Self { stream, count, .. } = self;
        let head = format!(r#"{{"stream":{stream},"next":{count},"events":["#);
        let events = Vec::from_iter(self.events.iter().map(|(_, json)| &json[..])).join(&b',');
        [head.as_bytes(), &events, b"]}"].concat().into()
    }
}

#[cfg(test)]
mod tests {
    use futures_util::FutureExt;
    use roost_core::request::{Answer, Request, Response};
    use roost_sdk::Events;
    use roost_sdk::runtime::{Call, Caller};
    use serde_json::Value;

    use super::*;
    use crate::front::watch::{News, Watcher, Watches};
    use crate::hub::client_threads::ClientThreads;

    /// It has loaded this deploy, and every renewal through it has this result.
    #[derive(Clone, Default)]
    struct NodeAt(Arc<Mutex<DeployNumber>>, Arc<Mutex<Bytes>>);

    impl Gateway for NodeAt {
        async fn call(&self, _: Request) -> Response {
            let answer =
                Ok(Answer { result: Ok(self.1.lock().clone()), version: Default::default() });
            Response {
                answer,
                failed_after_changes: false,
                owner: None,
                read_by: None,
                timing: Default::default(),
            }
        }

        fn latest_deploy(&self) -> DeployNumber {
            *self.0.lock()
        }

        fn is_stopping(&self) -> bool {
            false
        }
    }

    fn batch(shard: u32, number: u64, event: &str) -> Broadcast {
        Broadcast {
            object: ObjectKey::new("t", "room", "r").unwrap(),
            topic: String::new(),
            deploy: Default::default(),
            leader: (ShardId(shard), Term(1)),
            number,
            events: vec![event.to_owned().into()],
        }
    }

    fn shown(recent: &RecentEvents) -> Events<Value> {
        serde_json::from_slice(&recent.to_json()).unwrap()
    }

    fn gateway() -> (Arc<Watches>, NodeAt) {
        let watches = Watches::new(
            Arc::default(),
            Arc::default(),
            Arc::new(ClientThreads::start(0).unwrap()),
        );
        watches.pulse.pass_on(clock::instant() + Duration::from_hours(1));
        (Arc::new(watches), NodeAt::default())
    }

    async fn new_listener(watches: &Arc<Watches>, node: &NodeAt) -> Watcher {
        let call = Call { method: String::new(), args: "{}".into() };
        let topic = Watch { object: batch(0, 0, "").object, call, caller: Caller::Itself };
        let mut listener = Watcher::listening(watches, node, 0, topic, DeployNumber::NONE);
        listener.first().await;
        listener
    }

    fn last(shard: u32, number: u64) -> Option<LastBatch> {
        Some(LastBatch { leader: (ShardId(shard), Term(1)), number, yours: number })
    }

    #[tokio::test(start_paused = true)]
    async fn a_batch_that_a_newcomers_renewal_overtakes_reaches_only_the_older_listeners() {
        let (watches, node) = gateway();
        let mut older = new_listener(&watches, &node).await;
        *node.1.lock() = serde_json::to_vec(&last(0, 1)).unwrap().into();
        let (mut newcomer, ()) = tokio::join!(new_listener(&watches, &node), async {
            sleep(RENEW_AFTER / 2).await;
            watches.topics.deliver(batch(0, 1, "7"));
        });
        sleep(Duration::from_secs(1)).await;
        let Some(News::Update(update)) = older.catch_up() else { panic!("the batch was lost") };
        assert!(update.result().is_ok_and(|json| json.ends_with(b"[7]}")));
        assert!(!matches!(newcomer.catch_up(), Some(News::Update(_))));
    }

    #[tokio::test(start_paused = true)]
    async fn a_newcomer_starts_though_the_last_batch_never_comes() {
        let (watches, node) = gateway();
        let _older = new_listener(&watches, &node).await;
        *node.1.lock() = serde_json::to_vec(&last(0, 1)).unwrap().into();
        assert!(tokio::time::timeout(2 * RENEW_AFTER, new_listener(&watches, &node)).await.is_ok());
    }

    #[tokio::test(start_paused = true)]
    async fn a_batch_waits_for_the_deploy_that_made_it() {
        let (watches, node) = gateway();
        let mut listener = new_listener(&watches, &node).await;

        watches.topics.deliver(Broadcast { deploy: DeployNumber(1), ..batch(0, 1, "7") });
        sleep(Duration::from_secs(1)).await;
        assert!(listener.next().now_or_never().is_none());
        *node.0.lock() = DeployNumber(1);
        sleep(Duration::from_secs(1)).await;
        let Some(News::Update(update)) = listener.catch_up() else { panic!("the batch was lost") };
        assert!(update.result().is_ok_and(|json| json.ends_with(b"[7]}")));
    }

    #[test]
    fn a_repeated_or_overtaken_batch_is_dropped_even_after_a_move() {
        let (mut recent, now) = (RecentEvents::default(), Instant::now());
        for (shard, number) in [(0, 7), (0, 9), (0, 8), (1, 2), (0, 9)] {
            recent.add(now, batch(shard, number, &number.to_string()));
        }
        assert_eq!(shown(&recent).events, [7, 9, 2]);
    }

    #[test]
    fn a_new_listener_gets_no_late_batch_that_was_sent_before_it_came() {
        let (mut recent, now) = (RecentEvents::default(), Instant::now());
        recent.on_renewal(last(0, 4), false);
        assert!(recent.add(now, batch(0, 4, "4")));
        recent.on_renewal(last(1, 8), true);
        assert!(!recent.add(now, batch(0, 5, "5")) && !recent.add(now, batch(1, 8, "8")));
        assert!(recent.add(now, batch(1, 9, "9")));
        recent.on_renewal(last(0, 5), false);
        assert!(recent.add(now, batch(0, 6, "6")));
    }

    #[test]
    fn what_is_kept_is_bounded_by_size_and_by_age() {
        let (mut recent, now) = (RecentEvents::default(), Instant::now());
        (1..=1000).for_each(|nth| _ = recent.add(now, batch(0, nth, &format!("\"{nth:1000}\""))));
        assert!(recent.to_json().len() < KEPT_BYTES + 2000);
        recent.add(now + 2 * KEPT_FOR, batch(0, 1001, "1"));
        assert_eq!((shown(&recent).next, shown(&recent).events), (1001, vec![1.into()]));
    }
}
