//! A class changes its schema while the cluster serves, one node at a time.

use roost_core::ids::ObjectKey;
use roost_core::request::{Operation, Placement, Problem};
use roost_sdk::{App, Cell, Class, List, State, Turn, class};
use roost_sim::{Seed, Sim, object_key, plain_request, secs};
use serde_json::json;

use crate::raw::{inspect, place, read, write, write_request};
use crate::restart_in_turn;

#[derive(State)]
struct Wallet {
    dollars: Cell<u64>,
}

#[class]
impl Wallet {
    pub fn deposit(&mut self, dollars: u64) {
        self.dollars.update(|total| *total += dollars);
    }

    pub fn give(&mut self, turn: &mut Turn<Self>, to: String, dollars: u64) {
        turn.send(&to, Self::CALL.deposit(dollars));
    }

    pub fn cents(&self) -> Vec<u64> {
        vec![self.dollars.get() * 100]
    }
}

#[derive(State)]
struct ItemisedWallet {
    dollars: Cell<u64>,
    cents: List<u64>,
}

#[class(name = "wallet", schema = 2)]
impl ItemisedWallet {
    #[roost(migrate)]
    fn migrate(&mut self, _from: u32) {
        self.cents.push(&(self.dollars.take() * 100));
    }

    pub fn deposit(&mut self, dollars: u64) {
        self.cents.push(&(dollars * 100));
    }

    pub fn cents(&self) -> Vec<u64> {
        self.cents.iter_from(0).collect()
    }
}

/// Ann's wallet, with a dollar in it, has been migrated by the only node that has the new build.
fn half_upgraded() -> (Sim, ObjectKey) {
    let mut sim = Sim::new(Seed(7));
    let (ann, owner) = (object_key("wallet", "ann@nyc1"), sim.node("nyc1"));
    sim.install(App::new().with_class::<Wallet>());
    restart_in_turn(&mut sim);
    sim.run_for(secs(30));
    write(&mut sim, owner, &ann, "deposit", json!({"dollars": 1}));

    sim.install(App::new().with_class::<ItemisedWallet>());
    sim.restart(owner);
    assert!(sim.run_until(secs(120), |sim| sim.owner(&ann) == Some(owner)));
    assert_eq!(read(&mut sim, owner, &ann, "cents", json!({})), json!([100]));
    assert_eq!(inspect(&mut sim, &ann).schema, Some(2));
    (sim, ann)
}

#[test]
fn an_old_build_leaves_snapshot_reads_of_a_migrated_object_to_its_owner() {
    let (mut sim, ann) = half_upgraded();
    let call = ItemisedWallet::CALL.cents().into();
    let request =
        plain_request(&ann, Operation::SnapshotRead { call, min_version: <_>::default() });
    for site in ["nyc2", "lon1"].repeat(10) {
        let answer = sim.request(sim.node(site), request.clone()).unwrap().answer.unwrap();
        assert_eq!(answer.result, Ok("[100]".into()));
    }
    sim.finish();
}

#[test]
fn a_migrated_object_that_falls_to_an_old_build_waits_and_loses_no_message() {
    let (mut sim, ann) = half_upgraded();
    let (bob, gateway) = (object_key("wallet", "bob@lon1"), sim.node("lon1"));
    sim.crash(sim.node("nyc1"));
    for dollars in [2, 3] {
        write(&mut sim, gateway, &bob, "give", json!({"to": "ann@nyc1", "dollars": dollars}));
    }
    sim.run_for(secs(5));
    let deposit = write_request(&ann, "deposit", json!({"dollars": 9}));
    let (problem, _) = sim.request(gateway, deposit).unwrap().answer.unwrap_err();
    assert_eq!(problem, Problem::OldBuild, "it is to be tried again");

    sim.heal();
    sim.wait_until_healthy();
    restart_in_turn(&mut sim);
    assert_eq!(read(&mut sim, gateway, &ann, "cents", json!({})), json!([100, 200, 300]));
    sim.finish();
}

#[test]
fn a_migrated_object_that_falls_to_an_old_build_can_be_moved_to_a_new_one() {
    let (mut sim, ann) = half_upgraded();
    let upgraded = sim.node("lon1");
    sim.restart(upgraded);
    sim.run_for(secs(30));
    sim.crash(sim.node("nyc1"));
    let to_london = Placement { site: Some(sim.site("lon1")), ..Placement::default() };
    place(&mut sim, &ann, to_london).result.unwrap();
    assert_eq!(read(&mut sim, upgraded, &ann, "cents", json!({})), json!([100]));
}

#[derive(State)]
struct ChargingWallet {
    dollars: Cell<u64>,
    enquiries: Cell<u64>,
}

#[class(name = "wallet", schema = 2)]
impl ChargingWallet {
    #[roost(migrate)]
    fn migrate(&mut self, _from: u32) {}

    pub fn cents(&mut self) -> Vec<u64> {
        self.enquiries.update(|count| *count += 1);
        vec![self.dollars.get() * 100]
    }

    pub fn settle(&mut self) {}

    pub fn enquiries(&self) -> u64 {
        self.enquiries.get()
    }
}

#[test]
fn a_read_of_a_method_that_writes_in_the_owners_build_waits_and_changes_nothing() {
    let mut sim = Sim::new(Seed(7));
    let [ann, empty] = ["ann@nyc1", "bob@nyc1"].map(|id| object_key("wallet", id));
    let (owner, gateway) = (sim.node("nyc1"), sim.node("lon1"));
    sim.install(App::new().with_class::<Wallet>());
    restart_in_turn(&mut sim);
    write(&mut sim, owner, &ann, "deposit", json!({"dollars": 1}));
    sim.install(App::new().with_class::<ChargingWallet>());
    restart_in_turn(&mut sim);

    let (cents, settle) = (|| Wallet::CALL.cents().into(), ChargingWallet::CALL.settle().into());
    for (wallet, call) in [(ann.clone(), cents()), (empty, cents()), (ann, settle)] {
        let request = plain_request(&wallet, Operation::Read(call));
        let answer = sim.request(gateway, request).unwrap().answer;
        assert_eq!(read(&mut sim, gateway, &wallet, "enquiries", json!({})), json!(0));
        assert_eq!(answer.err().map(|(problem, _)| problem), Some(Problem::OldBuild));
    }
    sim.finish();
}
