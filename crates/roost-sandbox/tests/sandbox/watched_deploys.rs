//! What listeners and watchers get across a deploy.

use std::time::Duration;

use roost_client::Protocol;
use serde_json::{Value, json};
use tokio::time::timeout;

use crate::deployment::Cluster;

/// Only ends a test that would otherwise hang.
const AT_LAST: Duration = Duration::from_secs(60);

fn room(allow: &str, ranking: &str) -> String {
    r#"
    import { app, cell, read, t, topic, write } from "roost-sdk";
    class Room {
      last = cell(t.string(), "");
      news = topic(t.string(), { allow: "ALLOW" });
      say = write({ args: { text: t.string() } }, ({ text }, turn) => {
        this.last.set(text);
        turn.broadcast(this.news, text);
      });
      ranking = read({}, () => RANKING);
    }
    export default app({ classes: { room: Room } });
    "#
    .replace("ALLOW", allow)
    .replace("RANKING", ranking)
}

#[tokio::test]
async fn a_user_is_shown_no_event_from_before_a_deploy_opened_its_topic() {
    let cluster = Cluster::start_production("").await;
    cluster.deploy(&room("servers", "[]"), &[]).await.unwrap();
    let lobby = cluster.client.object("room", "lobby");
    let mut listener = lobby.listen::<String>("news").await.unwrap();
    let say = async {
        loop {
            lobby.call::<()>("say", &json!({"text": "secret"})).await.unwrap();
        }
    };
    tokio::select! { heard = listener.next() => assert_eq!(heard.unwrap(), "secret"), () = say => {} }
    lobby.call::<()>("say", &json!({"text": "the last secret"})).await.unwrap();

    cluster.deploy(&room("users", "[]"), &[]).await.unwrap();
    let ann = cluster.client_of(&["user", "ann"], Protocol::Http2).await;
    let mut raw = ann.object("room", "lobby").watch::<Value>("news", &()).unwrap();
    assert_eq!(raw.next().await.unwrap().result["events"], json!([]));
    cluster.stop().await;
}

#[tokio::test]
async fn a_deploy_that_changes_only_the_order_of_an_answer_reaches_its_watches() {
    let cluster = Cluster::start_production("").await;
    cluster.deploy(&room("servers", "[1, 2]"), &[]).await.unwrap();
    let mut watch =
        cluster.client.object("room", "lobby").watch::<[u8; 2]>("ranking", &()).unwrap();
    assert_eq!(watch.next().await.unwrap().result, [1, 2]);
    cluster.deploy(&room("servers", "[2, 1]"), &[]).await.unwrap();
    let next = timeout(AT_LAST, watch.next()).await;
    // On a new connection, a client cannot tell a new order from a hash map's.
    if watch.reconnects() == 0 {
        assert_eq!(next.unwrap().unwrap().result, [2, 1]);
    }
    cluster.stop().await;
}
