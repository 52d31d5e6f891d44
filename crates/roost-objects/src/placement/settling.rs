//! Whether all the demand that an object remembers is surely cheaper in another site.

use std::time::Duration;

use super::cost::millis;
use super::tally::{Saving, Tally};
use super::{Advice, Evidence, Hysteresis, MIN_SAVING_MS, SAMPLE, Situation};

/// A move must save this share of what is at stake, beyond what chance can explain.
const MARGIN: f32 = 0.05;

/// Scattered demand moves an object again only if it has really changed.
const MIN_RESETTLING_MS: f32 = 10.0;

/// For a `history` that covers `span`, of an object whose visitors may stay for `wait`.
pub(super) fn advise(
    situation: Situation<'_>,
    history: &Tally,
    wait: Duration,
    span: Duration,
) -> Option<Advice> {
    let Situation { map, site, hysteresis, allows, .. } = situation;
    let cheaper = history.candidates(situation).take_while(|&rival| rival != site);
    let mut most_ms = None;
    for rival in cheaper.filter(|&rival| allows(rival)) {
        let saving = history.saving(situation, rival);
        if saving.mean < *most_ms.get_or_insert(saving.mean) / 2.0 {
            break; // A sure but small gain would only be the first of two moves.
        }
        let evidence = Evidence::of(map, history, rival, saving.mean, wait);
        // A step towards the centre of a metro risks little, and a few requests can justify it.
        let is_centring = map.is_nearby(site, rival) && !evidence.is_scattered();
        let spare_ms = saving.mean - saving_needed(&saving, is_centring, hysteresis);
        if spare_ms >= 0.0 && (is_centring || history.requests() >= SAMPLE) {
            // A short history may be little more than one visit, which is no reason to go far.
            let for_distance = millis(map.rtt(site, rival)) * wait.div_duration_f32(span * 2);
            return (spare_ms >= for_distance).then_some(Advice::Move(rival, evidence));
        }
    }
    None
}

/// For each request, in milliseconds.
fn saving_needed(saving: &Saving, is_centring: bool, hysteresis: Hysteresis) -> f32 {
    let errors = if is_centring { 1.0 } else { 2.0 };
    // Chance makes some site look better in the end, so settling again needs more evidence.
    let errors = if hysteresis.has_settled() { errors * 2.0 } else { errors };
    let resettles = !is_centring && hysteresis.has_settled_amid_scatter();
    let least = if resettles { MIN_RESETTLING_MS } else { MIN_SAVING_MS };
    least.max(MARGIN * saving.stake + errors * saving.error)
}
