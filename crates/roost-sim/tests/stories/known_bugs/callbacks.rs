//! A reply travels in one queue with its sender's messages, which a `World` does not model.

use roost_sdk::testing::World;
use roost_sdk::{App, Class, List, Outcome, State, Turn, class};
use roost_sim::{Sim, object_key, secs};
use serde_json::{Value, json};

use crate::failed_work::cluster_of;
use crate::raw::{read, write};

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
#[should_panic(expected = "KNOWN BUG")]
fn known_bug_a_failed_message_holds_up_no_callback() {
    let mut sim = cluster_of(app());
    tell(&mut sim, ANN, "send_failing_message", json!({"to": BOB}));
    tell(&mut sim, BOB, "ask", json!({"to": ANN}));
    assert_eq!(heard(&mut sim, ANN), json!(["question"]));
    let heard = heard(&mut sim, BOB);
    assert!(heard == json!(["reply"]), "KNOWN BUG: the asker has heard {heard}");
}

// The turn that answers a question also sends a message to the asker.
#[test]
#[should_panic(expected = "KNOWN BUG")]
fn known_bug_a_world_orders_a_reply_and_a_message_as_a_cluster_does() {
    let (mut sim, world) = (cluster_of(app()), World::new(app()));
    tell(&mut sim, BOB, "ask", json!({"to": ANN, "tell": BOB}));
    world.call(BOB, Peer::CALL.ask(ANN, Some(BOB.to_owned()))).unwrap();

    let in_world = json!(world.call(BOB, Peer::CALL.heard()).unwrap());
    let in_cluster = heard(&mut sim, BOB);
    assert_eq!(in_cluster.as_array().unwrap().len(), 2);
    assert!(in_world == in_cluster, "KNOWN BUG: {in_world} in a world, {in_cluster} in a cluster");
}
