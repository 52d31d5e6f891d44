//! Limits how fast a tenant's deployers add to what the cluster stores. Admins have no limit.

use std::time::Duration;

use roost_core::ids::ObjectKey;
use roost_core::request::Operation;
use roost_sdk::{Cell, Class, Refusal, State, Timestamp, Turn, class};
use serde_json::json;

use super::ledger::SYSTEM_TENANT;
use crate::Handle;
use crate::client::Problem;

const PERIOD: Duration = Duration::from_hours(1);

#[derive(Clone, Copy)]
pub struct Limit {
    what: &'static str,
    mib: u64,
    /// What the smallest one counts for, which limits their number too.
    least_bytes: u64,
}

/// Every node keeps these.
pub const CHANGES: Limit = Limit { what: "changes", mib: 4, least_bytes: 4 << 10 };
pub const FILES: Limit = Limit { what: "files", mib: 1024, least_bytes: 256 << 10 };

/// Its fields and its methods' arguments are stored and sent by name, so they keep their names.
#[derive(State)]
pub struct Allowance {
    spent: Cell<u64>,
    renews: Cell<Timestamp>,
}

#[derive(Debug, thiserror::Error, Refusal)]
pub enum AllowanceRefusal {
    #[error(
        "a tenant's deployers may add {mib} MiB of {what} in an hour: wait {minutes} minutes, or ask an admin"
    )]
    AllowanceSpent { what: String, mib: u64, minutes: u64 },
}

/// What one tenant's deployers have added of one kind.
#[class(name = "roost_allowance")]
impl Allowance {
    #[roost(internal)]
    pub fn spend(
        &mut self,
        turn: &mut Turn<Self>,
        what: String,
        mib: u64,
        bytes: u64,
    ) -> Result<(), AllowanceRefusal> {
        if self.renews.get() <= turn.now() {
            self.renews.set(&(turn.now() + PERIOD));
            self.spent.set(&0);
        }
        let spent = self.spent.get() + bytes;
        if spent > mib << 20 {
            let minutes = (self.renews.get().0 - turn.now().0).div_ceil(60_000);
            return Err(AllowanceRefusal::AllowanceSpent { what, mib, minutes });
        }
        self.spent.set(&spent);
        Ok(())
    }
}

pub async fn spend(node: &Handle, tenant: &str, limit: Limit, bytes: usize) -> Result<(), Problem> {
    let Limit { what, mib, least_bytes } = limit;
    let key = ObjectKey::new(SYSTEM_TENANT, Allowance::NAME, &format!("{tenant}.{what}"));
    let key = key.map_err(|why| Problem::new(422, "bad_name", why))?;
    let args = json!({"what": what, "mib": mib, "bytes": least_bytes.max(bytes as u64)});
    super::call_own_object(node, key, Operation::Write, "spend", args).await
}
