//! A route sees the same request, and its client the same answer, over HTTP/1.1 and HTTP/2.

use roost_config::Mode;
use roost_sdk::App;
use roost_sdk::edge::{self, Edge, Route};

use crate::cluster::Cluster;

pub fn add_to(app: App) -> App {
    app.with_route(Route::get("/origin/{status}").public(), |edge: Edge| async move {
        let host = edge.request().headers().get("host").map_or("", |it| it.to_str().unwrap());
        let mut answer = edge::respond("text/plain", format!("{}://{host}", edge.scheme()));
        *answer.status_mut() = edge.parameter("status").parse().unwrap();
        Ok(answer)
    })
}

#[tokio::test]
async fn a_status_that_has_no_content_is_sent_without_its_handlers_body() {
    let cluster = Cluster::start().await;
    for client in [cluster.client(0), cluster.client(0).over_http2()] {
        for status in [204, 205, 304] {
            let reply = client.get(&format!("/origin/{status}")).await;
            assert_eq!((reply.status, reply.text.as_str()), (status, ""));
        }
    }
}

#[tokio::test]
async fn a_route_sees_its_host_and_the_scheme_of_its_connection_or_of_a_trusted_proxy() {
    for (mode, own, other) in [(Mode::Dev, "http", "https"), (Mode::Production, "https", "http")] {
        let mut cluster = Cluster::plan(mode, 0.0);
        cluster.settings[1].trusted_proxies = vec!["127.0.0.0/8".to_owned()].try_into().unwrap();
        let cluster = cluster.launch().await;
        for (node, scheme) in [(0, own), (1, other)] {
            let client = cluster.client(node).with("x-forwarded-proto", other);
            for client in [client.over_http2(), client] {
                let origin = format!("{scheme}://{}", client.address);
                assert_eq!(client.get("/origin/200").await.text, origin);
            }
        }
    }
}
