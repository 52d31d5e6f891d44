//! Names a timer, message or effect by the chain of causes that led to it from a request.
//!
//! A restored cluster repeats work that the old one went on to do after the export, at other times
//! and other versions. The chain is the same in both, so an effect that is named by it has the same
//! key in both. No two requests begin the same chain, and each link is taken once, so within one
//! cluster's history no key is used twice.

use std::collections::BTreeMap;
use std::fmt;

use roost_api::hidden::SCHEDULE_METHOD;
use roost_api::runtime::{Effect, Message, Timestamp};
use roost_types::codec;
use roost_types::ids::{Incarnation, ObjectKey, Version};
use roost_types::trace::TraceId;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_128;

/// Ends every name of a chain in which the order of members makes no difference to an effect's key.
/// Chains of wire version 4 have no mark, and keep the keys that they would have had.
const MARK: [u8; 4] = [0x5e, 0xa7, 0xc0, 0xde];

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Lineage {
    name: [u8; 16],
    /// Of the request that began the chain. It is no part of the name, and is stored beside it.
    #[serde(skip)]
    pub trace: Option<TraceId>,
}

/// One link of a chain. Keys are made from its encoding, so that is part of the disk format.
#[derive(Serialize)]
pub enum LineageStep<'a> {
    Timer(&'a str),
    /// Without its arguments, which may hold the time and still lead to the same effect.
    Message {
        class: &'a str,
        id: &'a str,
        method: &'a str,
    },
    /// With its arguments: one that asks the world for something else is another effect.
    Effect {
        name: &'a str,
        args: &'a [u8],
    },
    Reply,
    /// Tells the equal steps of one turn apart.
    Repeat(u32),
    /// An effect of a marked chain, by the fingerprint of its name and arguments.
    MarkedEffect(u64),
}

impl<'a> From<&'a Message> for LineageStep<'a> {
    fn from(Message { to, call, .. }: &'a Message) -> Self {
        Self::Message { class: &to.class, id: &to.id, method: &call.method }
    }
}

impl<'a> From<&'a Effect> for LineageStep<'a> {
    fn from(effect: &'a Effect) -> Self {
        Self::Effect { name: &effect.name, args: &effect.args }
    }
}

impl Lineage {
    /// Begins a chain at the request that wrote `version`. No other cluster has the incarnation.
    pub fn of_request(node: Incarnation, object: &ObjectKey, version: Version) -> Self {
        Self::from_name(&(node, object, version))
    }

    /// Begins a chain at one time of a schedule, whoever sets its timer, and in whichever cluster.
    pub fn of_schedule(object: &ObjectKey, timer: &str, due: Timestamp) -> Self {
        Self::from_name(&(SCHEDULE_METHOD, object, timer, due)).marked_if(true)
    }

    /// Begins a chain at something that is stored, and that nothing else shares `name` with.
    pub fn from_name(name: &impl Serialize) -> Self {
        Self { name: xxh3_128(&codec::encode(name)).to_be_bytes(), trace: None }
    }

    /// Carries a chain on from the effect that had this key.
    pub fn after_effect(key: &str) -> Self {
        let is_marked = key.ends_with(&format!("{:08x}", u32::from_be_bytes(MARK)));
        Self::from_name(&key).marked_if(is_marked)
    }

    #[must_use]
    pub fn then(self, step: LineageStep<'_>) -> Self {
        Self::from_name(&(self, step)).marked_if(self.is_marked()).traced(self.trace)
    }

    #[must_use]
    pub fn marked_if(mut self, is_marked: bool) -> Self {
        if is_marked {
            *self.name.last_chunk_mut().expect("a name is longer than its mark") = MARK;
        }
        self
    }

    pub(crate) fn name(self) -> [u8; 16] {
        self.name
    }

    pub fn is_marked(self) -> bool {
        self.name.ends_with(&MARK)
    }

    #[must_use]
    pub fn traced(self, trace: Option<TraceId>) -> Self {
        Self { trace, ..self }
    }
}

/// As an effect's key.
impl fmt::Display for Lineage {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:032x}", u128::from_be_bytes(self.name))
    }
}

/// Names all that one turn starts. Only equal steps are numbered, so a turn that finds other state
/// after a restore, and starts more or less, gives the rest the names that they had.
pub struct Descendants {
    parent: Lineage,
    taken: BTreeMap<[u8; 16], u32>,
}

impl Descendants {
    pub fn of(parent: Lineage) -> Self {
        Self { parent, taken: BTreeMap::new() }
    }

    pub fn next<'a>(&mut self, step: impl Into<LineageStep<'a>>) -> Lineage {
        let first = self.parent.then(step.into());
        match *self.taken.entry(first.name).and_modify(|repeats| *repeats += 1).or_default() {
            0 => first,
            repeats => first.then(LineageStep::Repeat(repeats)),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn keys_of_charges(amounts: &[&str]) -> Vec<String> {
        let mut turn = Descendants::of(Lineage::from_name(&"order"));
        let key =
            |args: &&str| turn.next(LineageStep::Effect { name: "charge", args: args.as_bytes() });
        amounts.iter().map(key).map(|key| key.to_string()).collect()
    }

    #[test]
    fn equal_effects_of_one_turn_have_different_keys() {
        let keys = keys_of_charges(&["5", "5", "5"]);
        assert!(keys[0] != keys[1] && keys[1] != keys[2] && keys[0] != keys[2]);
    }

    #[test]
    fn an_effect_keeps_its_key_whatever_else_its_turn_starts() {
        let (alone, second) = (keys_of_charges(&["5"]), keys_of_charges(&["7", "5"]));
        assert_eq!(alone[0], second[1]);
        assert_ne!(alone[0], second[0]);
    }

    #[test]
    fn a_trace_follows_the_chain_and_changes_no_key() {
        let (plain, trace) = (Lineage::from_name(&"order"), Some(TraceId::new(b"r1")));
        let traced = plain.traced(trace).then(LineageStep::Reply);
        assert_eq!((traced.trace, traced.name), (trace, plain.then(LineageStep::Reply).name));
    }

    #[test]
    fn a_mark_follows_its_chain_through_an_effect_and_no_other_chain_gets_one() {
        for is_marked in [false, true] {
            let timer =
                Lineage::from_name(&"order").marked_if(is_marked).then(LineageStep::Timer("t"));
            assert_eq!(Lineage::after_effect(&timer.to_string()).is_marked(), is_marked);
        }
        let key = "3b6232d4bef1cc66e5b9d09bc047fee7";
        assert_eq!(Lineage::after_effect(key).name, Lineage::from_name(&key.to_owned()).name);
    }

    #[test]
    fn a_later_release_gives_the_same_keys() {
        assert_eq!(keys_of_charges(&["5"]), ["3b6232d4bef1cc66e5b9d09bc047fee7"]);
    }
}
