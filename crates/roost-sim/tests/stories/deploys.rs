//! Classes that are deployed while the cluster runs. Nodes load a deploy at different times, and yet
//! no object ever answers with earlier code than it has answered with.

use std::collections::BTreeMap;
use std::sync::Arc;

use roost_core::ids::{NodeId, ObjectKey, Version};
use roost_core::request::{Operation, Placement, Problem, Request, Response};
use roost_sdk::runtime::{
    Call, ClassInfo, Classes, Completion, DeployNumber, Failure, Invocation, Release,
};
use roost_sdk::{App, Cell, Class, State, Turn, class};
use roost_sim::{
    Hazards, NetworkFaults, Object, Seed, Sim, Tally, metros, ms, object_key, plain_request,
    run_seeds, secs,
};
use serde_json::{Value, json};

use crate::holds;
use crate::raw::{keyed_append, place, read, write, write_request};

#[derive(State)]
struct Meter {
    count: Cell<u64>,
}

#[class(name = "meter", expire_after = secs(600))]
impl Meter {
    pub fn add(&mut self) -> u64 {
        self.count.set(&(self.count.get() + 1));
        self.count.get()
    }

    pub fn add_later(&mut self, turn: &mut Turn<Self>) -> u64 {
        turn.set_timer("add", turn.now() + secs(2), Self::CALL.add());
        self.count.set(&self.count.get());
        self.count.get()
    }

    #[roost(key_lifetime = secs(7200))]
    pub fn add_once(&mut self) -> u64 {
        self.add()
    }

    pub fn get(&self) -> u64 {
        self.count.get()
    }
}

/// Answers `[deploy, result]`.
struct Signed {
    app: App,
    deploy: u64,
    broken_method: Option<&'static str>,
}

impl Classes for Signed {
    fn class(&self, name: &str) -> Option<&ClassInfo> {
        self.app.class(name)
    }

    fn invoke(&self, invocation: Invocation<'_>) -> Result<Completion, Failure> {
        if self.broken_method == Some(&invocation.call.method) {
            return Err(Failure::Panicked("a bug".into()));
        }
        let done = self.app.invoke(invocation)?;
        let result: Value = serde_json::from_slice(&done.result).unwrap();
        Ok(Completion { result: json!([self.deploy, result]).to_string().into(), ..done })
    }
}

fn release_with(deploy: u64, broken_method: Option<&'static str>) -> Release {
    let classes = Signed { app: App::new().with_class::<Meter>(), deploy, broken_method };
    Release { deploy: DeployNumber(deploy), classes: Arc::new(classes) }
}

fn release(deploy: u64) -> Release {
    release_with(deploy, None)
}

fn load_everywhere(sim: &mut Sim, release: &Release) {
    sim.nodes().for_each(|id| sim.load_deploy(id, release.clone()));
}

fn get() -> Call {
    Call { method: "get".into(), args: "{}".into() }
}

fn owner_read(meter: &ObjectKey) -> Request {
    plain_request(meter, Operation::Read(get()))
}

/// The deploy and the count, if the object answered.
fn signed(response: Option<Response>) -> Option<(u64, u64)> {
    Some(serde_json::from_slice(&response?.answer.ok()?.result.unwrap()).unwrap())
}

/// Every node has deploy 1, and the meter is at 1 in `nyc1`.
fn cluster_with_meter() -> (Sim, ObjectKey, NodeId) {
    let (mut sim, meter) = (Sim::new(Seed(1)), object_key("meter", "gas"));
    load_everywhere(&mut sim, &release(1));
    let nyc1 = sim.node("nyc1");
    assert_eq!(write(&mut sim, nyc1, &meter, "add", json!({})), json!([1, 1]));
    sim.run_for(secs(1));
    assert_eq!(sim.owner(&meter), Some(nyc1));
    (sim, meter, nyc1)
}

/// No other node has deploy 2, so the meter waits until they have.
fn expect_wait_for_deploy_2(mut sim: Sim, meter: &ObjectKey) {
    let gateway = sim.node("nyc4");
    let answer = sim.request(gateway, owner_read(meter)).unwrap().answer;
    assert_eq!(answer.err().map(|(problem, _)| problem), Some(Problem::OldBuild), "it went back");
    let waiting = sim.begin_request(gateway, owner_read(meter));
    load_everywhere(&mut sim, &release(2));
    assert_eq!(signed(sim.wait_for(waiting)), Some((2, 1)));
    sim.finish();
}

#[test]
fn a_failover_to_a_node_that_lacks_the_deploy_takes_no_object_back() {
    let (mut sim, meter, owner) = cluster_with_meter();
    sim.load_deploy(owner, release(2));
    assert_eq!(read(&mut sim, owner, &meter, "get", json!({})), json!([2, 1]));
    sim.crash(owner);
    sim.run_for(secs(2));
    expect_wait_for_deploy_2(sim, &meter);
}

#[test]
fn a_deployed_method_remembers_its_keys_for_as_long_as_it_says() {
    let (mut sim, meter) = (Sim::in_world(Seed(1), &metros(&[5]), 1), object_key("meter", "gas"));
    load_everywhere(&mut sim, &release(1));
    let owner = sim.node("nyc1");
    let keyed =
        Request { key: keyed_append(&meter).key, ..write_request(&meter, "add_once", json!({})) };
    // The other writes keep the meter from expiring.
    for _ in 0..6 {
        assert_eq!(signed(sim.request(owner, keyed.clone())), Some((1, 1)));
        write(&mut sim, owner, &meter, "add", json!({}));
        sim.run_for(secs(300));
    }
    sim.finish();
}

#[test]
fn a_move_to_a_node_that_lacks_the_deploy_takes_no_object_back() {
    let (mut sim, meter, owner) = cluster_with_meter();
    sim.load_deploy(owner, release(2));
    assert_eq!(read(&mut sim, owner, &meter, "get", json!({})), json!([2, 1]));
    let site = Some(sim.site("lon1"));
    place(&mut sim, &meter, Placement { site, ..Placement::default() });
    expect_wait_for_deploy_2(sim, &meter);
}

#[test]
fn a_read_under_a_new_deploy_waits_until_its_shard_has_stored_the_number() {
    let (mut sim, meter, owner) = cluster_with_meter();
    sim.nodes().for_each(|id| sim.hang_disk(id));
    sim.load_deploy(owner, release(2));
    let waiting = sim.begin_request(owner, owner_read(&meter));
    sim.run_for(ms(200));
    assert!(sim.poll(waiting).is_none(), "it could have gone back");
    load_everywhere(&mut sim, &release(2));
    sim.heal();
    assert_eq!(signed(sim.wait_for(waiting)), Some((2, 1)));
    sim.finish();
}

#[cfg(debug_assertions)]
#[test]
fn each_part_of_the_rule_is_needed() {
    use roost_core::bugs::Bug;

    use crate::bugs::assert_caught;

    let failover = a_failover_to_a_node_that_lacks_the_deploy_takes_no_object_back;
    assert_caught(Bug::UnheededDeploy, "went back", failover);
    let moving = a_move_to_a_node_that_lacks_the_deploy_takes_no_object_back;
    assert_caught(Bug::UntoldDeploy, "went back", moving);
    let hung_disks = a_read_under_a_new_deploy_waits_until_its_shard_has_stored_the_number;
    assert_caught(Bug::UncommittedDeploy, "gone back", hung_disks);
    let copies = no_copy_on_a_node_that_lacks_a_deploy_answers_with_the_earlier_code;
    assert_caught(Bug::OutdatedCopyCode, "went back", copies);
    let watches = a_watch_on_a_node_that_lacks_a_deploy_is_stalled_until_the_node_has_it;
    assert_caught(Bug::OutdatedCopyCode, "passes for current", watches);
    assert_caught(Bug::UnheededDeploy, "went back", || (0..8).for_each(|it| drop(storm(Seed(it)))));
}

#[test]
fn a_timer_that_waited_for_a_deploy_runs_once_its_node_has_it() {
    let (mut sim, meter, owner) = cluster_with_meter();
    sim.load_deploy(owner, release(2));
    write(&mut sim, owner, &meter, "add_later", json!({}));
    sim.crash(owner);
    sim.run_for(secs(5));
    let writes = sim.total(|it| it.writes);
    load_everywhere(&mut sim, &release(2));
    assert!(sim.run_until(ms(200), |sim| sim.total(|it| it.writes) > writes), "it never ran");
    let gateway = sim.node("nyc4");
    assert_eq!(read(&mut sim, gateway, &meter, "get", json!({})), json!([2, 2]));
    sim.finish();
}

#[test]
fn a_deploy_tries_failed_work_again_at_once() {
    let (mut sim, meter, owner) = cluster_with_meter();
    load_everywhere(&mut sim, &release_with(2, Some("add")));
    write(&mut sim, owner, &meter, "add_later", json!({}));
    sim.run_for(secs(100));
    assert_eq!(read(&mut sim, owner, &meter, "get", json!({})), json!([2, 1]));
    load_everywhere(&mut sim, &release(3));
    sim.run_for(ms(200));
    assert_eq!(read(&mut sim, owner, &meter, "get", json!({})), json!([3, 2]));
    sim.finish();
}

#[test]
fn no_copy_keeps_an_answer_of_the_last_deploy() {
    let (mut sim, meter, _) = cluster_with_meter();
    for deploy in 1..=2 {
        load_everywhere(&mut sim, &release(deploy));
        for _ in 0..50 {
            for gateway in [sim.node("nyc2"), sim.node("lon2")] {
                let read = Operation::SnapshotRead { call: get(), min_version: Version(0) };
                let response = sim.request(gateway, plain_request(&meter, read));
                assert_eq!(signed(response), Some((deploy, 1)));
            }
        }
    }
    sim.run_for(secs(1));
    let local = sim.total(|it| it.snapshot_reads_local);
    assert!(local > 50, "{local}");
    sim.finish();
}

/// As a member of the shard, as a holder or the node that asks one, and as the shard's next leader.
#[test]
fn no_copy_on_a_node_that_lacks_a_deploy_answers_with_the_earlier_code() {
    for is_owner_lost in [false, true] {
        let (mut sim, meter, owner) = cluster_with_meter();
        let read_everywhere = |sim: &mut Sim| {
            let read = Operation::SnapshotRead { call: get(), min_version: Version(0) };
            let begin = |id| sim.begin_request(id, plain_request(&meter, read.clone()));
            let gateways = (0..10).map(NodeId).filter(|&id| id != owner);
            let reads = Vec::from_iter(gateways.map(begin));
            Vec::from_iter(reads.into_iter().map(|it| signed(sim.wait_for(it))))
        };
        (0..20).for_each(|_| assert_eq!(read_everywhere(&mut sim), [Some((1, 1)); 9]));
        sim.load_deploy(owner, release(2));
        assert_eq!(read(&mut sim, owner, &meter, "get", json!({})), json!([2, 1]));
        if is_owner_lost {
            sim.crash(owner);
        }
        sim.run_for(secs(2));
        let expected = [(!is_owner_lost).then_some((2, 1)); 9];
        (0..10).for_each(|_| assert_eq!(read_everywhere(&mut sim), expected, "it went back"));
    }
}

/// Its reads give the deploy's number.
struct Numbered(App, u64);

impl Classes for Numbered {
    fn class(&self, name: &str) -> Option<&ClassInfo> {
        self.0.class(name)
    }

    fn invoke(&self, invocation: Invocation<'_>) -> Result<Completion, Failure> {
        let is_read = invocation.call.method == "get";
        let done = self.0.invoke(invocation)?;
        Ok(if is_read { Completion { result: self.1.to_string().into(), ..done } } else { done })
    }
}

fn numbered(deploy: u64) -> Release {
    let classes = Arc::new(Numbered(App::new().with_class::<Meter>(), deploy));
    Release { deploy: DeployNumber(deploy), classes }
}

#[test]
fn a_watch_on_a_node_that_lacks_a_deploy_is_stalled_until_the_node_has_it() {
    let (mut sim, meter, _) = cluster_with_meter();
    load_everywhere(&mut sim, &numbered(2));
    let (behind, class) = (sim.node("lon2"), roost_check::Class::Register);
    let objects = [meter, object_key("meter", "unborn")].map(|key| Object { class, key });
    let watch_both =
        |sim: &mut Sim| objects.each_ref().map(|it| sim.watch(behind, it, roost_check::Call::Get));
    let open = watch_both(&mut sim);
    sim.run_for(secs(10));
    assert!(open.iter().all(|&it| sim.watched(it) == holds(2) && !sim.is_stalled(it)));

    sim.others(&[behind]).into_iter().for_each(|id| sim.load_deploy(id, numbered(3)));
    let are_stalled = sim.run_until(secs(5), |sim| open.iter().all(|&it| sim.is_stalled(it)));
    assert!(are_stalled, "an earlier release's answer passes for current");
    // Only the earlier release has judged their rights, so they must not get the owner's answer.
    let late = watch_both(&mut sim);
    sim.run_for(secs(5));
    assert_eq!(late.map(|it| sim.watched(it)), [None, None]);

    sim.load_deploy(behind, numbered(3));
    let is_current = |sim: &Sim, it| sim.watched(it) == holds(3) && !sim.is_stalled(it);
    assert!(sim.run_until(secs(2), |sim| open.iter().chain(&late).all(|&it| is_current(sim, it))));
}

/// Neither the deploy nor the count may be below `before`. Returns whether the meter answered.
fn check_and_note<'a>(
    seen: &mut BTreeMap<&'a ObjectKey, (u64, u64)>,
    meter: &'a ObjectKey,
    before: Option<(u64, u64)>,
    response: Option<Response>,
) -> bool {
    let Some((deploy, count)) = signed(response) else { return false };
    let least = before.unwrap_or_default();
    assert!(deploy >= least.0 && count >= least.1, "{meter:?} went back from {least:?}");
    let highest = seen.entry(meter).or_default();
    *highest = (highest.0.max(deploy), highest.1.max(count));
    true
}

/// Calls and moves go on while nodes crash, are cut off, and load deploys in any order.
fn storm(seed: Seed) -> Tally {
    let mut dice = fastrand::Rng::with_seed(seed.0);
    let mut sim = Sim::threaded(seed, &metros(&[5, 5]), 1, dice.usize(..3));
    sim.wait_until_healthy();
    load_everywhere(&mut sim, &release(1));
    sim.set_network_faults(NetworkFaults { loss: 0.01, reordering: 0.1, ..Default::default() });
    sim.set_hazards(Hazards { slow_turn: 0.05, held_batch: 0.2, ..Default::default() });
    let meters = Vec::from_iter((0..6).map(|nth| object_key("meter", &nth.to_string())));
    let (mut latest, mut answered, mut victim) = (1, 0, None);
    // The highest deploy and count that each meter has answered with.
    let (mut seen, mut open) = (BTreeMap::<_, (u64, u64)>::new(), Vec::new());
    for _ in 0..1500 {
        let (node, meter) = (sim.any_node(), &meters[dice.usize(..meters.len())]);
        match dice.u32(..100) {
            0 => latest += 1,
            1..20 => sim.load_deploy(node, release(latest)),
            20..24 => drop(sim.begin_move(node, meter, sim.site_of(node))),
            24 => match victim.take() {
                Some(id) if !sim.is_up(id) => sim.start(id),
                Some(_) => sim.mend_links(),
                None if dice.bool() => sim.crash(*victim.insert(node)),
                None => sim.isolate(&[*victim.insert(node)]),
            },
            draw => {
                let add = write_request(meter, "add", json!({}));
                let request = if draw % 2 == 0 { add } else { owner_read(meter) };
                open.push((sim.begin_request(node, request), meter, seen.get(meter).copied()));
            }
        }
        sim.run_for(ms(10));
        open.retain(|&(client, meter, before)| {
            let Some(response) = sim.poll(client) else { return true };
            answered += usize::from(check_and_note(&mut seen, meter, before, response));
            false
        });
    }
    assert!(answered > 300 && latest > 3, "only {answered} answers under {latest} deploys");
    sim.heal();
    load_everywhere(&mut sim, &release(latest));
    sim.wait_until_healthy();
    // While the calls that have piled up are served, a new one may be shed.
    for (client, meter, before) in open {
        check_and_note(&mut seen, meter, before, sim.wait_for(client));
    }
    for meter in &meters {
        let gateway = sim.node("nyc1");
        let [deploy, count]: [u64; 2] =
            serde_json::from_value(read(&mut sim, gateway, meter, "get", json!({}))).unwrap();
        assert!(deploy == latest && count >= seen[meter].1, "{meter:?} has {count} by {deploy}");
    }
    sim.finish()
}

#[test]
fn no_object_goes_back_while_deploys_moves_and_faults_go_on() {
    assert_eq!(run_seeds(0..24, 1, 1, storm).failures, []);
}

#[derive(State)]
struct GuardedMeter {
    count: Cell<u64>,
}

#[class(name = "meter", expire_after = secs(600))]
impl GuardedMeter {
    #[roost(users, claims = {"roles": "staff"})]
    pub fn get(&self) -> u64 {
        self.count.get()
    }
}

/// Each gateway has admitted both users, by an earlier release.
#[test]
fn whichever_node_answers_a_read_checks_its_claims_by_the_code_that_answers() {
    let (mut sim, meter, _) = cluster_with_meter();
    let classes = Arc::new(App::new().with_class::<GuardedMeter>());
    load_everywhere(&mut sim, &Release { deploy: DeployNumber(2), classes });
    let snapshot = Operation::SnapshotRead { call: get(), min_version: Version(0) };
    // Copies come after the first few rounds.
    for operation in [Operation::Read(get())].into_iter().chain(vec![snapshot; 6]) {
        for (role, expected) in [("staff", Some("1".into())), ("buyer", None)] {
            let claims = json!({"roles": role}).as_object().cloned().map(Into::into);
            let caller = roost_sdk::Caller::User("ann".into());
            let read = Request { claims, ..Request::new(meter.clone(), operation.clone(), caller) };
            let reads = Vec::from_iter(sim.nodes().map(|id| sim.begin_request(id, read.clone())));
            for read in reads {
                let answer = sim.wait_for(read).unwrap().answer.ok();
                assert_eq!(answer.and_then(|it| it.result.ok()), expected, "{operation:?}");
            }
        }
    }
}
