//! Getting a request to its object and the answer back, and letters to shards and nodes.

use serde::{Deserialize, Serialize};

use crate::context::Context;
use crate::ids::NodeId;
use crate::io::{Address, ClientId, Letter, Priority};
use crate::request::{Reply, Request};
use crate::shard::Shards;
use crate::time::Instant;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum RouteMessage {}

impl RouteMessage {
    pub fn priority(&self) -> Priority {
        todo!()
    }
}

pub struct Router;

impl Router {
    pub fn new(_cx: &mut Context) -> Self {
        todo!()
    }

    /// Acts as the request's gateway, and responds to the client exactly once.
    pub fn on_request(
        &mut self,
        _cx: &mut Context,
        _shards: &Shards,
        _client: ClientId,
        _request: Request,
    ) {
        todo!()
    }

    pub fn on_reply(&mut self, _cx: &mut Context, _shards: &Shards, _reply: Reply) {
        todo!()
    }

    pub fn on_message(
        &mut self,
        _cx: &mut Context,
        _shards: &Shards,
        _from: NodeId,
        _message: RouteMessage,
    ) {
        todo!()
    }

    pub fn on_link_down(&mut self, _cx: &mut Context, _shards: &Shards, _peer: NodeId) {
        todo!()
    }

    /// Sends posted and relayed letters on their way, and returns the next that is for this node
    /// or for a shard that it leads.
    pub fn next_local_letter(
        &mut self,
        _cx: &mut Context,
        _shards: &Shards,
    ) -> Option<(Address, Letter)> {
        todo!()
    }

    /// Acts on timeouts. Called on every flush, so it is cheap when none is due.
    pub fn tick(&mut self, _cx: &mut Context, _shards: &Shards) {
        todo!()
    }

    /// Sends whatever was held back to fill a batch.
    pub fn flush(&mut self, _cx: &mut Context) {
        todo!()
    }

    pub fn wake_at(&self) -> Option<Instant> {
        todo!()
    }
}
