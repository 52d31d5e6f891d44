//! Unusual but valid requests that a node mishandles.

use crate::harness::Cluster;
use crate::unusual_requests::write;

/// A value has a member whose name serde_json keeps for itself.
#[tokio::test]
#[should_panic(expected = "KNOWN BUG")]
async fn known_bug_a_json_argument_may_have_a_member_of_any_name() {
    let cluster = Cluster::dev().await;
    let put_member = async |name: &str| {
        let body = format!(r#"{{"value": {{"$serde_json::private::{name}": 1}}}}"#);
        write(&cluster, "", &body, false).await
    };
    assert!(put_member("Other").await.starts_with("HTTP/1.1 200"));
    let reply = put_member("RawValue").await;
    assert!(!reply.starts_with("HTTP/1.1 422"), "KNOWN BUG: {reply}");
}
