//! The methods whose snapshot reads client threads leave to the core, since one has been slow.
//!
//! A method is kept off while any client thread is stuck in it, so it ties up one for each at most. It
//! then stays off for as long as the core, which times it from then on, has it set aside.

use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use foldhash::HashMap;
use parking_lot::Mutex;
use roost_core::request::Request;
use roost_core::time::Instant;
use roost_sdk::runtime::Classes;

use crate::exec::Exec;
use crate::exec::turns::{Method, method_named};

/// Long enough for the core to judge a method that is read often.
const KEPT_OFF_FOR: Duration = Duration::from_secs(1);

#[derive(Default)]
pub struct SlowReads {
    methods: Mutex<HashMap<Method, KeptOff>>,
    /// While there is none, this is all that a read looks at.
    has_any: AtomicBool,
}

#[derive(Default)]
struct KeptOff {
    stuck_threads: usize,
    until: Instant,
}

impl SlowReads {
    pub fn allows(&self, node: &Exec, request: &Request, now: Instant) -> bool {
        if !self.has_any.load(Relaxed) {
            return true;
        }
        let mut methods = self.methods.lock();
        methods.retain(|&method, kept_off| {
            if kept_off.until <= now && node.turns.is_set_aside(method) {
                kept_off.until = now + KEPT_OFF_FOR;
            }
            kept_off.stuck_threads > 0 || now < kept_off.until
        });
        self.has_any.store(!methods.is_empty(), Relaxed);
        method_of(node, request).is_none_or(|method| !methods.contains_key(&method))
    }

    /// A read has run or blocked for long. Time for which its thread only waited for a core is not counted.
    pub fn on_slow(&self, node: &Exec, request: &Request, now: Instant) {
        self.change(node, request, |kept_off| kept_off.until = now + KEPT_OFF_FOR);
    }

    pub fn on_stuck(&self, node: &Exec, request: &Request) {
        self.change(node, request, |kept_off| kept_off.stuck_threads += 1);
    }

    /// The thread that was stuck in it has returned.
    pub fn on_returned(&self, node: &Exec, request: &Request) {
        self.change(node, request, |kept_off| kept_off.stuck_threads -= 1);
    }

    fn change(&self, node: &Exec, request: &Request, change: impl FnOnce(&mut KeptOff)) {
        let Some(method) = method_of(node, request) else { return };
        let mut methods = self.methods.lock();
        change(methods.entry(method).or_default());
        self.has_any.store(true, Relaxed);
    }
}

fn method_of(node: &Exec, request: &Request) -> Option<Method> {
    let app = node.app_of(&request.object);
    let deployed = app.release().map(|it| &**it as &dyn Classes);
    method_named(node.app(), deployed, &request.object, &request.operation.call()?.method)
}
