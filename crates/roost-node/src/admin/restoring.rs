//! What `roost import` and `roost resume` ask about the objects of a tenant that they restore.
//!
//! A node asks nothing here that an owner on 0.5.0 could not answer, so one upgraded node is enough.

use futures_util::{StreamExt, TryStreamExt, stream};
use roost_core::cluster::Restored;
use roost_core::owner::Inspection;
use roost_core::request::{IdempotencyKey, Operation, Request};
use roost_sdk::SCHEDULE_METHOD;
use roost_sdk::runtime::Caller;
use serde::{Deserialize, Serialize};

use super::backup::{OBJECTS_AT_ONCE, tenants_object};
use crate::control::catalog::{Name, inspect};
use crate::control::{Control, ledger};
use crate::reply::Problem;

pub const USES: &str = "/v1/admin/restoring/uses";
pub const CLEAR: &str = "/v1/admin/restoring/clear";
/// Takes a tenant and an order, as that tenant's own servers may give one.
pub const BOOKMARK: &str = "/v1/admin/restoring/bookmark";

/// Why an id is not free.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Use {
    /// An import has begun to fill it, and not ended.
    Importing,
    /// It holds nothing but the timers of schedules, which nodes set again.
    Bare,
    /// It has a schedule, and data or work that may all have come of that.
    Scheduled,
    Other,
}

impl Use {
    fn of(object: &Inspection) -> Option<Self> {
        let schedules = object.timers.iter().filter(|it| it.method == SCHEDULE_METHOD).count();
        let has_work = object.has_work != Some(false) || object.timers.len() > schedules;
        match object.exists {
            _ if object.importing != Some(false) => Some(Self::Importing),
            false => (object.has_work != Some(false)).then_some(Self::Other),
            true if object.rows == 0 && !has_work => Some(Self::Bare),
            true if schedules > 0 => Some(Self::Scheduled),
            true => Some(Self::Other),
        }
    }
}

/// Without the ids that are free.
pub(super) async fn uses(node: &Control, names: Vec<Name>) -> Result<Vec<(Name, Use)>, Problem> {
    let answers = stream::iter(names).map(|name| async move {
        Ok::<_, Problem>(Use::of(&inspect(node, name.key()?).await?).map(|it| (name, it)))
    });
    let answers: Vec<_> = answers.buffered(OBJECTS_AT_ONCE).try_collect().await?;
    Ok(answers.into_iter().flatten().collect())
}

/// Deletes an object of a shut tenant, unless an import has restored it.
pub(super) async fn clear(node: &Control, name: Name) -> Result<(), Problem> {
    let object = tenants_object(&name)?;
    let found = inspect(node, object.clone()).await?;
    ledger::refresh(node).await?;
    let config = node.folder().config();
    let Some(Restored::Shut { since }) = config.map.restored(&name.tenant) else {
        return Err(Problem::new(409, "not_shut", "the tenant has been resumed meanwhile"));
    };
    // With a key, no late copy or second command deletes what is imported next.
    let text = match Use::of(&found) {
        None => return Ok(()),
        Some(Use::Importing) => format!("give up {}", found.version.0),
        Some(_) if !config.may_have_restored(&name.tenant, &name.class) => {
            format!("make way {}", since.0)
        }
        Some(_) => return Err(Problem::new(409, "restored", "an import has begun meanwhile")),
    };
    let key = Some(IdempotencyKey { text, sequence: 0 });
    let delete = Request::new(object, Operation::DeleteForImport, Caller::Server("import".into()));
    Problem::check(node.request(Request { key, ..delete }).await).map(drop)
}
