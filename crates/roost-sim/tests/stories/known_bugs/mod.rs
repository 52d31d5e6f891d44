//! Bugs that are still open. Each test asserts a promise that is broken today, and is expected to
//! fail. When one is fixed, move its test among the others, and drop its line from the README.

pub mod full_disks;
mod grown_clusters;
mod loads;
mod long_steps;
mod outages;
mod repairs;
pub mod setup;
mod slow_links;
