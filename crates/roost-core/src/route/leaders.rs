//! Who leads each shard, as far as this node has heard, and the search for leaders that are lost.
//!
//! A search costs a few messages for each shard, however many requests wait for it. Those who are
//! asked remember the question, so the winner of an election answers the moment that it leads.
//!
//! Searches for dead shards never end, so no budget that they share may keep a search from the shard's
//! likely members. Only the questions to further nodes have one, in which the searches take turns.
//!
//! A leader that dies with its connections open is replaced before a link can tell it from a slow
//! one. So a late answer starts an *inquiry*: the same question, for which no request waits.
//!
//! A confinement can put a shard's members anywhere. So a leader that no search would think of
//! *announces* itself to those who would be asked, and they pass the questions on.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use roost_raft::Shards;
use roost_types::Context;
use roost_types::cluster::{ClusterMap, MEMBERS, ShardInfo};
use roost_types::collections::Map;
use roost_types::ids::{NodeId, ShardId};
use roost_types::time::{Instant, backoff};
use roost_types::token_bucket::TokenBucket;
use roost_types::wire::envelope::LeaderLookup;

/// A question is repeated only in case it was lost, so the gap grows, to four times this.
const FIRST_ASK_GAP: Duration = Duration::from_millis(400);
/// How long a search outlives the last message or request that needed it.
const SEARCH_LINGERS: Duration = Duration::from_secs(2);
const QUESTION_LASTS: Duration = Duration::from_secs(3);
/// An inquiry is not repeated sooner. Its question then still outlasts a failover.
const INQUIRY_GAP: Duration = Duration::from_secs(2);
/// Repair picks members beyond the nearest, so each round of a search asks more, up to this many.
const MAX_ASKED: usize = 16;
/// Later rounds spend this many of those on all the other sites in turn.
const ASKED_FURTHER: usize = MAX_ASKED / 2;
/// How often a node looks for shards to announce, and how often it announces each.
const REVIEW_GAP: Duration = Duration::from_millis(100);
const ANNOUNCEMENT_GAP: Duration = Duration::from_secs(2);
/// A shard that has had no leader for this long is most likely not in an election.
const LONG_LOST: Duration = Duration::from_secs(2);
/// Each budget allows five rounds a second, after a burst that covers a few lost sites.
const ROUND_COST: Duration = Duration::from_millis(200);
const BURST_ROUNDS: u32 = 48;

#[derive(Default)]
pub(super) struct Leaders {
    heard: Map<ShardId, NodeId>,
    searches: BTreeMap<ShardId, Search>,
    /// For asking all of a shard's likely members where that is probably useless or harmful.
    doubtful_rounds: TokenBucket,
    /// For asking beyond them.
    wider_rounds: TokenBucket,
    /// Limits how often it asks about every lost shard at once, when a partition may have healed.
    bulk_rounds: TokenBucket,
    /// When each was made, until another leader is heard of.
    inquiries: Map<ShardId, Instant>,
    /// A separate budget, so that the many late answers of an overload cannot starve searches.
    inquiry_rounds: TokenBucket,
    /// Others' searches, for shards that this node may come to lead.
    questions: BTreeMap<ShardId, Question>,
    /// The shards that this node has lately announced, and when.
    announced: Map<ShardId, Instant>,
    review_at: Instant,
}

struct Search {
    began: Instant,
    likely: Rounds,
    wider: Rounds,
    wanted_until: Instant,
}

#[derive(Clone, Copy)]
struct Rounds {
    count: usize,
    next_at: Instant,
}

impl Rounds {
    fn after_one_more(self, now: Instant) -> Self {
        let gap = backoff(FIRST_ASK_GAP, self.count as u32, 4 * FIRST_ASK_GAP);
        Self { count: self.count + 1, next_at: now + gap }
    }
}

#[derive(Default)]
struct Question {
    askers: BTreeSet<NodeId>,
    until: Instant,
}

impl Leaders {
    /// Those who may lead the shard, likeliest first.
    pub fn guesses(
        &self,
        cx: &Context,
        shards: &Shards,
        shard: ShardId,
    ) -> impl Iterator<Item = NodeId> + Clone + use<> {
        let heard = self.heard.get(&shard).copied();
        let as_member = shards.leader_hint(shard);
        // Once another has been heard of, the anchor is no better a guess than any member.
        let anchor = heard.or(as_member).is_none().then(|| cx.map.shard(shard).anchor);
        heard.into_iter().chain(as_member).chain(anchor)
    }

    /// Ends any search. If there was one, or if an inquiry has found a new leader, returns whether
    /// the leader is other than the last.
    pub fn learn(&mut self, cx: &Context, shard: ShardId, leader: NodeId) -> Option<bool> {
        let last = self.heard.insert(shard, leader).unwrap_or(cx.map.shard(shard).anchor);
        let is_new = leader != last;
        let inquired_at = is_new.then(|| self.inquiries.remove(&shard)).flatten();
        let was_in_doubt = inquired_at.is_some_and(|at| cx.now.instant - at < QUESTION_LASTS);
        (self.searches.remove(&shard).is_some() || was_in_doubt).then_some(is_new)
    }

    /// The shard's answer is late. Returns whom to ask who leads it, which may include this node.
    pub fn inquire(&mut self, cx: &Context, shards: &Shards, shard: ShardId) -> BTreeSet<NodeId> {
        let now = cx.now.instant;
        let is_recent = self.inquiries.get(&shard).is_some_and(|&at| now - at < INQUIRY_GAP);
        let is_needless = is_recent || self.is_lost(shard) || shards.leads(shard);
        if is_needless || !self.inquiry_rounds.spend(now, ROUND_COST, ROUND_COST * BURST_ROUNDS) {
            return BTreeSet::new();
        }
        self.inquiries.insert(shard, now);
        asked(&cx.map, shard, 0).chain(shards.leader_hint(shard)).collect()
    }

    pub fn is_lost(&self, shard: ShardId) -> bool {
        self.searches.contains_key(&shard)
    }

    pub fn is_long_lost(&self, now: Instant, shard: ShardId) -> bool {
        self.searches.get(&shard).is_some_and(|search| now - search.began >= LONG_LOST)
    }

    /// Starts a search, or keeps one going.
    pub fn search(&mut self, now: Instant, shard: ShardId) {
        let likely = Rounds { count: 0, next_at: now };
        let new =
            Search { began: now, likely, wider: likely.after_one_more(now), wanted_until: now };
        self.searches.entry(shard).or_insert(new).wanted_until = now + SEARCH_LINGERS;
    }

    /// A silent peer answers again, so a cut may have healed. Returns whom to ask now about which
    /// shard: the peer about those that it may lead, and now and then the others' last leaders.
    pub fn on_return(&mut self, cx: &Context, peer: NodeId) -> Vec<(NodeId, ShardId)> {
        let asks_all = self.bulk_rounds.spend(cx.now.instant, FIRST_ASK_GAP, FIRST_ASK_GAP);
        let mut questions = Vec::new();
        for &shard in self.searches.keys() {
            let last = self.last_leader(cx, shard);
            if last == peer || asked(&cx.map, shard, 0).any(|node| node == peer) {
                questions.push((peer, shard));
            }
            if asks_all && last != peer && last != cx.me {
                questions.push((last, shard));
            }
        }
        questions
    }

    pub fn last_leader(&self, cx: &Context, shard: ShardId) -> NodeId {
        self.heard.get(&shard).copied().unwrap_or(cx.map.shard(shard).anchor)
    }

    /// Keeps the question for [`Self::tick`], and returns whom to pass it on to: a leader that the
    /// asker would not think of.
    pub fn on_question(
        &mut self,
        cx: &Context,
        shards: &Shards,
        shard: ShardId,
        asker: NodeId,
    ) -> Option<NodeId> {
        let question = self.questions.entry(shard).or_default();
        question.askers.insert(asker);
        question.until = cx.now.instant + QUESTION_LASTS;
        let leader = shards.leader_hint(shard).or(self.heard.get(&shard).copied())?;
        (leader != cx.me && is_stranger(&cx.map, shard, leader)).then_some(leader)
    }

    /// Those whose questions to pass on to `leader`, if it is news and they would not think of it.
    pub fn askers_for(&self, cx: &Context, shard: ShardId, leader: NodeId) -> Vec<NodeId> {
        let is_news = || leader != cx.me && self.heard.get(&shard) != Some(&leader);
        let question = self.questions.get(&shard);
        let question = question.filter(|_| is_news() && is_stranger(&cx.map, shard, leader));
        question.into_iter().flat_map(|it| it.askers.iter().copied()).collect()
    }

    /// The announcements that are due. Heartbeats wake the node often enough for them.
    fn announcements(&mut self, cx: &Context, shards: &Shards) -> Vec<(NodeId, LeaderLookup)> {
        let (leader, now, mut lookups) = (cx.me, cx.now.instant, Vec::new());
        if now < self.review_at {
            return lookups;
        }
        self.review_at = now + REVIEW_GAP;
        self.announced.retain(|&shard, at| shards.leads(shard) && now - *at < ANNOUNCEMENT_GAP);
        for shard in shards.readable().filter(|&shard| shards.leads(shard)) {
            if is_stranger(&cx.map, shard, leader) && !self.announced.contains_key(&shard) {
                self.announced.insert(shard, now);
                let nodes: BTreeSet<_> = asked(&cx.map, shard, 0).collect();
                let announce = |node| (node, LeaderLookup::Leads { shard, leader });
                lookups.extend(nodes.into_iter().map(announce));
            }
        }
        lookups
    }

    /// Returns the questions and answers that are due, with whom they are for.
    pub fn tick(
        &mut self,
        cx: &Context,
        shards: &Shards,
        is_silent: impl Fn(NodeId) -> bool,
    ) -> Vec<(NodeId, LeaderLookup)> {
        let (me, now) = (cx.me, cx.now.instant);
        let mut lookups = self.announcements(cx, shards);
        self.questions.retain(|&shard, question| {
            let leads = shards.leads(shard);
            if leads {
                let answer = |&asker| (asker, LeaderLookup::Leads { shard, leader: me });
                lookups.extend(question.askers.iter().map(answer));
            }
            !leads && now < question.until
        });
        self.searches.retain(|&shard, search| {
            if shards.leads(shard) {
                lookups.push((me, LeaderLookup::Leads { shard, leader: me }));
            } else if search.likely.next_at <= now {
                let known = self.heard.get(&shard).copied().into_iter();
                let known = known.chain(shards.leader_hint(shard));
                let mut nodes: BTreeSet<_> = asked(&cx.map, shard, 0).chain(known).collect();
                nodes.remove(&me);
                // A node that is cut off, or whose network is full, loses shard after shard.
                let is_doubtful = cx.must_spare_network() || nodes.iter().all(|&it| is_silent(it));
                if is_doubtful
                    && !self.doubtful_rounds.spend(now, ROUND_COST, ROUND_COST * BURST_ROUNDS)
                {
                    let last =
                        self.heard.get(&shard).copied().unwrap_or(cx.map.shard(shard).anchor);
                    let other = nodes.iter().cycle().nth(search.likely.count / 2).copied();
                    let one = if search.likely.count % 2 == 0 { Some(last) } else { other };
                    nodes.retain(|&node| Some(node) == one);
                }
                let question = |node| (node, LeaderLookup::WhoLeads { shard, asker: me });
                lookups.extend(nodes.into_iter().map(question));
                search.likely = search.likely.after_one_more(now);
            }
            now < search.wanted_until
        });
        self.widen(cx, &mut lookups);
        lookups
    }

    /// Asks beyond the likely members, first for the search that has waited longest. Heartbeats wake
    /// the node often enough for this.
    fn widen(&mut self, cx: &Context, lookups: &mut Vec<(NodeId, LeaderLookup)>) {
        let (asker, now) = (cx.me, cx.now.instant);
        while let Some((&shard, Search { wider, .. })) =
            self.searches.iter_mut().min_by_key(|(_, search)| search.wider.next_at)
            && wider.next_at <= now
            && self.wider_rounds.spend(now, ROUND_COST, ROUND_COST * BURST_ROUNDS)
        {
            let likely: BTreeSet<_> = asked(&cx.map, shard, 0).chain([asker]).collect();
            let nodes: BTreeSet<_> = asked(&cx.map, shard, wider.count).collect();
            let question = |&node| (node, LeaderLookup::WhoLeads { shard, asker });
            lookups.extend(nodes.difference(&likely).map(question));
            *wider = wider.after_one_more(now);
        }
    }

    pub fn wake_at(&self) -> Option<Instant> {
        self.searches.values().map(|search| search.likely.next_at).min()
    }
}

fn is_stranger(map: &ClusterMap, shard: ShardId, leader: NodeId) -> bool {
    asked(map, shard, 0).all(|node| node != leader)
}

/// The founders count too, since the nearest sites may have changed. All who have heard an
/// announcement may be down, so a long search comes to every site.
fn asked(map: &ClusterMap, shard: ShardId, round: usize) -> impl Iterator<Item = NodeId> {
    let ShardInfo { anchor, founders, .. } = map.shard(shard);
    let (mut nearest, mut further) = (MEMBERS + 2 * round, Vec::new());
    if nearest > MAX_ASKED {
        let turn = (nearest - MAX_ASKED) / 2;
        nearest = MAX_ASKED - ASKED_FURTHER;
        let others: Vec<_> = map.candidates(*anchor).skip(nearest).collect();
        let group = turn.checked_rem(others.len().div_ceil(ASKED_FURTHER));
        further.extend(group.and_then(|it| others.chunks(ASKED_FURTHER).nth(it)).unwrap_or(&[]));
    }
    if map.is_wide(shard) {
        further.extend(map.usual_members(shard));
    }
    map.candidates(*anchor).take(nearest).chain(further).chain(founders.iter().copied())
}
