//! All that the engine itself can ask of the host: fuel, the time and random bytes. It has no files,
//! sockets or environment.

use std::time::{Duration, SystemTime};

use rustix::rand::{GetRandomFlags, getrandom};
use wasmtime::{AsContextMut, Caller, Func, Result, Store, bail, ensure};

use super::instrument::REFUEL;
use super::{Js, State, Value};

/// The kernel fills a request for at most this many random bytes whole.
const RANDOM_CHUNK_BYTES: usize = 256;
const WASI_SUCCESS: i32 = 0;

/// What code sees of the time. Code that has no clock has no randomness either.
#[derive(Clone, Copy)]
pub enum Clock {
    /// With the kind of code that it is denied to, for the error.
    Denied(&'static str),
    /// The time since the Unix epoch.
    Fixed(Duration),
    Live,
}

impl Clock {
    fn now(self) -> Result<Duration> {
        match self {
            Self::Denied(code) => bail!("{code} may not read the time"),
            Self::Fixed(now) => Ok(now),
            Self::Live => Ok(SystemTime::UNIX_EPOCH.elapsed()?),
        }
    }

    pub fn admit_randomness(self) -> Result<()> {
        match self {
            Self::Denied(code) => bail!("{code} may not use randomness"),
            Self::Fixed(_) | Self::Live => Ok(()),
        }
    }
}

pub fn host_import(store: &mut Store<State>, name: &str) -> Option<Func> {
    Some(match name {
        REFUEL => Func::wrap(store, refuel),
        "clock_time_get" => Func::wrap(store, clock_time_get),
        "random_get" => Func::wrap(store, random_get),
        // Every node must give the same answer, so local time is UTC.
        "host_get_timezone_offset" => Func::wrap(store, |_: i32, _: i32| 0),
        _ => return None,
    })
}

/// In place of the engine's own, by which `structuredClone` refuses a proxy.
pub fn is_proxy(mut caller: Caller<State>, value: u64) -> Result<i32> {
    ensure!(!caller.data().notes.stand_ins.contains(&Value(value)), "a stand-in was cloned");
    let mut js = Js::new(caller.as_context_mut());
    js.api.is_proxy.call(&mut js.store, (value,))
}

fn refuel(mut caller: Caller<State>) -> Result<()> {
    let mut js = Js::new(caller.as_context_mut());
    js.memory().refuel(&mut js.store);
    caller.data_mut().budget.enforce()
}

fn clock_time_get(mut caller: Caller<State>, _id: i32, _precision: i64, to: u32) -> Result<i32> {
    let nanos = u64::try_from(caller.data().clock.now()?.as_nanos())?;
    caller.data_mut().notes.has_read_time = true;
    Js::new(caller.as_context_mut()).write(to, &nanos.to_le_bytes())?;
    Ok(WASI_SUCCESS)
}

fn random_get(mut caller: Caller<State>, to: u32, length: u32) -> Result<i32> {
    caller.data().clock.admit_randomness()?;
    let mut js = Js::new(caller.as_context_mut());
    let bytes = js.memory().bytes_mut(&mut js.store, to as usize, length as usize)?;
    for chunk in bytes.chunks_mut(RANDOM_CHUNK_BYTES) {
        getrandom(chunk, GetRandomFlags::empty())?;
    }
    Ok(WASI_SUCCESS)
}
