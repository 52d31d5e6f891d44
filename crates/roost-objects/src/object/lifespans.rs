//! Applies a deploy that changes `expire_after` to the objects that exist, once every node has it.
//!
//! Only two things shorten an object's life: that every node has the span, or a write by a build
//! that has it. So a deploy that is taken back deletes nothing that it did not write, and where a
//! shard knows of neither, the object stays. Once the nodes agree, the leader walks the objects and
//! brings their alarms forward.
//!
//! An agreement speaks only of the writes before it. The next deploy may have begun since, and what
//! that wrote keeps a longer span on the nodes that it has yet to reach.

use std::collections::BTreeMap;
use std::ops::Bound;
use std::time::Duration;

use bytes::Bytes;
use roost_api::runtime::ClassInfo;
use roost_raft::Leader;
use roost_storage::Space;
use roost_types::background::{Job, OBJECT_COST};
use roost_types::ids::{LogIndex, ObjectKey};
use roost_types::time::{Instant, Timestamp};
use serde::{Deserialize, Serialize};

use super::{Object, ObjectCode};
use crate::overdue::expiry;
use crate::rows::{LIFESPANS, Presence, RowsExt};
use crate::txn::Txn;

const OBJECTS_PER_STEP: usize = 32;
const AGREED_AT_ROW: &[u8] = b"t";

/// What a write records if its build has no `expire_after`.
pub(super) const FOR_EVER: Duration = Duration::MAX;

/// The `expire_after` of each class of a build.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Lifespans(BTreeMap<String, Option<Duration>>);

impl Lifespans {
    pub fn of<'a>(classes: impl Iterator<Item = &'a ClassInfo>) -> Self {
        Self(classes.map(|class| (class.name.to_owned(), class.expire_after)).collect())
    }
}

/// Every node has started with these spans, and none had others at that time.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Agreement {
    pub spans: Lifespans,
    pub at: Timestamp,
}

/// What a shard's note means for the objects of one class.
#[derive(Clone, Copy)]
pub enum Rollout {
    /// The shard has no note, as in data from before 0.2.0. An object keeps its writer's span.
    Unknown,
    /// Some node may lack this build's span. An object that was written from `since` on keeps its
    /// writer's span, and any other the `earlier` one.
    Pending { since: Timestamp, earlier: Option<Duration>, agreed_at: Timestamp },
    /// Every node has this build's span, so it applies whatever an object's alarm says.
    Complete { agreed_at: Timestamp },
}

impl Rollout {
    /// How long an object lasts that was last `written` by a build with the `writers` span, if that
    /// is on record. This build's `own` span may always lengthen it.
    pub fn span(
        self,
        own: Option<Duration>,
        written: Timestamp,
        writers: Option<Duration>,
    ) -> Option<Duration> {
        let (shards, agreed_at) = match self {
            Self::Unknown => (writers, Timestamp(0)),
            Self::Pending { since, earlier, agreed_at } => {
                (writers.filter(|_| written >= since).or(earlier), agreed_at)
            }
            Self::Complete { agreed_at } => (own, agreed_at),
        };
        let newer = writers.filter(|_| written > agreed_at).unwrap_or_default();
        Some(longer(own, shards)?.max(newer)).filter(|&span| span != FOR_EVER)
    }

    /// What a write by a build with the `own` span records.
    pub fn record(self, own: Option<Duration>) -> Option<Duration> {
        match self {
            Self::Unknown => own,
            Self::Pending { .. } => own.or(Some(FOR_EVER)),
            Self::Complete { .. } => None,
        }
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
    /// As stored: the time of the latest agreement that a leader of the shard has known.
    agreed_at: Timestamp,
    /// The time of this node's agreement at the last review, if there has been one.
    reviewed: Option<Option<Timestamp>>,
    walk: Option<SweepCursor>,
    /// Rises with each change to what is stored.
    revision: u64,
}

struct SweepCursor {
    /// It sees only committed objects, so it waits for those that came before the note.
    begins_at: LogIndex,
    from: Bound<Space>,
}

impl LifespanSweep {
    pub fn load(log: &Leader<'_>) -> Self {
        let rows = log.space(&LIFESPANS);
        let agreed_at = rows.read(AGREED_AT_ROW).unwrap_or_default();
        Self { note: rows.read(b""), agreed_at, reviewed: None, walk: None, revision: 0 }
    }

    /// Comes before a leader's first turn. `agreement` is on this build's spans, once every node has them.
    pub fn review(&mut self, txn: &mut Txn<'_>, agreement: Option<&Agreement>) {
        let (agreed, at) = agreement.map(|it| (&it.spans, it.at)).unzip();
        if self.reviewed.replace(at) == Some(at) {
            return;
        }
        let renewed = at.filter(|&at| at > self.agreed_at);
        if let Some(at) = renewed {
            self.agreed_at = at;
            self.revision += 1;
            txn.put(&LIFESPANS, Bytes::from_static(AGREED_AT_ROW), &at);
        }
        let own_span = |class: &str| txn.cx.classes.class(class).and_then(|it| it.expire_after);
        let is_own = |spans: &Lifespans| spans.0.iter().all(|(it, &span)| own_span(it) == span);
        let changing = self.note.as_ref().map(|it| it.stage).filter(|it| it.since().is_some());
        let stage = changing.unwrap_or(NoteStage::Changing(txn.cx.now.wall));
        let note = match (self.note.as_ref().map(|note| &note.spans), agreed) {
            (noted, Some(agreed))
                if changing.is_some() || renewed.is_some() || noted != Some(agreed) =>
            {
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
            (None, None) => Some(Note { spans: Lifespans(BTreeMap::new()), stage }),
            _ => None,
        };
        if let Some(note) = note.filter(|note| self.note.as_ref() != Some(note)) {
            self.store(txn, note);
        }
        let from = Bound::Included(Space(Bytes::from_static(&[ObjectKey::TAG])));
        let sweeps = self.note.as_ref().is_some_and(|note| note.stage == NoteStage::Sweeping);
        self.walk = sweeps.then(|| SweepCursor { begins_at: txn.last_write(&LIFESPANS), from });
    }

    /// Tells the instance how far its class's span has come.
    pub fn inform(&self, object: &mut Object) {
        if object.rollout_as_of.replace(self.revision) != Some(self.revision) {
            // Nodes agree only on the spans of compiled-in classes.
            object.rollout = match object.code {
                ObjectCode::HeldBack | ObjectCode::Deployed { .. } => Rollout::Unknown,
                ObjectCode::CompiledIn { .. } => self.rollout(object.key.class()),
            };
        }
    }

    fn rollout(&self, class: &str) -> Rollout {
        let Self { note: Some(ref note), agreed_at, .. } = *self else { return Rollout::Unknown };
        match (note.stage.since(), note.spans.0.get(class)) {
            (Some(since), noted) => {
                Rollout::Pending { since, earlier: noted.copied().flatten(), agreed_at }
            }
            (None, Some(_)) => Rollout::Complete { agreed_at },
            (None, None) => Rollout::Unknown,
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
        self.revision += 1;
        txn.put(&LIFESPANS, Bytes::new(), self.note.insert(note));
    }
}

fn has_late_alarm(txn: &Txn<'_>, key: &ObjectKey) -> bool {
    if txn.cx.classes.class(key.class()).is_none_or(|class| class.expire_after.is_none()) {
        return false;
    }
    let rows = txn.space(&key.into());
    let Presence::Here(header) = Presence::of(&rows) else { return false };
    expiry(&*txn.cx.classes, (key, &header), &rows)
        .is_some_and(|at| header.alarm.is_none_or(|it| it > at))
}
