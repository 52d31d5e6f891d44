//! What a watch's task leaves for its user: the newest answer, and whether the watch is current.

use std::sync::{Arc, Mutex};

use roost_sdk::unordered;
use serde::Deserialize;
use serde_json::value::RawValue;
use tokio::sync::{Notify, watch};
use tokio::time::Instant;
use xxhash_rust::xxh3::xxh3_64;

use super::{StatusReceiver, WatchStatus};
use crate::Error;
use crate::call::RawReply;
use crate::moment::Moment;
use crate::transport::proof::PROOF_LASTS;

/// A result, or the method's refusal or failure at some version.
pub(super) type Answer = Result<RawReply, Error>;

#[derive(Default)]
pub(super) struct Mailbox {
    contents: Mutex<Contents>,
    filled: Notify,
    overtaken: Notify,
    status: watch::Sender<WatchStatus>,
}

#[derive(Default)]
struct Contents {
    newest: Option<(u64, Answer)>,
    /// Of all that have come, so that versions never fall.
    highest: Option<u64>,
    /// Of the answer at `highest`.
    digest: Option<u64>,
    /// Of those that feeds have brought. A feed that is behind an earlier one is not current.
    highest_fed: Option<u64>,
    /// Why no gateway could be used for a whole patience. It is moot once one can.
    outage: Option<Error>,
    feed: WatchStatus,
    /// The latest proof from the feed's connection, unless that came late.
    proof: Option<Moment>,
    /// Since when the session has overtaken every answer.
    behind_since: Option<Instant>,
    is_long_behind: bool,
    /// A follower has long been without a page that lies before the answer.
    lacks_page: bool,
    losses: u64,
    /// Of the answer at `highest`.
    is_error: bool,
    stalls_on_errors: bool,
}

impl Contents {
    fn put(&mut self, version: u64, answer: Answer, digest: Option<u64>) {
        (self.highest, self.digest, self.is_error) = (Some(version), digest, answer.is_err());
        self.newest = Some((version, answer));
    }

    fn is_proved(&self) -> bool {
        self.proof.is_some_and(|proof| proof.age() < PROOF_LASTS)
    }

    fn status(&self) -> WatchStatus {
        let is_unproved = self.feed == WatchStatus::Current && !self.is_proved();
        let is_turned_away = self.is_error && self.stalls_on_errors;
        if is_unproved || is_turned_away || self.is_long_behind || self.lacks_page {
            WatchStatus::Stalled
        } else {
            self.feed
        }
    }
}

/// The same however the answer has travelled.
fn digest_of(answer: &Answer) -> Option<u64> {
    #[derive(Deserialize)]
    struct Body<'a> {
        #[serde(borrow)]
        result: &'a RawValue,
    }

    Some(match answer {
        Ok(reply) => unordered::digest(
            serde_json::from_slice::<Body>(&reply.body).ok()?.result.get().as_bytes(),
        ),
        Err(error) => {
            error.problem().map(|it| xxh3_64([&*it.code, &it.detail].join("\n").as_bytes()))?
        }
    })
}

impl Mailbox {
    /// The newest answer if `show` accepts its version, or else word of an outage.
    pub fn take(&self, show: impl FnOnce(u64) -> bool) -> Option<Answer> {
        self.change(|contents| {
            if let Some((version, answer)) = contents.newest.take() {
                if show(version) {
                    (contents.behind_since, contents.is_long_behind) = (None, false);
                    return Some(answer);
                }
                contents.behind_since.get_or_insert_with(Instant::now);
                self.overtaken.notify_one();
            }
            contents.outage.take().map(Err)
        })
    }

    /// Ends once there may be something to take.
    pub async fn filled(&self) {
        self.filled.notified().await;
    }

    /// For a visitor or a listener, who has what they came for only while the answer is no error.
    pub fn stall_on_errors(&self) {
        self.change(|contents| contents.stalls_on_errors = true);
    }

    /// After a deploy, a feed may bring another answer for the same version. If one connection
    /// `repeats` a version, its node knows that the answer differs, if only in its order.
    pub fn on_fed(&self, version: u64, answer: Answer, repeats: bool) {
        let digest = digest_of(&answer);
        self.fill(|contents| {
            if contents.highest < Some(version)
                || contents.highest == Some(version) && (repeats || contents.digest != digest)
            {
                contents.put(version, answer, digest);
            }
            if contents.highest_fed <= Some(version) {
                contents.highest_fed = Some(version);
                (contents.feed, contents.outage) = (WatchStatus::Current, None);
            }
        });
    }

    pub fn on_read(&self, version: u64, answer: Answer) {
        let digest = digest_of(&answer);
        self.fill(|contents| {
            // The session may have dropped this very version, not knowing that it was the newest.
            let was_dropped = contents.highest == Some(version) && contents.behind_since.is_some();
            if contents.highest < Some(version) || was_dropped {
                contents.put(version, answer, digest);
            }
        });
    }

    pub fn on_outage(&self, error: Error) {
        self.fill(|it| (it.feed, it.outage) = (WatchStatus::Stalled, Some(error)));
    }

    pub fn on_feed_lost(&self) {
        self.change(|contents| {
            (contents.feed, contents.proof) = (WatchStatus::Stalled, None);
            contents.losses += 1;
        });
    }

    pub fn on_stopped(&self) {
        self.change(|it| (it.feed, it.outage) = (WatchStatus::Stalled, None));
    }

    pub fn is_proved(&self) -> bool {
        self.change(|contents| contents.is_proved())
    }

    pub fn set_proof(&self, proof: Option<Moment>) {
        self.change(|contents| contents.proof = proof);
    }

    /// Ends once an answer has been dropped for being behind the session.
    pub async fn overtaken(&self) {
        self.overtaken.notified().await;
    }

    /// Since when the session has overtaken every answer, unless another waits to be taken.
    pub fn behind_since(&self) -> Option<Instant> {
        self.change(|contents| contents.behind_since.filter(|_| contents.newest.is_none()))
    }

    pub fn on_long_behind(&self, since: Instant) {
        self.change(|contents| contents.is_long_behind |= contents.behind_since == Some(since));
    }

    pub fn set_lacks_page(&self, lacks_page: bool) {
        self.change(|contents| contents.lacks_page = lacks_page);
    }

    pub fn status(self: &Arc<Self>) -> StatusReceiver {
        self.publish_status();
        StatusReceiver { mailbox: Arc::downgrade(self), published: self.status.subscribe() }
    }

    /// The status also changes as a proof ages, which nothing else would publish.
    pub fn publish_status(&self) {
        self.change(|_| ());
    }

    pub fn losses(&self) -> u64 {
        self.change(|contents| contents.losses)
    }

    fn fill(&self, change: impl FnOnce(&mut Contents)) {
        self.change(change);
        self.filled.notify_one();
    }

    /// Keeps the status in step.
    fn change<T>(&self, change: impl FnOnce(&mut Contents) -> T) -> T {
        let contents = &mut *self.contents.lock().expect("nothing panics under this lock");
        let (changed, status) = (change(contents), contents.status());
        self.status.send_if_modified(|published| std::mem::replace(published, status) != status);
        changed
    }
}
