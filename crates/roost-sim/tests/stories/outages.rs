//! Whatever objects have been through, an outage reaches only those that were in it.

use fastrand::Rng;
use roost_core::ids::{NodeId, ObjectKey};
use roost_sim::diarist::Note;
use roost_sim::{Ask, Call, Class, Object, Seed, Sim, Task, diarist_key, metros, ms, secs};

use crate::known_bugs::setup::nodes_in;
use crate::{get, put};

fn pick(random: &mut Rng, nodes: &[NodeId]) -> NodeId {
    nodes[random.usize(..nodes.len())]
}

/// A plain id, or one that names the site of one of the nodes.
fn draw_id(sim: &Sim, random: &mut Rng, name: String, nodes: &[NodeId]) -> String {
    let site = &sim.map().site_of(pick(random, nodes)).name;
    if random.bool() { name } else { format!("{name}@{site}") }
}

/// Whether the message arrives within 10 s.
fn mail_arrives(sim: &mut Sim, gateway: NodeId, to: &str) -> bool {
    let received = |sim: &mut Sim| {
        let diary = sim.diary(gateway, to).unwrap_or_default();
        diary.iter().filter(|note| matches!(note, Note::Received { .. })).count()
    };
    let (before, sender) = (received(sim), format!("order@{}", sim.map().site_of(gateway).name));
    let send = sim.begin_task(gateway, &sender, Task::Send { to: to.to_owned() });
    assert!(sim.wait_for(send).unwrap().answer.is_ok());
    (0..50).any(|_| {
        sim.run_for(ms(200));
        received(sim) > before
    })
}

/// Objects are used and moved all over three regions, and one region is then lost.
fn lose_a_region(seed: u64) {
    let mut random = Rng::with_seed(seed);
    let mut sim = Sim::in_world(Seed(seed), &metros(&[5, 5, 5]), random.u16(1..=2));
    let all = Vec::from_iter(sim.nodes());
    let mut ids = |name: &str, count| -> Vec<String> {
        (0..count).map(|n| draw_id(&sim, &mut random, format!("{name}{n}"), &all)).collect()
    };
    let registers =
        Vec::from_iter(ids("price", 12).iter().map(|id| Object::new(Class::Register, id)));
    let halls = ids("hall", 4);
    let keys = registers.iter().map(|it| it.key.clone());
    let keys: Vec<_> = keys.chain(halls.iter().map(|id| diarist_key(id))).collect();
    for _ in 0..2 {
        registers.iter().for_each(|it| put(&mut sim, pick(&mut random, &all), it, 1));
        for _ in 0..4 {
            registers.iter().for_each(|it| _ = get(&mut sim, pick(&mut random, &all), it));
        }
        halls.iter().for_each(|to| assert!(mail_arrives(&mut sim, pick(&mut random, &all), to)));
        // So that the owners forget who has used them.
        sim.run_for(secs(65));
        for key in &keys {
            let site = sim.site_of(pick(&mut random, &all));
            let order = sim.begin_move(pick(&mut random, &all), key, site);
            assert!(sim.wait_for(order).unwrap().answer.is_ok());
        }
    }
    sim.run_for(secs(3));

    let lost = nodes_in(&sim, ["nyc", "lon", "sin"][random.usize(..3)]);
    let left = sim.others(&lost);
    let is_healthy = |key: &ObjectKey| left.contains(&sim.owner(key).unwrap());
    let registers: Vec<_> = registers.iter().filter(|it| is_healthy(&it.key)).collect();
    let halls: Vec<_> = halls.iter().filter(|id| is_healthy(&diarist_key(id))).collect();
    let fresh = (0..).map(|number| Object::new(Class::Register, &format!("cart{number}")));
    let fresh = fresh.filter(|it| left.contains(&sim.registrar(&it.key).unwrap()));
    let fresh: Vec<_> = fresh.take(6).collect();
    match random.bool() {
        true => lost.iter().for_each(|&node| sim.crash(node)),
        false => sim.partition(&lost, &left),
    }
    sim.run_for(secs(3));

    for register in &fresh {
        let birth_site = Some(sim.site_of(pick(&mut random, &all)));
        let first = Ask { birth_site, ..Ask::new(register, Call::Put { value: 1 }) };
        assert!(sim.ask(pick(&mut random, &left), first).is_some());
    }
    for register in registers.into_iter().chain(&fresh) {
        for _ in 0..5 {
            let gateway = pick(&mut random, &left);
            let answer = sim.call(gateway, register, Call::Put { value: 2 });
            assert!(answer.is_some(), "{gateway:?} does not reach {:?}", register.key);
        }
    }
    for to in halls {
        assert!(mail_arrives(&mut sim, pick(&mut random, &left), to), "no mail reaches {to}");
    }
}

#[test]
fn healthy_objects_take_calls_and_mail_while_another_region_is_down() {
    let seeds = std::env::var("ROOST_OUTAGES").map_or(4, |count| count.parse().unwrap());
    (0..seeds).for_each(lose_a_region);
}
