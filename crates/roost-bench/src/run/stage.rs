//! What a script can see of the run, and tell it.

use std::cell::RefCell;

use anyhow::Result;
use futures_util::future::LocalBoxFuture;
use serde::Serialize;

use super::{Live, Run, Window};
use crate::job::Object;
use crate::world::World;

/// Something done to the cluster while it is loaded.
pub trait Script {
    /// Runs from the start of the warm-up. The objects are read back once it has returned, and
    /// the script is dropped after that.
    fn run<'a>(&'a mut self, stage: &'a Stage<'a>) -> LocalBoxFuture<'a, Result<()>>;
}

pub struct Stage<'a> {
    run: &'a Run,
    pub window: Window,
    events: RefCell<Vec<Event>>,
}

/// Something that a script did.
#[derive(Clone, Debug, Serialize)]
pub struct Event {
    pub second: f64,
    pub what: String,
}

impl<'a> Stage<'a> {
    pub fn new(run: &'a Run, window: Window) -> Self {
        Self { run, window, events: RefCell::default() }
    }

    pub fn world(&self) -> &'a World {
        &self.run.world
    }

    pub fn live(&self) -> &Live {
        &self.run.live
    }

    pub fn id_of(&self, object: Object) -> String {
        object.id(&self.run.name, &self.world().map)
    }

    pub fn second(&self) -> f64 {
        self.window.second_of(self.run.clock.now())
    }

    /// Waits for a second of the run. False if the run was interrupted, and the script should
    /// undo what it has done.
    pub async fn reach(&self, second: f64) -> bool {
        tokio::select! {
            biased;
            () = self.live().interrupted() => false,
            () = tokio::time::sleep(self.run.clock.until(self.window.at(second))) => true,
        }
    }

    pub fn note(&self, what: String) {
        self.events.borrow_mut().push(Event { second: self.second(), what });
    }

    pub fn take_events(&self) -> Vec<Event> {
        self.events.take()
    }
}
