//! The connector that gives a hyper client this crate's lookups and dials.

use std::io;
use std::task::{Context, Poll};
use std::time::Duration;

use futures_util::future::BoxFuture;
use http::Uri;
use hyper_util::rt::TokioIo;
use socket2::{SockRef, TcpKeepalive};
use tokio::net::TcpStream;
use tokio::time::timeout;
use tower_service::Service;

use crate::{SERVERS, dial};

#[derive(Clone, Copy)]
pub struct HttpDialer {
    /// How long a dial may take, once the name has been looked up.
    pub patience: Duration,
    /// The kernel probes a connection that has been idle for this long.
    pub keep_alive: Option<Duration>,
}

impl Service<Uri> for HttpDialer {
    type Response = TokioIo<TcpStream>;
    type Error = io::Error;
    type Future = BoxFuture<'static, io::Result<Self::Response>>;

    fn poll_ready(&mut self, _: &mut Context<'_>) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }

    fn call(&mut self, uri: Uri) -> Self::Future {
        let Self { patience, keep_alive } = *self;
        Box::pin(async move {
            let addresses = SERVERS.resolve(&host_and_port(&uri)).await?;
            let socket = timeout(patience, dial(addresses)).await??.socket;
            if let Some(idle) = keep_alive {
                SockRef::from(&socket).set_tcp_keepalive(&TcpKeepalive::new().with_time(idle))?;
            }
            Ok(TokioIo::new(socket))
        })
    }
}

/// The `host:port` at which a URL is served.
pub fn host_and_port(uri: &Uri) -> String {
    let usual_port = if uri.scheme_str() == Some("https") { 443 } else { 80 };
    format!("{}:{}", uri.host().unwrap_or_default(), uri.port_u16().unwrap_or(usual_port))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_url_without_a_port_gets_that_of_its_scheme() {
        let urls = ["https://a.test/x", "http://[::1]", "https://a.test:7100"];
        let addresses = urls.map(|url| host_and_port(&Uri::from_static(url)));
        assert_eq!(addresses, ["a.test:443", "[::1]:80", "a.test:7100"]);
    }
}
