//! These need the engine and the bundler, which come from npm. `scripts/test-sandbox` installs them
//! and runs the tests, so a plain `cargo test` leaves them out.

mod absent_nodes;
mod class_names;
mod cluster;
mod containment;
mod deployment;
mod deploys;
mod each;
mod effects;
mod exports;
mod fetch_guard;
mod imports;
mod long_migrations;
mod loose_ends;
mod old_sdks;
mod parity;
mod payments;
mod repeats;
mod requests;
mod restores;
mod resume;
mod route_terms;
mod rust_seats;
mod schedules;
mod secrets;
mod sign_in;
mod spans;
mod stopped_work;
mod support;
mod tail;
mod tenant_limits;
mod tenants;
mod upgrades;
mod watched_deploys;
mod watched_members;
mod write_backs;
