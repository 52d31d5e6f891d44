//! A node goes on serving while something outside it stalls, and owns up to a stall of its own.

use std::collections::BTreeSet;
use std::io::Write;
use std::process::Command;
use std::time::Duration;

use futures_util::{SinkExt, StreamExt};
use rustix::process::Signal;
use serde_json::{Value, json};
use tokio::net::TcpStream;
use tokio_tungstenite::{WebSocketStream, client_async};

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

async fn next_frame(socket: &mut WebSocketStream<TcpStream>) -> Value {
    loop {
        let message = socket.next().await.unwrap().unwrap();
        if message.is_text() {
            return serde_json::from_slice(&message.into_data()).unwrap();
        }
    }
}

#[tokio::test]
async fn a_pong_after_a_pause_does_not_vouch_for_an_old_answer() {
    /// On each socket. So many are woken in several slices, between which a ping is read.
    const WATCHES: u64 = 400;
    let cluster = Cluster::dev().await;
    let (client, paused) = (cluster.client("nyc1-0"), ["lon1-0", "lon2-0", "lon3-0"]);
    put(&client, "price@nyc1", 1).await;
    let mut sockets = Vec::new();
    for name in paused.repeat(4) {
        let address = cluster.node(name).url.trim_start_matches("http://");
        let stream = TcpStream::connect(address).await.unwrap();
        let (mut socket, _) =
            client_async(format!("ws://{address}/v1/socket"), stream).await.unwrap();
        for id in 0..WATCHES {
            let watch = json!({"id": id, "op": "watch", "class": "register", "object": "price@nyc1", "method": "get"});
            socket.send(watch.to_string().into()).await.unwrap();
        }
        for _ in 0..WATCHES {
            assert_eq!(next_frame(&mut socket).await["result"], 1);
        }
        sockets.push(socket);
    }

    paused.iter().for_each(|name| cluster.signal(name, Signal::STOP));
    put(&client, "price@nyc1", 2).await;
    // A watch may be called current for 5 s after its last proof.
    tokio::time::sleep(Duration::from_secs(6)).await;
    for socket in &mut sockets {
        socket.send(r#"{"id":1000,"op":"ping"}"#.into()).await.unwrap();
        socket.send(r#"{"id":1001,"op":"ping"}"#.into()).await.unwrap();
    }
    paused.iter().for_each(|name| cluster.signal(name, Signal::CONT));
    for socket in &mut sockets {
        let mut untold = BTreeSet::from_iter(0..WATCHES);
        while !untold.is_empty() {
            let frame = next_frame(socket).await;
            let id = frame["id"].as_u64().unwrap();
            assert!(id < WATCHES && frame["result"] != 1, "{frame} passed {} stalls", untold.len());
            untold.remove(&id);
        }
        while next_frame(socket).await != json!({"id": 1001}) {}
    }
}
