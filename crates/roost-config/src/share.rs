//! Which objects a trial has.

use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::Xxh3;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Share {
    /// The id of the release on trial.
    pub release: String,
    pub percent: u8,
}

impl Share {
    /// A larger share only adds objects, and each release is tried on other ones. Nodes of every version
    /// must agree on this.
    pub fn has(&self, class: &str, id: &str) -> bool {
        let mut hasher = Xxh3::new();
        [&self.release, class, "/", id].iter().for_each(|part| hasher.update(part.as_bytes()));
        hasher.digest() % 100 < self.percent.into()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_larger_share_only_adds_objects_and_another_release_gets_others() {
        let share = |release: &str, percent| {
            let share = Share { release: release.into(), percent };
            let ids = (0..10_000).filter(|id| share.has("hall", &id.to_string()));
            std::collections::BTreeSet::from_iter(ids)
        };
        let (few, many) = (share("a", 5), share("a", 50));
        assert!((400..600).contains(&few.len()) && few.is_subset(&many), "{}", few.len());
        assert!(few.intersection(&share("b", 5)).count() < 60);
    }
}
