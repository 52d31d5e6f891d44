//! Takes log lines off the threads that serve, since standard error may be a pipe that nobody reads
//! or a file on a disk that hangs.
//!
//! Lines are written whole and in order. Those that find the queue full are dropped, and counted in
//! the log once it moves again. The queue has a thread only while it has lines.

use std::io::{self, Write};
use std::thread;
use std::time::Duration;

use parking_lot::{Condvar, Mutex};

const MAX_QUEUED_BYTES: usize = 1 << 20;
/// How long the thread waits for more lines, and how long a process that ends waits for it.
const PATIENCE: Duration = Duration::from_secs(1);

static STDERR: LogQueue = LogQueue::new(|lines| io::stderr().write_all(lines));

/// Where a node's log should go. Each write to it must be whole lines.
pub fn writer() -> impl Write {
    &STDERR
}

/// Call this before the process ends, or its last lines may be lost.
pub fn flush() {
    STDERR.wait_until_written();
}

struct LogQueue {
    sink: fn(&[u8]) -> io::Result<()>,
    state: Mutex<State>,
    changed: Condvar,
}

struct State {
    lines: Vec<u8>,
    dropped: u64,
    has_thread: bool,
    /// The thread has taken lines that it has yet to write.
    is_writing: bool,
}

impl LogQueue {
    const fn new(sink: fn(&[u8]) -> io::Result<()>) -> Self {
        let state = State { lines: Vec::new(), dropped: 0, has_thread: false, is_writing: false };
        Self { sink, state: Mutex::new(state), changed: Condvar::new() }
    }

    fn push(&'static self, line: &[u8]) {
        let mut state = self.state.lock();
        if state.lines.len() >= MAX_QUEUED_BYTES {
            state.dropped += 1;
        } else {
            state.lines.extend_from_slice(line);
        }
        // If no thread can be had now, the next line asks again.
        state.has_thread = state.has_thread
            || thread::Builder::new().name("stderr".into()).spawn(|| self.drain()).is_ok();
        self.changed.notify_all();
    }

    fn drain(&self) {
        let mut state = self.state.lock();
        loop {
            self.changed.wait_while_for(&mut state, |state| state.lines.is_empty(), PATIENCE);
            if state.lines.is_empty() {
                state.has_thread = false;
                return;
            }
            let (lines, dropped) =
                (std::mem::take(&mut state.lines), std::mem::take(&mut state.dropped));
            state.is_writing = true;
            drop(state);
            // A log that nobody reads any more must not stop the node. One write for each line
            // keeps them whole in a pipe that other processes share.
            let mut lines = lines.split_inclusive(|&byte| byte == b'\n');
            let _ = lines.try_for_each(self.sink);
            if dropped > 0 {
                tracing::warn!(lines = dropped, "the log could not keep up, and has a gap");
            }
            state = self.state.lock();
            state.is_writing = false;
            self.changed.notify_all();
        }
    }

    fn wait_until_written(&self) {
        let is_busy = |state: &mut State| state.is_writing || !state.lines.is_empty();
        self.changed.wait_while_for(&mut self.state.lock(), is_busy, PATIENCE);
    }
}

impl Write for &'static LogQueue {
    fn write(&mut self, line: &[u8]) -> io::Result<usize> {
        self.push(line);
        Ok(line.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_reader_that_stalls_holds_nobody_up_and_then_gets_whole_lines_in_order() {
        static READ: Mutex<Vec<u8>> = Mutex::new(Vec::new());
        static QUEUE: LogQueue = LogQueue::new(|line| READ.lock().write_all(line));
        let stalled = READ.lock();
        (0..100_000).for_each(|number| QUEUE.push(format!("{number:99}\n").as_bytes()));
        assert!(QUEUE.state.lock().lines.len() < MAX_QUEUED_BYTES + 100);
        drop(stalled);

        while QUEUE.state.lock().has_thread {
            thread::sleep(Duration::from_millis(10));
        }
        let read = String::from_utf8(READ.lock().clone()).unwrap();
        let numbers: Vec<u32> = read.lines().map(|line| line.trim().parse().unwrap()).collect();
        assert!(numbers.is_sorted() && (10_000..30_000).contains(&numbers.len()));
    }
}
