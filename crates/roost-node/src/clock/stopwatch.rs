//! Times a handler without the time for which its thread only waited for a core.

use std::cell::RefCell;
use std::fs::File;
use std::os::unix::fs::FileExt;
use std::time::Duration;

use roost_core::time::Instant;

/// A reading costs as much as a turn. Waits since the last one are credited to the handler.
const READ_EVERY: Duration = Duration::from_millis(4);

thread_local! {
    static ACCOUNT: RefCell<Account> = RefCell::new(Account {
        file: File::open("/proc/thread-self/schedstat").ok(),
        last: None,
    });
}

/// The kernel's account of this thread. Without one, no time counts as a wait.
struct Account {
    file: Option<File>,
    last: Option<Stopwatch>,
}

/// It must be read on the thread that started it.
#[derive(Clone, Copy)]
pub struct Stopwatch {
    started: Instant,
    waited_before: Duration,
}

impl Stopwatch {
    pub fn start(now: Instant) -> Self {
        ACCOUNT.with_borrow_mut(|account| {
            let recent = account.last.filter(|last| now - last.started < READ_EVERY);
            let last = recent.unwrap_or_else(|| Self {
                started: now,
                waited_before: account.waited().unwrap_or_default(),
            });
            account.last = Some(last);
            Self { started: now, ..last }
        })
    }

    /// How long the thread has run or blocked, if that is at least `span`.
    pub fn at_least(self, span: Duration, now: Instant) -> Option<Duration> {
        let elapsed = Some(now - self.started).filter(|&it| it >= span)?;
        let waited = ACCOUNT.with_borrow(Account::waited).unwrap_or_default();
        let own = elapsed.saturating_sub(waited.saturating_sub(self.waited_before));
        (own >= span).then_some(own)
    }
}

impl Account {
    fn waited(&self) -> Option<Duration> {
        let mut text = [0; 64];
        let length = self.file.as_ref()?.read_at(&mut text, 0).ok()?;
        let nanos = str::from_utf8(&text[..length]).ok()?.split(' ').nth(1)?;
        nanos.parse().ok().map(Duration::from_nanos)
    }
}

#[cfg(test)]
mod tests {
    use std::io::Write;

    use super::*;

    #[test]
    fn a_wait_for_a_core_is_not_the_handlers_time() {
        let ms = Duration::from_millis;
        let file = tempfile::tempfile().unwrap();
        (&file).write_all(b"7 1000000 3\n").unwrap();
        ACCOUNT.set(Account { file: file.try_clone().ok(), last: None });
        let stopwatch = Stopwatch::start(Instant(0));
        assert_eq!(stopwatch.at_least(ms(10), Instant(0) + ms(45)), Some(ms(45)));

        file.write_all_at(b"8 41000000 4\n", 0).unwrap();
        assert_eq!(stopwatch.at_least(ms(10), Instant(0) + ms(45)), None);
        assert_eq!(stopwatch.at_least(ms(10), Instant(0) + ms(60)), Some(ms(20)));
    }
}
