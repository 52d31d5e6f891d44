//! The releases that a node runs at one deploy number, and which object has which.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use roost_sdk::App;
use roost_sdk::runtime::{ClassInfo, Classes, Completion, DeployNumber, Failure, Invocation};
use roost_sdk::shape::Gaps;
use rustix::time::{ClockId, clock_gettime};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::Xxh3;

use super::Returns;
use crate::config::{Bundle, ClusterConfig, TenantApp};

/// Reading a thread's CPU time takes a system call, so only one turn in this many is timed.
const TIMED_EVERY: u32 = 8;

pub type LoadedApps = BTreeMap<Bundle, Arc<App>>;

#[derive(Default)]
pub struct Serving {
    pub deploy: DeployNumber,
    tenants: BTreeMap<String, Tenant>,
}

#[derive(Clone)]
struct Tenant {
    changed_by: DeployNumber,
    live: Arc<Running>,
    /// With its share of the objects, in percent.
    trial: Option<(Arc<Running>, u8)>,
}

/// A release, as one deploy runs it.
pub struct Running {
    pub id: String,
    pub app: Arc<App>,
    /// What it lacks of its tenant's other releases.
    pub gaps: Arc<Gaps>,
    tenant: String,
    returns: Arc<Returns>,
    turns: AtomicU64,
    errors: AtomicU64,
    timed_turns: AtomicU64,
    cpu_nanos: AtomicU64,
}

#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub struct Usage {
    pub turns: u64,
    /// Turns that threw, were stopped or passed a limit. A refusal is no error.
    pub errors: u64,
    pub timed_turns: u64,
    /// Of the timed turns.
    pub cpu: Duration,
}

impl Serving {
    /// A tenant whose app has not changed keeps its counts.
    pub fn next(&self, config: &ClusterConfig, apps: &LoadedApps, returns: &Arc<Returns>) -> Self {
        let tenant = |(name, agreed): (&String, &TenantApp)| {
            let run = |bundle: &Bundle| {
                let app = Arc::clone(&apps[bundle]);
                Arc::new(Running {
                    id: bundle.id(),
                    gaps: agreed.shapes.gaps_of(&app.description()).into(),
                    app,
                    tenant: name.clone(),
                    returns: Arc::clone(returns),
                    turns: 0.into(),
                    errors: 0.into(),
                    timed_turns: 0.into(),
                    cpu_nanos: 0.into(),
                })
            };
            let tenant = match self.tenants.get(name).filter(|it| it.changed_by == agreed.deploy) {
                Some(unchanged) => unchanged.clone(),
                None => Tenant {
                    changed_by: agreed.deploy,
                    live: run(agreed.live.as_ref()?),
                    trial: agreed.trial.as_ref().map(|it| (run(&it.bundle), it.percent)),
                },
            };
            Some((name.clone(), tenant))
        };
        let tenants = config.apps.iter().filter_map(tenant).collect();
        Self { deploy: config.latest_deploy(), tenants }
    }

    /// A class that only one of the two releases has runs in that one.
    pub fn choose(&self, tenant: &str, class: &str, id: &str) -> Option<&Arc<Running>> {
        let Tenant { live, trial, .. } = self.tenants.get(tenant)?;
        let has_class = |running: &&Arc<Running>| running.class(class).is_some();
        let live = Some(live).filter(has_class);
        let Some((trial, percent)) = trial.as_ref().filter(|it| has_class(&&it.0)) else {
            return live;
        };
        live.filter(|_| !is_in_share(&trial.id, class, id, *percent)).or(Some(trial))
    }

    pub fn live(&self, tenant: &str) -> Option<&Arc<Running>> {
        self.tenants.get(tenant).map(|it| &it.live)
    }

    /// Each with its tenant.
    pub fn all(&self) -> impl Iterator<Item = (&String, &Arc<Running>)> {
        self.tenants.iter().flat_map(|(name, Tenant { live, trial, .. })| {
            [live].into_iter().chain(trial.iter().map(|it| &it.0)).map(move |it| (name, it))
        })
    }
}

/// A larger share only adds objects, and each release is tried on other ones. Nodes of every version
/// must agree on this.
fn is_in_share(release: &str, class: &str, id: &str, percent: u8) -> bool {
    let mut hasher = Xxh3::new();
    [release, class, "/", id].iter().for_each(|part| hasher.update(part.as_bytes()));
    hasher.digest() % 100 < percent.into()
}

impl Running {
    pub fn usage(&self) -> Usage {
        Usage {
            turns: self.turns.load(Relaxed),
            errors: self.errors.load(Relaxed),
            timed_turns: self.timed_turns.load(Relaxed),
            cpu: Duration::from_nanos(self.cpu_nanos.load(Relaxed)),
        }
    }

    /// Asks for the retired members to be recorded for which writes have just waited, if any have.
    pub fn ask_for_returns(&self) {
        if let Some(returns) = self.gaps.take_returns() {
            self.returns.ask(&self.tenant, returns);
        }
    }
}

impl Classes for Running {
    fn class(&self, name: &str) -> Option<&ClassInfo> {
        self.app.class(name)
    }

    fn invoke(&self, invocation: Invocation<'_>) -> Result<Completion, Failure> {
        self.turns.fetch_add(1, Relaxed);
        let began = (fastrand::u32(..TIMED_EVERY) == 0).then(thread_cpu_time);
        let ended = self.app.invoke_lacking(&self.gaps, invocation);
        if let Some(began) = began {
            self.timed_turns.fetch_add(1, Relaxed);
            self.cpu_nanos.fetch_add((thread_cpu_time() - began).as_nanos() as u64, Relaxed);
        }
        if matches!(ended, Err(Failure::Panicked(_) | Failure::TooLarge(_))) {
            self.errors.fetch_add(1, Relaxed);
        }
        ended.inspect_err(|_| self.ask_for_returns())
    }
}

fn thread_cpu_time() -> Duration {
    clock_gettime(ClockId::ThreadCPUTime).try_into().expect("CPU time is not negative")
}

impl std::iter::Sum for Usage {
    fn sum<I: Iterator<Item = Self>>(all: I) -> Self {
        all.fold(Self::default(), |sum, it| Self {
            turns: sum.turns + it.turns,
            errors: sum.errors + it.errors,
            timed_turns: sum.timed_turns + it.timed_turns,
            cpu: sum.cpu + it.cpu,
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_larger_share_only_adds_objects_and_another_release_gets_others() {
        let share = |release, percent| {
            let ids =
                (0..10_000).filter(|id| is_in_share(release, "hall", &id.to_string(), percent));
            std::collections::BTreeSet::from_iter(ids)
        };
        let (few, many) = (share("a", 5), share("a", 50));
        assert!((400..600).contains(&few.len()) && few.is_subset(&many), "{}", few.len());
        assert!(few.intersection(&share("b", 5)).count() < 60);
    }
}
