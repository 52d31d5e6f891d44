//! Ways to send entries, chosen by the environment so that one build can compare them.

#![expect(clippy::disallowed_methods, reason = "read once, and only until the comparison is made")]

use std::sync::LazyLock;
use std::time::Duration;

fn setting(name: &str) -> Option<u64> {
    std::env::var(name).ok()?.parse().ok()
}

pub static SENDS_TO_ALL: LazyLock<bool> = LazyLock::new(|| setting("ROOST_FANOUT") == Some(4));

pub static SEAL_INTERVAL: LazyLock<Duration> =
    LazyLock::new(|| Duration::from_micros(setting("ROOST_SEAL_US").unwrap_or(0)));

pub static LAZY_DELAY: LazyLock<Duration> = LazyLock::new(|| {
    setting("ROOST_LAZY_MS").map_or(super::timing::LAZY_DELAY, Duration::from_millis)
});
