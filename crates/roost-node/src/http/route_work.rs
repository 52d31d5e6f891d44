//! A request to one of the tenant's routes, as a crash or a block names it.

use std::os::fd::RawFd;

use bytes::Bytes;
use http::{Request, Uri};
use roost_sdk::limits::ID_BYTES;
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use crate::blocks::Work;

pub struct RouteWork {
    route: String,
    tenant: String,
    asker: Option<u64>,
    socket: Option<RawFd>,
    uri: Uri,
    body: Bytes,
}

impl RouteWork {
    pub fn new(
        route: &str,
        tenant: &str,
        asker: Option<u64>,
        socket: Option<RawFd>,
        request: &Request<Bytes>,
    ) -> Self {
        let (uri, body) = (request.uri().clone(), request.body().clone());
        Self { route: route.into(), tenant: tenant.into(), asker, socket, uri, body }
    }
}

impl Work for RouteWork {
    fn handler(&self) -> [&str; 3] {
        [&self.route, "", ""]
    }

    fn tenant(&self) -> &str {
        &self.tenant
    }

    /// A path can be far longer than an id, and every node keeps it.
    fn id(&self) -> &str {
        let path = self.uri.path();
        &path[..path.floor_char_boundary(ID_BYTES)]
    }

    fn digest_of_asker(&self) -> Option<u64> {
        self.asker
    }

    fn socket(&self) -> Option<RawFd> {
        self.socket
    }

    fn digest_of_arguments(&self) -> u64 {
        xxh3_64_with_seed(&self.body, xxh3_64(self.uri.query().unwrap_or("").as_bytes()))
    }
}
