//! One watch: what it was last sent, and how it gets its next answer.

use std::time::Duration;

use roost_api::runtime::{Classes, DeployNumber, Failure, Release};
use roost_types::Code;
use roost_types::ids::Version;
use roost_types::request::{Answer, ProcessId};
use roost_types::time::{Instant, backoff};
use xxhash_rust::xxh3::xxh3_64;

use super::WatchOutput;
use super::currency::Currency;
use super::reads::ReadSet;
use super::retries::WatchRetries;
use crate::io::{ClientId, ServedCopy, Watch};

/// A method that has failed runs again after a pause, which doubles between these.
const FIRST_RETRY_AFTER: Duration = Duration::from_millis(100);
const LAST_RETRY_AFTER: Duration = Duration::from_secs(3);

pub struct Watcher {
    pub client: ClientId,
    pub watch: Watch,
    /// The method's name and its class's schema, if this build has the method.
    pub local: Option<(&'static str, u32)>,
    pub release: Option<Release>,
    /// A run on rows of an earlier schema gave no answer, so only their owner can migrate them.
    pub needs_own_schema: bool,
    pub sent: Option<SentAnswer>,
    /// Not kept up while it is settled.
    pub currency: Currency,
    /// The end that the driver was last told, and whether it had passed.
    reported: Option<(Instant, bool)>,
    pub state: WatchState,
    /// As of when it last settled. The next run most likely reads the same.
    pub reads: ReadSet,
    /// Its poll waits or is in flight.
    pub is_polling: bool,
    /// Of its last poll.
    pub has_failed: bool,
    /// How often its handler has failed in a row. That may be due to a limit on time or memory, so it
    /// says nothing of the next run on the same rows.
    failures: u32,
    /// How long its method last ran.
    pub took: Duration,
}

#[derive(Clone, Copy)]
pub struct SentAnswer {
    /// The latest at which the answer is known to hold, unless the watch is settled.
    pub version: Version,
    digest: u64,
    pub source: AnswerSource,
}

#[derive(Clone, Copy, PartialEq)]
pub enum AnswerSource {
    ThisNode,
    /// With `None` the owner did not name its process, as under wire version 5.
    Owner(Option<ProcessId>),
}

pub enum WatchState {
    Idle,
    /// Changes that come meanwhile are merged.
    InLine,
    Running,
    /// Its answer holds at the copy's version, and will until something that it read changes. So the
    /// copy's proof is its own, and nothing visits it.
    Settled,
}

impl Watcher {
    pub fn new(now: Instant, classes: &dyn Classes, client: ClientId, watch: Watch) -> Self {
        let mut watcher = Self {
            client,
            watch,
            local: None,
            release: None,
            needs_own_schema: false,
            sent: None,
            currency: Currency::new(now),
            reported: None,
            state: WatchState::Idle,
            reads: ReadSet::default(),
            is_polling: false,
            has_failed: false,
            failures: 0,
            took: Duration::ZERO,
        };
        watcher.find_method(classes);
        watcher
    }

    pub fn find_method(&mut self, classes: &dyn Classes) {
        let code = Code::of(classes, &self.watch.object);
        self.local = code.class().and_then(|class| {
            let method = class.method(&self.watch.call.method).filter(|method| method.read_only)?;
            Some((method.name, class.schema))
        });
        self.release = code.release;
    }

    pub fn deploy(&self) -> DeployNumber {
        self.release.as_ref().map_or(DeployNumber::NONE, |it| it.deploy)
    }

    /// During an upgrade only the owner may know the rows' schema. And a first answer passes for
    /// fresh, so it needs a proof that still holds.
    pub fn may_use(&self, now: Instant, copy: &ServedCopy) -> bool {
        let can_read = |schema| match copy.schema {
            Some(stored) if self.needs_own_schema => stored == schema,
            stored => stored <= Some(schema),
        };
        self.local.is_some_and(|(_, schema)| can_read(schema))
            && (self.sent.is_some() || now < copy.proof.fresh_until())
    }

    pub fn has(&self, version: Version) -> bool {
        self.sent.is_some_and(|sent| sent.version >= version)
    }

    pub fn is_past(&self, version: Version) -> bool {
        self.sent.is_some_and(|sent| sent.version > version)
    }

    /// Whether its answer stands for as long as `process` reports no newer version.
    pub fn is_vouched_for_by(&self, process: Option<ProcessId>) -> bool {
        self.sent.is_none_or(|sent| match sent.source {
            AnswerSource::ThisNode => true,
            AnswerSource::Owner(answered) => process.is_some() && answered == process,
        })
    }

    pub fn shows_failure(&self) -> bool {
        self.failures > 0
    }

    pub fn is_retry_due(&self, retries: &WatchRetries) -> bool {
        self.shows_failure() && !retries.is_waiting(self.client)
    }

    /// Returns whether the answer was news: of a later version, or another for the same one.
    pub fn send(
        &mut self,
        now: Instant,
        out: &mut Vec<WatchOutput>,
        retries: &mut WatchRetries,
        answer: Answer,
        source: AnswerSource,
    ) -> bool {
        if self.is_past(answer.version) {
            return false;
        }
        self.plan_retry(now, retries, &answer);
        let digest = match &answer.result {
            // Only compiled-in code has hash maps, whose order means nothing.
            Ok(json) if self.release.is_some() => xxh3_64(json),
            _ => answer.digest(),
        };
        let version = answer.version;
        let before = self.sent.replace(SentAnswer { version, digest, source });
        let is_news = before.is_none_or(|it| (it.version, it.digest) != (version, digest));
        if is_news {
            out.push(WatchOutput::Update(self.client, answer));
        }
        is_news
    }

    fn plan_retry(&mut self, now: Instant, retries: &mut WatchRetries, answer: &Answer) {
        let (client, tenant) = (self.client, self.watch.object.tenant());
        let has_failed = matches!(answer.result, Err(Failure::Panicked(_)));
        // A failure at a newer version keeps its place in line.
        if has_failed && !retries.is_waiting(client) {
            let pause = backoff(FIRST_RETRY_AFTER, self.failures, LAST_RETRY_AFTER);
            retries.add(client, tenant, now + pause, self.took);
            self.failures = self.failures.saturating_add(1);
        } else if !has_failed && self.shows_failure() {
            if self.is_retry_due(retries) {
                retries.on_recovery(tenant);
            }
            retries.remove(client);
            self.failures = 0;
        }
    }

    /// A first answer is not late for being of a newer version than none.
    pub fn fall_behind(&mut self, now: Instant) {
        if self.sent.is_some() {
            self.currency.doubt(now);
        }
    }

    pub fn report(&mut self, now: Instant, out: &mut Vec<WatchOutput>) {
        let (until, is_stalled) = (self.currency.current_until(), self.currency.is_stalled(now));
        let is_known = is_stalled || self.sent.is_some();
        if is_known && self.reported.replace((until, is_stalled)) != Some((until, is_stalled)) {
            out.push(WatchOutput::CurrentUntil(self.client, until));
        }
    }
}
