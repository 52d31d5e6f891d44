//! Promises kept by real processes, with real sockets and disks.

mod harness;

mod backup;
mod bench;
mod checkout;
mod dev;
mod disks;
mod format_1;
mod membership;
mod on_sale;
mod operating;
mod recovery;
mod security;
mod seeing_in;
mod stored_keys;
mod upgrade;
