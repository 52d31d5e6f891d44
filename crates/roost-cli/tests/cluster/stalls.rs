//! A node goes on serving while something outside it stalls, and owns up to a stall of its own.

use std::collections::BTreeSet;
use std::io::Write;
use std::process::Command;
use std::time::{Duration, Instant};

use futures_util::{SinkExt, StreamExt};
use rustix::process::Signal;
use serde_json::{Value, json};
use tokio::io::{AsyncBufReadExt, AsyncWriteExt, BufReader};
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

async fn connect(cluster: &Cluster, node: &str) -> TcpStream {
    TcpStream::connect(cluster.node(node).url.trim_start_matches("http://")).await.unwrap()
}

/// Returns once each watch of the price has shown `price`. Their ids count from zero.
async fn socket_with_watches(
    cluster: &Cluster,
    node: &str,
    count: u64,
    price: &Value,
) -> WebSocketStream<TcpStream> {
    let url = format!("{}/v1/socket", cluster.node(node).url.replacen("http", "ws", 1));
    let (mut socket, _) = client_async(url, connect(cluster, node).await).await.unwrap();
    // A node reads no commands while its answers are not read.
    for ids in Vec::from_iter(0..count).chunks(400) {
        for id in ids {
            let watch = json!({"id": id, "op": "watch", "class": "register", "object": "price@nyc1", "method": "get"});
            socket.send(watch.to_string().into()).await.unwrap();
        }
        for _ in ids {
            assert_eq!(next_frame(&mut socket).await["result"], *price);
        }
    }
    socket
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
        sockets.push(socket_with_watches(&cluster, name, WATCHES, &json!(1)).await);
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

#[tokio::test]
async fn a_pong_passes_no_update_that_waits_for_room_in_its_socket() {
    const WATCHES: u64 = 2000;
    let cluster = Cluster::dev().await;
    let client = cluster.client("nyc1-0");
    // The updates come to 32 MB, which is far more than the kernel buffers.
    let [old, new] = ["a", "b"].map(|letter| json!(letter.repeat(16_000)));
    put(&client, "price@nyc1", &old).await;
    let mut socket = socket_with_watches(&cluster, "nyc2-0", WATCHES, &old).await;

    put(&client, "price@nyc1", &new).await;
    let mut untold = BTreeSet::from_iter(0..WATCHES);
    while !untold.is_empty() {
        let frame = next_frame(&mut socket).await;
        let id = frame["id"].as_u64().unwrap();
        assert!(id < WATCHES, "the pong passed {} updates", untold.len());
        if untold.len() as u64 == WATCHES {
            socket.send(json!({"id": WATCHES, "op": "ping"}).to_string().into()).await.unwrap();
        }
        untold.remove(&id);
    }
    while next_frame(&mut socket).await != json!({"id": WATCHES}) {}
}

#[tokio::test]
async fn a_heartbeat_after_a_pause_does_not_vouch_for_an_old_answer() {
    let cluster = Cluster::dev().await;
    let client = cluster.client("nyc1-0");
    put(&client, "price@nyc1", "old").await;
    let mut stream = connect(&cluster, "lon1-0").await;
    let request = "GET /v1/objects/register/price@nyc1/get HTTP/1.1\r\nHost: localhost\r\n\
        Accept: text/event-stream; heartbeats=on\r\n\r\n";
    let asked_at = Instant::now();
    stream.write_all(request.as_bytes()).await.unwrap();
    let mut lines = BufReader::new(stream).lines();
    while lines.next_line().await.unwrap().unwrap() != "event: current" {}

    cluster.signal("lon1-0", Signal::STOP);
    put(&client, "price@nyc1", "new").await;
    let too_old_at = asked_at.elapsed() + Duration::from_secs(5);
    tokio::time::sleep(Duration::from_secs(6)).await;
    cluster.signal("lon1-0", Signal::CONT);
    let mut line = String::new();
    while !line.contains(r#""result":"new""#) {
        let before = std::mem::replace(&mut line, lines.next_line().await.unwrap().unwrap());
        if before == "event: current" {
            let heartbeat: Value = line.trim_start_matches("data: ").parse().unwrap();
            let sent_at = Duration::from_millis(heartbeat["elapsed_ms"].as_u64().unwrap());
            assert!(sent_at < too_old_at, "the old answer was current at {sent_at:?}");
        }
    }
    while lines.next_line().await.unwrap().unwrap() != "event: current" {}
}
