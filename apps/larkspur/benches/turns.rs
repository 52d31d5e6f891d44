//! What a turn costs in the SDK alone, from JSON arguments to changes, over rows in memory.
//! Run it with `cargo bench -p larkspur`.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use larkspur::chat::Chat;
use larkspur::queue::Queue;
use larkspur::seatmap::SeatMap;
use roost_sdk::runtime::{Call, Classes, Invocation};
use roost_sdk::{App, Caller, Class, Timestamp};

const TURNS: u64 = 200_000;

struct Object<'a> {
    app: &'a App,
    rows: Arc<BTreeMap<Bytes, Bytes>>,
}

impl Object<'_> {
    /// Runs a turn, which must succeed, and returns the time spent in the SDK.
    fn call<C: Class, R>(&mut self, call: roost_sdk::Call<C, R>) -> Duration {
        let (call, caller) = (&Call::from(call), &Caller::Server(String::new()));
        let (time, rows) = (Timestamp(1_800_000_000_000), self.rows.clone());
        let turn = Invocation {
            class: C::NAME,
            id: "a",
            call,
            caller,
            claims: None,
            time,
            version: 0,
            schema: None,
            rows,
        };
        let start = Instant::now();
        let completion = self.app.invoke(turn).expect("the turn succeeds");
        let spent = start.elapsed();
        let rows = Arc::get_mut(&mut self.rows).expect("the turn has let go of the rows");
        for (key, value) in completion.changes.rows {
            match value {
                Some(value) => rows.insert(key, value),
                None => rows.remove(&key),
            };
        }
        spent
    }
}

fn report(name: &str, turns: u64, turn: impl FnMut(u64) -> Duration) {
    let total: Duration = (0..turns).map(turn).sum();
    println!("{name:<28} {:>8.2} µs", total.as_secs_f64() * 1e6 / turns as f64);
}

fn main() {
    let app = &larkspur::app();
    let empty = || Object { app, rows: Arc::default() };
    let buyer = |number| format!("buyer-{number}");

    for seats in [100, 100_000] {
        let mut hall = empty();
        hall.call(SeatMap::CALL.create(seats));
        for taken in (1..seats).step_by(2) {
            hall.call(SeatMap::CALL.hold(&buyer(taken), [taken].into(), 60_000));
        }
        report(&format!("hold, {seats} seats"), TURNS, |number| {
            let free = fastrand::u64(..seats / 2) * 2;
            let spent = hall.call(SeatMap::CALL.hold(&buyer(number), [free].into(), 60_000));
            hall.call(SeatMap::CALL.release(&buyer(number), [free].into()));
            spent
        });
        report(&format!("counts, {seats} seats"), TURNS, |_| hall.call(SeatMap::CALL.counts()));
        report(&format!("chart, {seats} seats"), 200, |_| {
            hall.call(SeatMap::CALL.chart(None, None))
        });
    }
    let (mut queue, mut chat) = (empty(), empty());
    report("join", TURNS, |number| queue.call(Queue::CALL.join(&buyer(number))));
    report("post", TURNS, |number| chat.call(Chat::CALL.post(&buyer(number), "see you there")));
    report("recent 20", TURNS, |_| chat.call(Chat::CALL.recent(20)));
}
