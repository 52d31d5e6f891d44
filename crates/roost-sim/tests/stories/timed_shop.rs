//! What the stories about clocks put at stake.

use roost_core::ids::{NodeId, ObjectKey};
use roost_sim::{Seed, Sim, metros, object_key, secs};
use serde_json::json;

use crate::raw::{read, write};

pub const HOUR_MS: i64 = 3_600_000;
pub const DAY_MS: i64 = 24 * HOUR_MS;

/// A cart that lasts 30 days and a seat that is held for 10 minutes.
pub struct Shop {
    pub sim: Sim,
    cart: ObjectKey,
    pub hall: ObjectKey,
}

impl Shop {
    pub fn open() -> Self {
        Self::open_in(&[5])
    }

    /// The shop is in the first of the metros, which have so many sites.
    pub fn open_in(sizes: &[usize]) -> Self {
        let mut sim = Sim::in_world(Seed(7), &metros(sizes), 1);
        let (cart, hall) = (object_key("cart", "ann@nyc1"), object_key("seatmap", "gig@nyc1"));
        write(&mut sim, NodeId(0), &cart, "add", json!({"item": "scarf", "qty": 1}));
        write(&mut sim, NodeId(0), &hall, "create", json!({"seats": 2}));
        let mut shop = Self { sim, cart, hall };
        shop.hold(0, 600_000);
        shop
    }

    pub fn hold(&mut self, seat: u32, ttl_ms: u64) {
        let hold = json!({"buyer": "ann", "seats": [seat], "ttl_ms": ttl_ms});
        write(&mut self.sim, NodeId(2), &self.hall, "hold", hold);
    }

    pub fn chart(&mut self) -> serde_json::Value {
        read(&mut self.sim, NodeId(2), &self.hall, "chart", json!({}))
    }

    pub fn step_first_clocks(&mut self, count: usize, offset_ms: i64) {
        self.sim.nodes().take(count).for_each(|id| self.sim.step_clock(id, offset_ms));
    }

    /// Only the first `returning` nodes come back, with the first `wrong` clocks out.
    pub fn cut_power(&mut self, outage_s: u64, returning: usize, wrong: usize, offset_ms: i64) {
        self.sim.nodes().for_each(|id| self.sim.crash(id));
        self.sim.nodes().skip(returning).for_each(|id| self.sim.declare_lost(id));
        self.sim.run_for(secs(outage_s));
        self.step_first_clocks(wrong, offset_ms);
        self.sim.nodes().take(returning).for_each(|id| self.sim.start(id));
        self.sim.run_for(secs(10));
    }

    /// As a short [`Self::cut_power`], but those that stay away are not declared lost.
    pub fn reboot_all(&mut self, returning: usize, wrong: usize, offset_ms: i64) {
        self.sim.nodes().for_each(|id| self.sim.crash(id));
        self.step_first_clocks(wrong, offset_ms);
        self.sim.nodes().take(returning).for_each(|id| self.sim.start(id));
        self.sim.run_for(secs(10));
    }

    #[track_caller]
    pub fn assert_it_waits_for_the_time(&self) {
        assert!(self.sim.waits_for_time());
        assert_eq!(self.sim.owner(&self.hall), None);
    }

    /// For a wait beside a clock that kept running.
    #[track_caller]
    pub fn end_wait_by_mending_clocks(&mut self) {
        self.assert_it_waits_for_the_time();
        self.step_first_clocks(5, 0);
        self.sim.run_for(secs(3));
    }

    /// Every machine has rebooted, and the operator's clock is right.
    #[track_caller]
    pub fn give_time(&mut self) {
        self.assert_it_waits_for_the_time();
        self.sim.accept_time_after_reboot();
        self.sim.run_for(secs(3));
    }

    /// The same, but too few wall clocks are right. Neither the order nor mending them is enough.
    #[track_caller]
    pub fn mend_clocks_and_give_time(&mut self) {
        self.give_time();
        self.end_wait_by_mending_clocks();
        self.give_time();
    }

    /// The operator's clock is as wrong as most wall clocks.
    #[track_caller]
    pub fn give_false_time(&mut self) {
        self.assert_it_waits_for_the_time();
        self.sim.accept_time();
        self.sim.run_for(secs(3));
    }

    #[track_caller]
    pub fn assert_nothing_is_lost(&mut self) {
        assert_eq!(self.chart(), "h.");
        let items = read(&mut self.sim, NodeId(2), &self.cart, "items", json!({}));
        assert_eq!(items, json!({"scarf": 1}));
    }

    #[track_caller]
    pub fn assert_errors_within(&self, allowed: std::ops::RangeInclusive<i64>) {
        for node in self.sim.nodes().filter_map(|id| self.sim.core(id)) {
            // A node's time is as old as its last step.
            let context = node.context();
            let error_ms = context.now.wall.0.wrapping_sub(self.sim.true_time().0).cast_signed();
            let allowed = allowed.start() - 300..=*allowed.end();
            assert!(allowed.contains(&error_ms), "node {} is {error_ms} ms out", context.me);
        }
    }
}
