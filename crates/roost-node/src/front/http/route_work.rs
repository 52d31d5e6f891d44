//! A request to one of the tenant's routes, as a crash or a block names it.

use std::os::fd::RawFd;

use bytes::Bytes;
use http::{Request, Uri};
use roost_sdk::limits::ID_BYTES;
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use crate::exec::blocks::Work;

pub struct RouteWork {
    route: String,
    tenant: String,
    is_deployed: bool,
    asker: Option<u64>,
    socket: Option<RawFd>,
    uri: Uri,
    body: Bytes,
}

impl RouteWork {
    pub fn new(
        route: &str,
        tenant: &str,
        is_deployed: bool,
        asker: Option<u64>,
        socket: Option<RawFd>,
        request: &Request<Bytes>,
    ) -> Self {
        let (uri, body) = (request.uri().clone(), request.body().clone());
        Self { route: route.into(), tenant: tenant.into(), is_deployed, asker, socket, uri, body }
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

    fn is_deployed(&self) -> bool {
        self.is_deployed
    }

    fn socket(&self) -> Option<RawFd> {
        self.socket
    }

    fn digest_of_arguments(&self) -> u64 {
        xxh3_64_with_seed(&self.body, xxh3_64(self.uri.query().unwrap_or("").as_bytes()))
    }
}

#[cfg(test)]
mod tests {
    use futures_util::FutureExt;
    use roost_core::time::Timestamp;

    use super::*;
    use crate::exec::blocks::{BlockList, Blocks, Crash, Fault, Scope};

    #[test]
    fn a_spawned_tasks_crash_blocks_no_deployed_namesake_though_an_operator_still_can() {
        let [compiled_in, deployed] = [false, true]
            .map(|it| RouteWork::new("GET /", "acme", it, None, None, &Request::default()));
        let of_acme = Scope { id: None, arguments: None, ..Scope::of(&deployed) };
        let (culprit, blocks) = (Scope { tenant: None, ..of_acme.clone() }, Blocks::none("b"));
        let (node, build) = ("n".into(), "b".into());
        let crash = Crash { culprit, fault: Fault::Abort, node, build, at: Timestamp(1) };
        let mut list = BlockList::of_crashes([(1, crash)]);
        blocks.merge(list.clone());
        assert!(blocks.find(&compiled_in).is_some());
        assert_eq!(blocks.find(&deployed), None);
        assert_eq!(blocks.until_crashed(&deployed).now_or_never(), None);

        list.order(of_acme).unwrap();
        blocks.merge(list);
        assert!(blocks.find(&deployed).is_some());
    }
}
