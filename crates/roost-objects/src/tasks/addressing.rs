//! Keeps mail in its shard until another has answered for its receiver.
//!
//! A record in a channel cannot be taken back, since it may have arrived. Sent on a guess, it would
//! be stored outside its receiver's confinement, or wait for a lost shard that its receiver is not
//! in. So guesses decide only whom to ask. An answer holds just for the mail that was waiting when
//! its question left, and so is never older than the mail.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use bytes::Bytes;
use roost_api::runtime::Rows;
use roost_raft::RollCall;
use roost_storage::{Patch, Storage};
use roost_types::cluster::{ClusterMap, Slot};
use roost_types::codec;
use roost_types::collections::Map;
use roost_types::ids::{ObjectKey, ShardId, SiteId, Term};
use roost_types::time::Instant;
use roost_types::wire::objects::MailMark;

use super::Tasks;
use super::reminders::MailReminders;
use super::search::ReceiverSearch;
use crate::directory::Standing;
use crate::messages::{ChannelRecord, Epoch, Mail, OwnerMessage, OwnerPayload};
use crate::rows::{HELD_MAIL, InheritedRows, UNADDRESSED, decode, row};
use crate::txn::Txn;

/// Beyond this much waiting mail, requests may add none for a receiver that is being searched for.
const BYTES_FOR_MISSING: usize = 64 << 20;

/// Beyond either of these, requests may add mail only for receivers that have just been answered for.
const MAX_BYTES: usize = 4 * BYTES_FOR_MISSING;
const MAX_RECEIVERS: usize = 100_000;

/// Long enough for a caller that was refused meanwhile to come back.
const FOUND_FOR: Duration = Duration::from_secs(30);

const HINTS_KEPT: usize = 16_384;
const OBJECTS_PER_QUESTION: usize = 64;

/// What one answer lets into the channel. The rest is asked for again at once.
const BYTES_PER_ANSWER: usize = 1 << 20;

/// The first round asks the hint, the second the registrar too, and from this one on the nearest
/// sites are asked, since both may be down.
const FIRST_SEARCH: usize = 2;
const SITES_PER_ROUND: usize = 16;
const LONGEST_ROUND: Duration = Duration::from_millis(500);

/// After so many a receiver is *missing*, and is left to the [`ReceiverSearch`].
const ROUNDS: usize = 5;

/// After a stall every round is due at once, and to begin them all would make another stall.
const ROUNDS_PER_STEP: usize = 512;

/// Fewer receivers are not worth waking another thread to free them.
const RECEIVERS_FREED_ASIDE: usize = 1024;

/// What a leader keeps in memory of the mail that waits, and of the questions about it.
pub struct Addressing {
    /// That of the latest mail. All that earlier leaders left is below it.
    mark: MailMark,
    inherited: InheritedRows,
    /// A tree, since a hash table moves all its entries in the step that outgrows it.
    receivers: BTreeMap<ObjectKey, WaitingMail>,
    bytes: usize,
    /// When the round ends of each receiver that is not missing.
    rounds: BTreeSet<(Instant, ObjectKey)>,
    search: ReceiverSearch,
    reminders: MailReminders,
    /// Where each object was last heard of.
    hints: Map<ObjectKey, ShardId>,
    /// When each was last answered for, while the shard was full.
    found: Map<ObjectKey, Instant>,
    /// Questions that leave with the next flush.
    questions: BTreeMap<ShardId, Vec<ObjectKey>>,
    /// Answers, and the roll calls that must first show that this node still leads. Sorted.
    answers: VecDeque<(Option<RollCall>, ShardId, OwnerPayload)>,
}

#[derive(Default)]
struct WaitingMail {
    /// The rows of its mail, oldest first. A scan would have to pass all that have been removed.
    /// Any that are left to [`InheritedRows`] come after all of these.
    /// With none, a request waits to hear whether it may send any.
    rows: VecDeque<Bytes>,
    round: usize,
    ends_at: Instant,
    /// The shards asked since the round began or mail was added. It keeps pointers from leading in
    /// a circle.
    asked: Vec<ShardId>,
    /// The last pointer that was followed.
    lead: Option<ShardId>,
    /// Its number in the search, while it is missing.
    missing: Option<u64>,
    /// The shards that a hint, a pointer or its slot names, and that have not pointed elsewhere.
    /// While it is missing there is at least one, and [`MailReminders`] has each.
    suspects: BTreeSet<ShardId>,
}

/// Whether a request may add its mail. Later variants are worse.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum MailRoom {
    Enough,
    /// A receiver is being asked for, and the request should be tried again.
    Unknown,
    None,
}

fn mail_row(to: &ObjectKey, MailMark { term, number }: MailMark) -> Bytes {
    row(&[UNADDRESSED, to.as_bytes(), &[0], &term.0.to_be_bytes(), &number.to_be_bytes()])
}

impl Addressing {
    /// Whether mail may be waiting until the object's shard is found.
    pub fn has_mail_for(&mut self, to: &ObjectKey, txn: &Txn<'_>) -> bool {
        self.receivers.contains_key(to) || self.may_have_unread_mail(to, txn)
    }

    pub fn new(term: Term, now: Instant) -> Self {
        Self {
            mark: MailMark { term, number: 0 },
            inherited: InheritedRows::unread(UNADDRESSED, now),
            receivers: BTreeMap::new(),
            bytes: 0,
            rounds: BTreeSet::new(),
            search: ReceiverSearch::default(),
            reminders: MailReminders::default(),
            hints: Map::default(),
            found: Map::default(),
            questions: BTreeMap::new(),
            answers: VecDeque::new(),
        }
    }

    /// The term is over. To free much mail here would hold up the thread's other shards.
    pub fn abandon(&mut self, storage: &Storage) {
        if self.receivers.len() >= RECEIVERS_FREED_ASIDE {
            storage.discard(std::mem::replace(self, Self::new(self.mark.term, Instant::default())));
        }
    }

    pub fn wake_at(&self) -> Option<Instant> {
        let round = self.rounds.first().map(|(at, _)| *at);
        [round, self.reminders.wake_at(), self.inherited.wake_at()].into_iter().flatten().min()
    }

    pub fn search_at(&self) -> Option<Instant> {
        self.search.wake_at()
    }

    fn is_full(&self) -> bool {
        self.bytes > MAX_BYTES || self.receivers.len() > MAX_RECEIVERS
    }

    fn is_crowded(&self) -> bool {
        self.bytes > BYTES_FOR_MISSING || self.is_full()
    }

    fn was_just_found(&self, object: &ObjectKey, now: Instant) -> bool {
        self.found.get(object).is_some_and(|&at| now - at < FOUND_FOR)
    }

    fn note_found(&mut self, object: &ObjectKey, now: Instant) {
        if self.found.len() >= HINTS_KEPT {
            self.found.clear();
        }
        self.found.insert(object.clone(), now);
    }

    pub fn learn(&mut self, object: &ObjectKey, shard: ShardId) {
        if self.hints.len() >= HINTS_KEPT {
            self.hints.clear();
        }
        self.hints.insert(object.clone(), shard);
    }

    pub fn hint(&self, object: &ObjectKey) -> Option<ShardId> {
        self.hints.get(object).copied()
    }

    pub fn validate(&self) {
        let sought = self.rounds.len() + self.search.len();
        assert_eq!(sought, self.receivers.len(), "mail waits with no search");
        assert!(self.rounds.iter().all(|(at, to)| self.receivers[to].ends_at == *at));
        assert_eq!(self.bytes == 0, self.receivers.values().all(|it| it.rows.is_empty()));
        let missing = self.receivers.values().filter(|it| it.missing.is_some());
        assert_eq!(self.reminders.len(), missing.map(|it| it.suspects.len()).sum::<usize>());
    }

    /// Says whether the question is new.
    fn ask(&mut self, to: &ObjectKey, shard: ShardId) -> bool {
        let waiting = self.receivers.get_mut(to).filter(|it| !it.asked.contains(&shard));
        let Some(waiting) = waiting else { return false };
        waiting.asked.push(shard);
        let objects = self.questions.entry(shard).or_default();
        if objects.last() != Some(to) {
            objects.push(to.clone());
        }
        true
    }

    fn ask_suspect(&mut self, to: &ObjectKey, shard: ShardId, now: Instant) -> bool {
        self.add_suspect(to, shard, now);
        self.ask(to, shard)
    }

    fn add_suspect(&mut self, to: &ObjectKey, shard: ShardId, now: Instant) {
        let waiting = self.waiting(to);
        waiting.suspects.insert(shard);
        if let Some(number) = waiting.missing {
            self.reminders.add(shard, number, now);
        }
    }

    fn remove_suspect(&mut self, to: &ObjectKey, shard: ShardId) {
        let waiting = self.waiting(to);
        waiting.suspects.remove(&shard);
        if let Some(number) = waiting.missing {
            self.reminders.remove(shard, number);
        }
    }

    fn waiting(&mut self, to: &ObjectKey) -> &mut WaitingMail {
        self.receivers.get_mut(to).expect("mail waits for it")
    }

    /// Takes the receiver out of its round, or out of the search.
    fn stop_seeking(&mut self, to: &ObjectKey) {
        let waiting = self.waiting(to);
        match (waiting.missing.take(), waiting.ends_at) {
            (Some(number), _) => {
                self.search.remove(number);
                for &shard in &self.receivers[to].suspects {
                    self.reminders.remove(shard, number);
                }
            }
            (None, at) => _ = self.rounds.remove(&(at, to.clone())),
        }
    }

    fn end_round_at(&mut self, to: &ObjectKey, at: Instant) {
        self.stop_seeking(to);
        self.waiting(to).ends_at = at;
        self.rounds.insert((at, to.clone()));
    }

    fn leave_to_search(&mut self, to: &ObjectKey, txn: &Txn<'_>) {
        self.stop_seeking(to);
        let now = txn.cx.now.instant;
        let number = self.search.add(to.clone(), now);
        let waiting = self.receivers.get_mut(to).expect("mail waits for it");
        (waiting.missing, waiting.round) = (Some(number), ROUNDS);
        if waiting.suspects.is_empty() {
            waiting.suspects.insert(next_shard(txn, to).unwrap_or(txn.shard));
        }
        waiting.suspects.iter().for_each(|&shard| self.reminders.add(shard, number, now));
    }

    /// Asks the suspects of missing receivers again.
    fn remind(&mut self, now: Instant) {
        for (shard, number) in self.reminders.step(now) {
            let to = self.search.receiver(number).clone();
            // The answer may point to a shard whose question was lost.
            self.waiting(&to).asked.clear();
            self.ask(&to, shard);
        }
    }

    fn read_inherited(&mut self, txn: &Txn<'_>) {
        let now = txn.cx.now.instant;
        if self.inherited.wake_at().is_none_or(|at| now < at) {
            return;
        }
        for (row, mail) in self.inherited.next_page(&txn.space(&HELD_MAIL), now) {
            let Mail { to, .. } = decode(&mail);
            let is_first = !self.receivers.contains_key(&to);
            let rows = &mut self.receivers.entry(to.clone()).or_default().rows;
            // The walk also meets the mail of this term, which may be known already.
            if rows.back() < Some(&row) {
                rows.push_back(row);
                self.bytes += mail.len();
            }
            if is_first {
                self.leave_to_search(&to, txn);
            }
        }
    }

    fn may_have_unread_mail(&self, to: &ObjectKey, txn: &Txn<'_>) -> bool {
        if self.inherited.is_read() {
            return false;
        }
        let first = mail_row(to, MailMark { term: Term(0), number: 0 });
        let next = mail_row(to, MailMark { number: self.mark.number + 1, ..self.mark });
        let known = self.receivers.get(to).and_then(|waiting| waiting.rows.back());
        self.inherited.may_lie_between(&txn.space(&HELD_MAIL), known.unwrap_or(&first), &next)
    }
}

impl Tasks<'_, '_> {
    /// Sends the mail towards its receiver, behind any that waits for it here.
    pub fn post(&mut self, mail: Mail) {
        let to = mail.to.clone();
        let is_behind_unread = self.state.addressing.may_have_unread_mail(&to, self.txn);
        let is_first = !is_behind_unread && !self.state.addressing.receivers.contains_key(&to);
        if is_first && next_shard(self.txn, &to).is_none() {
            let shard = self.txn.shard;
            self.channels.send_record(self.txn, shard, &ChannelRecord::Mail(mail));
            return;
        }
        let (addressing, mail) = (&mut self.state.addressing, codec::encode(&mail));
        addressing.mark.number += 1;
        let (row, bytes) = (mail_row(&to, addressing.mark), mail.len());
        self.txn.write(&HELD_MAIL, Patch::default().put(row.clone(), mail));
        if is_behind_unread {
            return; // The walk comes to it after the others.
        }
        addressing.bytes += bytes;
        let waiting = addressing.receivers.entry(to.clone()).or_default();
        waiting.rows.push_back(row);
        waiting.asked.clear();
        if is_first {
            self.begin_round(&to);
        } else {
            self.ask_likeliest(&to);
        }
    }

    /// Whether a request may add mail for these. They are read only if much is waiting.
    pub fn room_for_mail(&mut self, receivers: impl Iterator<Item = ObjectKey>) -> MailRoom {
        if !self.state.addressing.is_crowded() {
            return MailRoom::Enough;
        }
        receivers.map(|to| self.room_for_mail_to(&to)).max().unwrap_or(MailRoom::Enough)
    }

    /// The first mail for a lost receiver looks like any other. So a full shard asks before it accepts.
    fn room_for_mail_to(&mut self, to: &ObjectKey) -> MailRoom {
        let Some(next) = next_shard(self.txn, to) else { return MailRoom::Enough };
        let (addressing, now) = (&mut self.state.addressing, self.txn.cx.now.instant);
        let round = addressing.receivers.get(to).map(|waiting| waiting.round);
        if round >= Some(FIRST_SEARCH) {
            return MailRoom::None;
        }
        if addressing.was_just_found(to, now) || !addressing.is_full() {
            return MailRoom::Enough;
        }
        let is_doubtful = addressing.reminders.is_silent(addressing.hint(to).unwrap_or(next));
        if round.is_none() {
            addressing.receivers.insert(to.clone(), WaitingMail::default());
            self.begin_round(to);
        }
        if is_doubtful { MailRoom::None } else { MailRoom::Unknown }
    }

    /// Returns how long the answers may take.
    fn ask_likeliest(&mut self, to: &ObjectKey) -> Duration {
        let (addressing, now) = (&mut self.state.addressing, self.txn.cx.now.instant);
        let heard = addressing.hint(to).filter(|&it| it != self.txn.shard);
        let known = [heard, addressing.waiting(to).lead];
        let mut shards: Vec<_> = known.into_iter().flatten().collect();
        if shards.is_empty() {
            shards.push(next_shard(self.txn, to).unwrap_or(self.txn.shard));
        }
        shards.iter().for_each(|&shard| _ = addressing.ask_suspect(to, shard, now));
        shards.into_iter().map(|it| self.txn.resend_timeout(it)).max().unwrap_or_default()
    }

    fn begin_round(&mut self, to: &ObjectKey) {
        let timeout = self.ask_likeliest(to);
        let (addressing, txn) = (&mut self.state.addressing, &*self.txn);
        let (round, now) = (addressing.waiting(to).round, txn.cx.now.instant);
        if round > 0 {
            addressing.ask_suspect(to, next_shard(txn, to).unwrap_or(txn.shard), now);
            addressing.ask_suspect(to, txn.cx.map.registrar(Slot::of(to)), now);
        }
        if let Some(step) = round.checked_sub(FIRST_SEARCH) {
            for shard in shards_to_search(&txn.cx.map, txn.site(), to, step) {
                addressing.ask(to, shard);
            }
        }
        let length = LONGEST_ROUND.min(timeout * (round as u32 + 1));
        addressing.end_round_at(to, now + length);
    }

    /// Begins the rounds that are due, and sends the questions and answers that are ready.
    pub fn flush_addressing(&mut self, epoch: Epoch) {
        let now = self.txn.cx.now.instant;
        self.state.addressing.read_inherited(self.txn);
        for _ in 0..ROUNDS_PER_STEP {
            let due = self.state.addressing.rounds.first().filter(|it| it.0 <= now);
            let Some((_, to)) = due else { break };
            let to = to.clone();
            let waiting = self.state.addressing.waiting(&to);
            waiting.round += 1;
            waiting.asked.clear();
            if waiting.round < ROUNDS {
                self.begin_round(&to);
            } else if waiting.rows.is_empty() {
                self.state.addressing.stop_seeking(&to);
                self.state.addressing.receivers.remove(&to);
            } else {
                self.state.addressing.leave_to_search(&to, self.txn);
            }
        }
        for (shard, receivers) in self.state.addressing.search.review(self.txn) {
            self.state.addressing.questions.entry(shard).or_default().extend(receivers);
        }
        self.state.addressing.remind(now);
        let Addressing { mark, questions, answers, .. } = &mut self.state.addressing;
        let (from, unanswered) = (self.txn.shard, self.txn.log().first_unanswered_roll_call());
        let mut send =
            |to, body| self.txn.outputs.tell_leader(to, OwnerMessage { from, epoch, body });
        for (shard, objects) in std::mem::take(questions) {
            for objects in objects.chunks(OBJECTS_PER_QUESTION) {
                send(shard, OwnerPayload::WhoHas { objects: objects.to_vec(), mark: *mark });
            }
        }
        while let Some((_, asker, answer)) = answers.pop_front_if(|it| it.0 < Some(unanswered)) {
            send(asker, answer);
        }
    }

    pub fn on_who_has(&mut self, asker: ShardId, objects: &[ObjectKey], mark: MailMark) {
        let objects = objects.iter().map(|it| (it.clone(), next_shard(self.txn, it))).collect();
        let (answer, map) = (OwnerPayload::Has { objects, mark }, &self.txn.cx.map);
        let founders = |shard| map.shard(shard).founders.iter().map(|&it| map.node(it).site);
        let is_twin = map.has_shard(asker)
            && founders(self.txn.shard).all(|site| founders(asker).any(|theirs| theirs == site));
        // A leader that has been replaced would answer for objects that have left since. Between shards
        // of the same sites its lease is proof enough, since a wrong answer there costs only a hop.
        let answers = &mut self.state.addressing.answers;
        match is_twin {
            true => answers.push_front((None, asker, answer)),
            false => answers.push_back((Some(self.txn.call_roll()), asker, answer)),
        }
    }

    pub fn on_has(
        &mut self,
        shard: ShardId,
        objects: Vec<(ObjectKey, Option<ShardId>)>,
        mark: MailMark,
    ) {
        let now = self.txn.cx.now.instant;
        self.state.addressing.reminders.on_answer(shard);
        for (to, next) in objects {
            let addressing = &mut self.state.addressing;
            addressing.search.on_answer(shard, &to);
            match next {
                _ if !addressing.receivers.contains_key(&to) => {}
                None => self.release_mail(&to, shard, mark),
                Some(next) => {
                    if addressing.hint(&to) == Some(shard) {
                        addressing.hints.remove(&to);
                    }
                    addressing.remove_suspect(&to, shard);
                    if addressing.ask_suspect(&to, next, now) {
                        addressing.waiting(&to).lead = Some(next);
                    }
                }
            }
        }
    }

    /// `shard` has answered for `to`, to a question that left after the mail up to `mark` came.
    fn release_mail(&mut self, to: &ObjectKey, shard: ShardId, mark: MailMark) {
        let (addressing, txn) = (&mut self.state.addressing, &mut *self.txn);
        addressing.learn(to, shard);
        if addressing.is_full() {
            addressing.note_found(to, txn.cx.now.instant);
        }
        let (last, mut bytes) = (mail_row(to, mark), 0);
        while bytes < BYTES_PER_ANSWER
            && txn.log().has_room()
            && !txn.is_entry_full()
            && let Some(row) = addressing.waiting(to).rows.pop_front_if(|row| *row <= last)
        {
            let mail = txn.space(&HELD_MAIL).get(&row).expect("mail stays until it is released");
            bytes += mail.len();
            txn.remove(&HELD_MAIL, row);
            self.channels.send_record(txn, shard, &ChannelRecord::Mail(decode(&mail)));
        }
        addressing.bytes -= bytes;
        let Some(next) = addressing.waiting(to).rows.front().cloned() else {
            addressing.stop_seeking(to);
            addressing.receivers.remove(to);
            return;
        };
        addressing.add_suspect(to, shard, txn.cx.now.instant);
        if bytes > 0 {
            let waiting = addressing.waiting(to);
            // Later mail has brought on a question of its own.
            waiting.asked.retain(|&asked| next > last && asked == shard);
            (waiting.round, waiting.lead) = (0, None);
            self.begin_round(to);
        }
    }
}

/// The shard to try next. `None` if the object is here, or would be born here.
fn next_shard(txn: &Txn<'_>, object: &ObjectKey) -> Option<ShardId> {
    match Standing::of(object, txn.shard, &txn.cx.map, |space| txn.space(space)) {
        Standing::Here(_) | Standing::Absent(_) => None,
        Standing::Elsewhere(location) => Some(location.shard),
        Standing::Unknown => Some(txn.cx.map.registrar(Slot::of(object))),
    }
}

/// The object's shard in each of a few sites, nearest first.
fn shards_to_search(map: &ClusterMap, here: SiteId, to: &ObjectKey, step: usize) -> Vec<ShardId> {
    let sites = [here].into_iter().chain(map.site(here).nearest.iter().copied());
    let sites = sites.skip(step * SITES_PER_ROUND).take(SITES_PER_ROUND);
    sites.filter_map(|site| map.home_shard(site, to)).collect()
}
