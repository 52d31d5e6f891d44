//! A run's name, which begins all of its ids.
//!
//! An id's hash picks its shard, so the name decides which hot objects begin on one thread. It
//! therefore follows from the seed, and from how often this cluster has run that seed, since each
//! run needs objects that no other has used.

use anyhow::{Context, Result};
use fastrand::Rng;
use roost_check::{Call, Class};
use serde_json::value::RawValue;

use super::BULK_PATIENCE;
use crate::world::World;

const LETTERS: usize = 6;
/// Any number would do. This one keeps seed 8312 the hard case that the test below describes.
const SALT: u64 = 48;

/// Counts this run in a cart that is kept for the seed.
pub async fn claim(world: &World, seed: u64) -> Result<String> {
    let client = world.client_in(0, 0).patience(BULK_PATIENCE).build()?;
    let id = format!("runs-of-{seed}@{}", world.map.name(0));
    let args = RawValue::from_string(Call::Add { item: 0, qty: 1 }.args())?;
    let cart = client.object(world.language.name_of(Class::Cart), &id);
    let counted = cart.call::<Box<RawValue>>("add", &args).await;
    Ok(of(seed, counted.context("cannot count this run in the cluster")?.version))
}

/// Of the `nth` run with this seed, from 1.
pub fn of(seed: u64, nth: u64) -> String {
    let mut rng = Rng::with_seed(Rng::with_seed(seed).u64(..) ^ SALT ^ (nth << 32));
    std::iter::repeat_with(|| rng.lowercase()).take(LETTERS).collect()
}

#[cfg(test)]
mod tests {
    use roost_core::cluster::Slot;
    use roost_core::ids::ObjectKey;

    use super::*;
    use crate::job::Object;
    use crate::world::Geography;

    /// Which of its site's four shards has the object of this rank at first.
    fn shard(name: &str, class: Class, rank: u32) -> Option<u8> {
        let id = Object::new(class, 's', rank, 0).id(name, &Geography::two_metros());
        Slot::of(&ObjectKey::new("default", class.name(), &id).unwrap()).pick(&[0, 1, 2, 3])
    }

    /// The second and third of those sales are both in Amsterdam, beside slow links.
    #[test]
    fn seed_8312_begins_with_each_of_its_busiest_seat_maps_in_the_shard_of_its_queue() {
        let name = of(8312, 1);
        for rank in [0, 3, 6] {
            assert_eq!(shard(&name, Class::SeatMap, rank), shard(&name, Class::Queue, rank + 1));
        }
    }
}
