//! The sites whose objects' near writes missed the goal most often.

use std::cmp::Reverse;

use foldhash::HashMap;
use serde::Serialize;

use super::{GOAL_MS, History, Latencies, Spread, Summary};
use crate::job::Sample;
use crate::world::{Geography, Site};

const SHOWN: usize = 8;

#[derive(Debug, Serialize)]
pub struct Owner {
    pub site: String,
    /// Its near writes that took 10 ms or more, or had no answer.
    pub misses: u64,
    pub near_writes: Summary,
    pub beyond_path: Summary,
}

#[derive(Default)]
pub struct OwnerTally(HashMap<Site, Writes>);

struct Writes {
    misses: u64,
    whole: Latencies,
    beyond_path: Latencies,
}

impl OwnerTally {
    pub fn add_near_write(&mut self, history: &History<'_>, sample: &Sample) {
        let owner = sample.owner.unwrap_or_else(|| history.owner_at(sample.due));
        let writes = self.0.entry(owner).or_insert_with(|| {
            let [whole, beyond_path] = [2, 2].map(Latencies::with_digits);
            Writes { misses: 0, whole, beyond_path }
        });
        writes.misses += u64::from(sample.latency_ms() >= GOAL_MS);
        writes.whole.add(sample.latency_ms());
        writes.beyond_path.add(history.beyond_path_ms(sample));
    }

    pub fn spread(&self, map: &Geography) -> Spread {
        Spread::of(self.0.iter().map(|(&site, writes)| (map.name(site), writes.whole.summary())))
    }

    pub fn worst(self, map: &Geography) -> Vec<Owner> {
        let mut owners = Vec::from_iter(self.0.into_iter().filter(|(_, it)| it.misses > 0));
        owners.sort_by_key(|(site, writes)| (Reverse(writes.misses), *site));
        let owner = |(site, Writes { misses, whole, beyond_path })| Owner {
            site: map.name(site).to_owned(),
            misses,
            near_writes: whole.summary(),
            beyond_path: beyond_path.summary(),
        };
        owners.into_iter().take(SHOWN).map(owner).collect()
    }
}
