//! Waits for a route's handler, which goes on until its time is up even if its client leaves.
//!
//! The client's own thread keeps the time, so it answers even if the handler's threads are all blocked.

use std::time::Duration;

use roost_core::request::Outcome;
use tokio::runtime::Handle;
use tokio::time::{Instant, timeout_at};

use crate::exec::tenant::{Run, Unfinished};
use crate::hub::budget::Share;
use crate::reply::Problem;

pub const ANSWERS_WITHIN: Duration = Duration::from_secs(30);
/// A handler waits this long for a thread, if others of its route keep them all busy or blocked.
const BEGINS_WITHIN: Duration = Duration::from_secs(4);

pub struct RouteRun<'a, T: Send + 'static> {
    /// With its place among the node's handlers. `None` once it has ended.
    run: Option<(Run<T>, Share)>,
    asked_at: Instant,
    /// Takes a run that nobody waits for. To drop one runs the app's code, which no client thread may.
    aside: &'a Handle,
}

impl<'a, T: Send> RouteRun<'a, T> {
    pub fn new(run: Run<T>, place: Share, aside: &'a Handle) -> Self {
        Self { run: Some((run, place)), asked_at: Instant::now(), aside }
    }

    pub async fn output(mut self) -> Result<T, Problem> {
        let (run, _) = self.run.as_mut().expect("only this ends it");
        let ended = in_time(run, self.asked_at).await;
        self.run.take_if(|_| ended.is_some());
        match ended {
            Some(Ok(output)) => Ok(output),
            Some(Err(Unfinished::NeverBegan)) => {
                Err(Problem::new(503, "unavailable", "this route's threads are all taken"))
            }
            Some(Err(Unfinished::Panicked)) | None => {
                let detail = "the edge handler did not answer in time";
                Err(Problem::new(504, "handler_timeout", detail).with_outcome(Outcome::Unknown))
            }
        }
    }
}

impl<T: Send> Drop for RouteRun<'_, T> {
    fn drop(&mut self) {
        if let Some((mut run, place)) = self.run.take() {
            let asked_at = self.asked_at;
            self.aside.spawn(async move {
                let _place = place;
                in_time(&mut run, asked_at).await;
            });
        }
    }
}

async fn in_time<T>(run: &mut Run<T>, asked_at: Instant) -> Option<Result<T, Unfinished>> {
    let output = run.output_if_begun_by(asked_at + BEGINS_WITHIN);
    timeout_at(asked_at + ANSWERS_WITHIN, output).await.ok()
}
