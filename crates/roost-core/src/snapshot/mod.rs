//! Copies that answer reads away from the owner, and the watches that they feed.

use roost_sdk::runtime::{Completion, Failure};
use serde::{Deserialize, Serialize};

use crate::context::Context;
use crate::io::{Address, ClientId, Letter, Priority, Watch};
use crate::request::Request;
use crate::route::Router;
use crate::shard::Shards;
use crate::time::Instant;
use crate::turn::Turn;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum SnapshotLetter {}

impl SnapshotLetter {
    pub fn priority(&self) -> Priority {
        match *self {}
    }
}

pub(crate) enum SnapshotTicket {}

pub struct Snapshots;

impl Snapshots {
    pub fn new(_cx: &mut Context) -> Self {
        Self
    }

    /// Takes a snapshot read that a copy can answer, and hands back any other request.
    pub fn on_request(
        &mut self,
        _cx: &mut Context,
        _shards: &mut Shards,
        _client: ClientId,
        request: Request,
    ) -> Option<Request> {
        Some(request)
    }

    pub fn on_watch(
        &mut self,
        _cx: &mut Context,
        _shards: &mut Shards,
        _client: ClientId,
        _watch: Watch,
    ) {
    }

    pub fn on_unwatch(&mut self, _cx: &mut Context, _client: ClientId) {}

    pub fn on_letter(
        &mut self,
        _cx: &mut Context,
        _shards: &mut Shards,
        _router: &mut Router,
        _to: Address,
        letter: SnapshotLetter,
    ) {
        let _: Option<Letter> = None;
        match letter {}
    }

    pub fn next_turn(&mut self, _cx: &mut Context, _shards: &mut Shards) -> Option<Turn> {
        None
    }

    pub(crate) fn finish_turn(
        &mut self,
        _cx: &mut Context,
        _shards: &mut Shards,
        ticket: SnapshotTicket,
        _result: Result<Completion, Failure>,
    ) {
        match ticket {}
    }

    pub fn flush(&mut self, _cx: &mut Context, _shards: &mut Shards, _router: &mut Router) {}

    pub fn wake_at(&self) -> Option<Instant> {
        None
    }
}
