//! Limits how fast a tenant's deployers add to what the cluster stores. Admins have no limit.

use std::time::Duration;

use roost_config::{AppChange, SYSTEM_TENANT};
use roost_core::ids::ObjectKey;
use roost_core::request::Operation;
use roost_sdk::{Cell, Class, Refusal, State, Timestamp, Turn, class};
use serde_json::json;

use crate::control::Control;
use crate::reply::{Problem, parse};

/// Every node keeps every change.
pub const MAX_CHANGE_BYTES: usize = 1 << 20;
const PERIOD: Duration = Duration::from_hours(1);

struct Limit {
    what: &'static str,
    mib: u64,
    /// What the smallest one counts for, which limits their number too.
    least_bytes: u64,
}

const CHANGES: Limit = Limit { what: "changes", mib: 4, least_bytes: 4 << 10 };
/// A secret is charged as a change before it is stored, and the news of it must then get through. One
/// period of this can overlap two of those.
const NEWS_OF_SECRETS: Limit = Limit { what: "secrets", mib: 2 * CHANGES.mib, ..CHANGES };
const FILES: Limit = Limit { what: "files", mib: 1024, least_bytes: 256 << 10 };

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

/// Counts a deployer's request, or refuses it.
pub async fn charge(
    node: &Control,
    tenant: &str,
    action: &str,
    body: &[u8],
) -> Result<(), Problem> {
    let (Limit { what, mib, least_bytes }, bytes) = match action {
        "secret" => (CHANGES, 0),
        "change" if matches!(parse(body)?, AppChange::NewSecrets { .. }) => (NEWS_OF_SECRETS, 0),
        // A larger one is refused for its size, which no wait would mend.
        "change" if body.len() <= MAX_CHANGE_BYTES => (CHANGES, body.len()),
        // The body is in base64.
        "upload" => (FILES, body.len() / 4 * 3),
        _ => return Ok(()),
    };
    let key = ObjectKey::new(SYSTEM_TENANT, Allowance::NAME, &format!("{tenant}.{what}"));
    let key = key.map_err(|why| Problem::new(422, "bad_name", why))?;
    let args = json!({"what": what, "mib": mib, "bytes": least_bytes.max(bytes as u64)});
    super::call_own_object(node, key, Operation::Write, "spend", args).await
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;
    use std::sync::Arc;

    use bytes::Bytes;
    use roost_sdk::runtime::{Classes, Invocation};
    use roost_sdk::{App, Caller};

    use super::*;

    #[test]
    fn a_refusal_spends_nothing_and_the_allowance_is_whole_again_after_an_hour() {
        let (app, mut rows) =
            (App::new().with_class::<Allowance>(), BTreeMap::<Bytes, Bytes>::new());
        let mut spend = |after: Duration, kib: u64| {
            let ended = app.invoke(Invocation {
                class: Allowance::NAME,
                id: "a",
                call: &Allowance::CALL.spend("files", 1, kib << 10).into(),
                caller: &Caller::Itself,
                claims: None,
                time: Timestamp(1) + after,
                version: 0,
                schema: None,
                rows: Arc::new(rows.clone()),
            });
            let Ok(done) = ended else { return false };
            rows.extend(done.changes.rows.into_iter().map(|(key, it)| (key, it.unwrap())));
            true
        };
        assert_eq!(
            [1000, 25, 24, 1].map(|kib| spend(Duration::ZERO, kib)),
            [true, false, true, false]
        );
        assert!(!spend(PERIOD - Duration::from_millis(1), 1));
        assert!(spend(PERIOD, 1024));
    }
}
