//! A reply travels in one queue with its sender's messages, and passes them only if one has failed.

use roost_core::owner::{FailedOrder, FailedPage};
use roost_core::request::Operation;
use roost_sdk::testing::World;
use roost_sdk::{App, Class, List, Outcome, State, Timestamp, Turn, class};
use roost_sim::{Sim, ms, object_key, plain_request, secs};
use serde_json::{Value, json};

use crate::failed_work::cluster_of;
use crate::raw::{answer, read, rows_anywhere, write};

const ANN: &str = "ann@nyc1";
const BOB: &str = "bob@nyc2";

#[derive(State)]
struct Peer {
    heard: List<String>,
}

#[class]
impl Peer {
    /// Asks `to`, whose answering turn also sends a message to `tell`.
    pub fn ask(&mut self, turn: &mut Turn<Self>, to: String, tell: Option<String>) {
        turn.ask(&to, Self::CALL.answer(tell), Self::CALL.on_reply());
    }

    pub fn send_failing_message(&mut self, turn: &mut Turn<Self>, to: String) {
        turn.send(&to, Self::CALL.fail());
    }

    /// Sends `count` messages of a kilobyte each.
    pub fn chatter(&mut self, turn: &mut Turn<Self>, to: String, count: u64) {
        (0..count).for_each(|nth| turn.send(&to, Self::CALL.note(&format!("{nth:1000}"))));
    }

    pub fn note(&mut self, text: String) {
        self.heard.push(&text.trim().to_owned());
    }

    /// Sets a timer that is due when all the others are.
    pub fn remind(&mut self, turn: &mut Turn<Self>, text: String) {
        let at = Timestamp((turn.now().0 / 3_600_000 + 2) * 3_600_000);
        turn.set_timer(&text, at, Self::CALL.note(&text));
    }

    pub fn heard(&self) -> Vec<String> {
        self.heard.iter_from(0).collect()
    }

    #[roost(internal)]
    fn answer(&mut self, turn: &mut Turn<Self>, tell: Option<String>) {
        self.heard.push(&"question".to_owned());
        if let Some(to) = tell {
            turn.send(&to, Self::CALL.on_message());
        }
    }

    #[roost(internal)]
    fn on_reply(&mut self, outcome: Outcome<()>) {
        outcome.unwrap();
        self.heard.push(&"reply".to_owned());
    }

    #[roost(internal)]
    fn on_message(&mut self) {
        self.heard.push(&"message".to_owned());
    }

    #[roost(internal)]
    fn fail(&mut self) {
        panic!("a bug");
    }
}

fn app() -> App {
    App::new().with_class::<Peer>()
}

/// Calls the peer, and leaves time for all that follows.
fn tell(sim: &mut Sim, id: &str, method: &str, args: Value) {
    write(sim, sim.node("nyc4"), &object_key("peer", id), method, args);
    sim.run_for(secs(30));
}

fn heard(sim: &mut Sim, id: &str) -> Value {
    read(sim, sim.node("nyc4"), &object_key("peer", id), "heard", json!({}))
}

// A message from Ann to Bob has failed and is kept, and Bob then asks Ann something.
#[test]
fn a_failed_message_holds_up_no_callback() {
    let mut sim = cluster_of(app());
    tell(&mut sim, ANN, "send_failing_message", json!({"to": BOB}));
    tell(&mut sim, BOB, "ask", json!({"to": ANN}));
    assert_eq!(heard(&mut sim, ANN), json!(["question"]));
    let heard = heard(&mut sim, BOB);
    assert!(heard == json!(["reply"]), "the asker has heard {heard}");
}

// The turn that answers a question also sends a message to the asker.
#[test]
fn a_world_orders_a_reply_and_a_message_as_a_cluster_does() {
    let (mut sim, world) = (cluster_of(app()), World::new(app()));
    tell(&mut sim, BOB, "ask", json!({"to": ANN, "tell": BOB}));
    world.call(BOB, Peer::CALL.ask(ANN, Some(BOB.to_owned()))).unwrap();

    let in_world = json!(world.call(BOB, Peer::CALL.heard()).unwrap());
    let in_cluster = heard(&mut sim, BOB);
    assert_eq!(in_cluster.as_array().unwrap().len(), 2);
    assert!(in_world == in_cluster, "{in_world} in a world, {in_cluster} in a cluster");
}

fn discard_failed_message(sim: &mut Sim) {
    let order = |sim: &mut Sim, order| {
        let request = plain_request(&object_key("peer", BOB), Operation::Failed(order));
        answer(sim, sim.node("nyc4"), request).result.unwrap()
    };
    let page = order(sim, FailedOrder::List { after: 0 });
    let page: FailedPage = serde_json::from_slice(&page).unwrap();
    order(sim, FailedOrder::Discard(page.work[0].number));
}

// The failed message goes at each moment at which pages of replies may be under way.
#[test]
fn replies_pass_many_waiting_messages_which_then_run_once_and_in_order() {
    for delay in [0, 3, 6, 9, 12, 1000] {
        let mut sim = cluster_of(app());
        let (gateway, ann, bob) =
            (sim.node("nyc4"), object_key("peer", ANN), object_key("peer", BOB));
        tell(&mut sim, ANN, "send_failing_message", json!({"to": BOB}));
        write(&mut sim, gateway, &ann, "chatter", json!({"to": BOB, "count": 400}));
        for _ in 0..2 {
            write(&mut sim, gateway, &bob, "ask", json!({"to": ANN}));
        }
        sim.run_for(ms(delay));
        if delay == 1000 {
            assert_eq!(heard(&mut sim, BOB), json!(["reply", "reply"]));
        }
        discard_failed_message(&mut sim);
        sim.run_for(secs(3));

        let heard: Vec<String> = serde_json::from_value(heard(&mut sim, BOB)).unwrap();
        let notes = Vec::from_iter(heard.iter().filter_map(|it| it.parse::<u64>().ok()));
        assert_eq!((notes, heard.len()), (Vec::from_iter(0..400), 402));
        answer(&mut sim, gateway, plain_request(&ann, Operation::Delete));
        sim.run_for(secs(90));
        assert_eq!(rows_anywhere(&sim, &ann), 0, "something is still awaited");
    }
}

#[test]
fn a_world_orders_timers_that_are_due_together_as_a_cluster_does() {
    let (mut sim, world) = (cluster_of(app()), World::new(app()));
    for text in ["b", "c", "a"] {
        tell(&mut sim, ANN, "remind", json!({"text": text}));
        world.call(ANN, Peer::CALL.remind(text)).unwrap();
    }
    sim.set_time(4 * 3_600_000);
    world.advance(secs(4 * 3600));
    assert_eq!(heard(&mut sim, ANN), json!(["b", "c", "a"]));
    assert_eq!(world.call(ANN, Peer::CALL.heard()).unwrap(), ["b", "c", "a"]);
}
