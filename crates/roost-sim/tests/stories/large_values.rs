//! Values that each keep within a turn's limits add up to nothing too large to send or restore.

use roost_core::ids::{ObjectKey, Version};
use roost_core::owner::backup::{FileId, ObjectPage, PageNumber};
use roost_sdk::limits::ID_BYTES;
use roost_sdk::{App, Cell, Class, Effect, Outcome, State, Timestamp, Turn, class, data};
use roost_sim::{Flaw, Hazards, Seed, Sim, object_key, secs};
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

    pub fn order_paper(&mut self, turn: &mut Turn<Self>, token: u64) {
        let then = Self::CALL.on_paper(&"x".repeat(POSTER_BYTES));
        turn.run_then(Upload { token, poster: String::new() }, then);
    }

    #[roost(internal)]
    fn on_paper(&mut self, poster: String, outcome: Outcome<()>) {
        outcome.unwrap();
        self.print(poster);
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

#[test]
fn a_new_owner_tries_failed_work_again_a_part_at_a_time() {
    let mut sim = cluster_of_printers();
    let (printer, home) = (object_key("printer", "office@nyc1"), sim.node("nyc1"));
    sim.flaw_build(home, Flaw { class: Some(Printer::NAME), name: "on_paper", panics: true });
    for token in 0..20 {
        write(&mut sim, home, &printer, "order_paper", json!({"token": token}));
    }
    sim.run_for(secs(3));
    assert_eq!(sim.core(home).unwrap().owners().failed_work().total(), 20);

    sim.restart(home);
    sim.run_for(secs(10));
    assert_eq!(read(&mut sim, home, &printer, "printed_bytes", json!({})), 20 * POSTER_BYTES);
}

/// As after a mailing under a bad build. A line for each is more than a link carries at once.
#[test]
fn an_imported_object_may_await_any_number_of_receivers() {
    let mut sim = cluster_of_printers();
    let (printer, home) = (object_key("printer", &format!("{:251}@nyc1", 0)), sim.node("nyc1"));
    let awaited = |number: u64| {
        let receiver = object_key("printer", &format!("{number:ID_BYTES$}"));
        ([b"w", &receiver.as_bytes()[..]].concat().into(), "".into())
    };
    for index in 0..120 {
        let rows = (1000 * index..1000 * (index + 1)).map(awaited).collect();
        let (version, time, first, last) = (Version(1), Timestamp(0), index == 0, index == 119);
        let page = ObjectPage { version, schema: Some(1), time, serial: 0, first, last, rows };
        sim.import_page(FileId(1), &printer, page, PageNumber { run: 1, index }).unwrap();
    }
    sim.run_for(secs(10));

    let last = object_key("printer", &format!("{:ID_BYTES$}", 119_999));
    write(&mut sim, home, &printer, "pass_on", json!({"to": last.id(), "bytes": 7}));
    sim.run_for(secs(1));
    assert_eq!(read(&mut sim, home, &last, "printed_bytes", json!({})), 7);
}
