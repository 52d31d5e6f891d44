//! Says when a watch whose method has failed may run it again on the same rows.
//!
//! Nobody has asked for such a run, and it counts against its tenant's quota. So a tenant's watches
//! share one small budget, however many fail. Cheap methods have a second, so that they do not wait
//! behind those that run out of time.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use roost_types::collections::Map;
use roost_types::time::Instant;
use roost_types::token_bucket::TokenBucket;

use crate::io::ClientId;

/// Retries take at most one part in this many of the time.
const TIME_PER_RUN: u32 = 200;
/// What is earned in this time may be spent at once.
const BURST: Duration = Duration::from_secs(10);
const COSTLY_RUN: Duration = Duration::from_millis(5);
/// A run that took longer has mostly waited, as for its tenant's quota.
const LONGEST_RUN: Duration = Duration::from_millis(50);

/// A tenant, and whether the runs are costly.
type BudgetName = (String, bool);

#[derive(Default)]
pub struct WatchRetries {
    budgets: BTreeMap<BudgetName, RetryBudget>,
    /// Exactly those that wait in the budgets.
    waiting: Map<ClientId, WaitingRetry>,
}

#[derive(Default)]
struct RetryBudget {
    line: BTreeSet<(Instant, ClientId)>,
    bucket: TokenBucket,
}

struct WaitingRetry {
    budget: BudgetName,
    due: Instant,
    took: Duration,
}

impl WatchRetries {
    pub fn add(&mut self, client: ClientId, tenant: &str, due: Instant, took: Duration) {
        let budget = (tenant.to_owned(), took >= COSTLY_RUN);
        self.budgets.entry(budget.clone()).or_default().line.insert((due, client));
        self.waiting.insert(client, WaitingRetry { budget, due, took });
    }

    pub fn is_waiting(&self, client: ClientId) -> bool {
        self.waiting.contains_key(&client)
    }

    pub fn remove(&mut self, client: ClientId) {
        if let Some(WaitingRetry { budget, due, .. }) = self.waiting.remove(&client) {
            self.budgets.get_mut(&budget).expect("it has a line").line.remove(&(due, client));
        }
    }

    /// One that has recovered shows that the others may, so the next need not wait for what it spent.
    pub fn on_recovery(&mut self, tenant: &str) {
        for is_costly in [false, true] {
            if let Some(budget) = self.budgets.get_mut(&(tenant.to_owned(), is_costly)) {
                budget.bucket = TokenBucket::default();
            }
        }
    }

    /// Ends the wait of a watch whose pause is over, if its budget allows.
    pub fn next(&mut self, now: Instant) -> Option<ClientId> {
        self.budgets.retain(|_, budget| !budget.line.is_empty() || !budget.bucket.is_full(now));
        let budget = self.budgets.values_mut().find(|budget| {
            budget.bucket.debt(now) <= BURST
                && budget.line.first().is_some_and(|&(due, _)| due <= now)
        })?;
        let (_, client) = budget.line.pop_first()?;
        let took = self.waiting.remove(&client).expect("it was in line").took;
        budget.bucket.charge(now, took.min(LONGEST_RUN) * TIME_PER_RUN);
        Some(client)
    }
}
