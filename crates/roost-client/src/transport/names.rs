//! Looks gateways' names up. hyper's own way takes a blocking thread of the caller's runtime for each
//! attempt, and loses an answer that comes after the attempt has ended.

use std::net::SocketAddr;
use std::pin::Pin;
use std::task::{Context, Poll};
use std::{io, vec};

use http::Uri;
use hyper_util::client::legacy::connect::dns::Name;
use roost_dns::SERVERS;
use tower_service::Service;

#[derive(Clone)]
pub(crate) struct Names;

impl Service<Name> for Names {
    type Response = vec::IntoIter<SocketAddr>;
    type Error = io::Error;
    type Future = Pin<Box<dyn Future<Output = io::Result<Self::Response>> + Send>>;

    fn poll_ready(&mut self, _: &mut Context<'_>) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }

    fn call(&mut self, name: Name) -> Self::Future {
        Box::pin(async move { Ok(SERVERS.resolve(&any_port(name.as_str())).await?.into_iter()) })
    }
}

pub(crate) async fn prepare(url: &str) {
    if let Some(host) = url.parse::<Uri>().ok().as_ref().and_then(Uri::host) {
        SERVERS.prepare(&any_port(host)).await;
    }
}

/// The connector puts the URL's port in place of 0.
fn any_port(host: &str) -> String {
    format!("{host}:0")
}
