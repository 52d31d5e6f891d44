//! A client as it comes calls through a proxy that speaks only HTTP/1.1.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use futures_util::future::join_all;
use roost_client::Client;
use tokio::io::{AsyncWriteExt, copy, copy_bidirectional, sink};
use tokio::net::TcpStream;

use crate::scripted::{Gateway, listen, success, write};

/// Passes HTTP/1.1 on, and answers the preface of HTTP/2 with `refusal`. Counts those prefaces.
async fn proxy(gateway: &Gateway, refusal: &'static str) -> (String, Arc<AtomicUsize>) {
    let ((listener, url), prefaces) = (listen().await, Arc::new(AtomicUsize::new(0)));
    let (address, count) = (gateway.url.replace("http://", ""), prefaces.clone());
    tokio::spawn(async move {
        while let Ok((mut client, _)) = listener.accept().await {
            let (address, count) = (address.clone(), count.clone());
            tokio::spawn(async move {
                let mut start = [0; 3];
                client.peek(&mut start).await?;
                if &start != b"PRI" {
                    let mut gateway = TcpStream::connect(address).await?;
                    return copy_bidirectional(&mut client, &mut gateway).await.map(drop);
                }
                count.fetch_add(1, Relaxed);
                client.write_all(refusal.as_bytes()).await?;
                client.shutdown().await?;
                copy(&mut client, &mut sink()).await.map(drop)
            });
        }
    });
    (url, prefaces)
}

#[tokio::test]
async fn each_write_passes_once_whether_the_proxy_refuses_http2_or_hangs_up() {
    for refusal in ["HTTP/1.1 400 Bad Request\r\nconnection: close\r\n\r\n", ""] {
        let gateway = Gateway::start(vec![success(1)]).await;
        let (url, prefaces) = proxy(&gateway, refusal).await;
        let client = Client::builder([url]).without_retries().build().unwrap();
        assert_eq!(join_all((0..10).map(|_| write(&client))).await, [1; 10]);
        assert_eq!((gateway.writes().len(), prefaces.load(Relaxed)), (10, 1), "{refusal}");
    }
}
