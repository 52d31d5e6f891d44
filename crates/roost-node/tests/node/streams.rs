//! The two ways to hold a connection open: server-sent events, and a WebSocket.

use bytes::Bytes;
use futures_util::{SinkExt, StreamExt};
use http::HeaderMap;
use http_body_util::BodyExt;
use hyper::body::Incoming;
use serde_json::{Value, json};
use tokio::io::AsyncWriteExt;
use tokio_tungstenite::tungstenite::Message;
use tokio_tungstenite::tungstenite::protocol::CloseFrame;
use tokio_tungstenite::{WebSocketStream, client_async};

use crate::client::{Client, Io};

pub struct Events {
    pub headers: HeaderMap,
    body: Incoming,
    unread: String,
}

impl Events {
    pub async fn open(client: &Client, call: &str) -> Self {
        Self::accepting(client, call, "").await
    }

    pub async fn accepting(client: &Client, call: &str, parameters: &str) -> Self {
        Self::at(client, &format!("/v1/objects/counter/{call}"), parameters).await
    }

    pub async fn at(client: &Client, path: &str, parameters: &str) -> Self {
        let client = client.with("accept", format!("text/event-stream{parameters}"));
        let response = client.open("GET", path, Bytes::new()).await;
        assert_eq!(response.headers()["content-type"], "text/event-stream");
        let (head, body) = response.into_parts();
        Self { headers: head.headers, body, unread: String::new() }
    }

    /// The next event or comment as it was sent, or `None` at the end of the stream.
    pub async fn next_block(&mut self) -> Option<String> {
        loop {
            if let Some(end) = self.unread.find("\n\n") {
                return Some(self.unread.drain(..end + 2).collect());
            }
            let chunk = self.body.frame().await?.unwrap().into_data().unwrap();
            self.unread += str::from_utf8(&chunk).unwrap();
        }
    }

    /// The next event's data, or `None` at the end of the stream.
    pub async fn next(&mut self) -> Option<Value> {
        loop {
            let event = self.next_block().await?;
            if let Some((id, data)) = event.split_once("\ndata: ") {
                let data: Value = serde_json::from_str(data).unwrap();
                assert_eq!(id, format!("id: {}", data["version"]));
                return Some(data);
            }
        }
    }
}

pub struct Socket(WebSocketStream<Box<dyn Io>>);

impl Socket {
    pub async fn open(client: &Client, query: &str) -> Self {
        let url = format!("ws://{}/v1/socket{query}", client.address);
        Self(client_async(url, client.connect().await.unwrap()).await.unwrap().0)
    }

    pub async fn send(&mut self, id: u64, op: &str, method: &str, args: Value) {
        let command = json!({ "id": id, "op": op, "class": "counter", "object": "c@a", "method": method, "args": args });
        self.send_text(&command.to_string()).await;
    }

    pub async fn send_text(&mut self, text: &str) {
        self.0.send(Message::text(text)).await.unwrap();
    }

    pub async fn send_together(&mut self, commands: &[Value]) {
        for command in commands {
            self.0.feed(Message::text(command.to_string())).await.unwrap();
        }
        self.0.flush().await.unwrap();
    }

    pub async fn send_raw(&mut self, bytes: &[u8]) {
        self.0.get_mut().write_all(bytes).await.unwrap();
        self.0.get_mut().flush().await.unwrap();
    }

    pub async fn close(&mut self, code: u16) {
        self.0.close(Some(CloseFrame { code: code.into(), reason: "".into() })).await.unwrap();
    }

    /// `None` if the connection ends with no Close, or that has no code.
    pub async fn close_code(&mut self) -> Option<u16> {
        loop {
            if let Message::Close(frame) = self.0.next().await?.ok()? {
                return Some(frame?.code.into());
            }
        }
    }

    pub async fn next(&mut self) -> Value {
        loop {
            if let Message::Text(text) = self.0.next().await.unwrap().unwrap() {
                return serde_json::from_str(&text).unwrap();
            }
        }
    }
}
