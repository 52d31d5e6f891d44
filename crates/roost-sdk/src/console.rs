//! Carries the lines that deployed code logs to its host, which takes them after each run on the same
//! thread. So the host knows whose they are, and a run that logs nothing costs nothing.

use std::cell::RefCell;

use serde::{Deserialize, Serialize};

pub const MAX_LINE_BYTES: usize = 8 << 10;
const MAX_LINES: usize = 200;

thread_local! {
    static LOGGED: RefCell<Option<Logged>> = const { RefCell::new(None) };
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Level {
    Debug,
    Info,
    Warn,
    Error,
}

#[derive(Default)]
pub struct Logged {
    pub lines: Vec<(Level, String)>,
    pub dropped: u64,
}

/// Of too many lines it keeps the first ones and the last, which may say why the run failed.
pub fn log(level: Level, line: &str) {
    LOGGED.with_borrow_mut(|logged| {
        let Logged { lines, dropped } = logged.get_or_insert_default();
        if lines.len() == MAX_LINES {
            lines.pop();
            *dropped += 1;
        }
        lines.push((level, line[..line.floor_char_boundary(MAX_LINE_BYTES)].into()));
    });
}

pub fn take() -> Option<Logged> {
    LOGGED.take()
}
