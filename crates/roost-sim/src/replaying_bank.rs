//! A payment server that gives every repeat of a key its first answer, as real ones do. It judges
//! nothing, so a story checks its books.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use larkspur::payments::{Charge, Refund, Verdict};
use roost_core::io::EffectRun;
use roost_sdk::Effect;

use crate::Sim;

#[derive(Default)]
pub struct ReplayingBank {
    answers_by_key: BTreeMap<String, Bytes>,
    /// The reference of each charge that was made.
    charges: Vec<String>,
    refunded: BTreeSet<String>,
}

impl ReplayingBank {
    /// How many charges have not been refunded.
    pub fn standing_charges(&self) -> usize {
        self.charges.iter().filter(|reference| !self.refunded.contains(*reference)).count()
    }

    pub(crate) fn serve(&mut self, EffectRun { name, key, args, .. }: &EffectRun) -> Bytes {
        let answer = self.answers_by_key.entry(key.clone()).or_insert_with(|| {
            if name == Refund::NAME {
                let Refund { reference } = serde_json::from_slice(args).expect("a refund");
                self.refunded.insert(reference);
                return "null".into();
            }
            let Charge { reference, .. } = serde_json::from_slice(args).expect("a charge");
            let verdict = if self.refunded.contains(&reference) {
                Verdict::Declined
            } else {
                self.charges.push(reference);
                Verdict::Approved
            };
            serde_json::to_vec(&verdict).expect("it is plain data").into()
        });
        answer.clone()
    }
}

impl Sim {
    /// It takes the usual payment server's place, for this cluster and its successors.
    pub fn use_replaying_bank(&mut self) {
        self.payments.replaying = Some(ReplayingBank::default());
    }

    pub fn replaying_bank(&self) -> &ReplayingBank {
        self.payments.replaying.as_ref().expect("the story uses one")
    }
}
