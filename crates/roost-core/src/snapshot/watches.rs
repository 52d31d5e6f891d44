//! Watches. Each is answered anew from the node's copy whenever that reaches a new version.
//!
//! While there is no copy to use, as when the object has just moved, is confined to other sites or
//! is too large, a watch polls the owner. So it goes on for as long as reads do. When they fail
//! too it is *stalled*, which its clients are told, since silence would pass for no change.

use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;

use roost_raft::Shards;
use roost_types::collections::Map;
use roost_types::ids::Version;
use roost_types::request::{Answer, Problem, Response};
use roost_types::time::Instant;
use roost_types::{Context, PreparedTurn};

use super::subscriptions::Subscriptions;
use super::turns::{Asker, ServableState, SnapshotTicket, Turns, can_run};
use crate::io::{ClientId, Watch};
use crate::outbox::Outbox;
use crate::route::Router;

/// However many watches lose their copy at once, they must not flood the owner.
const MAX_POLLS: usize = 64;

/// An object that awaits its birth is polled only in case word of that is lost.
const POLL_UNBORN_EVERY: Duration = Duration::from_secs(5);

/// While polls are failing, a watch that has waited this long for its own is stalled as well.
const STALLED_AFTER: Duration = Duration::from_secs(5);

/// An overloaded owner refuses some polls and answers others. A watch that has had only refusals
/// for this long is as stale as a snapshot read may be.
const REFUSED_FOR: Duration = Duration::from_secs(2);

#[derive(Default)]
pub struct Watches {
    watchers: Map<ClientId, Watcher>,
    to_check: VecDeque<ClientId>,
    to_poll: VecDeque<ClientId>,
    /// The watcher behind each request that the router holds for us.
    polls: Map<ClientId, (ClientId, Watch)>,
    polls_started: u64,
}

struct Watcher {
    watch: Watch,
    sent: Option<Version>,
    /// In `to_check`. Changes that come meanwhile are merged.
    is_due: bool,
    /// Since when it has been in `to_poll` or `polls`.
    polling_since: Option<Instant>,
    /// Since when every poll has been refused for overload.
    refused_since: Option<Instant>,
    is_stalled: bool,
    /// It was polled when the object was known to be unborn, so it has nothing to learn until then.
    quiet_until: Instant,
}

impl Watcher {
    fn set_stalled(&mut self, out: &mut Outbox, client: ClientId, is_stalled: bool) {
        self.refused_since.take_if(|_| !is_stalled);
        if std::mem::replace(&mut self.is_stalled, is_stalled) != is_stalled {
            out.set_stalled(client, is_stalled);
        }
    }
}

impl Watches {
    pub fn add(&mut self, client: ClientId, watch: Watch) {
        let quiet_until = Instant::default();
        self.watchers.insert(
            client,
            Watcher {
                watch,
                sent: None,
                is_due: true,
                polling_since: None,
                refused_since: None,
                is_stalled: false,
                quiet_until,
            },
        );
        self.to_check.push_back(client);
    }

    pub fn remove(&mut self, client: ClientId) -> Option<Watch> {
        self.watchers.remove(&client).map(|watcher| watcher.watch)
    }

    pub fn recheck(&mut self, clients: &BTreeSet<ClientId>) {
        for &client in clients {
            let Some(watcher) = self.watchers.get_mut(&client) else { continue };
            if !std::mem::replace(&mut watcher.is_due, true) {
                self.to_check.push_back(client);
            }
        }
    }

    pub fn next_turn(
        &mut self,
        cx: &Context,
        out: &mut Outbox,
        subscriptions: &mut Subscriptions,
        turns: &mut Turns,
    ) -> Option<PreparedTurn<SnapshotTicket>> {
        while let Some(client) = self.to_check.pop_front() {
            let Some(watcher) = self.watchers.get_mut(&client) else { continue };
            watcher.is_due = false;
            let object = &watcher.watch.object;
            let subscription = subscriptions.get(object).expect("a watch keeps its subscription");
            if !subscription.awaits_birth {
                watcher.quiet_until = Instant::default();
            }
            let copy = subscription.live_copy(cx);
            if let Some(copy) = copy.filter(|copy| can_run(cx, &watcher.watch, copy.head.schema)) {
                if watcher.sent >= Some(copy.head.version) {
                    watcher.set_stalled(out, client, false);
                } else if !turns.is_running(object) {
                    let question = watcher.watch.clone();
                    return Some(turns.start(
                        cx,
                        Asker::Watcher(client),
                        question,
                        ServableState::from(copy),
                    ));
                }
                continue;
            }
            let can_wait = watcher.sent.is_some() && cx.now.instant < watcher.quiet_until;
            if !can_wait && watcher.polling_since.is_none() {
                watcher.polling_since = Some(cx.now.instant);
                if subscription.awaits_birth {
                    watcher.quiet_until = cx.now.instant + POLL_UNBORN_EVERY;
                }
                self.to_poll.push_back(client);
            }
        }
        None
    }

    /// Sends the answer if it is news to the client, which may have stopped watching meanwhile.
    pub fn on_answer(
        &mut self,
        out: &mut Outbox,
        client: ClientId,
        question: &Watch,
        answer: Answer,
    ) {
        if let Some(watcher) = self.watchers.get_mut(&client)
            && watcher.watch == *question
        {
            if watcher.sent < Some(answer.version) {
                watcher.sent = Some(answer.version);
                out.update(client, answer);
            }
            watcher.set_stalled(out, client, false);
        }
    }

    pub fn start_polls(
        &mut self,
        cx: &mut Context,
        out: &mut Outbox,
        shards: &Shards,
        router: &mut Router,
    ) {
        while self.polls.len() < MAX_POLLS
            && let Some(client) = self.to_poll.pop_front()
        {
            let Some(watcher) = self.watchers.get(&client) else { continue };
            let poll = ClientId::of_poll(self.polls_started);
            self.polls_started += 1;
            self.polls.insert(poll, (client, watcher.watch.clone()));
            let request = watcher.watch.clone().into_read(watcher.sent.unwrap_or_default());
            router.on_request(cx, out, shards, poll, request);
        }
    }

    pub fn on_polled(
        &mut self,
        cx: &Context,
        out: &mut Outbox,
        poll: ClientId,
        response: Response,
    ) {
        let (client, question) = self.polls.remove(&poll).expect("a poll gets one response");
        self.watchers.entry(client).and_modify(|watcher| watcher.polling_since = None);
        match response.answer {
            Ok(answer) => self.on_answer(out, client, &question, answer),
            Err((Problem::Overloaded, _)) => self.on_refused_poll(cx, out, client),
            Err(_) => self.on_failed_poll(cx, out, client),
        }
    }

    fn on_refused_poll(&mut self, cx: &Context, out: &mut Outbox, client: ClientId) {
        let (Some(watcher), now) = (self.watchers.get_mut(&client), cx.now.instant) else { return };
        if now - *watcher.refused_since.get_or_insert(now) >= REFUSED_FOR {
            self.on_failed_poll(cx, out, client);
        }
    }

    /// Failing polls are slow and few run at once, so most watches would be long in finding out.
    fn on_failed_poll(&mut self, cx: &Context, out: &mut Outbox, client: ClientId) {
        if let Some(watcher) = self.watchers.get_mut(&client) {
            watcher.set_stalled(out, client, true);
        }
        for &client in &self.to_poll {
            let Some(watcher) = self.watchers.get_mut(&client) else { continue };
            if watcher.polling_since.is_some_and(|since| cx.now.instant - since >= STALLED_AFTER) {
                watcher.set_stalled(out, client, true);
            }
        }
    }

    pub fn validate(&self) {
        let to_check: BTreeSet<_> = self.to_check.iter().collect();
        let polled = self.polls.values().map(|(client, _)| client);
        let polling: BTreeSet<_> = polled.chain(&self.to_poll).collect();
        for (client, watcher) in &self.watchers {
            assert!(!watcher.is_due || to_check.contains(client), "it is never checked again");
            assert!(watcher.polling_since.is_none() || polling.contains(client), "a poll was lost");
        }
    }

    pub fn has_work(&self) -> bool {
        !self.to_check.is_empty() || (!self.to_poll.is_empty() && self.polls.len() < MAX_POLLS)
    }
}
