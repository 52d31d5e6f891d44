//! Promises kept by real processes, with real sockets and disks.

mod harness;

mod alert_rules;
mod authorities;
mod backup;
mod backup_troubles;
mod bench;
mod checkout;
mod confinements;
mod dev;
mod disks;
mod drain_call;
mod fences;
mod format_1;
mod joining;
mod known_bugs;
mod legacy_keys;
mod membership;
mod named_nodes;
mod old_folders;
mod on_sale;
mod operating;
mod payment_links;
mod recovery;
mod restore_outcomes;
mod security;
mod seeing_in;
mod slow_names;
mod stalls;
mod stored_keys;
mod supervision;
mod text_keys;
mod timeless_gateway;
mod unfit_keys;
mod unusual_requests;
mod upgrade;
