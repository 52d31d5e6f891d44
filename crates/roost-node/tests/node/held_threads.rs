//! A thread that stops in the midst of its work, as on a slow read or a withheld core.

use std::io::{self, Write};

use futures_util::future::join_all;

use crate::cluster::{Cluster, eventually};

/// An owner logs failed work in the midst of a step.
fn holds_its_thread(line: &str) -> bool {
    line.contains("work failed and is kept") && line.contains("held@a")
}

/// A node's log. A thread that writes such a line never runs again.
pub struct Log;

impl Write for Log {
    fn write(&mut self, line: &[u8]) -> io::Result<usize> {
        io::stderr().write_all(line)?;
        while holds_its_thread(&String::from_utf8_lossy(line)) {
            std::thread::park();
        }
        Ok(line.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

#[tokio::test]
async fn a_shard_thread_that_is_held_in_a_step_stops_nothing_else_of_its_node() {
    let cluster = Cluster::start().await;
    let node = cluster.client(0);
    node.add("far@b", 0).await;

    let is_held = async || cluster.log(0).lines().any(holds_its_thread);
    let failing = node.call("far@b/tell_to_panic", r#"{"id":"held@a"}"#);
    tokio::join!(failing, eventually("the thread is held", is_held));

    let questions = ["/metrics", "/v1/admin/node", "/v1/admin/activity"].map(async |path| {
        loop {
            node.get(path).await;
        }
    });
    let others = async {
        for total in 1..=200 {
            assert_eq!(node.add("far@b", 1).await, total);
            node.get("/readyz").await;
        }
    };
    tokio::select! {
        _ = join_all(questions) => {}
        () = others => {}
    }
}
