//! The requests that a handler has begun, and not waited for. As anywhere in JavaScript, they go out
//! whether or not their promises are awaited. None of them changes the handler's result.

use std::collections::VecDeque;
use std::future::poll_fn;
use std::sync::Mutex;
use std::task::Poll;
use std::time::Duration;

use futures_util::future::join;
use futures_util::stream::FuturesUnordered;
use futures_util::{FutureExt, StreamExt};
use roost_sdk::console::{self, Level};
use tokio::task::AbortHandle;
use tokio::time::{Instant, timeout_at};

use super::operations::{Operations, Results};
use crate::program::without_secrets;
use crate::types::Data;

const FETCHES_END_WITHIN: Duration = Duration::from_secs(30);
/// Each has a socket. Past this the oldest are dropped, since they are the likeliest to have been sent.
const MAX_FETCHES: usize = 1024;

/// Those of one app.
#[derive(Default)]
pub struct Leftovers {
    /// A task for each run, with the number of its fetches. The oldest is first.
    fetching: Mutex<VecDeque<(AbortHandle, usize)>>,
}

impl Leftovers {
    /// Waits for the calls of objects, so that the route's client can read what they wrote. Each has
    /// a deadline of its own. Another server may never answer, so fetches go on in the background.
    ///
    /// But with `is_final` it waits for them too, and drops those that outlast `time_left`. Whoever
    /// hears a failure or an effect's result may free a seat, and no charge may be sent after that.
    pub async fn finish(&self, operations: Operations, is_final: bool, time_left: Duration) {
        let (fetches, calls) = operations.into_requests();
        let end = Instant::now() + time_left.min(FETCHES_END_WITHIN);
        if is_final && !fetches.is_empty() {
            join(fetch_until(end, fetches), Self::finish_calls(calls)).await;
            return;
        }
        if !fetches.is_empty() {
            self.keep_fetching(end, fetches);
        }
        Self::finish_calls(calls).await;
    }

    async fn finish_calls(calls: Vec<Results>) {
        if !calls.is_empty() {
            let line = "the route ended before its calls did, so no code that awaits them will run";
            console::log(Level::Warn, line);
        }
        let mut calls = FuturesUnordered::from_iter(calls);
        while let Some(results) = calls.next().await {
            if let Some(problem @ Data::Map(_)) = results.first() {
                let line =
                    format!("a call that nobody awaits failed: {}", serde_json::json!(problem));
                console::log(Level::Error, &without_secrets(line));
            }
        }
    }

    fn keep_fetching(&self, end: Instant, fetches: Vec<Results>) {
        let count = fetches.len();
        let task = tokio::spawn(fetch_until(end, fetches));
        let mut fetching = self.fetching.lock().expect("nothing panics while it is held");
        fetching.retain(|(task, _)| !task.is_finished());
        let mut total = count + fetching.iter().map(|(_, count)| count).sum::<usize>();
        while total > MAX_FETCHES
            && let Some((oldest, count)) = fetching.pop_front()
        {
            oldest.abort();
            total -= count;
            let line =
                format!("over {MAX_FETCHES} fetches that nobody awaits are open: dropped {count}");
            console::log(Level::Warn, &line);
        }
        fetching.push_back((task.abort_handle(), count));
    }
}

async fn fetch_until(end: Instant, fetches: Vec<Results>) {
    let mut all = FuturesUnordered::from_iter(fetches).count().map(drop);
    // A timeout polls its future first, so after a pause of the process that would send once more.
    let in_time =
        poll_fn(
            |context| {
                if Instant::now() < end { all.poll_unpin(context) } else { Poll::Ready(()) }
            },
        );
    timeout_at(end, in_time).await.ok();
}
