//! Larkspur's payment server, which outlives any one cluster.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use larkspur::payments::{Charge, Refund, Verdict};
use roost_core::io::EffectRun;
use roost_sdk::Effect;

use crate::replaying_bank::ReplayingBank;

#[derive(Default)]
pub struct Payments {
    /// The effect that first came under each key.
    effects: BTreeMap<String, (String, Bytes)>,
    /// By the order's id.
    pub charged: BTreeSet<String>,
    pub refunded: BTreeSet<String>,
    /// If set, it answers instead.
    pub(crate) replaying: Option<ReplayingBank>,
}

fn order_of(reference: &str) -> String {
    reference.split('/').next().unwrap_or_default().to_owned()
}

impl Payments {
    /// `None` if the effect is not one of Larkspur's.
    pub(crate) fn serve(&mut self, run: &EffectRun) -> Option<Bytes> {
        let EffectRun { name, key, args, .. } = run;
        // A diarist's effect may have the same name, but it is for no order.
        let is_for_an_order = serde_json::from_slice::<serde_json::Value>(args)
            .is_ok_and(|args| args.get("reference").is_some());
        if !(is_for_an_order && [Charge::NAME, Refund::NAME].contains(&name.as_str())) {
            return None;
        }
        if let Some(bank) = &mut self.replaying {
            return Some(bank.serve(run));
        }
        let effect = (name.clone(), args.clone());
        let earlier = self.effects.insert(key.clone(), effect.clone());
        assert!(earlier.as_ref().is_none_or(|it| *it == effect), "two effects had the key {key}");
        if name == Refund::NAME {
            let Refund { reference } = serde_json::from_slice(args).expect("a refund");
            self.refunded.insert(order_of(&reference));
            return Some("null".into());
        }
        let Charge { reference, .. } = serde_json::from_slice(args).expect("a charge");
        let order = order_of(&reference);
        let verdict = if self.refunded.contains(&order) {
            Verdict::Declined
        } else {
            assert!(
                self.charged.insert(order) || earlier.is_some(),
                "{reference} is charged twice"
            );
            Verdict::Approved
        };
        Some(serde_json::to_vec(&verdict).expect("it is plain data").into())
    }
}
