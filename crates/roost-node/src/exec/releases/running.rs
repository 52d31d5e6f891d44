//! One release at work: what its runs cost, and what they log.

use std::future::poll_fn;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use roost_config::{PastSpans, TenantApp};
use roost_sdk::runtime::{
    Call, Caller, Claims, ClassInfo, Classes, Completion, EffectLimits, Failure, Invocation,
};
use roost_sdk::shape::Gaps;
use roost_sdk::{App, Timestamp, console};
use serde::{Deserialize, Serialize};

use super::console::{Console, LogLine};
use super::cpu_quota::CpuQuota;
use crate::clock;

/// Reading a thread's CPU time takes a system call, so with no quota only one turn in this many is timed.
const TIMED_EVERY: u32 = 8;

tokio::task_local! {
    /// Set during each step of a release's effect or route.
    pub static RUNNING_FOR: Arc<Tenant>;
}

/// What all of a tenant's releases on this node share.
#[derive(Default)]
pub struct Tenant {
    pub name: String,
    pub cpu: CpuQuota,
    pub console: Console,
    /// Held while one of its releases loads, so that it takes one thread for that at most.
    pub loading: tokio::sync::Mutex<()>,
}

/// A release, as one deploy runs it. The default has no classes, effects or routes.
#[derive(Default)]
pub struct Running {
    pub id: String,
    pub app: Arc<App>,
    /// What it lacks of its tenant's other releases.
    pub gaps: Arc<Gaps>,
    pub tenant: Arc<Tenant>,
    past_spans: PastSpans,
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

impl Running {
    pub fn new(id: String, app: Arc<App>, agreed: &TenantApp, tenant: Arc<Tenant>) -> Self {
        let gaps = agreed.shapes.gaps_of(&app.description()).into();
        Self {
            id,
            app,
            gaps,
            tenant,
            past_spans: agreed.past_spans_with_notes(),
            ..Self::default()
        }
    }

    pub fn usage(&self) -> Usage {
        Usage {
            turns: self.turns.load(Relaxed),
            errors: self.errors.load(Relaxed),
            timed_turns: self.timed_turns.load(Relaxed),
            cpu: Duration::from_nanos(self.cpu_nanos.load(Relaxed)),
        }
    }

    /// Runs an effect or a route. If it is a release's, which is given with the name for its lines, it is
    /// charged for each step. It is never held up halfway, when it may have called another service.
    pub async fn oversee<F: Future>(release: Option<(Arc<Self>, String)>, handler: F) -> F::Output {
        let mut handler = pin!(handler);
        let Some((release, source)) = release else { return handler.await };
        poll_fn(|cx| {
            let began = release.tenant.cpu.is_set().then(clock::thread_time);
            let tenant = Arc::clone(&release.tenant);
            let step = RUNNING_FOR.sync_scope(tenant, || handler.as_mut().poll(cx));
            if let Some(began) = began {
                release.tenant.cpu.charge(clock::thread_time() - began, clock::instant());
            }
            release.keep_lines(|| source.clone());
            step
        })
        .await
    }

    /// Takes what this thread's last run has logged.
    fn keep_lines(&self, source: impl FnOnce() -> String) {
        let Some(logged) = console::take() else { return };
        let (Tenant { name, console, .. }, source, now) = (&*self.tenant, source(), clock::now());
        console.count_dropped(logged.dropped);
        for (level, text) in logged.lines {
            let (release, source) = (self.id.clone(), source.clone());
            console.add(
                name,
                LogLine { time: now.wall, level, release, source, text },
                now.instant,
            );
        }
    }
}

impl Classes for Running {
    fn effect_timeout(&self, name: &str) -> Duration {
        self.app.effect_timeout(name)
    }

    fn effect_limits(&self, name: &str) -> EffectLimits {
        self.app.effect_limits(name)
    }

    fn class(&self, name: &str) -> Option<&ClassInfo> {
        self.app.class(name)
    }

    fn longest_span_since(&self, class: &str, id: &str, written: Timestamp) -> Duration {
        self.past_spans.longest_since(class, id, written)
    }

    fn admits(&self, object: (&str, &str), call: &Call, asker: (&Caller, &Claims)) -> bool {
        self.app.admits(object, call, asker)
    }

    fn invoke(&self, invocation: Invocation<'_>) -> Result<Completion, Failure> {
        let Invocation { class, id, call, .. } = invocation;
        self.turns.fetch_add(1, Relaxed);
        let is_timed = self.tenant.cpu.is_set() || fastrand::u32(..TIMED_EVERY) == 0;
        let began = is_timed.then(clock::thread_time);
        let ended = self.app.invoke_lacking(&self.gaps, invocation);
        if let Some(cpu) = began.map(|it| clock::thread_time() - it) {
            self.timed_turns.fetch_add(1, Relaxed);
            self.cpu_nanos.fetch_add(cpu.as_nanos() as u64, Relaxed);
            self.tenant.cpu.charge(cpu, clock::instant());
        }
        self.keep_lines(|| format!("{class}/{id}.{}", call.method));
        if matches!(ended, Err(Failure::Panicked(_) | Failure::TooLarge(_))) {
            self.errors.fetch_add(1, Relaxed);
        }
        ended
    }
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
