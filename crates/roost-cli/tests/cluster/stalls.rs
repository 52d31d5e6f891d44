//! A node goes on serving while something outside it stalls.

use std::io::Write;
use std::process::Command;

use rustix::process::Signal;

use crate::harness::{Cluster, ROOST, put};

#[tokio::test]
async fn a_node_serves_though_its_log_is_a_full_pipe() {
    let mut cluster = Cluster::dev().await;
    cluster.end(&["nyc1-0"], Signal::TERM).await;
    let (_unread, mut pipe) = std::io::pipe().unwrap();
    let room = rustix::pipe::fcntl_getpipe_size(&pipe).unwrap();
    pipe.write_all(&vec![b'\n'; room]).unwrap();

    // The shell makes the pipe its standard error, which the harness would send to a file.
    let mut command = Command::new("sh");
    command.args(["-c", r#"exec "$0" node --dir "$1" 2>&1"#, ROOST]);
    cluster.start_as("nyc1-0", command.arg(cluster.dir().join("nyc1-0")).stdout(pipe));
    cluster.until_healthy(&["nyc1-0"]).await;
    put(&cluster.client("nyc1-0"), "price@nyc1", 1).await;
}
