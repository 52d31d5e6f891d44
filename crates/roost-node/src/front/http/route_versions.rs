//! The versions that a route's handler has seen, for its own snapshots and for its client's session.
//!
//! A client is told nothing that it could not find out by a call. So an object goes by a digest, since
//! its id may be a secret, and only if the client may call it.

use std::fmt::Write;

use foldhash::HashMap;
use ring::digest::{SHA256, digest};
use roost_core::ids::{ObjectKey, Version};
use roost_sdk::runtime::{Access, Caller, Claims, Classes};

use crate::front::Front;

/// Proxies often refuse an answer whose headers have over 4 KiB.
const MAX_NAMED: usize = 32;
const DIGEST_BYTES: usize = 12;

/// The lowest and the highest of each object.
#[derive(Default)]
pub struct RouteVersions(HashMap<ObjectKey, (Version, Version)>);

impl RouteVersions {
    pub fn add(&mut self, object: ObjectKey, version: Version) {
        let (lowest, highest) = self.0.entry(object).or_insert((version, version));
        (*lowest, *highest) = (version.min(*lowest), version.max(*highest));
    }

    pub fn highest(&self, object: &ObjectKey) -> Version {
        self.0.get(object).map(|it| it.1).unwrap_or_default()
    }

    /// In the form that docs/reference/http.md gives. `None` if the handler has seen nothing.
    pub fn told_to(&self, node: &Front, asker: Option<(&Caller, &Claims)>) -> Option<Box<str>> {
        let open = self.0.iter().filter(|(object, _)| may_call(node, object, asker));
        let open = Vec::from_iter(open.take(MAX_NAMED + 1));
        if open.len() > MAX_NAMED {
            return Some("more".into());
        }
        let hidden = (open.len() < self.0.len()).then(|| "hidden".to_owned());
        let entries = open.into_iter().map(|(object, &versions)| entry(object, versions));
        Some(Vec::from_iter(entries.chain(hidden)).join("_").into()).filter(|_| !self.0.is_empty())
    }
}

fn may_call(node: &Front, object: &ObjectKey, asker: Option<(&Caller, &Claims)>) -> bool {
    let (app, class) = (node.exec.app_of(object), object.class());
    app.class(class).into_iter().flat_map(|it| &it.methods).any(|method| match asker {
        Some(asker) => app.authorize_unread(class, object.id(), method.name, asker).is_ok(),
        None => method.access == Access::Anyone,
    })
}

fn entry(object: &ObjectKey, (lowest, highest): (Version, Version)) -> String {
    let digest = digest(&SHA256, [object.class(), object.id()].join("/").as_bytes());
    let mut text = String::new();
    digest.as_ref()[..DIGEST_BYTES].iter().for_each(|byte| _ = write!(text, "{byte:02x}"));
    let versions = [Some(highest), Some(lowest).filter(|&it| it < highest)];
    versions.into_iter().flatten().for_each(|it| _ = write!(text, ".{}", it.0));
    text
}
