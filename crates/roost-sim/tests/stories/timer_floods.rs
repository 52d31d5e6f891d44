//! Timers that make more effects or messages than can be handled are slowed, and nobody else is.

use std::time::Duration;

use roost_core::ids::{NodeId, ObjectKey};
use roost_core::owner::{EFFECT_BACKLOG, MAX_UNFINISHED_OUTPUTS};
use roost_sdk::{App, Cell, Class, State, Turn, class};
use roost_sim::{Hazards, Sim, diarist_key, ms, object_key, secs};
use serde_json::json;

use crate::known_bugs::setup::{cluster, nodes_in, put_off_checkpoints};
use crate::raw::{read, write};

fn start_ticking(sim: &mut Sim, node: NodeId, id: &str, gap: Duration, to: Option<&str>) {
    let args = json!({"times": 1000, "gap_ms": gap.as_millis(), "to": to});
    write(sim, node, &diarist_key(id), "tick", args);
}

fn waiting_effects(sim: &Sim, node: NodeId) -> usize {
    let core = sim.core(node).unwrap();
    core.effects(core.context().now.instant).waiting
}

// It would make 20,000 effects in 4 s, and none ends for 8 s.
#[test]
fn an_object_rests_while_too_many_of_its_own_effects_are_unfinished() {
    let (mut sim, each) = (cluster(&[5], 1), 20_000);
    let node = sim.node("nyc1");
    sim.set_hazards(Hazards { effect_time: Some(secs(8)), ..Hazards::default() });
    let args = json!({"left": each, "count": 20, "gap_ms": 4});
    write(&mut sim, node, &diarist_key("0@nyc1"), "bill", args);
    assert!(!sim.run_until(secs(20), |sim| waiting_effects(sim, node) > MAX_UNFINISHED_OUTPUTS));
    assert!(waiting_effects(&sim, node) > MAX_UNFINISHED_OUTPUTS / 2);

    let before = sim.diary(node, "0@nyc1").expect("it answers calls").len();
    sim.run_for(ms(10));
    assert!(sim.diary(node, "0@nyc1").unwrap().len() >= before + 20, "a call passes no timer");
    sim.set_hazards(Hazards { effect_time: Some(ms(10)), ..Hazards::default() });
    sim.run_for(secs(30));
    assert_eq!(sim.diary(node, "0@nyc1").unwrap().len(), 2 * each, "it goes on unasked");
}

// About a thousand effects end each second. If each callback let its timer ring, it would start 20,000.
#[test]
fn the_callbacks_of_a_resting_object_do_not_multiply_its_effects() {
    let (mut sim, each) = (cluster(&[5], 1), 30_000);
    let node = sim.node("nyc1");
    sim.set_hazards(Hazards { effect_time: Some(secs(1)), ..Hazards::default() });
    // These take the places one by one, so that results come evenly.
    start_ticking(&mut sim, node, "first@nyc1", ms(1), None);
    sim.run_for(secs(1));
    let args = json!({"left": each, "count": 20, "gap_ms": 1});
    write(&mut sim, node, &diarist_key("0@nyc1"), "bill", args);
    assert!(sim.run_until(secs(5), |sim| waiting_effects(sim, node) > MAX_UNFINISHED_OUTPUTS / 2));
    assert!(!sim.run_until(secs(12), |sim| waiting_effects(sim, node) > MAX_UNFINISHED_OUTPUTS));

    sim.set_hazards(Hazards { effect_time: Some(ms(10)), ..Hazards::default() });
    sim.run_for(secs(15));
    assert_eq!(sim.diary(node, "0@nyc1").unwrap().len(), 2 * each, "each is charged and settled");
}

// Twenty objects would make 20,000 effects in 4 s, and none ends for 8 s.
#[test]
fn timers_that_set_themselves_again_keep_a_backlog_of_effects_within_twice_its_limit() {
    let mut sim = cluster(&[5], 1);
    let node = sim.node("nyc1");
    sim.set_hazards(Hazards { effect_time: Some(secs(8)), ..Hazards::default() });
    (0..20).for_each(|nth| start_ticking(&mut sim, node, &format!("{nth}@nyc1"), ms(4), None));
    assert!(!sim.run_until(secs(7), |sim| waiting_effects(sim, node) > 2 * EFFECT_BACKLOG));
    assert!(waiting_effects(&sim, node) > EFFECT_BACKLOG);

    let before = sim.diary(node, "0@nyc1").expect("it answers calls").len();
    sim.run_for(ms(10));
    assert_eq!(sim.diary(node, "0@nyc1").unwrap().len(), before + 1, "a call passes no timer");
    sim.set_hazards(Hazards::default());
    sim.run_for(secs(15));
    assert_eq!(sim.diary(node, "1@nyc1").unwrap().len(), 1000, "they go on unasked");
}

// About a thousand effects end each second. If each callback let its timer ring, they would start 20,000.
#[test]
fn so_do_timers_that_start_several_effects_with_callbacks_at_each_ring() {
    let (mut sim, ids) = (cluster(&[5], 1), || (0..20).map(|nth| format!("{nth}@nyc1")));
    let (node, each) = (sim.node("nyc1"), 1500);
    sim.set_hazards(Hazards { effect_time: Some(secs(1)), ..Hazards::default() });
    // These take the places one by one, so that results come evenly.
    start_ticking(&mut sim, node, "first@nyc1", ms(1), None);
    sim.run_for(secs(1));
    for id in ids() {
        let args = json!({"left": each, "count": 20, "gap_ms": 4});
        write(&mut sim, node, &diarist_key(&id), "bill", args);
    }
    assert!(sim.run_until(secs(5), |sim| waiting_effects(sim, node) > EFFECT_BACKLOG));
    let outgrows = |sim: &Sim| waiting_effects(sim, node) > EFFECT_BACKLOG * 13 / 8;
    assert!(!sim.run_until(secs(12), outgrows));

    sim.set_hazards(Hazards::default());
    sim.run_for(secs(15));
    for id in ids() {
        assert_eq!(sim.diary(node, &id).unwrap().len(), 2 * each, "each is charged and settled");
    }
}

// Twenty objects would each send 300 messages in 30 s, four times what the receiver can handle.
#[test]
fn timers_that_swamp_an_object_go_at_its_pace() {
    let (mut sim, hall) = (cluster(&[5], 1), "hall@nyc1");
    let (node, clocks) = (sim.node("nyc2"), || (0..20).map(|nth| format!("{nth}@nyc2")));
    sim.slow_down("receive", ms(20));
    clocks().for_each(|id| start_ticking(&mut sim, node, &id, ms(100), Some(hall)));
    sim.run_for(secs(30));
    let sent: usize = clocks().map(|id| sim.diary(node, &id).unwrap().len()).sum();
    let handled = sim.diary(node, hall).unwrap().len();
    assert!(handled > 1200 && sent < 2 * handled, "{sent} were sent and {handled} handled");
}

#[derive(State)]
struct Mailing {
    sent: Cell<u64>,
    is_lapsed: Cell<bool>,
}

#[class]
impl Mailing {
    /// Writes to a thousand more objects in London at each ring.
    pub fn send(&mut self, turn: &mut Turn<Self>, total: u64) {
        let sent = self.sent.get() + 1000;
        for number in sent - 1000..sent {
            turn.send(&format!("{number}@lon1"), Self::CALL.receive());
        }
        self.sent.set(&sent);
        if sent < total {
            turn.set_timer("send", turn.now() + ms(5), Self::CALL.send(total));
        }
    }

    /// Writes to one more object nearby at each ring.
    pub fn drip(&mut self, turn: &mut Turn<Self>) {
        let sent = self.sent.get() + 1;
        turn.send(&format!("{sent}@nyc2"), Self::CALL.receive());
        self.sent.set(&sent);
        turn.set_timer("drip", turn.now() + ms(10), Self::CALL.drip());
    }

    /// The second of four steps writes to London, and the last cancels a deadline.
    pub fn order(&mut self, turn: &mut Turn<Self>, step: u64, reminders: u64) {
        match step {
            0 => turn.set_timer("lapse", turn.now() + secs(3), Self::CALL.lapse()),
            1 => (0..reminders).for_each(|_| turn.send("buyer@lon1", Self::CALL.receive())),
            2 => {}
            _ => return turn.cancel_timer("lapse"),
        }
        turn.set_timer("order", turn.now() + ms(10), Self::CALL.order(step + 1, reminders));
    }

    pub fn lapse(&mut self) {
        self.is_lapsed.set(&true);
    }

    pub fn is_lapsed(&self) -> bool {
        self.is_lapsed.get()
    }

    pub fn receive(&mut self) {}

    pub fn sent(&self) -> u64 {
        self.sent.get()
    }
}

fn mailing_to_a_lost_metro() -> (Sim, NodeId, ObjectKey) {
    let mut sim = cluster(&[5, 5], 1);
    sim.install(App::new().with_class::<Mailing>());
    put_off_checkpoints(&mut sim);
    let (mailing, node) = (object_key("mailing", "m@nyc1"), sim.node("nyc1"));
    sim.isolate(&nodes_in(&sim, "lon"));
    write(&mut sim, node, &mailing, "send", json!({"total": 110_000}));
    sim.run_for(secs(4));
    (sim, node, mailing)
}

#[test]
fn an_object_rests_while_too_many_of_its_own_messages_wait_for_a_lost_metro() {
    let (mut sim, node, mailing) = mailing_to_a_lost_metro();
    // One ring passes the limit, the next begins the rest, and the read runs one that is due.
    assert_eq!(read(&mut sim, node, &mailing, "sent", json!({})), 7000);
    sim.mend_links();
    sim.run_for(secs(10));
    assert_eq!(read(&mut sim, node, &mailing, "sent", json!({})), 110_000);
}

fn neighbour_of_a_stuck_mailing() -> (Sim, NodeId, ObjectKey) {
    let (mut sim, node, mailing) = mailing_to_a_lost_metro();
    // Each read rings its timer, until the shard has no room for mail.
    while read(&mut sim, node, &mailing, "sent", json!({})).as_u64() < Some(103_000) {
        sim.run_for(ms(10));
    }
    sim.run_for(secs(4));
    let shard = |object: &ObjectKey| sim.map().home_shard(sim.site("nyc1"), object);
    let mut all = (0..).map(|nth| object_key("mailing", &format!("{nth}@nyc1")));
    let neighbour = all.find(|it| shard(it) == shard(&mailing)).unwrap();
    (sim, node, neighbour)
}

fn lapses_if_it_sends(reminders: u64) -> bool {
    let (mut sim, node, order) = neighbour_of_a_stuck_mailing();
    write(&mut sim, node, &order, "order", json!({"step": 0, "reminders": reminders}));
    sim.run_for(secs(4));
    read(&mut sim, node, &order, "is_lapsed", json!({})) == true
}

#[test]
fn an_order_meets_its_deadline_though_its_reminder_has_no_room() {
    assert!(!lapses_if_it_sends(1));
}

#[test]
fn an_order_meets_its_deadline_though_many_of_its_messages_have_no_room() {
    assert!(!lapses_if_it_sends(20));
}

#[test]
fn a_timer_that_writes_to_a_new_object_each_time_goes_on_beside_mail_for_a_lost_metro() {
    let (mut sim, node, neighbour) = neighbour_of_a_stuck_mailing();
    write(&mut sim, node, &neighbour, "drip", json!({}));
    sim.run_for(secs(3));
    let rings = read(&mut sim, node, &neighbour, "sent", json!({}));
    assert!(rings.as_u64() > Some(50), "it rang {rings} times");
}

#[test]
#[should_panic(expected = "KNOWN BUG")]
fn known_bug_mail_for_a_lost_metro_stays_bounded_though_its_sender_is_read() {
    let (mut sim, node, mailing) = mailing_to_a_lost_metro();
    let sent = (0..110).map(|_| {
        sim.run_for(ms(10));
        read(&mut sim, node, &mailing, "sent", json!({})).as_u64().unwrap()
    });
    assert!(sent.max() < Some(110_000), "KNOWN BUG: each call rings the timer that is due");
}
