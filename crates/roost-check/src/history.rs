//! What clients sent and got. Buyers, items and values are numbers, to keep long runs small.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

/// Microseconds on one clock that all the clients of a history share.
pub type Micros = u64;

/// Operations by object, in any order.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct History {
    objects: BTreeMap<Class, BTreeMap<String, Vec<Operation>>>,
}

impl History {
    pub fn record(&mut self, class: Class, id: &str, operation: Operation) {
        let objects = self.objects.entry(class).or_default();
        match objects.get_mut(id) {
            Some(operations) => operations.push(operation),
            None => drop(objects.insert(id.to_owned(), vec![operation])),
        }
    }

    pub fn objects(&self) -> impl Iterator<Item = (Class, &str, &[Operation])> {
        self.objects.iter().flat_map(|(class, objects)| {
            objects.iter().map(|(id, operations)| (*class, id.as_str(), operations.as_slice()))
        })
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Class {
    Register,
    Log,
    Queue,
    Chat,
    Cart,
    SeatMap,
}

/// One request and what became of it. Retries under a key may be recorded apart or as one.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Operation {
    pub call: Call,
    pub mode: Mode,
    /// A session's snapshot reads must not fall behind anything that it has been told.
    pub session: Option<u32>,
    /// Shared by the retries of one write, and by no other write to the object.
    pub key: Option<u64>,
    /// No later than the request left.
    pub sent: Micros,
    /// No earlier than the outcome arrived.
    pub ended: Micros,
    pub outcome: Outcome,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Mode {
    /// Writes and owner reads.
    Linearizable,
    Snapshot,
    /// An event of a watch: ordered in its session and true to its version, but of any age.
    Watch,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Outcome {
    Answered {
        reply: Reply,
        version: u64,
    },
    NotApplied,
    /// An error that says so, a timeout or a lost connection.
    Unknown,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Call {
    /// Of any class.
    Delete,

    Put {
        value: u64,
    },
    Cas {
        expect: Option<u64>,
        value: u64,
    },
    Get,

    Append {
        value: u64,
    },
    Read {
        from: u64,
        limit: u64,
    },

    Join {
        buyer: u64,
    },
    Admit {
        count: u64,
    },
    Position {
        buyer: u64,
    },

    Post {
        user: u64,
        text: u64,
    },
    Recent {
        limit: u64,
    },

    Add {
        item: u64,
        qty: u64,
    },
    Remove {
        item: u64,
    },
    Items,

    Create {
        seats: u32,
    },
    Hold {
        buyer: u64,
        seats: Vec<u32>,
        ttl_ms: u64,
    },
    Release {
        buyer: u64,
        seats: Vec<u32>,
    },
    Buy {
        buyer: u64,
        seats: Vec<u32>,
    },
    Counts,
    Seat {
        seat: u32,
    },
}

impl Call {
    pub fn is_read_only(&self) -> bool {
        matches!(
            self,
            Self::Get
                | Self::Read { .. }
                | Self::Position { .. }
                | Self::Recent { .. }
                | Self::Items
                | Self::Counts
                | Self::Seat { .. }
        )
    }

    /// Whether it may succeed and find nothing to change, and so share another turn's version.
    pub(crate) fn may_change_nothing(&self) -> bool {
        matches!(self, Self::Delete | Self::Join { .. } | Self::Admit { .. } | Self::Remove { .. })
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Reply {
    Null,
    /// A register's value, a position or how many are admitted.
    Number(u64),
    /// A log's values or a chat's texts.
    Values(Vec<u64>),
    Place {
        position: u64,
        admitted: bool,
    },
    Items(BTreeMap<u64, u64>),
    Counts(Counts),
    Seat(Seat),
    /// The handler's refusal, by its code.
    Refused(String),
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Counts {
    pub free: u32,
    pub held: u32,
    pub sold: u32,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Seat {
    Free,
    Held { buyer: u64 },
    Sold { buyer: u64 },
}
