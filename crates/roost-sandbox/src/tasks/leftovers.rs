//! The requests that a handler has begun, and not waited for. As anywhere in JavaScript, they go out
//! whether or not their promises are awaited. None of them changes the handler's result.

use std::collections::VecDeque;
use std::sync::Mutex;
use std::time::Duration;

use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use roost_sdk::console::{self, Level};
use tokio::task::AbortHandle;
use tokio::time::timeout;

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
    pub async fn finish(&self, operations: Operations) {
        let (fetches, calls) = operations.into_requests();
        if !fetches.is_empty() {
            self.keep_fetching(fetches);
        }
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

    fn keep_fetching(&self, fetches: Vec<Results>) {
        let count = fetches.len();
        let all = FuturesUnordered::from_iter(fetches).count();
        let task = tokio::spawn(timeout(FETCHES_END_WITHIN, all));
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
