//! Larkspur's payment server, which outlives any one cluster. It gives every repeat of a key its
//! first answer, as real ones do, and declines a new charge of a reference that has been refunded.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use larkspur::payments::{
    Charge, ChargePage, ListCharges, ListMarkedCharges, ListedCharge, MarkedPage, Refund, Verdict,
};
use roost_core::io::EffectRun;
use roost_sdk::Effect;

use crate::Sim;

/// Few, so that short stories need several pages.
const PAGE_CHARGES: usize = 20;

#[derive(Default)]
pub struct Payments {
    /// The name and arguments of the effect that first came under each key, and its answer.
    answers: BTreeMap<String, (String, Bytes, Bytes)>,
    /// The ids that may not be charged again.
    charged_orders: BTreeSet<String>,
    /// By reference.
    pub charged: BTreeSet<String>,
    pub refunded: BTreeSet<String>,
    /// Of the approved charges, by reference.
    labels: BTreeMap<String, String>,
    cannot_list: bool,
    /// Of any effect.
    pub requests: u64,
    /// The keys under which each diarist's effect has run, by its token.
    pub(crate) keys_of_tokens: BTreeMap<u64, BTreeSet<String>>,
}

impl Sim {
    /// Lets the id be charged once more, for a story that starts another order under it.
    pub fn expect_another_order(&mut self, id: &str) {
        self.payments.charged_orders.remove(id);
    }

    /// Unless they may be, as at first, the payment server only charges and refunds.
    pub fn let_charges_be_listed(&mut self, may_be: bool) {
        self.payments.cannot_list = !may_be;
    }
}

impl Payments {
    /// How many charges the orders with this id have had.
    pub fn charges(&self, order: &str) -> usize {
        self.references(order).count()
    }

    /// How many of those have not been refunded.
    pub fn standing_charges(&self, order: &str) -> usize {
        self.references(order).filter(|reference| !self.refunded.contains(*reference)).count()
    }

    /// Under how many keys the diarist's effect with this token has run.
    pub fn keys_of_token(&self, token: u64) -> usize {
        self.keys_of_tokens.get(&token).map_or(0, BTreeSet::len)
    }

    fn references(&self, order: &str) -> impl Iterator<Item = &String> {
        self.charged.range(format!("{order}/")..format!("{order}0"))
    }

    fn list(&self, ListCharges { label_prefix, after, .. }: ListCharges) -> MarkedPage {
        if self.cannot_list {
            return ChargePage::Unsupported("the payment server answered 404".into()).into();
        }
        let charges: Vec<_> = (self.labels.iter())
            .filter(|(reference, label)| {
                Some(*reference) > after.as_ref() && label.starts_with(&label_prefix)
            })
            .map(|(reference, label)| ListedCharge {
                reference: reference.clone(),
                label: Some(label.clone()),
            })
            .take(PAGE_CHARGES)
            .collect();
        let next = charges.get(PAGE_CHARGES - 1).map(|last| last.reference.clone());
        let references = charges.iter().map(|charge| charge.reference.clone());
        let refunded = references.filter(|it| self.refunded.contains(it)).collect();
        MarkedPage { page: ChargePage::Listed { charges, next }, refunded }
    }

    /// `None` if the effect is not one of Larkspur's.
    pub(crate) fn serve(&mut self, run: &EffectRun) -> Option<Bytes> {
        let EffectRun { name, key, args, .. } = run;
        self.requests += 1;
        if name == ListMarkedCharges::NAME {
            let page = self.list(serde_json::from_slice(args).expect("a query"));
            return Some(serde_json::to_vec(&page).expect("it is plain data").into());
        }
        // A diarist's effect may have the same name, but it is for no order.
        let Refund { reference } = serde_json::from_slice(args).ok()?;
        let charge: Option<Charge> = match name.as_str() {
            Charge::NAME => Some(serde_json::from_slice(args).expect("a charge")),
            Refund::NAME => None,
            _ => return None,
        };
        if let Some((first_name, first_args, answer)) = self.answers.get(key) {
            assert!((first_name, first_args) == (name, args), "two effects had the key {key}");
            return Some(answer.clone());
        }
        let verdict = if charge.is_none() {
            self.refunded.insert(reference);
            None
        } else if self.refunded.contains(&reference) {
            Some(Verdict::Declined)
        } else {
            let order = reference.split('/').next().unwrap_or_default();
            assert!(self.charged_orders.insert(order.to_owned()), "{order} is charged twice");
            assert!(self.charged.insert(reference.clone()), "two orders paid as {reference}");
            self.labels.extend(charge.and_then(|it| Some((it.reference, it.label?))));
            Some(Verdict::Approved)
        };
        let answer = Bytes::from(serde_json::to_vec(&verdict).expect("it is plain data"));
        self.answers.insert(key.clone(), (name.clone(), args.clone(), answer.clone()));
        Some(answer)
    }
}
