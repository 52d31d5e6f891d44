//! Values that each keep within a turn's limits add up to nothing too large to send or restore.

use roost_core::ids::ObjectKey;
use roost_sdk::{App, Cell, Class, Effect, Outcome, State, Turn, class, data};
use roost_sim::{Hazards, Seed, Sim, object_key, secs};
use serde_json::json;

use crate::raw::{inspect, read, write};
use crate::restart_in_turn;

/// Twenty of these are more than a link carries at once.
const POSTER_BYTES: usize = 7 << 19;

#[derive(State)]
struct Printer {
    printed_bytes: Cell<usize>,
}

#[data]
struct Upload {
    token: u64,
    poster: String,
}

impl Effect for Upload {
    const NAME: &'static str = "upload";
    const MAX_ATTEMPTS: u32 = 1;
    type Output = ();
}

#[class]
impl Printer {
    pub fn print(&mut self, poster: String) {
        self.printed_bytes.update(|bytes| *bytes += poster.len());
    }

    pub fn pass_on(&mut self, turn: &mut Turn<Self>, to: String, bytes: usize) {
        turn.send(&to, Self::CALL.print(&"x".repeat(bytes)));
    }

    pub fn upload(&mut self, turn: &mut Turn<Self>, token: u64) {
        turn.run_then(Upload { token, poster: "x".repeat(POSTER_BYTES) }, Self::CALL.uploaded());
    }

    #[roost(internal)]
    fn uploaded(&mut self, outcome: Outcome<()>) {
        assert!(outcome.is_err());
    }

    pub fn printed_bytes(&self) -> usize {
        self.printed_bytes.get()
    }
}

fn cluster_of_printers() -> Sim {
    let mut sim = Sim::new(Seed(7));
    sim.install(App::new().with_class::<Printer>());
    sim.set_checkpoint_bytes(1 << 30);
    restart_in_turn(&mut sim);
    sim.run_for(secs(30));
    sim
}

fn printer_in(sim: &mut Sim) -> ObjectKey {
    let printer = object_key("printer", "office@nyc1");
    write(sim, sim.node("nyc1"), &printer, "print", json!({"poster": "x"}));
    printer
}

#[test]
fn an_imported_object_sends_its_backlog_of_mail_a_part_at_a_time() {
    let mut sim = cluster_of_printers();
    let (printer, home) = (printer_in(&mut sim), sim.node("nyc1"));
    let shops: Vec<_> = (0..20).map(|number| format!("shop{number}@lon1")).collect();
    sim.isolate(&sim.nodes().skip(5).collect::<Vec<_>>());
    for shop in &shops {
        // The first leaves the object at once, and the second waits in it.
        for bytes in [0, POSTER_BYTES] {
            write(&mut sim, home, &printer, "pass_on", json!({"to": shop, "bytes": bytes}));
        }
    }
    let backup = sim.export();

    let mut sim = cluster_of_printers();
    sim.import(&backup);
    sim.run_for(secs(5));
    for shop in &shops {
        let shop = object_key("printer", shop);
        assert_eq!(read(&mut sim, home, &shop, "printed_bytes", json!({})), POSTER_BYTES);
    }
}

#[test]
fn effects_that_failed_for_good_are_listed_but_leave_no_large_row() {
    let mut sim = cluster_of_printers();
    let (printer, home) = (printer_in(&mut sim), sim.node("nyc1"));
    sim.set_hazards(Hazards { failed_effect: 1.0, ..Hazards::default() });
    for token in 0..4 {
        write(&mut sim, home, &printer, "upload", json!({"token": token}));
    }
    sim.run_for(secs(2));
    assert_eq!(inspect(&mut sim, &printer).effects.iter().filter(|it| it.failed).count(), 4);
    let rows =
        sim.export().objects.remove(&printer).unwrap().into_iter().flat_map(|page| page.rows);
    assert!(rows.map(|(_, value)| value.len()).all(|bytes| bytes < POSTER_BYTES));
}
