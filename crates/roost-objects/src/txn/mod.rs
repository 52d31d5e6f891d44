//! A leader's access to its shard's rows. All that it writes until the next seal is one log entry.
//!
//! This is the only way to the log, so no write to a migrating object can miss its copy.

mod capture;
mod deploy;
mod outputs;
mod writer;

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use roost_raft::{Condition, Downtime, Leader, RollCall, Withheld};
use roost_storage::{Patch, Space, SpaceView};
use roost_types::Context;
use roost_types::cluster::Slot;
use roost_types::codec::MAX_FRAME_BYTES;
use roost_types::ids::{LogIndex, NodeId, ObjectKey, ShardId, SiteId, Version};
use roost_types::request::{Delivery, Location};
use serde::Serialize;
use serde::de::DeserializeOwned;

pub use self::capture::ChangeBuffer;
pub use self::deploy::Deploys;
pub use self::outputs::{EffectRun, OwnerOutputs, UnsyncedReplies};
pub use self::writer::RowWriter;
use crate::rows::{
    Floor, RowsExt, UNUSED_SLOTS, VERSION_FLOOR, floor_in, slot_space, version_floor,
};

/// An entry travels whole, so one that outgrew a frame would stop its shard for good. The rest of
/// the frame is for the turn or record that passes this, which may hold a result twice.
const FULL_ENTRY_BYTES: usize = MAX_FRAME_BYTES / 4;

/// What a [`Txn`] keeps from one input to the next.
pub struct TxnState {
    /// One for each object that is being copied to another shard.
    captures: BTreeMap<Space, ChangeBuffer>,
    /// The size of the attempts that will be added to the open entry as it is sealed.
    pub unsealed_bytes: usize,
    /// As stored. Every write needs it.
    version_floor: Version,
    pub deploys: Deploys,
}

impl TxnState {
    pub fn load(log: &Leader<'_>) -> Self {
        let version_floor = version_floor(&log.space(&VERSION_FLOOR));
        Self {
            captures: BTreeMap::new(),
            unsealed_bytes: 0,
            version_floor,
            deploys: Deploys::load(log),
        }
    }

    pub fn start_capture(&mut self, space: Space) -> &mut ChangeBuffer {
        self.captures.entry(space).insert_entry(ChangeBuffer::default()).into_mut()
    }

    /// The changes to the space that have yet to be sent, if it is being copied.
    pub fn capture(&mut self, space: &Space) -> Option<&mut ChangeBuffer> {
        self.captures.get_mut(space)
    }

    pub fn end_capture(&mut self, space: &Space) {
        self.captures.remove(space);
    }

    /// `migrating` are the objects that are being copied, in order.
    pub fn validate<'k>(&self, migrating: impl Iterator<Item = &'k ObjectKey>) {
        assert!(
            self.captures.keys().cloned().eq(migrating.map(Space::from)),
            "each transfer has a capture"
        );
        self.captures.values().for_each(ChangeBuffer::validate);
    }
}

/// Lives for one input. The log is private, so every write passes [`Self::write_with`].
pub struct Txn<'a> {
    pub cx: &'a mut Context,
    pub outputs: &'a mut OwnerOutputs,
    pub shard: ShardId,
    pub state: &'a mut TxnState,
    log: Leader<'a>,
}

impl<'a> Txn<'a> {
    pub fn new(
        cx: &'a mut Context,
        outputs: &'a mut OwnerOutputs,
        shard: ShardId,
        state: &'a mut TxnState,
        log: Leader<'a>,
    ) -> Self {
        Self { cx, outputs, shard, state, log }
    }

    pub fn log(&self) -> &Leader<'a> {
        &self.log
    }

    pub fn outputs_and_log(&mut self) -> (&mut OwnerOutputs, &Leader<'a>) {
        (self.outputs, &self.log)
    }

    /// With uncommitted writes.
    pub fn space(&self, space: &Space) -> SpaceView {
        self.log.space(space)
    }

    pub fn read<T: DeserializeOwned>(&self, space: &Space, row: &[u8]) -> Option<T> {
        self.space(space).read(row)
    }

    /// Returns the index of the open entry.
    pub fn write(&mut self, space: &Space, patch: Patch) -> LogIndex {
        self.write_with(space, |rows| rows.patch(&patch))
    }

    pub fn write_with(
        &mut self,
        space: &Space,
        write: impl FnOnce(&mut RowWriter<'_, '_>),
    ) -> LogIndex {
        let capture = self.state.capture(space);
        self.log.write_with(space, |rows| write(&mut RowWriter { rows, capture }))
    }

    pub fn put(&mut self, space: &Space, row: Bytes, value: &impl Serialize) -> LogIndex {
        self.write_with(space, |rows| rows.put(&row, value))
    }

    pub fn remove(&mut self, space: &Space, row: Bytes) -> LogIndex {
        self.write_with(space, |rows| rows.set(&row, None))
    }

    /// Once this is committed, all that [`Self::space`] shows now is durable.
    pub fn last_write(&self, space: &Space) -> LogIndex {
        self.log.last_write(space)
    }

    /// Once this is committed, so is all that this shard knows of where the object is.
    pub fn last_write_about(&self, key: &ObjectKey) -> LogIndex {
        let spaces = [&key.into(), &slot_space(Slot::of(key)), &UNUSED_SLOTS, &VERSION_FLOOR];
        spaces.into_iter().map(|space| self.last_write(space)).fold(LogIndex(0), LogIndex::max)
    }

    /// Any number of records and slow turns can come in one batch, whether the log has room or not.
    pub fn is_entry_full(&self) -> bool {
        self.log.open_bytes() + self.state.unsealed_bytes >= FULL_ENTRY_BYTES
    }

    /// The least version that the shard gives, since the last restore.
    pub fn version_floor(&self) -> Version {
        self.state.version_floor
    }

    pub fn raise_version_floor(&mut self, floor: Version) {
        if floor > self.state.version_floor {
            self.state.version_floor = floor;
            self.put(&VERSION_FLOOR, Bytes::new(), &floor);
        }
    }

    /// The slot's floor if this shard holds it, and otherwise the way towards it.
    pub fn floor(&self, slot: Slot) -> Result<Floor, Location> {
        let space = self.space(&slot_space(slot));
        let floor = floor_in(&space, |it| self.space(it), slot, self.shard, &self.cx.map)?;
        // A slot that moves must carry the restore's floor, since its new shard may have joined
        // later.
        Ok(Floor { version: floor.version.max(self.version_floor()), ..floor })
    }

    pub fn holds_slot(&self, slot: Slot) -> bool {
        self.floor(slot).is_ok()
    }

    pub fn site(&self) -> SiteId {
        self.cx.map.shard_site(self.shard)
    }

    pub fn is_wide(&self) -> bool {
        self.cx.map.is_wide(self.shard)
    }

    /// The site where a request came in, unless this node's map is too old to know it.
    pub fn origin(&self, delivery: &Delivery) -> Option<SiteId> {
        self.cx.map.find_node(delivery.reply_to.gateway).map(|node| node.site)
    }

    /// How long to wait for another shard to commit and answer before sending again.
    pub fn resend_timeout(&self, peer: ShardId) -> Duration {
        let map = &self.cx.map;
        // This node's map may be too old to know the shard.
        let round_trip = map.has_shard(peer).then(|| map.rtt(self.site(), map.shard_site(peer)));
        let way = round_trip.unwrap_or_default().mul_f32(1.5);
        way + map.longest_wide_commit(peer) + Duration::from_millis(100)
    }

    pub fn try_shortcut(&mut self, index: LogIndex, gateway: NodeId) -> bool {
        self.log.try_shortcut(self.cx, index, gateway)
    }

    pub fn try_read_shortcut(&mut self, gateway: NodeId) -> Option<(RollCall, Condition)> {
        self.log.try_read_shortcut(self.cx, gateway)
    }

    pub fn downtime(&mut self) -> Option<Downtime> {
        self.log.downtime(self.cx)
    }

    pub fn call_roll(&mut self) -> RollCall {
        self.log.call_roll(self.cx.now.instant)
    }

    pub fn count_request(&mut self, site: SiteId) {
        self.log.count_request(self.cx, site);
    }

    pub fn keep_log_after(&mut self, index: Option<LogIndex>) {
        self.log.keep_log_after(index);
    }

    pub fn keep_log_for_backup(&mut self, index: Option<LogIndex>) {
        self.log.keep_log_for_backup(index);
    }

    pub fn note_awaited_shards(&mut self, shards: Vec<ShardId>) {
        self.log.note_awaited_shards(shards);
    }

    pub fn set_taking_over(&mut self, is_taking_over: bool) {
        self.log.set_taking_over(is_taking_over);
    }

    pub fn withhold(&mut self, why: Option<Withheld>) {
        self.log.withhold(why);
    }

    pub fn confine(&mut self, sites: Option<Vec<SiteId>>) {
        self.log.confine(sites);
    }
}
