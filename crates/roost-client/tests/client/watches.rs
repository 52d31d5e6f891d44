//! Watches, through broken connections and frozen gateways.

use futures_util::FutureExt;
use http::Response;
use roost_client::Client;

use crate::scripted::{Gateway, listen, success};

#[tokio::test]
async fn a_watch_resumes_after_its_last_version_and_never_steps_back() {
    let events = |versions: [u64; 2]| {
        (200, versions.map(|version| format!("data: {}\n\n", success(version).1)).concat())
    };
    let gateway = Gateway::start(vec![events([1, 5]), events([3, 6])]).await;
    let mut watch = gateway.client().object("register", "r").watch::<()>("get", &()).unwrap();
    for version in [1, 5, 6] {
        assert_eq!(watch.next().await.unwrap().version, version);
    }
    assert_eq!(gateway.headers("last-event-id"), ["", "5"]);
}

#[tokio::test]
async fn a_watch_leaves_a_connection_that_has_frozen() {
    let (listener, url) = listen().await;
    let client = Client::builder([url]).build().unwrap();
    let mut watch = client.object("register", "r").watch::<()>("get", &()).unwrap();
    // Sends one event on each connection, and then neither reads it nor closes it.
    tokio::spawn(async move {
        let mut frozen = Vec::new();
        for version in 1.. {
            let socket = listener.accept().await.unwrap().0;
            let mut connection = h2::server::handshake(socket).await.unwrap();
            let (_, mut reply) = connection.accept().await.unwrap().unwrap();
            let mut events = reply.send_response(Response::new(()), false).unwrap();
            events.send_data(format!("data: {}\n\n", success(version).1).into(), false).unwrap();
            assert!(connection.accept().now_or_never().is_none(), "this only flushes");
            frozen.push((connection, events));
        }
    });
    for version in [1, 2] {
        assert_eq!(watch.next().await.unwrap().version, version);
    }
}
