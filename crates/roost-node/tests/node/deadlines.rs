//! A call has one deadline, however many times its node asks the owner.

use std::time::{Duration, Instant};

use rustix::process::Signal;

use crate::cluster::Cluster;

/// The node gives up after 4 s, and each further deadline would add as much.
#[tokio::test]
async fn a_keyed_read_whose_owner_is_lost_does_not_wait_again_for_its_first_answer() {
    let cluster = Cluster::start().await;
    (1..4).for_each(|node| cluster.signal(node, Signal::KILL));
    let (client, began) = (cluster.client(0).with("idempotency-key", "k"), Instant::now());
    let reply = client.call("c@b/total", "{}").await;
    assert_eq!(reply.refusal(), (503, "unavailable"));
    assert!(began.elapsed() < Duration::from_secs(8), "it took {:?}", began.elapsed());
}
