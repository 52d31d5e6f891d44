//! Prints the core's log lines with their simulated time and node.
//!
//! `ROOST_SIM_LOG=debug` shows faults, requests and changes of role, and `trace` every message.

use std::cell::Cell;
use std::fmt;
use std::sync::Once;
use std::time::Duration;

use roost_core::ids::NodeId;
use tracing_subscriber::filter::Targets;
use tracing_subscriber::fmt::format::Writer;
use tracing_subscriber::prelude::*;

thread_local! {
    static PLACE: Cell<(Duration, Option<NodeId>)> = const { Cell::new((Duration::ZERO, None)) };
}

pub fn init() {
    static ONCE: Once = Once::new();
    ONCE.call_once(|| {
        let Ok(filter) = std::env::var("ROOST_SIM_LOG") else { return };
        let filter: Targets = filter.parse().expect("ROOST_SIM_LOG is a level, or target=level");
        let stamp: fn(&mut Writer<'_>) -> fmt::Result = |line| write!(line, "{}", place());
        let lines = tracing_subscriber::fmt::layer().with_timer(stamp).with_target(false);
        tracing_subscriber::registry().with(lines.with_test_writer()).with(filter).init();
    });
}

pub fn enter(time: Duration, node: Option<NodeId>) {
    PLACE.set((time, node));
}

/// Where this thread's simulation has got to.
pub fn place() -> String {
    let (time, node) = PLACE.get();
    let node = node.map_or(String::new(), |node| format!("n{node}"));
    format!("{:10.6}s {node:3}", time.as_secs_f64())
}
