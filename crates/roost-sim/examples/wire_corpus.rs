//! Writes real packets into a folder, as a starting corpus for the `wire` fuzz target.

use std::path::PathBuf;

use roost_sim::{Nemesis, Seed, Sim, Traffic, secs};

fn main() -> std::io::Result<()> {
    let folder = PathBuf::from(std::env::args_os().nth(1).expect("usage: wire_corpus FOLDER"));
    std::fs::create_dir_all(&folder)?;
    for seed in 0..40 {
        let mut sim = Sim::new(Seed(seed));
        let mut traffic = Traffic::random(&mut sim);
        let packets = sim.tap(|sim| Nemesis::random(sim).run_for(sim, &mut traffic, secs(4)));
        for (number, packet) in packets.iter().step_by(97).enumerate() {
            std::fs::write(folder.join(format!("{seed}-{number}")), &packet.bytes)?;
        }
    }
    Ok(())
}
