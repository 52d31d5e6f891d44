//! Applies a deploy that changes `expire_after` to the objects that exist, once every node has it.
//!
//! Only two things shorten an object's life: that every node has the span, or a write by a build
//! that has it. So a deploy that is taken back deletes nothing that it did not write, and where a
//! shard knows of neither, the object stays. Once the nodes agree, the leader walks the objects and
//! brings their alarms forward.

use std::collections::BTreeMap;
use std::ops::Bound;
use std::time::Duration;

use bytes::Bytes;
use roost_raft::Leader;
use roost_sdk::runtime::ClassInfo;
use roost_storage::Space;
use roost_types::background::{Job, OBJECT_COST};
use roost_types::ids::{LogIndex, ObjectKey};
use roost_types::time::{Instant, Timestamp};
use serde::{Deserialize, Serialize};

use crate::overdue::expiry;
use crate::rows::{LIFESPANS, Presence, RowsExt};
use crate::txn::Txn;

const OBJECTS_PER_STEP: usize = 32;

/// The `expire_after` of each class of a build.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Lifespans(BTreeMap<String, Option<Duration>>);

impl Lifespans {
    pub fn of<'a>(classes: impl Iterator<Item = &'a ClassInfo>) -> Self {
        Self(classes.map(|class| (class.name.to_owned(), class.expire_after)).collect())
    }
}

/// What a shard's note means for the objects of one class.
#[derive(Clone, Copy)]
pub enum Rollout {
    /// Some node may lack this build's span. An object that was written from `since` on keeps its
    /// writer's span, and any other the `earlier` one.
    Pending { since: Timestamp, earlier: Option<Duration> },
    /// Every node has this build's span, so it applies whatever an object's alarm says.
    Complete,
}

impl Rollout {
    /// No span has ever been agreed.
    pub const UNKNOWN: Self = Self::Pending { since: Timestamp(0), earlier: None };

    /// How long an object lasts that was last `written` by a build with the `writers` span, if that
    /// is known. This build's `own` span may always lengthen it.
    pub fn span(
        self,
        own: Option<Duration>,
        written: Timestamp,
        writers: Option<Duration>,
    ) -> Option<Duration> {
        let Self::Pending { since, earlier } = self else { return own };
        longer(own, writers.filter(|_| written >= since).or(earlier))
    }
}

/// `None` is for ever.
fn longer(one: Option<Duration>, other: Option<Duration>) -> Option<Duration> {
    Some(one?.max(other?))
}

#[derive(PartialEq, Serialize, Deserialize)]
struct Note {
    /// As every node last had them, or the longest that a leader has had since.
    spans: Lifespans,
    stage: NoteStage,
}

#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
enum NoteStage {
    /// A build whose spans were not known to be agreed has led the shard since then.
    Changing(Timestamp),
    /// Some alarms may be too late. A new leader begins the walk again.
    Sweeping,
    Swept,
}

impl NoteStage {
    fn since(self) -> Option<Timestamp> {
        match self {
            Self::Changing(since) => Some(since),
            Self::Sweeping | Self::Swept => None,
        }
    }
}

pub struct LifespanSweep {
    /// As stored.
    note: Option<Note>,
    /// Whether the nodes agreed at the last review, if there has been one.
    reviewed: Option<bool>,
    walk: Option<SweepCursor>,
}

struct SweepCursor {
    /// It sees only committed objects, so it waits for those that came before the note.
    begins_at: LogIndex,
    from: Bound<Space>,
}

impl LifespanSweep {
    pub fn load(log: &Leader<'_>) -> Self {
        Self { note: log.space(&LIFESPANS).read(b""), reviewed: None, walk: None }
    }

    /// Comes before a leader's first turn. `agreed` is this build's spans, once every node has them.
    pub fn review(&mut self, txn: &mut Txn<'_>, agreed: Option<&Lifespans>) {
        if self.reviewed.replace(agreed.is_some()) == Some(agreed.is_some()) {
            return;
        }
        let own_span = |class: &str| txn.cx.classes.class(class).and_then(|it| it.expire_after);
        let is_own = |spans: &Lifespans| spans.0.iter().all(|(it, &span)| own_span(it) == span);
        let changing = self.note.as_ref().map(|it| it.stage).filter(|it| it.since().is_some());
        let stage = changing.unwrap_or(NoteStage::Changing(txn.cx.now.wall));
        let note = match (self.note.as_ref().map(|note| &note.spans), agreed) {
            (noted, Some(agreed)) if changing.is_some() || noted != Some(agreed) => {
                let has_expiry = agreed.0.values().any(Option::is_some);
                let stage = if has_expiry { NoteStage::Sweeping } else { NoteStage::Swept };
                Some(Note { spans: agreed.clone(), stage })
            }
            (Some(noted), None) if !is_own(noted) => {
                let longest =
                    noted.0.iter().map(|(it, &span)| (it.clone(), longer(span, own_span(it))));
                Some(Note { spans: Lifespans(longest.collect()), stage })
            }
            // A new shard: what comes to it may have been written before the last agreement.
            (None, None) if txn.cx.map.wire_5_in_force() => {
                Some(Note { spans: Lifespans(BTreeMap::new()), stage })
            }
            _ => None,
        };
        if let Some(note) = note.filter(|note| self.note.as_ref() != Some(note)) {
            self.store(txn, note);
        }
        let from = Bound::Included(Space(Bytes::from_static(&[ObjectKey::TAG])));
        let sweeps = self.note.as_ref().is_some_and(|note| note.stage == NoteStage::Sweeping);
        self.walk = sweeps.then(|| SweepCursor { begins_at: txn.last_write(&LIFESPANS), from });
    }

    pub fn rollout(&self, class: &str) -> Rollout {
        let Some(note) = &self.note else { return Rollout::UNKNOWN };
        match (note.stage.since(), note.spans.0.get(class)) {
            (Some(since), noted) => Rollout::Pending { since, earlier: noted.copied().flatten() },
            (None, Some(_)) => Rollout::Complete,
            (None, None) => Rollout::UNKNOWN,
        }
    }

    /// Until the walk can begin, the commit that it waits for is itself an input.
    pub fn wake_at(&self) -> Option<Instant> {
        self.walk.as_ref().filter(|it| it.begins_at == LogIndex(0)).map(|_| Instant::default())
    }

    /// Takes a step of the walk. Returns the objects whose alarms are too late, which a save mends.
    pub fn step(&mut self, txn: &mut Txn<'_>) -> Vec<ObjectKey> {
        let now = txn.cx.now.instant;
        let Some(walk) = self.walk.as_mut().filter(|it| it.begins_at <= txn.log().committed())
        else {
            return Vec::new();
        };
        walk.begins_at = LogIndex(0);
        if !txn.cx.scheduler.allows(Job::Reviews, now) || txn.is_entry_full() {
            return Vec::new();
        }
        let mut late = Vec::new();
        for _ in 0..OBJECTS_PER_STEP {
            txn.cx.scheduler.charge(Job::Reviews, now, OBJECT_COST);
            let next = txn.log().next_committed_space(walk.from.as_ref());
            let Some(key) = next.and_then(|space| ObjectKey::try_from(space.0).ok()) else {
                // The note follows the last saves, so that no failover can come between.
                if late.is_empty() {
                    self.finish(txn);
                }
                break;
            };
            walk.from = Bound::Excluded((&key).into());
            late.extend(has_late_alarm(txn, &key).then_some(key));
        }
        late
    }

    fn finish(&mut self, txn: &mut Txn<'_>) {
        self.walk = None;
        let note = self.note.take().expect("a walk follows a note");
        self.store(txn, Note { stage: NoteStage::Swept, ..note });
    }

    fn store(&mut self, txn: &mut Txn<'_>, note: Note) {
        txn.put(&LIFESPANS, Bytes::new(), self.note.insert(note));
    }
}

fn has_late_alarm(txn: &Txn<'_>, key: &ObjectKey) -> bool {
    if txn.cx.classes.class(key.class()).is_none_or(|class| class.expire_after.is_none()) {
        return false;
    }
    let rows = txn.space(&key.into());
    let Presence::Here(header) = Presence::of(&rows) else { return false };
    expiry(txn.cx, (key, &header), &rows).is_some_and(|at| header.alarm.is_none_or(|it| it > at))
}
