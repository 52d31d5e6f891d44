//! Seeded property tests of the decoders. `fuzz/` checks the same properties with coverage feedback.

use roost_sim::decoders::{check_log, check_wire, mangle};
use roost_sim::{Nemesis, Seed, Sim, Traffic, secs};

fn edits(random: &mut fastrand::Rng) -> Vec<u8> {
    (0..random.usize(..30)).map(|_| random.u8(..)).collect()
}

#[test]
fn a_mangled_packet_is_refused_or_decodes_to_something_stable() {
    let mut random = fastrand::Rng::with_seed(7);
    for seed in (0..4).map(Seed) {
        let mut sim = Sim::new(seed);
        let mut traffic = Traffic::random(&mut sim);
        let packets = sim.tap(|sim| Nemesis::random(sim).run_for(sim, &mut traffic, secs(3)));
        assert!(packets.len() > 1000);
        for packet in packets.iter().cycle().take(25_000) {
            check_wire(&mangle(&packet.bytes, &edits(&mut random)));
        }
    }
}

#[test]
fn a_mangled_log_is_found_damaged_or_replays_a_prefix() {
    let mut random = fastrand::Rng::with_seed(7);
    (0..20_000).for_each(|_| check_log(&edits(&mut random)));
}
