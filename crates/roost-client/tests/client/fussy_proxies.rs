//! Proxies that end a connection after so many requests, need a certain curve, or rewrite paths.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use roost_client::{Client, Method, Outcome, Protocol};
use rustls::NamedGroup;
use rustls::server::Acceptor;
use serde_json::Value;
use tokio::io::{AsyncReadExt, AsyncWriteExt, copy, copy_bidirectional, sink};
use tokio::net::TcpStream;

use crate::scripted::{Gateway, listen, success};

/// Says that no request has run, and no more will be taken.
const GOAWAY: &[u8] = &[0, 0, 8, 7, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0];
/// Then a `GOAWAY` that counts that stream as begun, so that a repeat would take a new connection.
const REFUSAL_OF_FIRST_STREAM: &[u8] =
    &[0, 0, 4, 3, 0, 0, 0, 0, 1, 0, 0, 0, 7, 0, 0, 8, 7, 0, 0, 0, 0, 0, 0, 0, 0, 1, 0, 0, 0, 0];

async fn answer_a_request_with(frame: &[u8], mut client: TcpStream) -> std::io::Result<()> {
    const HEADERS: u8 = 1;
    const SETTINGS: [u8; 9] = [0, 0, 0, 4, 0, 0, 0, 0, 0];
    client.read_exact(&mut [0; 24]).await?;
    client.write_all(&SETTINGS).await?;
    let mut head = [0; 9];
    while head[3] != HEADERS {
        client.read_exact(&mut head).await?;
        client.read_exact(&mut vec![0; u16::from_be_bytes([head[1], head[2]]).into()]).await?;
    }
    client.write_all(frame).await?;
    copy(&mut client, &mut sink()).await.map(drop)
}

/// Only the first connection meets the frame. Gives how many requests passed, and on how many in all.
async fn post_that_meets(frame: &'static [u8]) -> (Result<(), Outcome>, usize, usize) {
    let gateway = Gateway::start(vec![success(1)]).await;
    let ((listener, url), address) = (listen().await, gateway.url.replace("http://", ""));
    let connections = Arc::new(AtomicUsize::new(0));
    let count = connections.clone();
    tokio::spawn(async move {
        while let Ok((mut client, _)) = listener.accept().await {
            if count.fetch_add(1, Relaxed) == 0 {
                tokio::spawn(answer_a_request_with(frame, client));
            } else {
                let mut gateway = TcpStream::connect(&address).await.unwrap();
                tokio::spawn(async move { copy_bidirectional(&mut client, &mut gateway).await });
            }
        }
    });
    let client = Client::builder([url]).protocol(Protocol::Http2).without_retries();
    let answer = client.build().unwrap().request::<Value>(Method::POST, "/pay", &"9").await;
    let passed = gateway.requests.lock().unwrap().len();
    (answer.map(drop).map_err(|error| error.outcome()), passed, connections.load(Relaxed))
}

#[tokio::test]
async fn a_post_that_meets_a_goaway_goes_to_the_same_gateway_on_a_new_connection() {
    assert_eq!(post_that_meets(GOAWAY).await, (Ok(()), 1, 2));
}

// HAProxy refuses the stream of a request that it has passed on, if the node then dies.
#[tokio::test]
async fn a_post_whose_own_stream_is_refused_is_not_sent_again() {
    assert_eq!(post_that_meets(REFUSAL_OF_FIRST_STREAM).await, (Err(Outcome::Unknown), 0, 1));
}

/// Under TLS 1.2, OpenSSL uses no certificate whose curve the client has not offered.
#[tokio::test]
async fn a_handshake_offers_the_curve_of_a_p384_certificate() {
    let (listener, url) = listen().await;
    let client = Client::builder([url.replace("http", "https")]).build().unwrap();
    tokio::spawn(async move { client.mint_id().await });
    let (mut socket, mut acceptor) = (listener.accept().await.unwrap().0, Acceptor::default());
    let accepted = loop {
        acceptor.read_tls(&mut &[socket.read_u8().await.unwrap()][..]).unwrap();
        if let Some(accepted) = acceptor.accept().ok().unwrap() {
            break accepted;
        }
    };
    assert!(accepted.client_hello().named_groups().unwrap().contains(&NamedGroup::secp384r1));
}

#[tokio::test]
async fn a_path_that_a_proxy_could_change_is_repeated_in_a_header() {
    let gateway = Gateway::start(vec![success(1)]).await;
    let client = Client::builder([format!("{}/roost", gateway.url)]).build().unwrap();
    for id in ["a/b", "..", "a.b"] {
        client.object("cart", id).read::<()>("items", &()).await.unwrap();
    }
    let repeated = ["/v1/objects/cart/a%2Fb/items", "/v1/objects/cart/%2E%2E/items", ""];
    assert_eq!(gateway.headers("roost-path"), repeated);
}
