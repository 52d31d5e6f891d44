//! A page of the ids of one class, in order, merged from every shard.
//!
//! An object that exists throughout is in its page however it moves. Whichever shard has it as the
//! reads begin still has it when it is read, or a pointer, which lasts far longer than a page takes.
//! Only a newborn leaves no pointer, so all shards are asked for those first.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use bytes::Bytes;
use futures_util::StreamExt;
use futures_util::future::{join_all, try_join_all};
use futures_util::stream::FuturesUnordered;
use roost_core::codec;
use roost_core::ids::{NodeId, ObjectKey, ShardId};
use roost_core::owner::backup::KeyPage;
use serde::{Deserialize, Serialize};
use tokio::sync::Semaphore;
use tokio::time::{sleep, timeout};

use super::catalog::{current_view, inspect};
use crate::control::Control;
use crate::reply::Problem;

pub const MAX_IDS: usize = 10_000;
/// A gateway answers within 5 s.
const PATIENCE: Duration = Duration::from_millis(4800);
/// Longer than a new link and a round trip take anywhere.
const ASK_AGAIN_AFTER: Duration = Duration::from_secs(2);
const PAUSE: Duration = Duration::from_millis(100);
/// The most keys that a shard looks at for one question.
const MAX_KEYS_PER_READ: usize = 2000;
/// After so many a page ends, even if it is short.
const MAX_ROUNDS: usize = 3;
/// So it does with this many objects on the move, each of which costs a call.
const MAX_UNSURE: usize = 256;
/// Of the pages that a node gathers, and of the questions that it answers. The rest wait.
const AT_ONCE: usize = 32;

static GATHERING: Semaphore = Semaphore::const_new(AT_ONCE);
/// Listings take one core of a node at most, whoever asks.
static READING: Semaphore = Semaphore::const_new(1);

#[derive(Serialize, Deserialize)]
pub struct IdQuery {
    pub tenant: String,
    pub class: String,
    pub prefix: String,
    pub after: Option<String>,
    pub limit: usize,
}

#[derive(Serialize, Deserialize)]
pub struct IdPage {
    pub ids: Vec<String>,
    /// The `after` of the next page, unless this is the last.
    pub next: Option<String>,
}

/// Its encoding is part of the wire's.
#[derive(Serialize, Deserialize)]
pub(super) enum Question {
    /// For every shard that the node leads.
    Departures { prefix: Bytes },
    /// Each shard comes with the key to go on after.
    Keys { prefix: Bytes, shards: Vec<(ShardId, Option<ObjectKey>)>, limit: usize },
    /// Only a node that has caught up with all its shards answers. From wire version 7 on.
    IsCurrent,
    /// Its answer is the tenant's secrets, as of that many changes or more. From wire version 9 on.
    Secrets { tenant: String, changes: u64 },
}

/// It lacks any shard that the node does not lead.
type Answer = Vec<(ShardId, KeyPage)>;

pub(crate) async fn page(node: &Control, query: IdQuery) -> Result<IdPage, Problem> {
    let IdQuery { tenant, class, prefix, after, limit } = query;
    if !(1..=MAX_IDS).contains(&limit) {
        return Err(Problem::new(422, "bad_arguments", format!("`limit` is from 1 to {MAX_IDS}")));
    }
    let after = after.map(|id| ObjectKey::new(&tenant, &class, &id)).transpose();
    let after = after.map_err(|why| Problem::new(422, "bad_id", why))?;
    let prefix = format!("{}{tenant}/{class}/{prefix}", char::from(ObjectKey::TAG)).into();
    let gathering = Gathering { node, prefix, after, limit };
    let gather = async {
        let _turn = GATHERING.acquire().await;
        loop {
            match gathering.attempt().await {
                Some((keys, next)) => return gathering.confirm(keys, next).await,
                None => sleep(PAUSE).await,
            }
        }
    };
    let silent = |_| Problem::new(503, "unavailable", "a listing needs an answer from every shard");
    timeout(PATIENCE, gather).await.map_err(silent)?
}

struct Gathering<'a> {
    node: &'a Control,
    prefix: Bytes,
    after: Option<ObjectKey>,
    limit: usize,
}

/// Each with whether it is known to exist.
type Found = BTreeMap<ObjectKey, bool>;

impl Gathering<'_> {
    /// With the page's end, unless it is the last. `None` if some shard's leader is silent or has changed.
    async fn attempt(&self) -> Option<(Found, Option<ObjectKey>)> {
        let mut found = Found::new();
        let leaders = self.find_leaders(&mut found).await?;
        let mut unread = BTreeMap::from_iter(leaders.keys().map(|&it| (it, self.after.clone())));
        let mut holding_back = Vec::from_iter(leaders.keys().copied());
        for _ in 0..MAX_ROUNDS {
            // Twice an even share, so that one round is enough for ids that are spread out.
            let limit = (2 * self.limit / holding_back.len().max(1) + 16).min(self.limit + 1);
            let mut by_node = BTreeMap::<_, Vec<_>>::new();
            for shard in holding_back {
                by_node.entry(leaders[&shard]).or_default().extend(unread.remove_entry(&shard));
            }
            let reads = by_node.into_iter().map(|(peer, shards)| self.read(peer, shards, limit));
            for (shard, page) in try_join_all(reads).await.ok()?.into_iter().flatten() {
                unread.extend(self.take(page, &mut found).map(|last| (shard, Some(last))));
            }
            let end = found.keys().nth(self.limit - 1);
            let is_early = |last: &Option<ObjectKey>| end.is_none() || last.as_ref() < end;
            holding_back = unread.iter().filter(|it| is_early(it.1)).map(|it| *it.0).collect();
        }
        let full = found.keys().nth(self.limit - 1).filter(|_| found.len() > self.limit).cloned();
        let mut unsure = found.iter().filter(|it| !it.1);
        let enough_unsure = unsure.nth(MAX_UNSURE - 1).map(|it| it.0.clone());
        let next = unread.into_values().flatten().chain(full).chain(enough_unsure).min();
        found.retain(|key, _| next.as_ref().is_none_or(|next| key <= next));
        Some((found, next))
    }

    /// Returns the last key that the page's shard has looked at, if it has more.
    fn take(&self, page: KeyPage, found: &mut Found) -> Option<ObjectKey> {
        found.extend(page.present.into_iter().map(|key| (key, true)));
        for key in page.moving.into_iter().filter(|key| Some(key) > self.after.as_ref()) {
            found.entry(key).or_default();
        }
        page.more_after
    }

    /// It waits for no node whose shards others have answered for.
    async fn find_leaders(&self, found: &mut Found) -> Option<BTreeMap<ShardId, NodeId>> {
        let question = || Question::Departures { prefix: self.prefix.clone() };
        let ask = |peer| async move { (peer, self.ask(peer, question()).await) };
        let mut answers = FuturesUnordered::from_iter(self.node.folder().config().nodes().map(ask));
        let mut leaders = BTreeMap::new();
        loop {
            let (peer, answer) = answers.next().await?;
            for (shard, page) in answer.into_iter().flatten() {
                leaders.insert(shard, peer);
                self.take(page, found);
            }
            let config = self.node.folder().config();
            if config.map.shard_ids().all(|it| leaders.contains_key(&it) || !config.is_in_use(it)) {
                return Some(leaders);
            }
        }
    }

    async fn read(
        &self,
        peer: NodeId,
        shards: Vec<(ShardId, Option<ObjectKey>)>,
        limit: usize,
    ) -> Result<Answer, ()> {
        let (count, prefix) = (shards.len(), self.prefix.clone());
        let answer = self.ask(peer, Question::Keys { prefix, shards, limit }).await;
        answer.filter(|answer| answer.len() == count).ok_or(())
    }

    async fn ask(&self, peer: NodeId, question: Question) -> Option<Answer> {
        if peer == self.node.me() {
            return codec::decode(&answer(self.node, question).await?).ok();
        }
        let net = &self.node.net;
        let asked = net.errands.ask(net, peer, codec::encode(&question));
        codec::decode(&timeout(ASK_AGAIN_AFTER, asked).await.ok()?).ok()
    }

    /// Asks the objects that were only seen on the move whether they exist.
    async fn confirm(&self, found: Found, next: Option<ObjectKey>) -> Result<IdPage, Problem> {
        let unsure = Vec::from_iter(found.iter().filter(|it| !it.1).map(|it| it.0.clone()));
        let check = |key: ObjectKey| async move {
            Ok::<_, Problem>((!inspect(self.node, key.clone()).await?.exists).then_some(key))
        };
        let gone = try_join_all(unsure.into_iter().map(check)).await?;
        let gone = BTreeSet::from_iter(gone.into_iter().flatten());
        let ids = found.keys().filter(|key| !gone.contains(key)).map(|key| key.id().into());
        Ok(IdPage { ids: ids.collect(), next: next.map(|key| key.id().into()) })
    }
}

/// Whether the node answers, and has caught up with all its shards.
pub(crate) async fn is_current(node: &Control, peer: NodeId) -> bool {
    if peer == node.me() {
        return is_healthy(node);
    }
    let net = &node.net;
    let asked = net.errands.ask(net, peer, codec::encode(&Question::IsCurrent));
    timeout(ASK_AGAIN_AFTER, asked).await.is_ok()
}

fn is_healthy(node: &Control) -> bool {
    node.with_node(|core| core.shards().healthy(core.context()))
}

pub(super) async fn answer_peers(node: Control) {
    let (node, net) = (&node, &node.net);
    let serve = || async move {
        loop {
            let asked = net.errands.next_question().await;
            if let Ok(question) = codec::decode(&asked.body)
                && let Some(answer) = answer(node, question).await
            {
                asked.answer(net, answer);
            }
        }
    };
    join_all(std::iter::repeat_with(serve).take(AT_ONCE)).await;
}

async fn answer(node: &Control, question: Question) -> Option<Bytes> {
    let (prefix, shards, limit) = match question {
        Question::IsCurrent => return is_healthy(node).then(|| codec::encode(&Answer::new())),
        Question::Secrets { tenant, changes } => {
            return super::secrets::answer_neighbour(node, &tenant, changes);
        }
        Question::Keys { prefix, shards, limit } => (prefix, shards, Some(limit)),
        Question::Departures { prefix } => {
            let led = node.with_node(|core| {
                let led = core.shards().readable().filter(|&shard| core.shards().leads(shard));
                led.map(|shard| (shard, None)).collect()
            });
            (prefix, led, None)
        }
    };
    let read = |(shard, after): (ShardId, Option<ObjectKey>)| {
        let prefix = prefix.clone();
        async move {
            let view = current_view(node, shard).await?;
            let turn = READING.acquire().await;
            let read = move || {
                let _turn = turn;
                match limit.map(|limit| limit.min(MAX_KEYS_PER_READ)) {
                    Some(limit) => KeyPage::read(&view, &prefix, after.as_ref(), limit),
                    None => KeyPage::of_departures(&view, &prefix),
                }
            };
            Some((shard, tokio::task::spawn_blocking(read).await.ok()?))
        }
    };
    let pages = join_all(shards.into_iter().map(read)).await;
    Some(codec::encode(&Answer::from_iter(pages.into_iter().flatten())))
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The golden messages see only the frames that carry these.
    #[test]
    fn questions_and_answers_keep_their_encoding() {
        let (prefix, key) = (Bytes::from("p"), ObjectKey::new("t", "c", "i").unwrap());
        let keys =
            Question::Keys { prefix: prefix.clone(), shards: vec![(ShardId(7), None)], limit: 9 };
        let page = KeyPage { present: vec![key], ..KeyPage::default() };
        let all = (Question::Departures { prefix }, keys, Answer::from([(ShardId(7), page)]));
        assert_eq!(
            codec::encode(&all),
            &b"\0\x01p\x01\x01p\x01\x07\0\x09\x01\x07\x01\x06ot/c/i\0\0"[..]
        );
        let secrets = Question::Secrets { tenant: "t".into(), changes: 2 };
        assert_eq!(codec::encode(&secrets), &b"\x03\x01t\x02"[..]);
    }
}
