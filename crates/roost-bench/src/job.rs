//! A request as it is planned, and as it is recorded.

use roost_check::{Call, Class, Micros, Mode, Operation, Outcome, Reply};
use serde::{Deserialize, Serialize};

use crate::world::{Geography, Site};

/// An object of the run, in a form that costs no allocation.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Object {
    pub class: Class,
    /// A letter that keeps apart the objects of different streams.
    pub family: char,
    pub number: u32,
    /// Where it is first written, and read back at the end.
    pub home: Site,
    /// Whether its id ends in `@home`, as minted ids do.
    pub minted: bool,
}

impl Object {
    pub fn new(class: Class, family: char, number: u32, home: Site) -> Self {
        Self { class, family, number, home, minted: false }
    }

    pub fn minted(self) -> Self {
        Self { minted: true, ..self }
    }

    /// The id under which the cluster knows it. `run` keeps runs on one cluster apart.
    pub fn id(&self, run: &str, map: &Geography) -> String {
        let (at, site) = if self.minted { ("@", map.name(self.home)) } else { ("", "") };
        let (mut letter, mut digits) = ([0; 4], itoa::Buffer::new());
        [run, "-", self.family.encode_utf8(&mut letter), digits.format(self.number), at, site]
            .concat()
    }

    /// An owner read that shows the object's version and the most of its state that is cheap.
    pub fn final_read(self) -> Job {
        let call = match self.class {
            Class::Register => Call::Get,
            Class::Log => Call::Read { from: 0, limit: 1 },
            Class::Queue => Call::Position { buyer: 0 },
            Class::Chat => Call::Recent { limit: 1_000 },
            Class::Cart => Call::Items,
            Class::SeatMap => Call::Counts,
        };
        Job::new(self.home, self, call)
    }
}

/// One request to send.
#[derive(Clone, Debug)]
pub struct Job {
    pub site: Site,
    pub object: Object,
    pub call: Call,
    pub mode: Mode,
    /// The size to which the value of a put or an append is padded.
    pub value_bytes: u32,
    /// What the same user does next, after a moment's thought, if this call succeeds.
    pub then: Option<Call>,
    /// If this is a buyer's join, the rest of what that buyer does.
    pub visit: Option<Box<Visit>>,
}

/// A buyer who waits in the queue, and then picks a seat of the hall and buys it.
#[derive(Clone, Copy, Debug)]
pub struct Visit {
    pub hall: Object,
    /// The number of a client that only buyers use, and always from one site.
    pub client: usize,
    /// For the choice of seats.
    pub seed: u64,
}

impl Job {
    pub fn new(site: Site, object: Object, call: Call) -> Self {
        let mode = Mode::Linearizable;
        Self { site, object, call, mode, value_bytes: 0, then: None, visit: None }
    }

    pub fn watched(self) -> Self {
        Self { mode: Mode::Watch, ..self }
    }

    pub fn snapshot(self) -> Self {
        Self { mode: Mode::Snapshot, ..self }
    }

    /// An owner read of the one row that this job writes, if its object's final read omits it.
    pub fn read_back(&self) -> Option<Self> {
        let call = match &self.call {
            Call::Hold { seats, .. } => Call::Seat { seat: seats[0] },
            Call::Join { buyer } => Call::Position { buyer: *buyer },
            // Logs' values count from 0, so these reads cover the positions too.
            Call::Append { value } => Call::Read { from: *value, limit: 1 },
            _ => return None,
        };
        Some(Self::new(self.object.home, self.object, call))
    }
}

/// One request and what became of it, retries included.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Sample {
    pub object: Object,
    pub site: Site,
    /// When it should have been sent.
    pub due: Micros,
    pub owner: Option<Site>,
    pub operation: Operation,
    /// The generator had too many requests in flight, so the cluster never saw this one.
    pub is_unsent: bool,
}

impl Sample {
    pub fn version(&self) -> Option<u64> {
        match self.operation.outcome {
            Outcome::Answered { version, .. } => Some(version),
            Outcome::NotApplied | Outcome::Unknown => None,
        }
    }

    /// From the scheduled send to the final answer. Infinite if there was none.
    pub fn latency_ms(&self) -> f64 {
        let taken = self.operation.ended.saturating_sub(self.due) as f64 / 1e3;
        self.version().map_or(f64::INFINITY, |_| taken)
    }

    pub fn send_delay_ms(&self) -> f64 {
        self.operation.sent.saturating_sub(self.due) as f64 / 1e3
    }

    pub fn is_write(&self) -> bool {
        !self.operation.call.is_read_only()
    }

    /// A refused write changes nothing, so the figures keep it apart from the others.
    pub fn counts_as_write(&self) -> bool {
        self.is_write() && !self.was_refused()
    }

    /// Whether it is a write or an owner read.
    pub fn needs_owner(&self) -> bool {
        self.operation.mode == Mode::Linearizable
    }

    pub fn was_refused(&self) -> bool {
        matches!(self.operation.outcome, Outcome::Answered { reply: Reply::Refused(_), .. })
    }
}

#[cfg(test)]
impl Sample {
    /// A put to one register, answered by `owner` after 5 ms.
    pub fn put(site: Site, owner: Site, second: f64) -> Self {
        let due = (second * 1e6) as Micros;
        let operation = Operation {
            call: Call::Put { value: due },
            mode: Mode::Linearizable,
            session: None,
            key: None,
            sent: due,
            ended: due + 5_000,
            outcome: Outcome::Answered { reply: Reply::Null, version: due + 1 },
        };
        let object = Object::new(Class::Register, 'r', 0, 0);
        Self { object, site, due, owner: Some(owner), operation, is_unsent: false }
    }
}
