//! The last lines that a tenant's app has logged on this node, for `roost tail`.
//!
//! An app that logs too much loses lines, and is told how many. It never waits, and costs others nothing.

use std::collections::VecDeque;
use std::time::Duration;

use parking_lot::Mutex;
use roost_core::time::{Instant, Now, Timestamp};
use roost_core::token_bucket::TokenBucket;
use roost_sdk::console::Level;
use serde::{Deserialize, Serialize};
use tokio::sync::Notify;

pub const LINES_PER_SECOND: u32 = 200;
const KEPT_LINES: usize = 2000;
const KEPT_BYTES: usize = 1 << 20;
const SECOND: Duration = Duration::from_secs(1);

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct LogLine {
    pub time: Timestamp,
    pub level: Level,
    pub release: String,
    /// Such as `cart/ann.add`, `cart/ann effect(pay)` or `GET /sales/{sale}`.
    pub source: String,
    pub text: String,
}

/// How far a reader has come on one node.
#[derive(Clone, Copy, Default, PartialEq, Serialize, Deserialize)]
pub struct Cursor {
    /// Random, since the counts start again with each process.
    process: u32,
    lines: u64,
    dropped: u64,
}

#[derive(Serialize, Deserialize)]
pub struct LogQuery {
    /// `None` asks for the lines of the last `since`, and is answered at once.
    pub after: Option<Cursor>,
    pub since: Duration,
}

#[derive(Serialize, Deserialize)]
pub struct LogPage {
    pub lines: Vec<LogLine>,
    /// Lines after the cursor that passed the rate, or are no longer kept.
    pub missed: u64,
    pub next: Cursor,
}

pub struct Console {
    state: Mutex<State>,
    has_more: Notify,
}

#[derive(Default)]
struct State {
    lines: VecDeque<LogLine>,
    bytes: usize,
    end: Cursor,
    rate: TokenBucket,
    next_warning: Instant,
}

impl Default for Console {
    fn default() -> Self {
        let end = Cursor { process: fastrand::u32(..), ..Cursor::default() };
        Self { state: State { end, ..State::default() }.into(), has_more: Notify::new() }
    }
}

impl Console {
    /// It goes to the node's log too.
    pub fn add(&self, tenant: &str, line: LogLine, now: Instant) {
        let mut state = self.state.lock();
        // Failures may overdraw the rate, so that chatter does not hide them.
        let burst = if line.level == Level::Error { 2 * SECOND } else { SECOND };
        if !state.rate.spend(now, SECOND / LINES_PER_SECOND, burst) {
            state.end.dropped += 1;
            if now >= state.next_warning {
                state.next_warning = now + 10 * SECOND;
                tracing::warn!(tenant, "an app logs too much, so some of its lines are dropped");
            }
            return;
        }
        line.log(tenant);
        state.bytes += line.text.len();
        state.end.lines += 1;
        state.lines.push_back(line);
        while state.lines.len() > KEPT_LINES || state.bytes > KEPT_BYTES {
            state.bytes -= state.lines.pop_front().map_or(0, |it| it.text.len());
        }
        drop(state);
        self.has_more.notify_waiters();
    }

    pub fn count_dropped(&self, lines: u64) {
        self.state.lock().end.dropped += lines;
    }

    pub async fn until_past(&self, cursor: Cursor) {
        let has_more = self.has_more.notified();
        if self.state.lock().end == cursor {
            has_more.await;
        }
    }

    pub fn read(&self, query: &LogQuery, now: Now) -> LogPage {
        let State { lines, end, .. } = &*self.state.lock();
        let Some(after) = query.after else {
            let recent = lines.iter().filter(|it| now.wall.since(it.time) < query.since);
            return LogPage { lines: recent.cloned().collect(), missed: 0, next: *end };
        };
        let after = if after.process == end.process { after } else { Cursor::default() };
        let new = end.lines.saturating_sub(after.lines);
        let kept = new.min(lines.len() as u64);
        LogPage {
            lines: lines.range(lines.len() - kept as usize..).cloned().collect(),
            missed: new - kept + end.dropped.saturating_sub(after.dropped),
            next: *end,
        }
    }
}

impl LogLine {
    /// As fields the texts are quoted, so they cannot pass for lines of the node's own.
    fn log(&self, tenant: &str) {
        let Self { level, source, text: line, .. } = self;
        match level {
            Level::Debug => tracing::debug!(tenant, source, line, "console"),
            Level::Info => tracing::info!(tenant, source, line, "console"),
            Level::Warn => tracing::warn!(tenant, source, line, "console"),
            Level::Error => tracing::error!(tenant, source, line, "console"),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::clock;

    #[test]
    fn a_flood_is_bounded_and_its_reader_is_told_what_it_has_missed() {
        let console = Console::default();
        let read = |after| console.read(&LogQuery { after, since: SECOND }, clock::now());
        let start = read(None).next;
        for millis in 0..20_000 {
            let (time, release, source) = Default::default();
            let line =
                LogLine { time, level: Level::Debug, release, source, text: "x".repeat(1024) };
            console.add("acme", line, Instant(0) + Duration::from_millis(millis));
        }
        let LogPage { lines, missed, next } = read(Some(start));
        assert_eq!((lines.len(), missed), (1024, 20_000 - 1024));
        assert!(read(Some(next)).lines.is_empty());
    }
}
