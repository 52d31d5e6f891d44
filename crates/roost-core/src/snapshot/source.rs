//! What a leader knows of the objects that it feeds to holders. It gives only committed state.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use roost_objects::{DATA_PREFIX, Header, Standing, first_due, has_overdue_work, predates_restore};
use roost_storage::{Patch, Space, SpaceView};
use roost_types::Context;
use roost_types::background::{OBJECT_COST, ROW_COST};
use roost_types::collections::Map;
use roost_types::ids::{MoveNumber, NodeId, ObjectKey, ShardId, Version};
use roost_types::request::Location;
use roost_types::time::{Instant, Timestamp};
use roost_types::wire::snapshot::{Delta, Head, News};

use super::cursor::History;
use super::leads::ShardLeads;

/// An object stays shared for this long after it was last used from two sites in turn.
const SHARED_FOR: Duration = Duration::from_secs(300);

/// On each beat a stream looks at all its objects that it has not pinned, so one that is unused this long
/// and has no pin is in no stream.
const UNUSED_FOR: Duration = Duration::from_secs(3);
/// A sweep passes every object, so the more there are the rarer it is.
const SWEEP_GAP_PER_OBJECT: Duration = Duration::from_micros(500);

/// An object whose timer is later than this is proved no longer. Its last proof then ends within two
/// seconds of the timer's time, and readers turn to the owner, where a call runs the timer.
const OVERDUE_AFTER: Duration = Duration::from_millis(250);

/// Those of one shard.
pub struct PublishedObjects {
    pub shard: ShardId,
    by_object: Map<ObjectKey, PublishedObject>,
    /// When a timer of a resting object may be overdue.
    wake_ups: BTreeSet<(Timestamp, ObjectKey)>,
    last_revision: u64,
    /// The time of the walks since it was last taken, by estimate.
    cost: Duration,
    swept_at: Instant,
}

pub struct PublishedObject {
    /// The committed version, or else what there is to say of the object.
    pub head: Result<Head, News>,
    /// Changes whenever holders need to hear of `head`. Never zero.
    pub revision: u64,
    pub history: History,
    pub shared_until: Instant,
    /// It was shared when it left, and its next shard has yet to be told.
    pub left_shared: bool,
    /// Includes every holder that asks for the object by name.
    pub wanted_by: BTreeSet<NodeId>,
    /// Where the tracked changes begin. `None` while the object is not here.
    tracked_from: Option<(Version, MoveNumber)>,
    /// A row of the object has changed since `head` was read.
    is_stale: bool,
    /// From then on a timer may be overdue, though no row has changed.
    stale_at: Option<Timestamp>,
    /// Its entry in [`PublishedObjects::wake_ups`].
    wake_up: Option<Timestamp>,
    /// Includes every holder in whose stream it rests.
    pub resting_in: Vec<NodeId>,
    /// When a stream last looked at it.
    pub used_at: Instant,
    /// Its changes are tracked for as long as any stream has a clone of this.
    pin: Arc<()>,
}

impl PublishedObjects {
    pub fn new(shard: ShardId) -> Self {
        Self {
            shard,
            by_object: Map::default(),
            wake_ups: BTreeSet::new(),
            last_revision: 0,
            cost: Duration::ZERO,
            swept_at: Instant::default(),
        }
    }

    /// As it was last read.
    pub fn get(&mut self, object: &ObjectKey) -> Option<&mut PublishedObject> {
        self.by_object.get_mut(object)
    }

    /// As of the committed rows, provided that every change has been [noted](Self::on_touched).
    pub fn current(
        &mut self,
        cx: &Context,
        shards: &ShardLeads,
        object: &ObjectKey,
    ) -> &mut PublishedObject {
        self.current_and_rows(cx, shards, object, false).0
    }

    /// Also gives the rows as of its head, if they are wanted. Any that were looked up later might be of
    /// a later version, since the shard's thread goes on applying.
    pub fn current_and_rows(
        &mut self,
        cx: &Context,
        shards: &ShardLeads,
        object: &ObjectKey,
        wants_rows: bool,
    ) -> (&mut PublishedObject, Option<SpaceView>) {
        let shard = self.shard;
        let source = self.by_object.entry(object.clone()).or_insert_with(|| {
            shards.storage().tracker().track(shard, Space::from(object), DATA_PREFIX);
            PublishedObject::unread(cx.now.instant)
        });
        source.is_stale |= source.stale_at.is_some_and(|at| at <= cx.now.wall);
        let must_read = source.settled_head().is_none();
        self.cost += if must_read { OBJECT_COST } else { ROW_COST * 2 };
        if !must_read && !wants_rows {
            return (source, None);
        }
        let (changes, rows) = shards.storage().tracker().take_changes(shard, &Space::from(object));
        if source.read(cx, shards, (shard, object), changes, &rows) {
            self.last_revision += 1;
            source.revision = self.last_revision;
        }
        (source, Some(rows))
    }

    /// What the calls of [`Self::current`] have cost since this was last called.
    pub fn take_cost(&mut self) -> Duration {
        std::mem::take(&mut self.cost)
    }

    pub fn on_touched(&mut self, object: &ObjectKey) -> Option<&mut PublishedObject> {
        let source = self.by_object.get_mut(object)?;
        source.is_stale = true;
        Some(source)
    }

    /// The holder's stream no longer visits the object. It keeps the returned pin, and is woken for it.
    pub fn let_rest(&mut self, object: &ObjectKey, holder: NodeId) -> Arc<()> {
        let source = self.by_object.get_mut(object).expect("it has just been read");
        if !source.resting_in.contains(&holder) {
            source.resting_in.push(holder);
        }
        let earlier = std::mem::replace(&mut source.wake_up, source.stale_at);
        if earlier != source.wake_up {
            earlier.inspect(|&at| _ = self.wake_ups.remove(&(at, object.clone())));
            self.wake_ups.extend(source.wake_up.map(|at| (at, object.clone())));
        }
        source.pin.clone()
    }

    /// An object that must rest no longer, since a timer of it may be overdue.
    pub fn pop_overdue(&mut self, now: Timestamp) -> Option<(ObjectKey, &mut PublishedObject)> {
        self.wake_ups.first().filter(|(at, _)| *at <= now)?;
        let (_, object) = self.wake_ups.pop_first()?;
        let source = self.by_object.get_mut(&object).expect("a sweep takes its entry too");
        source.wake_up = None;
        Some((object, source))
    }

    pub fn shared(&self, now: Instant) -> impl Iterator<Item = &ObjectKey> {
        let shared = self.by_object.iter().filter(move |(_, source)| now < source.shared_until);
        shared.map(|(object, _)| object)
    }

    pub fn validate(&self) {
        for PublishedObject { tracked_from, revision, history, .. } in self.by_object.values() {
            assert!((1..=self.last_revision).contains(revision));
            history.validate(tracked_from.map(|(version, _)| version));
        }
    }

    /// Forgets the objects that are neither shared nor in a stream, or with no `now` all of them.
    /// Calls `on_unshared` for each that has ceased to be shared.
    pub fn sweep(
        &mut self,
        now: Option<Instant>,
        shards: &ShardLeads,
        mut on_unshared: impl FnMut(&ObjectKey, &mut PublishedObject),
    ) {
        let gap = SWEEP_GAP_PER_OBJECT * self.by_object.len() as u32;
        if now.is_some_and(|now| now - self.swept_at < gap) {
            return;
        }
        let last_swept_at = std::mem::replace(&mut self.swept_at, now.unwrap_or_default());
        self.by_object.retain(|object, source| {
            if last_swept_at < source.shared_until && source.shared_until <= self.swept_at {
                on_unshared(object, source);
            }
            let used = now.filter(|&now| {
                now < source.shared_until.max(source.used_at + UNUSED_FOR) || source.is_pinned()
            });
            match used {
                Some(now) => source.history.trim(now),
                None => {
                    shards.storage().tracker().untrack(self.shard, &Space::from(object));
                    source.wake_up.inspect(|&at| _ = self.wake_ups.remove(&(at, object.clone())));
                }
            }
            used.is_some()
        });
    }
}

impl PublishedObject {
    fn unread(now: Instant) -> Self {
        Self {
            head: Err(News::Waiting),
            revision: 0,
            history: History::default(),
            shared_until: Instant::default(),
            left_shared: false,
            wanted_by: BTreeSet::new(),
            tracked_from: None,
            is_stale: true,
            stale_at: None,
            wake_up: None,
            resting_in: Vec::new(),
            used_at: now,
            pin: Arc::default(),
        }
    }

    fn is_pinned(&self) -> bool {
        Arc::strong_count(&self.pin) > 1
    }

    /// Its head, if only a change of its rows or the time `stale_at` can alter that.
    pub fn settled_head(&self) -> Option<&Head> {
        // What is said of an absent or empty object also depends on rows that are not tracked.
        self.head.as_ref().ok().filter(|head| head.schema.is_some() && !self.is_stale)
    }

    /// Returns whether it was private until now.
    pub fn share(&mut self, now: Instant) -> bool {
        std::mem::replace(&mut self.shared_until, now + SHARED_FOR) <= now
    }

    /// Brings `head` and the history up to `rows`, in which `changes` end. Returns whether that is news.
    fn read(
        &mut self,
        cx: &Context,
        shards: &ShardLeads,
        (shard, object): (ShardId, &ObjectKey),
        changes: Patch,
        rows: &SpaceView,
    ) -> bool {
        self.is_stale = false;
        let header = committed_header(cx, shards, (shard, object), rows);
        let at = header.as_ref().ok().map(|header| (header.version, header.move_number));
        let due = header.as_ref().ok().and_then(|header| first_due(cx, (object, header), rows));
        self.stale_at = due.map(|due| due + OVERDUE_AFTER);
        // The history goes on while a timer is overdue, so that copies can go on from where they were.
        let head = header.and_then(|header| head_of(cx, (shard, object), header, rows));
        match (std::mem::replace(&mut self.tracked_from, at), at) {
            (before, now) if before == now => {}
            (Some((from, stay)), Some((to, same_stay))) if stay == same_stay => {
                let delta = Delta::new(from, to, (&changes).into());
                self.history.record(cx.now.instant, Arc::new(delta));
            }
            // It has been away, and what was written to it there is unknown here.
            _ => self.history = History::default(),
        }
        if self.head.is_ok() && matches!(head, Err(News::Elsewhere(_))) {
            self.left_shared = cx.now.instant < std::mem::take(&mut self.shared_until);
        }
        let is_same = match (&self.head, &head) {
            (Ok(old), Ok(new)) => old == new,
            (Err(News::Elsewhere(old)), Err(News::Elsewhere(new))) => old == new,
            (Err(old), Err(new)) => std::mem::discriminant(old) == std::mem::discriminant(new),
            _ => false,
        };
        self.head = head;
        !is_same || self.revision == 0
    }
}

/// `rows` are the object's. They are not looked up again, since the shard may have applied more since.
fn committed_header(
    cx: &Context,
    shards: &ShardLeads,
    (shard, object): (ShardId, &ObjectKey),
    rows: &SpaceView,
) -> Result<Header, News> {
    let committed = |space: &Space| match *space.0 == *object.as_bytes() {
        true => rows.clone(),
        false => shards.storage().committed(shard, space),
    };
    match Standing::of(object, shard, &cx.map, committed) {
        Standing::Here(header) if header.importing => Err(News::Waiting),
        Standing::Here(header) if predates_restore(&header, committed) => Err(News::Unborn),
        Standing::Here(header) => Ok(header),
        Standing::Absent(_) => Err(News::Unborn),
        Standing::Elsewhere(location) => Err(News::Elsewhere(location)),
        Standing::Unknown => Err(News::Unknown),
    }
}

fn head_of(
    cx: &Context,
    (shard, object): (ShardId, &ObjectKey),
    header: Header,
    rows: &SpaceView,
) -> Result<Head, News> {
    if has_overdue_work((&*cx.classes, cx.now.wall), (object, &header), rows, OVERDUE_AFTER) {
        return Err(News::Waiting);
    }
    let Header { version, move_number, schema, confined_to, .. } = header;
    let location = Location { shard, move_number, via: None };
    Ok(Head { version, schema, confined_to, location, owner: cx.site() })
}
