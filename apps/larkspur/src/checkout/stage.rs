//! How far an order has got, as its buyer sees it and as it is stored.

use roost_sdk::data;

/// How far an order has got. `sold`, `failed` and `refunded` are final.
#[data]
#[serde(tag = "stage", rename_all = "snake_case")]
pub enum Stage {
    /// It may have been paid for before a restore, and takes no money until that is settled.
    Held {
        reason: Doubt,
    },
    Reserving,
    Paying,
    Sold,
    /// Nothing was charged.
    Failed {
        reason: Reason,
    },
    Refunding {
        reason: Reason,
    },
    /// Whatever was charged has been paid back.
    Refunded {
        reason: Reason,
    },
}

#[data]
#[serde(rename_all = "snake_case")]
pub enum Doubt {
    /// The payment server does not list its charges, or does not answer.
    ChargesUnlisted,
    /// A charge for this order stands, in a hall that this cluster has never had.
    ChargedElsewhere,
}

#[data]
#[serde(rename_all = "snake_case")]
pub enum Reason {
    NotAdmitted,
    NotHeld,
    Declined,
    PaymentUnanswered,
    PaidTooLate,
}

/// A stage as it is stored. It can gain no variant, or release 0.3 could not share its rows.
#[data]
#[serde(tag = "stage", rename_all = "snake_case")]
pub(super) enum Phase {
    Reserving,
    Paying,
    Sold,
    Failed { reason: Reason },
    Refunding { reason: Reason },
    Refunded { reason: Reason },
}

/// The phases in the order in which they come.
#[derive(Clone, Copy, PartialEq, PartialOrd)]
pub(super) enum Step {
    Reserving,
    Paying,
    Refunding,
    Ended,
}

impl Phase {
    pub(super) fn step(&self) -> Step {
        match self {
            Self::Reserving => Step::Reserving,
            Self::Paying => Step::Paying,
            Self::Refunding { .. } => Step::Refunding,
            Self::Sold | Self::Failed { .. } | Self::Refunded { .. } => Step::Ended,
        }
    }

    pub(super) fn shown(self, doubt: impl FnOnce() -> Option<Doubt>) -> Stage {
        match self {
            Self::Reserving => doubt().map_or(Stage::Reserving, |reason| Stage::Held { reason }),
            Self::Paying => Stage::Paying,
            Self::Sold => Stage::Sold,
            Self::Failed { reason } => Stage::Failed { reason },
            Self::Refunding { reason } => Stage::Refunding { reason },
            Self::Refunded { reason } => Stage::Refunded { reason },
        }
    }
}
