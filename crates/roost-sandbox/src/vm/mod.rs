//! Runs JavaScript so that nothing it does outlasts the run, and nothing it does can harm the host.
//!
//! A run that throws, loops, recurses or fills its memory ends in a [`Fault`], and the next run on
//! that thread starts from the same [`Image`] as if it had never happened. This folder knows nothing
//! of classes or turns.

mod budget;
mod engine;
mod extension;
mod image;
mod imports;
mod instance;
mod instrument;
mod js;
mod machine_code;
mod memory;
mod rejections;
mod stack;
mod value;

use std::any::Any;
use std::collections::BTreeSet;
use std::rc::Rc;

pub use self::budget::thread_cpu_time;
pub use self::engine::Engine;
pub use self::image::{Image, Run, Suspended, unrestored_bytes};
pub use self::imports::Clock;
pub use self::js::{Js, ObjectClass, Thrown};
pub use self::value::{Atom, Tag, Value};

/// A function that JavaScript calls as `__roost.NAME`. If it fails, the run ends: no code can catch that.
pub type HostFunction = (&'static str, fn(&mut Js, Arguments) -> wasmtime::Result<Value>);

/// They belong to the caller. Those that it left out are undefined.
pub type Arguments = [Value; 5];

/// Why a run failed.
#[derive(Debug)]
pub struct Fault {
    pub message: String,
    /// One line for each JavaScript frame, with places in the bundle. It may be empty.
    pub stack: String,
    /// Whether the code threw. If not, the host stopped it.
    pub was_thrown: bool,
}

impl From<wasmtime::Error> for Fault {
    fn from(error: wasmtime::Error) -> Self {
        Self { message: format!("{error:#}"), stack: String::new(), was_thrown: false }
    }
}

/// What the host keeps beside an instance.
pub struct State {
    /// `None` only while the instance is being linked.
    api: Option<Rc<js::Api>>,
    roots: js::Roots,
    budget: budget::Budget,
    clock: Clock,
    /// Why the run may make no promise, if it may not.
    promises_denied: Option<&'static str>,
    notes: Notes,
    scope: Option<Rc<dyn Any>>,
}

/// What the host remembers of one run, across its waits.
#[derive(Default)]
struct Notes {
    has_read_time: bool,
    rejections: Vec<rejections::Rejection>,
    names_of_nulls: BTreeSet<Atom>,
    /// None is freed, so no other value comes to equal one.
    stand_ins: Vec<Value>,
}
