//! Requests that are unusual but valid.

use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::process::Command;

use crate::harness::Cluster;

const BODY: &str = r#"{"value": 1}"#;

/// Writes a register over HTTP/1.1, and returns all that comes back.
pub async fn write(cluster: &Cluster, headers: &str, body: &str, half_closes: bool) -> String {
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
async fn a_client_that_half_closes_is_answered() {
    let cluster = Cluster::dev().await;
    for _ in 0..5 {
        assert!(write(&cluster, "", BODY, true).await.starts_with("HTTP/1.1"), "no answer");
    }
}

#[tokio::test]
async fn a_request_may_have_a_thousand_headers() {
    let cluster = Cluster::dev().await;
    let is_refused = async |count| {
        let headers: String = (0..count).map(|n| format!("x-{n}: 1\r\n")).collect();
        write(&cluster, &headers, BODY, false).await.starts_with("HTTP/1.1 431")
    };
    assert!(!is_refused(90).await);
    assert!(!is_refused(101).await, "431, far below 64 KiB");
    assert!(!is_refused(997).await && is_refused(998).await, "the request has three more");
}

/// The client has no TLS 1.3.
#[tokio::test]
async fn https_serves_a_client_of_tls_1_2() {
    let cluster = Cluster::production().await;
    let connects = async |version| {
        let mut curl = Command::new("curl");
        curl.args(["--noproxy", "*", "--tls-max", version, "--cacert"]);
        curl.arg(cluster.target.authority.as_ref().unwrap());
        curl.arg(format!("{}/healthz", cluster.node("nyc1-0").url));
        curl.output().await.unwrap().status.success()
    };
    assert!(connects("1.3").await);
    assert!(connects("1.2").await, "the handshake is refused");
}
