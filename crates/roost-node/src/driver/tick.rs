//! Lets a busy driver work by the clock.

use std::task::{Context, Poll};
use std::thread;
use std::time::Duration;

use roost_core::time::Instant;

use crate::clock;

#[derive(Default)]
pub struct Tick {
    pub period: Duration,
    due: Instant,
    step: Step,
}

#[derive(Clone, Copy, Default)]
enum Step {
    #[default]
    Rest,
    Read,
    Round,
}

impl Tick {
    pub fn poll(&mut self, cx: &mut Context<'_>) -> Poll<()> {
        if self.period.is_zero() {
            return Poll::Ready(());
        }
        let now = clock::instant();
        self.step = match self.step {
            Step::Rest if now < self.due => {
                thread::sleep(self.due - now);
                Step::Read
            }
            Step::Read => Step::Round,
            Step::Rest | Step::Round => {
                (self.step, self.due) =
                    (Step::Rest, self.due.max(now - Duration::from_micros(80)) + self.period);
                return Poll::Ready(());
            }
        };
        cx.waker().wake_by_ref();
        Poll::Pending
    }
}
