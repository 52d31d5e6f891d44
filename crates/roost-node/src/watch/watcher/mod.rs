//! One client's place at a feed: what it has been shown, and so what is news to it.

use std::future::poll_fn;
use std::sync::Arc;
use std::task::{Context, Poll, Waker};

use roost_core::ids::Version;
use roost_core::io::Watch;
use roost_core::watch::WatchInput;
use tokio::time::Instant;

use super::attending::attend;
use super::beats::{Beat, REPORT_EVERY};
use super::differences::Difference;
use super::fan_out::Seat;
use super::feed::{Feed, Status};
use super::gateway::Gateway;
use super::listening::listen;
use super::{Source, Update, Watches};

pub enum News {
    Update(Arc<Update>),
    /// Only for a watcher that has asked, and never as its first news.
    Difference(Difference),
    /// This node cannot prove the last answer current, or has no room for a new one. It goes on trying.
    Stalled,
    /// The stall is over, and the watcher has missed nothing.
    Current,
}

pub struct Watcher {
    feed: Arc<Feed>,
    seat: Seat,
    view: View,
    /// It sends no update before this.
    beat: Beat,
    /// Its next report, and the waker that is parked for that.
    report: Option<(Beat, Waker)>,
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
    ) -> Self {
        let fill = |feed| drop(tokio::spawn(listen(node.clone(), feed)));
        Self::at(watches.join(Source::Topic, topic, fill), connection)
    }

    pub fn attending(
        watches: &Arc<Watches>,
        node: &impl Gateway,
        connection: u64,
        join: Watch,
    ) -> Self {
        let fill = |feed| drop(tokio::spawn(attend(node.clone(), feed)));
        Self::at(watches.join(Source::Visit, join, fill), connection)
    }

    fn at((feed, number): (Arc<Feed>, u64), connection: u64) -> Self {
        feed.status.lock().watchers += 1;
        let view = View { is_eager: true, ..View::default() };
        Self {
            feed,
            seat: Seat::new(connection, number),
            view,
            beat: Beat::default(),
            report: None,
        }
    }

    pub fn watch(&self) -> &Watch {
        &self.feed.watch
    }

    /// The latest update, once that is another answer. Or word that a stall has begun or ended.
    pub fn next(&mut self) -> impl Future<Output = News> {
        poll_fn(move |cx| self.poll_next(cx))
    }

    /// As [`Self::next`], with a [`Self::report`] in every [`REPORT_EVERY`].
    pub fn poll_with_reports(&mut self, cx: &Context<'_>) -> Poll<News> {
        let passed = self.report.as_ref().filter(|(beat, _)| self.has_passed(*beat));
        if passed.is_some() {
            self.report = None;
            if let Some(news) = self.report() {
                return Poll::Ready(news);
            }
        }
        if self.report.as_ref().is_none_or(|(_, parked)| !parked.will_wake(cx.waker())) {
            let next = || Beat::next(Instant::now(), self.seat.connection(), REPORT_EVERY);
            let beat = self.report.as_ref().map_or_else(next, |(beat, _)| *beat);
            self.park_until(beat, cx.waker());
            self.report = Some((beat, cx.waker().clone()));
        }
        self.poll_next(cx)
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
        let status = &mut *self.feed.status.lock();
        let news = self.view.take_news(&self.feed, status, true)?;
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

    /// That waits for no beat, since a pong would pass it.
    fn has_untold_stall(&self) -> bool {
        let status = &mut *self.feed.status.lock();
        self.feed.check_recency(status);
        status.is_stalled() && self.view.stalls_told < status.stalls
    }

    fn poll_next(&mut self, cx: &Context<'_>) -> Poll<News> {
        if !self.has_passed(self.beat) && !self.has_untold_stall() {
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
        feed.check_recency(status);
        if status.is_stalled() {
            (std::mem::replace(&mut self.stalls_told, status.stalls) < status.stalls)
                .then_some(())?;
            (self.is_stalled, self.is_eager) = (true, true);
            return Some(News::Stalled);
        }
        let (version, changes) = (feed.version(status), status.changes);
        let latest = status.latest.as_mut()?;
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
