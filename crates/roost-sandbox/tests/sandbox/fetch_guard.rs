//! What a deployed app's `fetch` may reach. Every URL here names a listener of the test's own.

use roost_client::{Method, Protocol};
use serde_json::json;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpListener;

use crate::deployment::Cluster;

const FETCHER: &str = r#"
    import { app, route } from "roost-sdk";
    const get = route({ method: "POST", path: "/get" }, async (request) => {
      const { url, redirect } = await request.json();
      try {
        return Response.json(`status ${(await fetch(url, { redirect })).status}`);
      } catch (error) {
        return Response.json(`failed: ${error}`);
      }
    });
    export default app({ classes: {}, routes: [get], hosts: ["localhost", "127.0.0.1", "[::ffff:7f00:1]"] });
"#;

#[tokio::test]
async fn no_url_or_redirect_reaches_a_private_host_that_the_operator_has_not_named() {
    let closed = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let open = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let (port, open_port) =
        (closed.local_addr().unwrap().port(), open.local_addr().unwrap().port());
    tokio::spawn(async move {
        let answer = format!(
            "HTTP/1.1 302 Found\r\nlocation: http://127.0.0.1:{port}/\r\ncontent-length: 0\r\n\
             connection: close\r\n\r\n"
        );
        while let Ok((mut socket, _)) = open.accept().await {
            socket.read_u8().await.unwrap();
            socket.write_all(answer.as_bytes()).await.unwrap();
            let _ = socket.read_to_end(&mut Vec::new()).await;
        }
    });
    let cluster = Cluster::start_production(r#"private_hosts = ["localhost"]"#).await;
    cluster.deploy(FETCHER, &[]).await.unwrap();
    let client = cluster.client_of(&["server", "shop"], Protocol::Auto).await;
    for (url, redirect, expected) in [
        (format!("http://localhost:{open_port}/"), "manual", "status 302"),
        (format!("http://localhost:{open_port}/"), "follow", "failed"),
        (format!("http://127.0.0.1:{port}/"), "manual", "`private_hosts`"),
        (format!("https://127.0.0.1:{port}/"), "manual", "`private_hosts`"),
        (format!("http://[::ffff:7f00:1]:{port}/"), "manual", "`private_hosts`"),
        (format!("http://127.0.0.1:{port}/@localhost"), "manual", "`private_hosts`"),
        (format!("http://localhost@127.0.0.1:{port}/"), "manual", "failed"),
    ] {
        let order = json!({"url": url, "redirect": redirect});
        let outcome = client.request::<String>(Method::POST, "/get", &order).await.unwrap();
        assert!(outcome.contains(expected), "{url}: {outcome}");
    }
    closed.set_nonblocking(true).unwrap();
    closed.accept().expect_err("nothing has connected");
    cluster.stop().await;
}
