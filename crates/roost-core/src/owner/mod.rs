//! What a shard's leader does with it.

use bytes::Bytes;
use roost_sdk::runtime::{Completion, Failure, Rows};
use serde::{Deserialize, Serialize};

use crate::context::Context;
use crate::ids::{MoveNumber, ShardId, SiteId, Version};
use crate::io::Priority;
use crate::request::{Delivery, Location};
use crate::shard::{ShardEvent, Shards};
use crate::storage::SpaceView;
use crate::time::Instant;
use crate::turn::Turn;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum ShardLetter {}

impl ShardLetter {
    pub fn priority(&self) -> Priority {
        todo!()
    }
}

pub struct EffectTicket;
pub(crate) struct OwnerTicket;
pub struct Inspection;

/// The tenant's rows of an object have this prefix within its space.
pub const DATA_PREFIX: &[u8] = b"d";
/// The row of an object's space that [`Presence::of`] reads.
pub const HEADER_ROW: &[u8] = b"h";

/// What an object's space in one shard says of the object.
pub enum Presence {
    Here(Header),
    Left(Location),
    Unknown,
}

pub struct Header {
    pub version: Version,
    pub move_number: MoveNumber,
    pub schema: Option<u32>,
    /// The only sites that may hold a copy, unless empty.
    pub confined_to: Vec<SiteId>,
}

impl Presence {
    pub fn of(_space: &impl Rows) -> Self {
        todo!()
    }
}

/// The tenant's rows of an object's space, without their prefix.
pub struct TenantRows<R = SpaceView>(pub R);

#[derive(Default)]
pub struct Owners;

impl Owners {
    pub fn on_shard_event(&mut self, _cx: &mut Context, _shards: &mut Shards, _event: ShardEvent) {}
    pub fn on_delivery(
        &mut self,
        _cx: &mut Context,
        _shards: &mut Shards,
        _shard: ShardId,
        _delivery: Delivery,
    ) {
    }
    pub fn on_letter(
        &mut self,
        _cx: &mut Context,
        _shards: &mut Shards,
        _shard: ShardId,
        _letter: ShardLetter,
    ) {
    }
    pub fn on_effect_done(
        &mut self,
        _cx: &mut Context,
        _shards: &mut Shards,
        _ticket: EffectTicket,
        _result: Result<Bytes, String>,
    ) {
    }
    pub fn next_turn(&mut self, _cx: &mut Context, _shards: &mut Shards) -> Option<Turn> {
        todo!()
    }
    pub(crate) fn finish_turn(
        &mut self,
        _cx: &mut Context,
        _shards: &mut Shards,
        _ticket: OwnerTicket,
        _result: Result<Completion, Failure>,
    ) {
    }
    pub fn flush(&mut self, _cx: &mut Context, _shards: &mut Shards) {}
    pub fn seal(&mut self, _shards: &mut Shards) {}
    pub fn wake_at(&self, _cx: &Context) -> Option<Instant> {
        None
    }
}
