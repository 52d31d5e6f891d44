//! Unusual but valid requests that a node mishandles.

use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::process::Command;

use crate::harness::Cluster;

const BODY: &str = r#"{"value": 1}"#;

/// Writes a register over HTTP/1.1, and returns all that comes back.
async fn write(cluster: &Cluster, headers: &str, body: &str, half_closes: bool) -> String {
    let address = cluster.node("nyc1-0").url.trim_start_matches("http://");
    let request = format!(
        "POST /v1/objects/register/r@lon1/put HTTP/1.1\r\nhost: {address}\r\nconnection: close\r\n\
         {headers}content-length: {}\r\n\r\n{body}",
        body.len()
    );
    let (mut socket, mut reply) = (TcpStream::connect(address).await.unwrap(), String::new());
    socket.write_all(request.as_bytes()).await.unwrap();
    if half_closes {
        socket.shutdown().await.unwrap();
    }
    _ = socket.read_to_string(&mut reply).await;
    reply
}

/// The client closes its sending side after a whole request.
#[tokio::test]
#[should_panic(expected = "KNOWN BUG")]
async fn known_bug_a_client_that_half_closes_is_answered() {
    let cluster = Cluster::dev().await;
    assert!(write(&cluster, "", BODY, false).await.starts_with("HTTP/1.1"));
    for _ in 0..5 {
        assert!(
            write(&cluster, "", BODY, true).await.starts_with("HTTP/1.1"),
            "KNOWN BUG: no answer"
        );
    }
}

/// A request has over 100 headers, of under 2 KiB in all.
#[tokio::test]
#[should_panic(expected = "KNOWN BUG")]
async fn known_bug_headers_are_limited_only_by_their_size() {
    let cluster = Cluster::dev().await;
    let is_refused = async |count| {
        let headers: String = (0..count).map(|n| format!("x-{n}: 1\r\n")).collect();
        write(&cluster, &headers, BODY, false).await.starts_with("HTTP/1.1 431")
    };
    assert!(!is_refused(90).await);
    assert!(!is_refused(101).await, "KNOWN BUG: 431, far below 64 KiB");
}

/// The client has no TLS 1.3.
#[tokio::test]
#[should_panic(expected = "KNOWN BUG")]
async fn known_bug_https_serves_a_client_of_tls_1_2() {
    let cluster = Cluster::production().await;
    let connects = async |version| {
        let mut curl = Command::new("curl");
        curl.args(["--noproxy", "*", "--tls-max", version, "--cacert"]);
        curl.arg(cluster.target.authority.as_ref().unwrap());
        curl.arg(format!("{}/healthz", cluster.node("nyc1-0").url));
        curl.output().await.unwrap().status.success()
    };
    assert!(connects("1.3").await);
    assert!(connects("1.2").await, "KNOWN BUG: the handshake is refused");
}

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
