//! A callback gets a reply as it was made.

use roost_sdk::{App, Cell, Class, Outcome, State, Turn, class};
use roost_sim::{Seed, Sim, metros, object_key, secs};
use serde_json::json;

use crate::raw::{read, write};
use crate::restart_in_turn;

#[derive(State)]
struct Seat {
    heard: Cell<String>,
}

#[class]
impl Seat {
    pub fn ask(&mut self, turn: &mut Turn<Self>, value: Option<u64>) {
        turn.send("far", Self::CALL.echo(None));
        turn.ask("far", Self::CALL.echo(value), Self::CALL.hear());
    }

    pub fn echo(&self, value: Option<u64>) -> Option<Option<u64>> {
        Some(value)
    }

    pub fn heard(&self) -> String {
        self.heard.get()
    }

    #[roost(internal)]
    fn hear(&mut self, outcome: Outcome<Option<Option<u64>>>) {
        self.heard.set(&format!("{outcome:?}"));
    }
}

#[test]
fn a_reply_that_json_would_change_arrives_as_it_was() {
    let mut sim = Sim::in_world(Seed(7), &metros(&[5]), 1);
    sim.install(App::new().with_class::<Seat>());
    restart_in_turn(&mut sim);
    sim.run_for(secs(30));
    let (node, seat) = (sim.node("nyc1"), object_key("seat", "near"));
    for value in [Some(1), None] {
        write(&mut sim, node, &seat, "ask", json!({"value": value}));
        sim.run_for(secs(1));
        assert_eq!(read(&mut sim, node, &seat, "heard", json!({})), format!("Ok(Some({value:?}))"));
    }
    let failed = sim.nodes().map(|id| sim.core(id).unwrap().owners().failed_work().total());
    assert_eq!(failed.sum::<u64>(), 0);
}
