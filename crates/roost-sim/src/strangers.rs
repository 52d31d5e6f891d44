//! An open-loop load in which every request names a new object, and so has to cross the world.

use std::collections::BTreeMap;
use std::time::Duration;

use roost_core::io::ClientId;

use crate::{Ask, Call, Class, Object, Sim, ms};

const WRITES: f64 = 0.1;
const TICK: Duration = ms(2);
const TICKS_PER_SECOND: usize = 500;

#[derive(Default)]
pub struct Strangers {
    pub seconds: Vec<Second>,
    /// When each was sent, and in which second.
    in_flight: BTreeMap<ClientId, (Duration, usize)>,
}

#[derive(Default)]
pub struct Second {
    pub requests: usize,
    /// That came in this second, whenever they were asked for.
    pub answers: usize,
    /// The most at any tenth of the second.
    pub shards_without_lease: usize,
    /// Of this second's requests that have been answered.
    times: Vec<Duration>,
}

impl Second {
    /// `None` if over 1% have no answer.
    pub fn p99(&self) -> Option<Duration> {
        let mut times = self.times.clone();
        times.sort_unstable();
        times.get(self.requests * 99 / 100).copied()
    }
}

impl Strangers {
    /// Sends `rate_per_node` requests a second, through any gateway.
    pub fn run(&mut self, sim: &mut Sim, rate_per_node: usize, seconds: usize) {
        let requests = rate_per_node * sim.nodes().count();
        for _ in 0..seconds {
            self.seconds.push(Second { requests, ..Second::default() });
            let sent_before = |tick| requests * tick / TICKS_PER_SECOND;
            for tick in 0..TICKS_PER_SECOND {
                (sent_before(tick)..sent_before(tick + 1)).for_each(|_| self.send(sim));
                sim.run_for(TICK);
                self.observe(sim, tick);
            }
        }
    }

    fn send(&mut self, sim: &mut Sim) {
        let object = Object::new(Class::Register, &format!("o{}", sim.clients.peek_id().0));
        let call = if sim.dice.chance(WRITES) { Call::Put { value: 1 } } else { Call::Get };
        let gateway = sim.any_gateway();
        let client = sim.begin(gateway, Ask::new(&object, call));
        self.in_flight.insert(client, (sim.now(), self.seconds.len() - 1));
    }

    fn observe(&mut self, sim: &mut Sim, tick: usize) {
        let present = self.seconds.len() - 1;
        for (client, response) in sim.poll_all() {
            let (sent, second) = self.in_flight.remove(&client).expect("there is no other load");
            if response.is_some_and(|response| response.answer.is_ok()) {
                self.seconds[second].times.push(sim.now() - sent);
                self.seconds[present].answers += 1;
            }
        }
        if tick.is_multiple_of(TICKS_PER_SECOND / 10) {
            let most = &mut self.seconds[present].shards_without_lease;
            *most = (sim.map.shards.len() - sim.leases().count()).max(*most);
        }
    }
}
