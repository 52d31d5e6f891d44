//! Random clients: calls of every class through every node, with retries, moves and watches.

use std::time::Duration;

use roost_check::{Call, Class, Mode};
use roost_core::ids::{NodeId, ObjectKey, SiteId};
use roost_core::io::ClientId;
use roost_core::request::{Operation, Placement};
use roost_sdk::runtime;

use crate::Sim;
use crate::ask::{Ask, Object, plain_request};
use crate::audit::{Task, diarist_key};
use crate::calls::{read, read_all, write};
use crate::deadlines::Errands;
use crate::dice::{Dice, ms, us};
use crate::on_call::OnCall;
use crate::transfers::Transfers;

const DIARISTS: [&str; 3] = ["ann", "bob@nyc2", "cy"];
const SESSIONS: u32 = 3;
const MAX_WATCHES: usize = 3;

/// What share of the clients' acts is of each kind. The rest are plain calls.
#[derive(Clone, Copy, Debug, Default)]
pub struct Mix {
    pub moves: f64,
    pub deletes: f64,
    pub tasks: f64,
    pub watches: f64,
    /// The chance that an operator also looks at failed work, or acts on it.
    pub reviews: f64,
    /// Of the moves, those that pin, confine or free the object. Of the calls, those with a hint.
    pub wishes: f64,
    /// The chance that an act is followed at once by another.
    pub bursts: f64,
    /// The chance that a write which had to wait is at once read back through every node.
    pub chases: f64,
    /// Of the calls, those that are reads beyond the usual 45%.
    pub looks: f64,
    /// Of the tasks.
    pub bulky: f64,
    /// Of the reads.
    pub snapshots: f64,
    /// How many follow each snapshot read through the same node, which then makes a copy.
    pub rereads: u32,
    /// Of the writes.
    pub keyed: f64,
}

impl Mix {
    /// For a hundred times as many acts. Those that are not plain calls become only a few times as many.
    pub fn for_a_rush(self) -> Self {
        let [moves, deletes, tasks, watches] =
            [self.moves, self.deletes, self.tasks, self.watches].map(|share| share / 20.0);
        Self {
            moves,
            deletes,
            tasks,
            watches,
            bursts: 0.3,
            chases: 0.0,
            bulky: 0.0,
            rereads: 0,
            ..self
        }
    }
}

pub struct Traffic {
    objects: Vec<Object>,
    pub mix: Mix,
    /// The longest pause between two acts.
    pub max_gap: Duration,
    /// If set, most calls enter here, which draws the objects to it.
    pub crowd: Option<NodeId>,
    /// Every value is new, so that a read shows which write it saw.
    last_value: u64,
    in_flight: Vec<(ClientId, Option<Ask>)>,
    /// Keys whose last write was answered, which may take the next sequence number.
    free_keys: Vec<(u32, u32)>,
    last_key: u32,
    watches: Vec<ClientId>,
    on_call: OnCall,
    pub(crate) transfers: Option<Transfers>,
    pub(crate) errands: Option<Errands>,
}

impl Traffic {
    pub fn to(objects: &[Object]) -> Self {
        Self {
            objects: objects.to_vec(),
            mix: Mix { keyed: 0.5, ..Mix::default() },
            max_gap: ms(60),
            crowd: None,
            last_value: 1 << 20,
            in_flight: Vec::new(),
            free_keys: Vec::new(),
            last_key: 1 << 20,
            watches: Vec::new(),
            on_call: OnCall::default(),
            transfers: None,
            errands: None,
        }
    }

    /// A few objects and a mix of its own for each seed, since one feature's noise can hide
    /// another's bug.
    pub fn random(sim: &mut Sim) -> Self {
        let objects: Vec<_> = (0..sim.dice.usize(1..=5))
            .map(|number| {
                let site = sim.dice.choice(&sim.map.sites).expect("a site");
                let id = if sim.dice.bool() {
                    format!("o{number}")
                } else {
                    format!("o{number}@{}", site.name)
                };
                Object::new(sim.dice.pick(&Class::ALL), &id)
            })
            .collect();
        let dice = &mut sim.dice;
        let mix = Mix {
            moves: dice.pick(&[0.0, 0.02, 0.1]),
            deletes: dice.pick(&[0.0, 0.0, 0.01, 0.1]),
            tasks: dice.pick(&[0.0, 0.0, 0.2]),
            watches: dice.pick(&[0.0, 0.0, 0.1]),
            reviews: 0.0,
            looks: 0.0,
            wishes: dice.pick(&[0.0, 0.5]),
            bursts: dice.pick(&[0.0, 0.0, 0.0, 0.6]),
            chases: dice.pick(&[0.0, 0.3, 0.6]),
            bulky: dice.pick(&[0.0, 0.0, 0.0, 0.0, 0.0, 0.5]),
            snapshots: dice.pick(&[0.0, 0.0, 0.7]),
            rereads: dice.pick(&[0, 6]),
            keyed: dice.pick(&[0.0, 0.5, 1.0]),
        };
        Self { mix, max_gap: dice.pick(&[ms(100), ms(200), ms(400)]), ..Self::to(&objects) }
    }

    pub fn objects(&self) -> &[Object] {
        &self.objects
    }

    pub fn add_objects_in(&mut self, sim: &mut Sim, site: SiteId, count: usize) {
        for _ in 0..count {
            let id = format!("o{}@{}", self.objects.len(), sim.map.site(site).name);
            self.objects.push(Object::new(sim.dice.pick(&Class::ALL), &id));
        }
    }

    /// Adds ids that nothing has touched, and reads the diarists, which messages then find reserved.
    pub fn welcome_newcomers(&mut self, sim: &mut Sim, count: usize) {
        for _ in 0..count {
            let id = format!("o{}", self.objects.len());
            self.objects.push(Object::new(sim.dice.pick(&Class::ALL), &id));
        }
        for diarist in DIARISTS {
            let diary = runtime::Call { method: "diary".to_owned(), args: "{}".into() };
            let request = plain_request(&diarist_key(diarist), Operation::Read(diary));
            let gateway = sim.any_gateway();
            self.in_flight.push((sim.begin_request(gateway, request), None));
        }
    }

    pub fn run_for(&mut self, sim: &mut Sim, span: Duration) {
        self.run_until(sim, span, |_| false);
    }

    /// As [`Sim::run_until`].
    pub fn run_until(
        &mut self,
        sim: &mut Sim,
        limit: Duration,
        mut done: impl FnMut(&Sim) -> bool,
    ) -> bool {
        let end = sim.now() + limit;
        while sim.now() < end {
            self.retry(sim);
            self.act(sim);
            while sim.dice.chance(self.mix.bursts) {
                self.act(sim);
            }
            let gap = sim.dice.span(us(100)..self.max_gap);
            let (chases, mut is_done) = (sim.dice.chance(self.mix.chases), false);
            sim.clients.revived = None;
            sim.run_until(gap.min(end - sim.now()), |sim| {
                is_done = done(sim);
                is_done || (chases && sim.clients.revived.is_some())
            });
            if is_done {
                return true;
            }
            if let Some(object) = sim.clients.revived.take().filter(|_| chases) {
                self.read_everywhere(sim, &object);
            }
        }
        false
    }

    /// A deposed owner can give an old answer for only a moment after its successor's first write.
    fn read_everywhere(&mut self, sim: &mut Sim, object: &Object) {
        for gateway in sim.nodes() {
            self.send(sim, gateway, Ask::new(object, read_all(object.class)));
        }
    }

    /// Gives up on every request, as clients must before their keys expire.
    pub fn stop_retrying(&mut self) {
        self.in_flight.clear();
    }

    fn act(&mut self, sim: &mut Sim) {
        self.transfers.iter_mut().for_each(|transfers| transfers.act(sim));
        self.errands.iter_mut().for_each(|errands| errands.act(sim));
        if self.mix.reviews > 0.0 && sim.dice.chance(self.mix.reviews) {
            let diarist = diarist_key(sim.dice.pick(&DIARISTS));
            self.on_call.act(sim, diarist);
        }
        let anywhere = sim.any_gateway();
        let gateway = self.crowd.filter(|_| sim.dice.chance(0.9)).unwrap_or(anywhere);
        let object = sim.dice.pick(&self.objects);
        if sim.dice.chance(self.mix.moves) {
            let (key, site) = (self.movable(&mut sim.dice), sim.site_of(anywhere));
            let gateway = sim.any_gateway();
            let order = match sim.dice.u32(..10) {
                0 | 1 => Operation::Inspect,
                _ => Operation::Place(placement(self.mix, site, sim)),
            };
            self.in_flight.push((sim.begin_request(gateway, plain_request(&key, order)), None));
        } else if sim.dice.chance(self.mix.tasks) {
            let (diarist, task) = (sim.dice.pick(&DIARISTS), task(self.mix, &mut sim.dice));
            self.in_flight.push((sim.begin_task(gateway, diarist, task), None));
        } else if sim.dice.chance(self.mix.watches) {
            if self.watches.len() == MAX_WATCHES {
                sim.unwatch(self.watches.remove(0));
            }
            let call = read(object.class, &mut sim.dice);
            self.watches.push(sim.watch(anywhere, &object, call));
        } else {
            let birth_site = sim.dice.chance(self.mix.wishes).then(|| sim.site_of(anywhere));
            let ask = Ask { birth_site, ..self.ask(&object, &mut sim.dice) };
            let rereads = if ask.mode == Mode::Snapshot { self.mix.rereads } else { 0 };
            (0..=rereads).for_each(|_| self.send(sim, gateway, ask.clone()));
        }
    }

    fn movable(&self, dice: &mut Dice) -> ObjectKey {
        match dice.chance(self.mix.tasks * 2.0) {
            true => diarist_key(dice.pick(&DIARISTS)),
            false => dice.pick(&self.objects).key,
        }
    }

    fn ask(&mut self, object: &Object, dice: &mut Dice) -> Ask {
        let session = Some(dice.u32(..SESSIONS));
        if dice.chance(0.45 + self.mix.looks) {
            let snapshot = dice.chance(self.mix.snapshots);
            let mode = if snapshot { Mode::Snapshot } else { Mode::Linearizable };
            let session = session.filter(|_| dice.bool());
            return Ask { mode, session, ..Ask::new(object, read(object.class, dice)) };
        }
        self.last_value += 1;
        let call = match dice.chance(self.mix.deletes) {
            true => Call::Delete,
            false => write(object.class, self.last_value, dice),
        };
        let key = dice.chance(self.mix.keyed).then(|| self.next_key());
        Ask { session, key, ..Ask::new(object, call) }
    }

    fn next_key(&mut self) -> (u32, u32) {
        let reused = self.free_keys.pop().map(|(name, sequence)| (name, sequence + 1));
        reused.unwrap_or_else(|| {
            self.last_key += 1;
            (self.last_key, 0)
        })
    }

    fn send(&mut self, sim: &mut Sim, gateway: NodeId, ask: Ask) {
        let keyed = ask.key.is_some().then(|| ask.clone());
        self.in_flight.push((sim.begin(gateway, ask.clone()), keyed));
        if ask.key.is_some() && sim.dice.chance(0.1) {
            let elsewhere = sim.any_gateway();
            self.in_flight.push((sim.begin(elsewhere, ask), None));
        }
    }

    /// Sends most keyed writes that failed again, and some that did not.
    fn retry(&mut self, sim: &mut Sim) {
        for (client, ask) in std::mem::take(&mut self.in_flight) {
            let Some(end) = sim.poll(client) else {
                self.in_flight.push((client, ask));
                continue;
            };
            let Some(ask) = ask else { continue };
            let answered = end.is_some_and(|response| response.answer.is_ok());
            if sim.dice.chance(if answered { 0.1 } else { 0.8 }) {
                let gateway = sim.any_gateway();
                self.send(sim, gateway, ask);
            } else if answered {
                self.free_keys.extend(ask.key);
            }
        }
    }
}

fn placement(mix: Mix, site: SiteId, sim: &mut Sim) -> Placement {
    if !sim.dice.chance(mix.wishes) {
        return Placement { site: Some(site), ..Placement::default() };
    }
    let neighbours = sim.map.site(site).nearest.iter().take(sim.dice.usize(4..6));
    let confinements = [None, Some(Vec::new()), Some(neighbours.copied().chain([site]).collect())];
    Placement {
        site: sim.dice.bool().then_some(site),
        pin: sim.dice.pick(&[None, Some(false), Some(true)]),
        confine: sim.dice.pick(&confinements),
    }
}

fn task(mix: Mix, dice: &mut Dice) -> Task {
    let to = dice.pick(&DIARISTS).to_owned();
    match dice.u32(..4) {
        _ if dice.chance(mix.bulky) => Task::Stuff,
        0 => Task::Alarm { after_ms: dice.pick(&[0, 20, 500, 2000]), to },
        1 => Task::Charge,
        _ => Task::Send { to },
    }
}
