//! What the gateway and the read replicas have to say, until the node acts on it.
//!
//! The layers below cannot reach it. Each keeps outputs of its own, which the node adds here.

use std::collections::VecDeque;

use roost_storage::DiskTask;
use roost_types::Context;
use roost_types::request::{ReplyTo, Response, Verdict};
use roost_types::wire::snapshot::SnapshotMessage;
use roost_types::wire::{Address, Message};

use crate::io::{ClientId, Output, Served};

#[derive(Default)]
pub struct Outbox {
    /// For the router, which also delivers within this node.
    messages: VecDeque<(Address, Message)>,
    for_driver: Vec<Output>,
}

impl Outbox {
    pub fn post(&mut self, to: Address, message: Message) {
        self.messages.push_back((to, message));
    }

    pub fn post_snapshot(&mut self, cx: &Context, to: Address, message: SnapshotMessage) {
        self.post(to, Message::snapshot(cx.known_deploy.get(), message));
    }

    /// Tells a gateway what became of one try of its request.
    pub fn post_verdict(&mut self, to: ReplyTo, verdict: Verdict) {
        self.post(Address::Node(to.gateway), Message::verdict(to.try_id, verdict));
    }

    pub fn respond(&mut self, client: ClientId, response: Response) {
        self.for_driver.push(Output::Respond(client, response));
    }

    pub fn serve(&mut self, served: Served) {
        self.for_driver.push(Output::Served(Box::new(served)));
    }

    /// Has another thread free it, since that would hold requests up.
    pub fn discard(&mut self, garbage: impl Send + 'static) {
        self.for_driver.push(Output::Disk(DiskTask::Discard(Box::new(garbage))));
    }

    /// Adds a lower layer's outputs for the driver.
    pub fn pass_on(&mut self, outputs: impl Iterator<Item = Output>) {
        self.for_driver.extend(outputs);
    }

    pub fn append(&mut self, mut other: Self) {
        self.messages.append(&mut other.messages);
        self.for_driver.append(&mut other.for_driver);
    }

    pub fn next_message(&mut self) -> Option<(Address, Message)> {
        self.messages.pop_front()
    }

    pub fn hand_over(&mut self, outputs: &mut Vec<Output>) {
        outputs.append(&mut self.for_driver);
    }
}
