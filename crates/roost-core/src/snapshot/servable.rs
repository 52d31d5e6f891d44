//! A state that snapshot reads may be answered from, and by which code.

use std::sync::Arc;

use roost_api::runtime::{Call, Rows};
use roost_types::ids::Version;
use roost_types::wire::snapshot::Origin;
use roost_types::{Code, KnownDeploy};

use super::copy::LocalCopy;

/// A committed version of an object that is fresh enough to serve.
#[derive(Clone)]
pub struct ServableState {
    pub version: Version,
    pub schema: Option<u32>,
    pub origin: Origin,
    pub rows: Arc<dyn Rows>,
}

impl From<&LocalCopy> for ServableState {
    fn from(LocalCopy { head, rows, .. }: &LocalCopy) -> Self {
        Self {
            version: head.version,
            schema: head.schema,
            origin: Origin { owner: Some(head.owner), location: head.location },
            rows: rows.clone(),
        }
    }
}

/// Whether this code can answer from rows of that schema. During an upgrade or a deploy, only the owner may.
pub fn can_run(code: &Code<'_>, known: &KnownDeploy, call: &Call, schema: Option<u32>) -> bool {
    !known.outdates(code)
        && code.class().is_some_and(|class| {
            schema <= Some(class.schema)
                && class.method(&call.method).is_some_and(|method| method.read_only)
        })
}
