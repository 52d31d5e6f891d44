//! Lists, retries and discards one object's failed work.

use roost_core::owner::FailedOrder;
use roost_core::request::Operation;
use serde::{Deserialize, Serialize};
use serde_json::Value;

use crate::control::catalog::Name;
use crate::control::{Control, Once, own_request};
use crate::reply::Problem;

#[derive(Serialize, Deserialize)]
pub struct Query {
    pub object: Name,
    pub order: FailedOrder,
}

/// This node's build need not have the object's class: that may be why its work failed.
pub(super) async fn pass_on(
    node: &Control,
    query: Query,
    once: Result<Option<Once>, Problem>,
) -> Result<Value, Problem> {
    let mut request = own_request(query.object.key()?, Operation::Failed(query.order));
    if query.order.writes() {
        request = Once::mark(once?, request);
    }
    let (json, _) = Problem::check(node.request(request).await)?;
    serde_json::from_slice(&json).map_err(|why| Problem::new(500, "bad_report", why))
}
