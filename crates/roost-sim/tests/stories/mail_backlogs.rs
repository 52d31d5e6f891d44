//! Mail waits for its own receiver's shard, however much other mail waits beside it.

use roost_sim::diarist::Note;
use roost_sim::{Sim, Task, diarist_key, secs};

use crate::known_bugs::setup::{cluster, crash_all_in, id_registered_in, nodes_in};
use crate::mail_routes::create_diarist;

/// So many that 2 ms for each would come to 8 s.
const RECEIVERS: usize = 4000;

fn receivers_in_london() -> Vec<String> {
    (0..RECEIVERS).map(|number| format!("gig{number}@lon1")).collect()
}

fn send_to_each(sim: &mut Sim, receivers: &[String]) {
    let gateway = sim.node("nyc2");
    for batch in receivers.chunks(50) {
        let begin =
            |to: &String| sim.begin_task(gateway, "order@nyc2", Task::Send { to: to.clone() });
        for send in batch.iter().map(begin).collect::<Vec<_>>() {
            assert!(sim.wait_for(send).unwrap().answer.is_ok());
        }
    }
}

fn has_mail(sim: &mut Sim, site: &str, receiver: &str) -> bool {
    let diary = sim.diary(sim.node(site), receiver).expect("the receiver answers calls");
    diary.iter().any(|note| matches!(note, Note::Received { .. }))
}

/// Whether mail for Singapore, which a new leader finds behind much for London, arrives in 5 s.
fn passes_mail_for_a_lost_region(mut sim: Sim, hall: &str) -> bool {
    create_diarist(&mut sim, hall, "sin1");
    sim.run_for(secs(2));
    crash_all_in(&mut sim, "lon");
    send_to_each(&mut sim, &receivers_in_london());
    sim.isolate(&nodes_in(&sim, "sin"));
    send_to_each(&mut sim, &[hall.to_owned()]);
    let new_york = nodes_in(&sim, "nyc");
    crash_all_in(&mut sim, "nyc");
    sim.mend_links();
    new_york.into_iter().for_each(|node| sim.restart(node));
    sim.run_for(secs(2));
    sim.go_without_lost_shards();
    sim.run_for(secs(3));
    has_mail(&mut sim, "sin1", hall)
}

#[test]
fn a_new_leader_sends_healthy_mail_ahead_of_that_for_a_lost_region() {
    assert!(passes_mail_for_a_lost_region(cluster(&[5, 5, 5], 1), "hall@sin1"));
}

#[test]
fn mail_for_many_receivers_arrives_soon_after_a_cut_has_healed() {
    let (mut sim, receivers) = (cluster(&[5, 5], 1), receivers_in_london());
    sim.isolate(&nodes_in(&sim, "lon"));
    send_to_each(&mut sim, &receivers);
    sim.run_for(secs(3));
    sim.mend_links();
    sim.run_for(secs(4));
    let late = receivers.iter().step_by(100).filter(|to| !has_mail(&mut sim, "lon1", to)).count();
    assert_eq!(late, 0);
}

// Only a search finds the receiver, since its registrar is in London.
#[test]
fn a_search_for_a_healthy_object_does_not_wait_behind_those_for_a_lost_region() {
    let sim = cluster(&[5, 5, 5], 1);
    let hall = id_registered_in(&sim, diarist_key("hall").class(), "lon");
    assert!(passes_mail_for_a_lost_region(sim, &hall), "the search waits its turn");
}

// The site has gained a node, so some receivers are not in the shard that they would have now.
#[test]
fn a_search_finds_objects_that_are_out_of_their_lane_beside_much_mail_for_a_lost_region() {
    let mut sim = cluster(&[5, 5], 1);
    let london = nodes_in(&sim, "lon");
    let is_in_london = |id: &String| london.contains(&sim.registrar(&diarist_key(id)).unwrap());
    let halls = (0..).map(|number| format!("hall{number}")).filter(is_in_london);
    let halls: Vec<_> = halls.take(8).collect();
    halls.iter().for_each(|hall| create_diarist(&mut sim, hall, "nyc3"));
    let added = sim.add_node(sim.site("nyc3"));
    sim.run_for(secs(5));
    sim.enlist(added);
    crash_all_in(&mut sim, "lon");
    send_to_each(&mut sim, &receivers_in_london());
    send_to_each(&mut sim, &halls);
    sim.run_for(secs(5));
    assert!(halls.iter().all(|hall| has_mail(&mut sim, "nyc3", hall)));
}

#[test]
fn mail_that_waits_for_a_lost_region_soon_costs_the_healthy_one_little() {
    let bytes_at_rest = |receivers: &[String]| {
        let mut sim = cluster(&[5, 5], 1);
        crash_all_in(&mut sim, "lon");
        send_to_each(&mut sim, receivers);
        sim.run_for(secs(5));
        let before = sim.bytes_sent();
        sim.run_for(secs(3));
        sim.bytes_sent() - before
    };
    let receivers = receivers_in_london();
    let [one, many] = [1, 1000].map(|count| bytes_at_rest(&receivers[..count]));
    assert!(many < one * 3 / 2, "{many} bytes for 1,000 receivers, and {one} for one");
}
