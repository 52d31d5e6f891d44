//! What the core shows to the threads that answer snapshot reads without it.
//!
//! Rows are always published together with the end of their proof: a shard's in storage, and a copy's
//! here. So if the core stops, what it has published ends within the promised two seconds. Nothing is
//! locked under these locks, but a copy's slot under that of their table.

use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicU32, AtomicU64};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use parking_lot::{Mutex, RwLock};
use roost_api::runtime::Classes;
use roost_objects::{Presence, TenantRows, VERSION_FLOOR, has_overdue_work, predates_restore};
use roost_storage::{ProvedRows, Space, Storage};
use roost_types::bugs::Bug;
use roost_types::collections::{Map, Set};
use roost_types::ids::{ObjectKey, ShardId};
use roost_types::request::Location;
use roost_types::time::ClockReading;
use roost_types::wire::snapshot::Origin;
use roost_types::{Context, KnownDeploy};

use super::freshness::{FRESH_FOR, Moment};
use super::servable::ServableState;
use crate::proof::CopyProof;

/// A hint that another has pushed out sends one read to the core, which gives it again.
const HINT_SLOTS: usize = 1 << 18;
/// The low bits of a slot are its shard's number plus one, and the rest are of its object's hash.
const SHARD_MASK: u32 = (1 << 22) - 1;

pub struct PublishedViews {
    pub(super) storage: Storage,
    pub(super) classes: Arc<dyn Classes>,
    pub(super) known_deploy: KnownDeploy,
    pub(super) clock: Mutex<ClockReading>,
    /// In which of the node's shards the core last found each object that was read.
    hints: OnceLock<Box<[AtomicU32]>>,
    /// Those that are whole.
    copies: RwLock<Map<ObjectKey, Arc<CopySlot>>>,
    /// The reads that the core has yet to count as demand. They cannot pile up, since each needs a proof
    /// that the core renews.
    pub(super) answered: Mutex<Vec<AnsweredRead>>,
    /// How many have been refused for their wait, and are yet to be counted.
    pub(super) shed: AtomicU64,
    /// Those of the node's shards in which a read that is ahead should wait for the next entry.
    busy_shards: RwLock<Set<ShardId>>,
    advances: AtomicU32,
}

pub(super) struct AnsweredRead {
    pub object: ObjectKey,
    pub location: Location,
    pub is_for_peer: bool,
    pub was_ahead: bool,
}

impl PublishedViews {
    pub(super) fn new(cx: &Context, storage: &Storage) -> Self {
        let (hints, copies, answered, shed, busy_shards, advances) = Default::default();
        let (classes, clock) = (cx.classes.clone(), Mutex::new(cx.clock.reading()));
        let known_deploy = cx.known_deploy.clone();
        Self {
            storage: storage.clone(),
            classes,
            known_deploy,
            clock,
            hints,
            copies,
            answered,
            shed,
            busy_shards,
            advances,
        }
    }

    pub fn storage(&self) -> &Storage {
        &self.storage
    }

    /// The object's state, from wherever the core last answered a read of it, if that is still fresh.
    pub(super) fn find(&self, moment: Moment, object: &ObjectKey) -> Option<ServableState> {
        let in_shard = self.hint(object).and_then(|shard| self.in_shard(moment, shard, object));
        in_shard.or_else(|| Some(self.copy(moment, object)?.state))
    }

    /// The node's copy of the object, if that is fresh.
    pub(super) fn copy(&self, moment: Moment, object: &ObjectKey) -> Option<ShownCopy> {
        let copies = self.copies.read();
        // The proof is read under the lock, or it might be one that came after the copy left its stream.
        let slot = copies.get(object)?.lock();
        let (copy, proof) = slot.as_ref()?;
        moment.is_before(proof.until()).then(|| copy.clone())
    }

    pub(super) fn copy_count(&self) -> usize {
        self.copies.read().len()
    }

    /// The object's committed state, if it is in `shard` and this member is provably fresh.
    pub(super) fn in_shard(
        &self,
        moment: Moment,
        shard: ShardId,
        object: &ObjectKey,
    ) -> Option<ServableState> {
        let proved = |space: &Space| {
            self.storage.proved(shard, space).filter(|proved| moment.is_before(proved.until))
        };
        let ProvedRows { rows, leader, .. } = proved(&object.into())?;
        let Presence::Here(header) = Presence::of(&rows) else { return None };
        let classes_and_time = (&*self.classes, moment.now.wall);
        if header.importing
            || has_overdue_work(classes_and_time, (object, &header), &rows, FRESH_FOR)
        {
            return None;
        }
        // The floor only rises, so it may be read later than the header, but from whole rows alone.
        let floor = header.schema.is_none().then(|| proved(&VERSION_FLOOR));
        if floor
            .is_some_and(|it| it.is_none_or(|it| predates_restore(&header, |_| it.rows.clone())))
        {
            return None;
        }
        let location = Location { shard, move_number: header.move_number, via: None };
        Some(ServableState {
            version: header.version,
            schema: header.schema,
            origin: Origin { owner: leader, location },
            rows: Arc::new(TenantRows(rows)),
        })
    }

    pub(super) fn is_busy(&self, shard: ShardId) -> bool {
        self.busy_shards.read().contains(&shard)
    }

    /// It changes whenever a busy shard's rows have advanced. Until then, reads that are ahead stay so.
    pub(super) fn advances(&self) -> u32 {
        self.advances.load(Relaxed)
    }

    pub(super) fn on_advance(&self) {
        self.advances.fetch_add(1, Relaxed);
    }

    pub(super) fn set_busy(&self, shard: ShardId, is_busy: bool) {
        let mut busy_shards = self.busy_shards.write();
        _ = if is_busy { busy_shards.insert(shard) } else { busy_shards.remove(&shard) };
    }

    fn hint(&self, object: &ObjectKey) -> Option<ShardId> {
        let (slot, tag) = hint_place(object);
        let hint = self.hints.get()?[slot].load(Relaxed);
        (hint & SHARD_MASK).checked_sub(1).filter(|_| hint & !SHARD_MASK == tag).map(ShardId)
    }

    /// A wrong hint costs a lookup, and never gives a wrong answer.
    pub(super) fn set_hint(&self, object: &ObjectKey, shard: Option<ShardId>) {
        if self.hint(object) != shard {
            let (slot, tag) = hint_place(object);
            let hints = self.hints.get_or_init(|| (0..HINT_SLOTS).map(|_| 0.into()).collect());
            hints[slot].store(shard.map_or(0, |it| tag | (it.0 + 1) & SHARD_MASK), Relaxed);
        }
    }
}

fn hint_place(object: &ObjectKey) -> (usize, u32) {
    // The low bits pick an object's shard.
    let hash = object.stable_hash();
    ((hash >> 16) as usize % HINT_SLOTS, (hash >> 32) as u32 & !SHARD_MASK)
}

/// What a read needs to know of a copy.
#[derive(Clone)]
pub(super) struct ShownCopy {
    pub state: ServableState,
    /// It will hear of the next change.
    pub is_live: bool,
    /// How long a change waits to be pushed. `None` if it waits for the stream's beat.
    pub push_interval: Option<Duration>,
}

type CopySlot = Mutex<Option<(ShownCopy, CopyProof)>>;

/// Keeps one copy published until it is dropped.
pub(super) struct PublishedCopy {
    views: Arc<PublishedViews>,
    object: ObjectKey,
    slot: Arc<CopySlot>,
}

impl PublishedCopy {
    pub fn new(views: &Arc<PublishedViews>, object: &ObjectKey) -> Self {
        let slot = Arc::<CopySlot>::default();
        views.copies.write().insert(object.clone(), slot.clone());
        Self { views: views.clone(), object: object.clone(), slot }
    }

    pub fn set(&self, mut shown: (ShownCopy, CopyProof)) {
        let mut slot = self.slot.lock();
        if Bug::ProofApartFromRows.is_planted()
            && let Some((old, _)) = &*slot
        {
            shown.0 = old.clone();
        }
        let old = slot.replace(shown);
        // Freeing rows would keep readers waiting.
        drop(slot);
        drop(old);
    }

    /// Lets go of the rows while `change` runs, so that they change in place. The copy's readers wait.
    pub fn replace_with(&self, change: impl FnOnce() -> Option<(ShownCopy, CopyProof)>) {
        let mut slot = self.slot.lock();
        let kept = slot.take().filter(|_| Bug::ProofApartFromRows.is_planted());
        *slot = kept.or(change());
    }
}

impl Drop for PublishedCopy {
    fn drop(&mut self) {
        let _rows = self.views.copies.write().remove(&self.object);
    }
}
