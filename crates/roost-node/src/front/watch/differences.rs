//! The last few changes of one answer, as edits. Each is worked out once, for all its watchers.

use std::collections::VecDeque;

use roost_core::ids::Version;
use roost_sdk::difference;

use super::Update;

/// A smaller result is sent whole.
const LEAST_RESULT_BYTES: usize = 128;
/// So that a difference is one frame of a WebSocket.
const MOST_BYTES: usize = 15 << 10;
/// A watcher that has fallen further behind is sent the whole result.
const MOST_STEPS: usize = 64;

#[derive(Default)]
pub struct Differences {
    /// Oldest first, without a gap, and ending at the latest answer.
    steps: VecDeque<String>,
    /// Of `steps`.
    bytes: usize,
}

/// What takes a watcher from the last result that it was sent to that of `version`.
pub struct Difference {
    pub version: Version,
    /// A success body without its opening brace.
    pub rest_of_body: Vec<u8>,
}

/// Up to how many bytes edits are worth more than this update. It is `None` if they never are.
fn worth_bytes(update: &Update) -> Option<usize> {
    let bytes = update.result().ok()?.len();
    (bytes >= LEAST_RESULT_BYTES).then(|| (bytes / 2).min(MOST_BYTES))
}

pub fn step_between(old: &Update, new: &Update) -> Option<String> {
    difference::between(old.result().ok()?, new.result().ok()?, worth_bytes(new)?)
}

impl Differences {
    /// For each new answer, with the step that leads to it if there is one.
    pub fn record(&mut self, step: Option<String>, new: &Update) {
        let Some((step, room)) = step.zip(worth_bytes(new)) else { return *self = Self::default() };
        self.bytes += step.len();
        self.steps.push_back(step);
        while self.bytes > room || self.steps.len() > MOST_STEPS {
            self.bytes -= self.steps.pop_front().map_or(0, |oldest| oldest.len());
        }
    }

    /// For a watcher that has `missed` so many changes, which may be none.
    pub fn since(&self, missed: u64, latest: &Update, version: Version) -> Option<Difference> {
        worth_bytes(latest)?;
        let steps = self.steps.range(self.steps.len().checked_sub(missed as usize)?..);
        let mut rest = Vec::with_capacity(steps.clone().map(|it| it.len() + 1).sum::<usize>() + 48);
        rest.extend(br#""edits":["#);
        for (nth, step) in steps.enumerate() {
            rest.extend((nth > 0).then_some(b','));
            rest.extend(step.as_bytes());
        }
        for part in [r#"],"version":"#, itoa::Buffer::new().format(version.0), "}"] {
            rest.extend(part.as_bytes());
        }
        Some(Difference { version, rest_of_body: rest })
    }
}

impl Difference {
    /// As a server-sent event.
    pub fn event(&self) -> Vec<u8> {
        let head = format!("id: {}\nevent: difference\ndata: {{", self.version);
        [head.as_bytes(), &self.rest_of_body, b"\n\n"].concat()
    }
}
