//! The ways round a slow link that are being compared. `ROOST_TACTIC` picks one at build time.

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Tactic {
    /// Never leave a direct path that works at all.
    Direct,
    /// Take a detour when a probe finds it quicker.
    Probe,
    /// Send overdue parcels again by a detour, but every first copy directly.
    Hedge,
    /// Send every parcel both ways at once.
    Twice,
    /// Hedge, stay on the detour, and return by probing.
    Mixed,
}

pub(super) const TACTIC: Tactic = match option_env!("ROOST_TACTIC") {
    None => Tactic::Mixed,
    Some(name) => match name.as_bytes() {
        b"direct" => Tactic::Direct,
        b"probe" => Tactic::Probe,
        b"hedge" => Tactic::Hedge,
        b"twice" => Tactic::Twice,
        _ => Tactic::Mixed,
    },
};
