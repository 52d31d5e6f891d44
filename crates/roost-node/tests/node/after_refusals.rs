//! An HTTP/1.1 connection serves as before once the node has refused one of its calls.

use serde_json::Value;
use tokio::io::{AsyncBufReadExt, AsyncReadExt, AsyncWriteExt, BufReader};

use crate::client::Io;
use crate::cluster::{Cluster, eventually};
use crate::tokens::{bearing, production};

const ADD: &str = "POST /v1/objects/counter/c@a/add";

struct Connection {
    io: BufReader<Box<dyn Io>>,
    /// A user's token, which has one call a second, and a server's.
    limited: String,
    server: String,
}

struct Reply {
    status: u16,
    /// Of its headers, sorted.
    names: Vec<String>,
    body: Value,
}

impl Connection {
    async fn open() -> (Cluster, Self) {
        let (cluster, signer, _) = production().await;
        let limited = signer.sign("user", "ann", "default", 600);
        let server = signer.sign("server", "shop", "default", 600);
        bearing(&cluster.client(1), &server).add("c@a", 0).await;
        let io = BufReader::new(cluster.client(1).connect().await.unwrap());
        (cluster, Self { io, limited, server })
    }

    fn request(&self, line: &str, more: &str, body: &str) -> String {
        let (token, length) = (&self.server, body.len());
        let fields = format!("Authorization: Bearer {token}\r\n{more}Content-Length: {length}");
        format!("{line} HTTP/1.1\r\nHost: h\r\n{fields}\r\n\r\n{body}")
    }

    async fn send(&mut self, text: &str) {
        self.io.write_all(text.as_bytes()).await.unwrap();
        self.io.flush().await.unwrap();
    }

    async fn head(&mut self) -> Vec<String> {
        let mut lines = Vec::<String>::new();
        while lines.last().is_none_or(|it| it != "\r\n") {
            assert!(self.io.read_line(lines.push_mut(String::new())).await.unwrap() > 0);
        }
        lines
    }

    async fn reply(&mut self) -> Reply {
        let lines = self.head().await;
        let fields = Vec::from_iter(lines.iter().filter_map(|it| it.trim().split_once(": ")));
        let length = fields.iter().find(|it| it.0 == "content-length").unwrap().1;
        let mut body = vec![0; length.parse().unwrap()];
        self.io.read_exact(&mut body).await.unwrap();
        let mut names = Vec::from_iter(fields.iter().map(|it| it.0.to_owned()));
        names.sort();
        let body = serde_json::from_slice(&body).unwrap_or_default();
        Reply { status: lines[0][9..12].parse().unwrap(), names, body }
    }

    async fn ask(&mut self, line: &str, body: &str) -> Reply {
        self.send(&self.request(line, "", body)).await;
        self.reply().await
    }

    fn limited_call(&self) -> String {
        self.request("POST /v1/objects/counter/c@a/total", "", "{}")
            .replace(&self.server, &self.limited)
    }

    async fn until_refused(&mut self) -> Reply {
        loop {
            self.send(&self.limited_call()).await;
            let reply = self.reply().await;
            if reply.status == 429 {
                return reply;
            }
        }
    }
}

#[tokio::test]
async fn its_answers_and_refusals_are_the_same_as_before() {
    let (_cluster, mut it) = Connection::open().await;
    let before = it.ask(ADD, r#"{"amount":1}"#).await;
    let (first, second) = (it.until_refused().await, it.until_refused().await);
    assert_eq!((first.names, first.body), (second.names, second.body));
    let after = it.ask(ADD, r#"{"amount":1}"#).await;
    assert_eq!((after.status, after.names, &after.body["result"]), (200, before.names, &2.into()));
    assert_eq!(it.ask(ADD, "{").await.status, 400);

    let note = "n".repeat(200_000);
    let body = format!(r#"{{"note":"{note}"}}"#);
    assert_eq!(it.ask("POST /v1/objects/counter/c@a/write_note", &body).await.status, 200);
    it.until_refused().await;
    assert!(it.ask("GET /v1/objects/counter/c@a/note", "").await.body["result"] == note);
}

#[tokio::test]
async fn requests_that_are_pipelined_cut_or_endless_are_served_in_order() {
    let (_cluster, mut it) = Connection::open().await;
    let (add, mut total) = (it.request(ADD, "", r#"{"amount":1}"#), 0);
    for cut in [0, 1, 40, add.len() - 5, add.len()] {
        it.until_refused().await;
        it.ask("GET /v1/time", "").await;
        it.send(&(it.limited_call() + &add[..cut])).await;
        it.reply().await;
        it.send(&format!("{}{add}", &add[cut..])).await;
        for _ in 0..2 {
            total += 1;
            assert_eq!(it.reply().await.body["result"], total, "cut at {cut}");
        }
    }
    it.until_refused().await;
    let watch =
        it.request("GET /v1/objects/counter/c@a/total", "Accept: text/event-stream\r\n", "");
    it.send(&watch).await;
    assert!(it.head().await.concat().contains("text/event-stream"));
}

#[tokio::test]
async fn its_call_is_answered_though_it_is_half_closed_and_the_node_stops() {
    let (mut cluster, mut it) = Connection::open().await;
    it.until_refused().await;
    it.send(&it.request("POST /v1/objects/counter/c@a/stall", "", r#"{"millis":700}"#)).await;
    it.io.shutdown().await.unwrap();
    let slow_turns = r#"roost_slow_turns_total{class="counter",method="stall"}"#;
    eventually("the turn runs", async || cluster.metric(slow_turns).await > 0.0).await;
    assert!(cluster.stop(1).await);
    assert_eq!(it.reply().await.status, 200);
    assert_eq!(it.io.read(&mut [0]).await.unwrap(), 0);
}
