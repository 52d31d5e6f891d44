//! A slow machine gives up its work within three seconds, and one that is only busy keeps it.

use std::time::Duration;

use roost_core::ids::NodeId;
use roost_core::request::Operation;
use roost_sim::{
    Ask, Call, Class, CpuCosts, Object, Seed, Sim, metros, ms, plain_request, secs, us,
};

use crate::put;
use crate::raw::{answer, pinned};

#[derive(Clone, Copy)]
enum Ailment {
    None,
    /// It has a quarter of a core.
    Starved,
    /// For 50 ms in every 200.
    Paused,
}

/// Registers in `nyc1`, which its two nearest neighbours write in turn, one each millisecond.
struct Metro {
    sim: Sim,
    owner: NodeId,
    registers: Vec<Object>,
    sent: usize,
}

impl Metro {
    fn of(sites: &[usize]) -> Self {
        let mut sim = Sim::in_world(Seed(7), &metros(sites), 1);
        let owner = sim.node("nyc1");
        let registers = (0..16).map(|nth| Object::new(Class::Register, &format!("{nth}@nyc1")));
        let registers = Vec::from_iter(registers);
        for register in &registers {
            put(&mut sim, owner, register, 0);
            let pin = plain_request(&register.key, Operation::Place(pinned(true)));
            answer(&mut sim, owner, pin).result.unwrap();
        }
        sim.charge_for_cpu(CpuCosts { write: us(100), ..CpuCosts::MEASURED });
        let mut metro = Self { sim, owner, registers, sent: 0 };
        metro.run(secs(2), Ailment::None, &[]);
        metro
    }

    /// Returns the longest wait of the writes that were both sent and answered meanwhile.
    fn run(&mut self, span: Duration, ailment: Ailment, ailing: &[NodeId]) -> Duration {
        let Self { sim, registers, sent, .. } = self;
        let starvation = if matches!(ailment, Ailment::Starved) { 3 } else { 0 };
        sim.nodes()
            .for_each(|id| sim.starve(id, if ailing.contains(&id) { starvation } else { 0 }));
        let (mut waiting, mut longest) = (Vec::new(), Duration::ZERO);
        for tick in 0..span.as_millis() {
            match (ailment, tick % 200) {
                (Ailment::Paused, 0) => ailing.iter().for_each(|&id| sim.pause(id)),
                (Ailment::Paused, 50) => ailing.iter().for_each(|&id| sim.resume(id)),
                _ => {}
            }
            *sent += 1;
            let gateway = sim.map().site(sim.site("nyc1")).nearest[*sent % 2];
            let gateway = sim.map().site(gateway).nodes[0];
            let ask = Ask::new(&registers[*sent / 2 % 16], Call::Put { value: *sent as u64 });
            waiting.push((sim.begin(gateway, ask), sim.now()));
            sim.run_for(ms(1));
            waiting.retain(|&(client, sent_at)| {
                longest = longest.max(sim.now() - sent_at);
                sim.poll(client)
                    .inspect(|it| assert!(it.as_ref().unwrap().answer.is_ok()))
                    .is_none()
            });
        }
        longest
    }

    fn limping(&self) -> Vec<NodeId> {
        self.sim.nodes().filter(|&id| self.sim.core(id).unwrap().shards().limps()).collect()
    }

    fn leads(&self) -> usize {
        self.registers.iter().filter(|it| self.sim.owner(&it.key) == Some(self.owner)).count()
    }

    fn elections(&self) -> u64 {
        self.sim.total(|counters| counters.elections)
    }
}

#[track_caller]
fn it_gives_up_its_work_until_it_is_well(ailment: Ailment) {
    let mut metro = Metro::of(&[5, 5]);
    let (owner, usual) = (metro.owner, metro.run(secs(1), Ailment::None, &[]));
    metro.run(secs(3), ailment, &[owner]);
    assert_eq!((metro.limping(), metro.leads()), (vec![owner], 0));
    let named = metro.sim.core(owner).unwrap().elsewhere().to_vec();
    assert_eq!(named.len(), 3);
    assert!(named.iter().all(|&it| metro.sim.map().site_of(it).name.starts_with("nyc")));

    let elections = metro.elections();
    let longest = metro.run(secs(12), ailment, &[owner]);
    assert!(longest <= usual * 3 / 2, "a write took {longest:?}, and none usually over {usual:?}");
    assert_eq!(metro.elections(), elections, "it was handed its shards while it was slow");

    metro.run(secs(11), Ailment::None, &[]);
    assert_eq!((metro.limping(), metro.leads()), (vec![], metro.registers.len()));
    assert_eq!(metro.sim.core(owner).unwrap().elsewhere(), []);
    metro.sim.finish();
}

#[test]
fn a_starved_machine_gives_up_its_work_until_it_is_well() {
    it_gives_up_its_work_until_it_is_well(Ailment::Starved);
}

#[test]
fn so_does_one_that_pauses() {
    it_gives_up_its_work_until_it_is_well(Ailment::Paused);
}

#[test]
fn nothing_moves_where_all_are_slow_alike_nor_for_a_spell_of_under_a_second() {
    let mut metro = Metro::of(&[5]);
    let (all, elections) = (Vec::from_iter(metro.sim.nodes()), metro.elections());
    for ailment in [Ailment::Starved, Ailment::Paused] {
        metro.run(secs(4), ailment, &all);
        metro.run(secs(2), Ailment::None, &[]);
        metro.run(ms(600), ailment, &[metro.owner]);
        metro.run(secs(2), Ailment::None, &[]);
    }
    assert_eq!((metro.elections(), metro.limping()), (elections, vec![]));
}

#[test]
fn one_with_no_near_members_keeps_its_shards() {
    let mut metro = Metro::of(&[1, 5]);
    metro.run(secs(4), Ailment::Starved, &[metro.owner]);
    assert_eq!((metro.limping(), metro.leads()), (vec![], metro.registers.len()));
}

#[test]
fn a_node_that_was_replaced_in_all_its_shards_is_not_healthy_while_it_is_cut_off() {
    let mut sim = Sim::in_world(Seed(7), &metros(&[5]), 2);
    let node = sim.node("nyc1");
    let shards = |sim: &Sim| sim.core(node).map(|it| it.shards().status(it.context()).shards.len());
    sim.kill(node);
    sim.run_for(secs(30));
    sim.start(node);
    assert!(sim.run_until(secs(5), |sim| shards(sim) == Some(0)), "it never hears of its removal");
    sim.isolate(&[node]);
    sim.run_for(secs(3));
    let core = sim.core(node).unwrap();
    assert!(core.shards().check_health(core.context()).is_err());
    assert!(core.shards().check_contact(core.context()).is_err());
    sim.mend_links();
    let is_healthy = |sim: &Sim| sim.core(node).is_some_and(|it| it.shards().healthy(it.context()));
    assert!(sim.run_until(secs(10), is_healthy));
    sim.wait_until_healthy();
    assert!(sim.core(node).is_some_and(|it| it.shards().readable().count() > 0), "it is no member");
}
