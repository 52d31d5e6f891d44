//! The on-sale's objects by popularity. The busiest are the sales' seat maps, queues and chats,
//! three to a sale, and the long tail is carts.

use std::ops::Range;

use fastrand::Rng;
use roost_check::Class;

use crate::workloads::zipf;

pub const SALE_CLASSES: [Class; 3] = [Class::SeatMap, Class::Queue, Class::Chat];
/// The ranks that take [`BUSIEST_SHARE`] of all requests between them.
pub const BUSIEST: Range<u32> = 0..10;
pub const BUSIEST_SHARE: f64 = 0.2;
pub const BUSIEST_SALES: u32 = BUSIEST.end.div_ceil(SALE_CLASSES.len() as u32);
const OBJECTS_PER_SALE: u32 = 60;

#[derive(Clone, Copy)]
pub struct Ranking {
    pub objects: u32,
    pub sales: u32,
}

impl Ranking {
    pub fn of(objects: u32) -> Self {
        let sales = (objects / OBJECTS_PER_SALE).max(BUSIEST_SALES);
        Self { objects: objects.max(OBJECTS_PER_SALE), sales }
    }

    /// The number of the rank's sale and its class in that, or `None` for a cart.
    pub fn in_sale(self, rank: u32) -> Option<(u32, Class)> {
        let classes = SALE_CLASSES.len() as u32;
        let sale = rank / classes;
        (sale < self.sales).then_some((sale, SALE_CLASSES[(rank % classes) as usize]))
    }

    /// A rank after the busiest, by a Zipf law.
    pub fn in_tail(self, rng: &mut Rng) -> u32 {
        zipf(BUSIEST.end, self.objects, rng)
    }
}
