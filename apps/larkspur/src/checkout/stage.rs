//! How far an order has got, as its buyer sees it and as it is stored.

use roost_sdk::data;

/// How far an order has got. `sold`, `failed` and `refunded` are final.
#[data]
#[serde(tag = "stage", rename_all = "snake_case")]
pub enum Stage {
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
pub enum Reason {
    NotAdmitted,
    NotHeld,
    Declined,
    PaymentUnanswered,
    PaidTooLate,
    /// The hall was put back from a backup, and takes no card until it has been audited.
    HallClosed,
}

/// A stage as it is stored. It can gain no variant, or the last release could not share its rows.
#[data]
#[serde(tag = "stage", rename_all = "snake_case")]
pub(super) enum Phase {
    Reserving,
    Paying,
    Sold,
    Failed { reason: Cause },
    Refunding { reason: Cause },
    Refunded { reason: Cause },
}

/// A reason as it is stored.
#[data]
#[serde(rename_all = "snake_case")]
pub(super) enum Cause {
    NotAdmitted,
    NotHeld,
    Declined,
    PaymentUnanswered,
    PaidTooLate,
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

    pub(super) fn shown(self, found_hall_closed: impl FnOnce() -> bool) -> Stage {
        match self {
            Self::Reserving => Stage::Reserving,
            Self::Paying => Stage::Paying,
            Self::Sold => Stage::Sold,
            Self::Failed { .. } if found_hall_closed() => {
                Stage::Failed { reason: Reason::HallClosed }
            }
            Self::Failed { reason } => Stage::Failed { reason: reason.into() },
            Self::Refunding { reason } => Stage::Refunding { reason: reason.into() },
            Self::Refunded { reason } => Stage::Refunded { reason: reason.into() },
        }
    }
}

impl From<Cause> for Reason {
    fn from(cause: Cause) -> Self {
        match cause {
            Cause::NotAdmitted => Self::NotAdmitted,
            Cause::NotHeld => Self::NotHeld,
            Cause::Declined => Self::Declined,
            Cause::PaymentUnanswered => Self::PaymentUnanswered,
            Cause::PaidTooLate => Self::PaidTooLate,
        }
    }
}
