//! Five real node processes, seen over their sockets, with an app made to misbehave on request.

mod after_refusals;
mod app;
mod arguments;
mod certificates;
mod claims;
mod client;
mod cluster;
mod deadlines;
mod differences;
mod dropped_headers;
mod edge_answers;
mod effect_backlogs;
mod effect_timeouts;
mod expiry;
mod handshakes;
mod heartbeats;
mod held_threads;
mod http;
mod http2;
mod key_sets;
mod late_copies;
mod links;
mod live;
mod local_reads;
mod memory_shares;
mod outcomes;
mod overdue_turns;
mod padded_keys;
mod pages;
mod pings;
mod priorities;
mod protocols;
mod readiness;
mod restarts;
mod rollbacks;
mod route_sessions;
mod slow_clients;
mod slow_handlers;
mod stamps;
mod streams;
mod stuck_timers;
mod tenant_code;
mod threads;
mod tokens;
mod traces;
mod trusted_keys;
mod unbegun_runs;
mod unchanged_answers;
mod visitors;
mod watch_starts;
mod watches;

use std::io::Read;

/// Each node is this program again, running only this.
#[test]
#[ignore = "it is a node, which the tests start"]
fn node_process() {
    let Some(folder) = std::env::var_os(cluster::FOLDER_VARIABLE) else { return };
    std::thread::spawn(|| {
        // Ends when the test does, however that ends.
        let _ = std::io::stdin().read(&mut [0]);
        std::process::exit(1);
    });
    tracing_subscriber::fmt().with_writer(|| held_threads::Log).init();
    roost_node::run(
        roost_config::NodeFolder::open(folder).unwrap(),
        unbegun_runs::add_to(overdue_turns::add_to(expiry::add_to(live::add_to(claims::add_to(
            app::app(),
        ))))),
    )
    .unwrap();
}
