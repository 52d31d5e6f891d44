//! A line on standard error that says how far a command has come.

use std::io::IsTerminal;
use std::time::{Duration, Instant};

const BAR_WIDTH: u64 = 20;

pub struct Progress {
    verb: &'static str,
    total: Option<u64>,
    done: u64,
    began: Instant,
    shown: Instant,
    is_live: bool,
}

impl Progress {
    pub fn new(verb: &'static str, total: Option<u64>) -> Self {
        let (now, is_live) = (Instant::now(), std::io::stderr().is_terminal());
        Self { verb, total, done: 0, began: now, shown: now, is_live }
    }

    pub fn count_one(&mut self) {
        self.done += 1;
        if self.shown.elapsed() < Duration::from_millis(if self.is_live { 200 } else { 5000 }) {
            return;
        }
        self.shown = Instant::now();
        let of_total = self.total.map(|total| format!(" of {total}")).unwrap_or_default();
        let rate = self.done as f64 / self.began.elapsed().as_secs_f64();
        let end = if self.is_live { "\x1b[K\r" } else { "\n" };
        let bar = self.total.filter(|_| self.is_live).map(|total| {
            let filled = (BAR_WIDTH * self.done / total.max(1)).min(BAR_WIDTH) as usize;
            format!("[{:<width$}] ", "#".repeat(filled), width = BAR_WIDTH as usize)
        });
        eprint!("{}", bar.unwrap_or_default());
        eprint!("{} {}{of_total} objects, {rate:.0} a second{end}", self.verb, self.done);
    }

    pub fn finish(self, summary: &str) {
        let clear = if self.is_live { "\x1b[K" } else { "" };
        eprintln!("{clear}{summary} in {:.1} s.", self.began.elapsed().as_secs_f64());
    }
}
