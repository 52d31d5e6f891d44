//! What happens to an object of a deployed class as it moves, above all to a node
//! that has yet to load its code.

use std::sync::Arc;

use roost_core::ids::ObjectKey;
use roost_core::request::{Placement, Problem};
use roost_sdk::runtime::{DeployNumber, Release};
use roost_sdk::{App, Cell, Class, State, Turn, class};
use roost_sim::{Seed, Sim, object_key, secs};
use serde_json::json;

use crate::raw::{place, read, write, write_request};

#[derive(State)]
struct Sum {
    total: Cell<u64>,
}

/// The nodes have a compiled-in `log`, whose `append` takes the same argument.
#[class(name = "log")]
impl Sum {
    pub fn append(&mut self, value: u64) {
        self.total.set(&(self.total.get() + value));
    }

    pub fn tell(&mut self, turn: &mut Turn<Self>, to: String) {
        turn.send(&to, Self::CALL.append(7));
    }

    pub fn total(&self) -> u64 {
        self.total.get()
    }
}

macro_rules! basket {
    ($name:ident, $($options:tt)*) => {
        #[derive(State)]
        struct $name {
            count: Cell<u64>,
        }

        #[class(name = "basket", $($options)*)]
        impl $name {
            pub fn fill(&mut self) {
                self.count.set(&1);
            }

            pub fn get(&self) -> u64 {
                self.count.get()
            }
        }
    };
}
basket!(Lasting,);
basket!(Expiring, expire_after = secs(20));

fn release<C: Class>(deploy: u64) -> Release {
    Release { deploy: DeployNumber(deploy), classes: Arc::new(App::new().with_class::<C>()) }
}

fn load_everywhere(sim: &mut Sim, release: &Release) {
    sim.nodes().for_each(|id| sim.load_deploy(id, release.clone()));
}

fn load_but_in_lon1(sim: &mut Sim, release: &Release) {
    let others = sim.others(&[sim.node("lon1")]);
    others.into_iter().for_each(|id| sim.load_deploy(id, release.clone()));
}

fn move_to_lon1(sim: &mut Sim, object: &ObjectKey) {
    let site = Some(sim.site("lon1"));
    place(sim, object, Placement { site, pin: Some(true), ..Placement::default() });
    assert_eq!(sim.owner(object), Some(sim.node("lon1")));
}

/// Its shard has heard of deploy 2, and its node has only deploy 1.
fn cluster_with_an_empty_object_held_back() -> (Sim, ObjectKey) {
    let (mut sim, sum) = (Sim::new(Seed(1)), object_key("log", "ann@nyc1"));
    load_everywhere(&mut sim, &release::<Sum>(1));
    load_but_in_lon1(&mut sim, &release::<Sum>(2));
    move_to_lon1(&mut sim, &sum);
    (sim, sum)
}

#[test]
fn a_call_of_an_empty_object_never_runs_the_compiled_in_class_of_its_name() {
    let (mut sim, sum) = cluster_with_an_empty_object_held_back();
    let (gateway, append) = (sim.node("nyc1"), write_request(&sum, "append", json!({"value": 7})));
    let answer = sim.request(gateway, append.clone()).unwrap().answer;
    assert_eq!(answer.err().map(|(problem, _)| problem), Some(Problem::OldBuild));
    let waiting = sim.begin_request(gateway, append);
    load_everywhere(&mut sim, &release::<Sum>(2));
    assert!(sim.wait_for(waiting).unwrap().answer.is_ok());
    assert_eq!(read(&mut sim, gateway, &sum, "total", json!({})), 7);
    sim.finish();
}

#[test]
fn a_message_for_an_empty_object_waits_for_the_deployed_class() {
    let (mut sim, sum) = cluster_with_an_empty_object_held_back();
    let gateway = sim.node("nyc1");
    write(&mut sim, gateway, &object_key("log", "bob@nyc1"), "tell", json!({"to": sum.id()}));
    // Longer than an empty object is kept for.
    sim.run_for(secs(30));
    load_everywhere(&mut sim, &release::<Sum>(2));
    sim.run_for(secs(1));
    assert_eq!(read(&mut sim, gateway, &sum, "total", json!({})), 7);
    sim.finish();
}

#[test]
fn an_object_that_arrives_before_its_code_still_expires() {
    for earlier in [None, Some(release::<Lasting>(1))] {
        let (mut sim, basket) = (Sim::new(Seed(1)), object_key("basket", "ann@nyc1"));
        earlier.inspect(|it| load_everywhere(&mut sim, it));
        load_but_in_lon1(&mut sim, &release::<Expiring>(2));
        let gateway = sim.node("nyc1");
        write(&mut sim, gateway, &basket, "fill", json!({}));
        move_to_lon1(&mut sim, &basket);
        load_everywhere(&mut sim, &release::<Expiring>(2));
        for (wait, count) in [(15, 1), (6, 0)] {
            sim.run_for(secs(wait));
            assert_eq!(read(&mut sim, gateway, &basket, "get", json!({})), count);
        }
        sim.finish();
    }
}

#[test]
fn an_object_that_moves_after_a_restore_of_others_still_expires() {
    let (mut sim, basket) = (Sim::new(Seed(1)), object_key("basket", "ann@nyc1"));
    load_everywhere(&mut sim, &release::<Expiring>(1));
    let (gateway, without_it) = (sim.node("nyc1"), sim.export());
    write(&mut sim, gateway, &basket, "fill", json!({}));
    sim.import(&without_it);
    move_to_lon1(&mut sim, &basket);
    for (wait, count) in [(10, 1), (11, 0)] {
        sim.run_for(secs(wait));
        assert_eq!(read(&mut sim, gateway, &basket, "get", json!({})), count);
    }
}
