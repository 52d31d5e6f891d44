//! What a node's leaders have to send.

use bytes::Bytes;
use roost_types::request::{ReplyTo, Verdict};
use roost_types::trace::TraceId;
use roost_types::wire::{Address, Letter};

use crate::messages::EffectTicket;

/// The node takes these after each call.
#[derive(Default)]
pub struct Outputs {
    pub letters: Vec<(Address, Letter)>,
    pub effects: Vec<EffectRun>,
}

impl Outputs {
    pub fn post(&mut self, to: Address, letter: Letter) {
        self.letters.push((to, letter));
    }

    /// Tells a gateway what became of one try of its request.
    pub fn post_verdict(&mut self, to: ReplyTo, verdict: Verdict) {
        self.post(Address::Node(to.gateway), Letter::verdict(to.copy, verdict));
    }
}

pub struct EffectRun {
    pub ticket: EffectTicket,
    pub name: String,
    /// The same on every run of this effect, and on no other effect.
    pub key: String,
    pub args: Bytes,
    pub trace: Option<Box<TraceId>>,
}
