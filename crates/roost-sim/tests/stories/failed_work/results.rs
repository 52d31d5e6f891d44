//! No effect waits for a timeout because its node has dropped its result, or another's run.

use roost_sdk::{App, Cell, Class, Outcome, State, Turn, class};
use roost_sim::{Hazards, ms, object_key, secs};
use serde_json::json;

use super::builds::{Mail, good};
use super::{ann, cluster_of, tell};
use crate::raw::{read, write, write_request};

#[derive(State)]
struct Press {
    printed: Cell<u64>,
}

#[class]
impl Press {
    pub fn print(&mut self, turn: &mut Turn<Self>, copies: u64) {
        for token in 0..copies {
            turn.run_then(Mail { token }, Self::CALL.count(&"x".repeat(200_000)));
        }
    }

    #[roost(internal)]
    fn count(&mut self, text: String, outcome: Outcome<()>) {
        self.printed.update(|it| *it += u64::from(outcome.is_ok() && !text.is_empty()));
    }

    pub fn printed(&self) -> u64 {
        self.printed.get()
    }
}

#[test]
fn results_that_come_together_and_overfill_an_entry_all_reach_their_callbacks() {
    let mut sim = cluster_of(App::new().with_class::<Press>());
    let (press, gateway) = (object_key("press", "p@nyc1"), sim.node("nyc1"));
    let all_end_at = sim.now() + secs(3);
    for _ in 0..12 {
        sim.set_hazards(Hazards {
            effect_time: Some(all_end_at - sim.now()),
            ..Hazards::default()
        });
        write(&mut sim, gateway, &press, "print", json!({"copies": 15}));
        sim.run_for(ms(100));
    }
    sim.run_for(all_end_at - sim.now());
    let owner = sim.owner(&press).unwrap();
    sim.pause(owner);
    sim.run_for(ms(100));
    sim.resume(owner);
    sim.run_for(secs(3));
    assert_eq!(read(&mut sim, gateway, &press, "printed", json!({})), 180);
}

#[test]
fn a_deposed_leader_frees_the_places_of_runs_that_never_began() {
    let mut sim = cluster_of(good());
    tell(&mut sim, &ann(), "hire", json!({}));
    let owner = sim.owner(&ann()).unwrap();
    sim.isolate(&[owner]);
    sim.begin_request(owner, write_request(&ann(), "mail_all", json!({"from": 0, "count": 50})));
    let places_taken = [ms(50), secs(3)].map(|wait| {
        sim.run_for(wait);
        let core = sim.core(owner).unwrap();
        core.effects(core.context().now.instant).running
    });
    assert_eq!(places_taken, [50, 0]);
}
