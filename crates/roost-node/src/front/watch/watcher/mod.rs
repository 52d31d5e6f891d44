//! One client's place at a feed: what it has been shown, and so what is news to it.

use std::future::poll_fn;
use std::sync::Arc;
use std::task::{Context, Poll, Waker};
use std::time::Duration;

use roost_core::ids::Version;
use roost_core::io::Watch;
use roost_core::watch::WatchInput;
use roost_sdk::runtime::DeployNumber;
use tokio::time::Instant;

use super::attending::attend;
use super::beats::{Beat, REPORT_EVERY};
use super::differences::Difference;
use super::fan_out::Seat;
use super::feed::{Feed, Status};
use super::gateway::Gateway;
use super::listening::listen;
use super::{Source, Update, Watches};
use crate::clock;

/// A watcher looks at its feed within this long after the proof has ended. It divides [`REPORT_EVERY`].
const LOOK_WITHIN: Duration = Duration::from_millis(300);
/// A copy's proof grows without a word to anybody, so a stalled watcher looks again after this long.
const LOOK_AGAIN_AFTER: Duration = Duration::from_millis(700);

pub enum News {
    Update(Arc<Update>),
    /// Only for a watcher that has asked, and never as its first news.
    Difference(Difference),
    /// This node cannot prove the last answer current, or has no room for a new one. It goes on trying.
    Stalled,
    /// The stall is over, and the watcher has missed nothing.
    Current,
}

/// What a watcher found at its feed. Once its client has that, it lacks nothing that the feed had.
pub struct Look {
    pub news: Option<News>,
    /// It is the one that comes in every [`REPORT_EVERY`], with or without news.
    pub is_report: bool,
}

pub struct Watcher {
    feed: Arc<Feed>,
    seat: Seat,
    view: View,
    /// It sends no update before this.
    beat: Beat,
    next_report: Beat,
    /// When it will be woken though its feed is silent, and the waker that is parked for that.
    alarm: Option<(Beat, Waker)>,
}

#[derive(Default)]
struct View {
    /// Only versions above this are news.
    seen: Option<Version>,
    shown: Option<Shown>,
    /// It has been shown nothing since it began or stalled, so the same answer is news to it too.
    is_eager: bool,
    takes_differences: bool,
    stalls_told: u64,
    /// The last news was of a stall.
    is_stalled: bool,
}

/// Of the last update that a watcher was given.
#[derive(Clone, Copy)]
struct Shown {
    changes: u64,
    digest: u64,
}

impl Watcher {
    /// `connection` is the number of its client's.
    pub fn new(watches: &Arc<Watches>, connection: u64, watch: Watch) -> Self {
        let fill = |feed: Arc<Feed>| {
            watches.mailbox.push(WatchInput::Watch(feed.id, Watch::clone(&feed.watch)));
        };
        Self::at(watches.join(Source::Core, watch, fill), connection)
    }

    pub fn listening(
        watches: &Arc<Watches>,
        node: &impl Gateway,
        connection: u64,
        topic: Watch,
        since: DeployNumber,
    ) -> Self {
        let fill = |feed| drop(tokio::spawn(listen(node.clone(), feed, since)));
        Self::at(watches.join(Source::Topic(since), topic, fill), connection)
    }

    pub fn attending(
        watches: &Arc<Watches>,
        node: &impl Gateway,
        connection: u64,
        join: Watch,
        claims: Option<roost_sdk::Claims>,
    ) -> Self {
        let digest =
            claims.as_ref().map_or(0, |it| xxhash_rust::xxh3::xxh3_64(it.json().as_bytes()));
        let fill = |feed| drop(tokio::spawn(attend(node.clone(), feed, claims)));
        Self::at(watches.join(Source::Visit(digest), join, fill), connection)
    }

    fn at((feed, number): (Arc<Feed>, u64), connection: u64) -> Self {
        feed.status.lock().watchers += 1;
        let view = View { is_eager: true, ..View::default() };
        Self {
            feed,
            seat: Seat::new(connection, number),
            view,
            beat: Beat::default(),
            next_report: Beat::next(Instant::now(), connection, REPORT_EVERY),
            alarm: None,
        }
    }

    pub fn watch(&self) -> &Watch {
        &self.feed.watch
    }

    /// As [`Self::next`], for a watcher that has just come.
    pub async fn first(&mut self) -> News {
        if self.feed.source != Source::Core {
            self.feed.newcomers.arrive_and_wait().await;
        }
        self.next().await
    }

    /// The latest update, once that is another answer. Or word that a stall has begun or ended.
    pub fn next(&mut self) -> impl Future<Output = News> {
        poll_fn(move |cx| self.poll_next(cx))
    }

    /// As [`Self::next`], with a [`Self::report`] in every [`REPORT_EVERY`].
    pub fn poll_look(&mut self, cx: &Context<'_>) -> Poll<Look> {
        if self.has_passed(self.next_report) {
            self.next_report = self.next_report.repeated_after(Instant::now(), REPORT_EVERY);
            return Poll::Ready(Look { news: self.report(), is_report: true });
        }
        let news = self.poll_next(cx);
        if news.is_pending() {
            self.set_alarm(cx.waker());
        }
        news.map(|news| Look { news: Some(news), is_report: false })
    }

    /// Counts its reports from now, and not by its connection's beat.
    pub fn report_from_now(&mut self) {
        self.next_report = Beat::at(Instant::now() + REPORT_EVERY);
    }

    /// For its next report, or for the end of the proof if that is sooner.
    fn set_alarm(&mut self, waker: &Waker) {
        let is_set =
            |(at, parked): &(Beat, Waker)| !self.has_passed(*at) && parked.will_wake(waker);
        if self.alarm.as_ref().is_some_and(is_set) {
            return;
        }
        let ends = self.feed.proof_ends(&self.feed.status.lock()).filter(|_| !self.is_stalled());
        let wait = ends.map_or(LOOK_AGAIN_AFTER, |end| end - clock::instant());
        let look = Beat::next(Instant::now() + wait, self.seat.connection(), LOOK_WITHIN);
        let beat = look.min(self.next_report);
        self.park_until(beat, waker);
        self.alarm = Some((beat, waker.clone()));
    }

    fn has_passed(&self, beat: Beat) -> bool {
        self.feed.watches.beats[self.seat.thread].has_passed(beat)
    }

    fn park_until(&self, beat: Beat, waker: &Waker) {
        let Watches { threads, fan_out, beats, .. } = &*self.feed.watches;
        beats[self.seat.thread].park(
            (threads, fan_out.slice_of(&self.seat)),
            beat,
            &self.seat,
            waker,
        );
    }

    /// What [`Self::next`] has ready, or else the same answer if it has reached a later version.
    pub fn report(&mut self) -> Option<News> {
        self.take_news(true)
    }

    /// What [`Self::next`] would give, without waiting to be woken or for a beat.
    pub fn catch_up(&mut self) -> Option<News> {
        self.take_news(self.view.is_eager)
    }

    fn take_news(&mut self, wants_version: bool) -> Option<News> {
        let status = &mut *self.feed.status.lock();
        let news = self.view.take_news(&self.feed, status, wants_version)?;
        self.beat = Beat::for_audience(self.seat.connection(), status.watchers);
        Some(news)
    }

    /// Forgets what it has been shown. Its next update is the first with a version above `seen`.
    pub fn start_after(&mut self, seen: Option<Version>) {
        self.beat = Beat::default();
        self.view = View { seen, shown: None, is_eager: true, ..self.view };
    }

    pub fn ask_for_differences(&mut self) {
        self.view.takes_differences = true;
        self.feed.status.lock().differences.get_or_insert_default();
    }

    /// For a watcher that has given up waiting for its first answer.
    pub fn assume_stalled(&mut self) {
        self.view.is_stalled = true;
    }

    pub fn is_stalled(&self) -> bool {
        self.view.is_stalled
    }

    pub fn lacks_room(&self) -> bool {
        self.feed.status.lock().lacks_room
    }

    fn poll_next(&mut self, cx: &Context<'_>) -> Poll<News> {
        if !self.has_passed(self.beat) {
            self.park_until(self.beat, cx.waker());
            return Poll::Pending;
        }
        let Self { feed, seat, view, beat, .. } = self;
        let (status, progress) = (&mut *feed.status.lock(), feed.progress.version());
        if let Some(news) = view.take_news(feed, status, view.is_eager) {
            *beat = Beat::for_audience(seat.connection(), status.watchers);
            return Poll::Ready(news);
        }
        status.parked.insert(seat, cx.waker());
        if view.is_eager && status.latest.is_some() && !status.is_stalled() {
            feed.progress.park(seat, cx.waker(), progress);
        }
        Poll::Pending
    }
}

impl View {
    fn take_news(&mut self, feed: &Feed, status: &mut Status, wants_version: bool) -> Option<News> {
        feed.check_proof(status);
        if status.is_stalled() {
            (std::mem::replace(&mut self.stalls_told, status.stalls) < status.stalls)
                .then_some(())?;
            (self.is_stalled, self.is_eager) = (true, true);
            return Some(News::Stalled);
        }
        let (version, changes) = (feed.version(status), status.changes);
        let latest = status.latest.as_mut().filter(|_| status.is_proved.is_some())?;
        let digest = latest.update.digest;
        let is_news = match self.shown {
            // Only another build answers otherwise at the same version.
            Some(shown) if Some(version) == self.seen => shown.digest != digest,
            shown if wants_version || shown.is_none_or(|it| it.changes != changes) => {
                Some(version) > self.seen
            }
            _ => false,
        };
        let was_stalled = std::mem::take(&mut self.is_stalled);
        if !is_news {
            return was_stalled.then_some(News::Current);
        }
        let before = self.shown.replace(Shown { changes, digest });
        (self.seen, self.is_eager) = (Some(version), false);
        let difference = before.filter(|_| self.takes_differences).and_then(|before| {
            status.differences.as_ref()?.since(changes - before.changes, &latest.update, version)
        });
        Some(match difference {
            Some(difference) => News::Difference(difference),
            None => News::Update(feed.watches.memory.restate(latest, version)),
        })
    }
}

impl Drop for Watcher {
    fn drop(&mut self) {
        let mut status = self.feed.status.lock();
        status.watchers -= 1;
        status.parked.remove(&self.seat);
        drop(status);
        self.feed.progress.unpark(&self.seat);
        self.feed.watches.leave(&self.feed);
    }
}

#[cfg(test)]
mod tests;
