//! The frame by which a page learns that its socket is alive.

use serde_json::json;

use crate::cluster::Cluster;
use crate::streams::Socket;

#[tokio::test]
async fn a_ping_frame_is_answered_with_its_id_and_no_error() {
    let cluster = Cluster::start().await;
    let mut socket = Socket::open(&cluster.client(0), "").await;
    socket.send_text(r#"{"id":7,"op":"ping"}"#).await;
    assert_eq!(socket.next().await, json!({ "id": 7 }));
}
