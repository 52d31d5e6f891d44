//! What a node's leaders have to send.

use crate::io::{Address, EffectRun, Letter};
use crate::request::{ReplyTo, Verdict};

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
