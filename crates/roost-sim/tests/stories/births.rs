//! An object reaches its birth site, and goes to no shard that has stopped.

use roost_sim::{Ask, Call, Class, Object, Sim, Task, diarist_key, ms, secs};

use crate::known_bugs::setup::{cluster, crash_all_in, nodes_in, sibling_of};
use crate::raw::inspect;
use crate::{get, holds, put};

/// Registers with plain ids whose registrars are in New York.
fn registered_in_new_york(sim: &Sim, count: usize) -> Vec<Object> {
    let new_york = nodes_in(sim, "nyc");
    let registers = (0..).map(|number| Object::new(Class::Register, &format!("cart{number}")));
    registers.filter(|it| new_york.contains(&sim.registrar(&it.key).unwrap())).take(count).collect()
}

// A first write names a birth site whose shards stopped 12 s ago.
#[test]
fn a_new_object_stays_at_its_registrar_if_its_birth_site_does_not_answer() {
    let mut sim = cluster(&[5, 5], 1);
    crash_all_in(&mut sim, "lon");
    sim.run_for(secs(12));
    let (register, gateway) = (Object::new(Class::Register, "price@nyc1"), sim.node("nyc2"));
    let birth_site = Some(sim.site("lon1"));
    let first = Ask { birth_site, ..Ask::new(&register, Call::Put { value: 1 }) };
    assert!(sim.ask(gateway, first).is_some());
    sim.run_for(secs(5));
    assert!(get(&mut sim, gateway, &register) == holds(1), "it is out of reach");
}

// London's shards of one lane have stopped, and its users write through the other lane.
#[test]
fn demand_moves_no_object_into_a_stopped_shard() {
    let mut sim = cluster(&[5, 5], 2);
    let (home, london) = (sim.node("nyc1"), sim.node("lon1"));
    let registers = (0..8).map(|number| Object::new(Class::Register, &format!("{number}@nyc1")));
    let registers: Vec<_> = registers.collect();
    registers.iter().for_each(|register| put(&mut sim, home, register, 1));
    ["lon3", "lon4", "lon5"].into_iter().for_each(|it| sim.crash(sibling_of(&sim, sim.node(it))));
    sim.run_for(secs(12));
    for _ in 0..30 {
        for register in &registers {
            sim.begin(london, Ask::new(register, Call::Put { value: 2 }));
        }
        sim.run_for(ms(100));
    }
    sim.run_for(secs(10));
    let lost = registers.iter().filter(|it| get(&mut sim, home, it).is_none()).count();
    assert!(lost == 0, "{lost} of 8 objects are out of reach");
}

// An office reads 150 new ids, and then creates them all at once for London.
#[test]
fn reserved_ids_that_are_created_in_bulk_are_born_in_their_birth_site() {
    let mut sim = cluster(&[5, 5], 1);
    let (office, birth_site) = (sim.node("nyc1"), Some(sim.site("lon1")));
    let registers = (0..150).map(|number| Object::new(Class::Register, &format!("seat{number}")));
    let registers: Vec<_> = registers.collect();
    registers.iter().for_each(|it| assert!(get(&mut sim, office, it).is_some()));
    let create = |it| Ask { birth_site, ..Ask::new(it, Call::Put { value: 1 }) };
    let writes: Vec<_> = registers.iter().map(|it| sim.begin(office, create(it))).collect();
    writes.into_iter().for_each(|write| assert!(sim.wait_for(write).unwrap().answer.is_ok()));
    sim.run_for(secs(10));
    let strays = registers.iter().filter(|it| inspect(&mut sim, &it.key).site != "lon1").count();
    assert!(strays == 0, "{strays} of 150 are elsewhere");
}

// One lane of London has stopped, with or without the node that led it in the caller's site.
#[test]
fn no_first_write_or_read_sends_an_id_into_a_stopped_shard_of_its_callers_site() {
    for dead in [["lon3", "lon4", "lon5"], ["lon1", "lon4", "lon5"]] {
        let mut sim = cluster(&[5, 5], 2);
        let (home, registers) = (sim.node("nyc1"), registered_in_new_york(&sim, 32));
        dead.into_iter().for_each(|it| sim.crash(sibling_of(&sim, sim.node(it))));
        sim.run_for(secs(5));
        let gateways = [sim.node("lon1"), sibling_of(&sim, sim.node("lon2"))];
        for (pair, &gateway) in registers.chunks(2).zip(gateways.iter().cycle()) {
            put(&mut sim, gateway, &pair[0], 1);
            assert!(get(&mut sim, gateway, &pair[1]).is_some());
        }
        sim.run_for(secs(2));
        registers.iter().for_each(|it| put(&mut sim, home, it, 2));
        let sites = Vec::from_iter(registers.iter().map(|it| inspect(&mut sim, &it.key).site));
        assert!(sites.contains(&"lon1".to_owned()), "the healthy lane takes its objects");
    }
}

// The sender is in the healthy lane, and some receivers belong in the other.
#[test]
fn no_first_message_sends_its_receiver_into_a_stopped_shard() {
    let mut sim = cluster(&[5, 5], 2);
    let (home, london, new_york) = (sim.node("nyc1"), sim.node("lon1"), nodes_in(&sim, "nyc"));
    let mut senders = (0..).map(|number| format!("{number}@lon1"));
    let sender = senders.find(|id| sim.registrar(&diarist_key(id)) == Some(london)).unwrap();
    let is_in_new_york = |id: &String| new_york.contains(&sim.registrar(&diarist_key(id)).unwrap());
    let receivers = (0..).map(|number| format!("hall{number}")).filter(is_in_new_york);
    let receivers: Vec<_> = receivers.take(8).collect();
    ["lon3", "lon4", "lon5"].into_iter().for_each(|it| sim.crash(sibling_of(&sim, sim.node(it))));
    sim.run_for(secs(5));
    for to in &receivers {
        let send = sim.begin_task(london, &sender, Task::Send { to: to.clone() });
        assert!(sim.wait_for(send).unwrap().answer.is_ok());
    }
    sim.run_for(secs(3));
    receivers.iter().for_each(|to| assert!(sim.diary(home, to).is_some_and(|it| !it.is_empty())));
}

#[test]
fn an_object_that_waits_for_its_birth_site_still_goes_there_under_a_new_leader() {
    let mut sim = cluster(&[5, 5], 1);
    let (register, registrar) = (Object::new(Class::Register, "price@nyc1"), sim.node("nyc1"));
    sim.isolate(&nodes_in(&sim, "lon"));
    let birth_site = Some(sim.site("lon1"));
    let first = Ask { birth_site, ..Ask::new(&register, Call::Put { value: 1 }) };
    assert!(sim.ask(registrar, first).is_some());
    sim.restart(registrar);
    sim.run_for(secs(3));
    sim.mend_links();
    sim.run_for(secs(5));
    assert_eq!(inspect(&mut sim, &register.key).site, "lon1");
    sim.finish();
}

#[test]
fn the_request_after_a_first_write_is_answered_in_the_birth_site() {
    let mut sim = cluster(&[5, 5], 1);
    let (register, office) = (Object::new(Class::Register, "price@nyc1"), sim.node("nyc1"));
    let birth_site = Some(sim.site("lon1"));
    let first = Ask { birth_site, ..Ask::new(&register, Call::Put { value: 1 }) };
    assert!(sim.ask(office, first).is_some());
    let next = sim.begin(office, Ask::new(&register, Call::Get));
    assert_eq!(sim.wait_for(next).unwrap().owner, birth_site);
    sim.finish();
}
