//! A new leader reads what waits to leave its shard a page at a time, and serves meanwhile.

use roost_core::ids::ObjectKey;
use roost_core::storage::SharedRows;
use roost_sdk::{App, Cell, Class as _, State, Turn, class};
use roost_sim::{Ask, Call, Class, Object, Sim, ms, object_key, secs};
use serde_json::json;

use crate::known_bugs::setup::{cluster, nodes_in};
use crate::raw::{read, write};

#[derive(State)]
struct Penpal {
    letters: Cell<Vec<u64>>,
}

#[class]
impl Penpal {
    pub fn send(&mut self, turn: &mut Turn<Self>, to: Vec<String>, letter: u64) {
        for id in to {
            turn.send(&id, Self::CALL.receive(letter));
        }
    }

    pub fn receive(&mut self, letter: u64) {
        self.letters.set(&[self.letters.get(), vec![letter]].concat());
    }

    pub fn letters(&self) -> Vec<u64> {
        self.letters.get()
    }
}

const RECEIVERS: usize = 30_000;

/// The ids sort by their numbers, and so do the rows of their mail.
fn receiver(number: usize) -> String {
    format!("{number:05}@lon1")
}

fn send(sim: &mut Sim, from: &ObjectKey, to: impl Iterator<Item = usize>, letter: u64) {
    let args = json!({"to": Vec::from_iter(to.map(receiver)), "letter": letter});
    write(sim, sim.node("nyc2"), from, "send", args);
}

/// Gives two senders of one shard. The first has sent letter 1 to every receiver.
fn mail_waiting_for_london() -> (Sim, [ObjectKey; 2]) {
    let mut sim = cluster(&[5, 5], 1);
    sim.install(App::new().with_class::<Penpal>());
    sim.set_checkpoint_bytes(1 << 20);
    sim.nodes().for_each(|id| sim.restart(id));
    sim.wait_until_healthy();
    let mut keys = (0..).map(|number| object_key("penpal", &format!("sender{number}@nyc1")));
    let first = keys.next().unwrap();
    let shard = |key: &ObjectKey| sim.map().home_shard(sim.site("nyc1"), key);
    let second = keys.find(|key| shard(key) == shard(&first)).unwrap();
    sim.isolate(&nodes_in(&sim, "lon"));
    for from in (0..RECEIVERS).step_by(500) {
        send(&mut sim, &first, from..from + 500, 1);
    }
    sim.run_for(secs(3));
    (sim, [first, second])
}

#[test]
fn no_step_of_a_new_leader_reads_much_of_the_waiting_mail() {
    let (mut sim, _) = mail_waiting_for_london();
    fail_over_in_short_steps(&mut sim, RECEIVERS);
}

// London answers for the receivers at once, and takes seconds to acknowledge their mail.
#[test]
fn nor_of_its_outbox_whose_records_still_go_once_and_in_order() {
    let (mut sim, [_, second]) = mail_waiting_for_london();
    let london = nodes_in(&sim, "lon");
    london.iter().for_each(|&id| sim.slow_disk(id, ms(1500)));
    sim.mend_links();
    sim.run_for(ms(1800));
    sim.isolate(&london);
    london.iter().for_each(|&id| sim.revive(id));
    sim.run_for(secs(70));
    fail_over_in_short_steps(&mut sim, RECEIVERS);

    sim.mend_links();
    sim.kill(sim.owner(&second).or(sim.registrar(&second)).unwrap());
    let args =
        json!({"to": Vec::from_iter((0..RECEIVERS).step_by(100).map(receiver)), "letter": 2});
    write(&mut sim, london[0], &second, "send", args);
    sim.run_for(secs(10));
    for number in (0..RECEIVERS).step_by(25) {
        let expected = if number % 100 == 0 { json!([1, 2]) } else { json!([1]) };
        let key = object_key("penpal", &receiver(number));
        assert_eq!(read(&mut sim, london[0], &key, "letters", json!({})), expected, "{key:?}");
    }
}

#[test]
fn nor_of_the_newborns_that_wait_for_their_birth_site() {
    const NEWBORNS: usize = 8000;
    let mut sim = cluster(&[5, 5], 1);
    sim.set_checkpoint_bytes(1 << 19);
    sim.nodes().for_each(|id| sim.restart(id));
    sim.wait_until_healthy();
    let (home, birth_site) = (sim.site("nyc1"), Some(sim.site("lon1")));
    let all = (0..).map(|number| Object::new(Class::Register, &format!("{number}@nyc1")));
    let is_in_shard =
        |it: &Object| sim.map().home_shard(home, &it.key) == Some(sim.map().site(home).shards[0]);
    let registers = Vec::from_iter(all.filter(is_in_shard).take(NEWBORNS));
    sim.isolate(&nodes_in(&sim, "lon"));
    for register in &registers {
        let first = Ask { birth_site, ..Ask::new(register, Call::Put { value: 1 }) };
        sim.begin(sim.node("nyc2"), first);
        sim.run_for(ms(1) / 4);
    }
    sim.run_for(secs(2));
    fail_over_in_short_steps(&mut sim, NEWBORNS);
    sim.mend_links();
    sim.run_for(secs(10));
    assert!(registers.iter().all(|it| sim.owner(&it.key) == Some(sim.node("lon1"))));
}

/// The next leader has about so many rows to read.
fn fail_over_in_short_steps(sim: &mut Sim, rows: usize) {
    sim.kill(sim.node("nyc1"));
    let before = SharedRows::scanned();
    let (mut seen, mut most) = (before, 0);
    sim.run_until(secs(3), |_| {
        most = most.max(SharedRows::scanned() - seen);
        seen = SharedRows::scanned();
        false
    });
    assert!(seen - before > rows / 2, "most of them are in the store, where reads count");
    assert!(most < 2000, "one step read {most} rows");
}

#[test]
fn mail_that_is_sent_while_a_new_leader_reads_goes_once_and_behind_what_waited() {
    let (mut sim, [first, second]) = mail_waiting_for_london();
    // The walk has passed the first of these, and no mail waits for the last.
    let sample = || (0..=RECEIVERS).step_by(100);
    sim.kill(sim.node("nyc1"));
    send(&mut sim, &second, sample(), 2);
    send(&mut sim, &first, sample(), 3);
    sim.mend_links();
    sim.run_for(secs(10));
    let london = sim.node("lon1");
    for number in sample().chain((1..RECEIVERS).step_by(7)) {
        let expected = match number {
            RECEIVERS => json!([2, 3]),
            _ if number % 100 == 0 => json!([1, 2, 3]),
            _ => json!([1]),
        };
        let key = object_key("penpal", &receiver(number));
        assert_eq!(read(&mut sim, london, &key, "letters", json!({})), expected, "{key:?}");
    }
}

#[test]
fn paced_reminders_deliver_all_the_mail_within_seconds_of_a_cut_healing() {
    let (mut sim, _) = mail_waiting_for_london();
    let births = |sim: &Sim| sim.total(|counters| counters.births);
    let all = births(&sim) + RECEIVERS as u64;
    sim.mend_links();
    assert!(sim.run_until(secs(4), |sim| births(sim) >= all), "{} wait", all - births(&sim));
}
