//! One buyer's way through a sale, in which each step follows from the answer before it.

use std::pin::pin;
use std::time::Duration;

use fastrand::Rng;
use roost_check::{Call, Counts, Micros, Reply};
use roost_client::Error;
use serde_json::value::{RawValue, to_raw_value};
use tokio::time::{sleep, timeout};

use super::caller::{Caller, THOUGHT};
use crate::job::{Job, Visit};

/// Longer than any run, so that each buyer who holds a seat gets it.
const HOLD_MS: u64 = 86_400_000;

pub struct Buyer<'a> {
    pub caller: &'a Caller,
    pub join: Job,
    pub visit: Visit,
    /// When the scheduled admissions end.
    pub closes: Micros,
    /// It waits for a watch this much longer. A write is always waited for, or it would go unrecorded.
    pub patience: Duration,
}

impl Buyer<'_> {
    /// It watches the hall's counts throughout.
    pub async fn attend(&self, due: Micros) {
        let counts = async {
            self.caller.watch(self.at_hall(Call::Counts).watched()).await;
            std::future::pending().await
        };
        tokio::select! {
            biased;
            _ = self.shop(due) => {}
            () = counts => {}
        }
    }

    async fn shop(&self, due: Micros) -> Option<Reply> {
        let Call::Join { buyer } = self.join.call else { unreachable!("a visit begins so") };
        self.caller.ask(&self.join, due).await?;
        self.wait_for_admission(buyer).await?;
        let seats = vec![self.hold_a_seat(buyer).await?];
        sleep(THOUGHT).await;
        self.ask_hall(Call::Buy { buyer, seats }).await
    }

    async fn wait_for_admission(&self, buyer: u64) -> Option<()> {
        let (clock, at_queue) = (&self.caller.run.clock, |call| Job { call, ..self.join.clone() });
        let mut places = self.caller.events(at_queue(Call::Position { buyer }).watched());
        let mut admission = pin!(async {
            while !matches!(places.next().await?, Reply::Place { admitted: true, .. }) {}
            Some(())
        });
        if let Ok(outcome) = timeout(clock.until(self.closes), &mut admission).await {
            return outcome;
        }
        // One who is left opens the door, so that a slow run still sells every seat.
        self.caller.ask(&at_queue(Call::Admit { count: u32::MAX.into() }), clock.now()).await?;
        self.in_time(admission).await
    }

    /// Gives up once the chart shows no free seat.
    async fn hold_a_seat(&self, buyer: u64) -> Option<u32> {
        // The checker knows no charts, so each is recorded as the counts that it adds up to.
        let mut charts = self.caller.events_of(self.at_hall(Call::Counts).watched(), "chart", None);
        let mut rng = Rng::with_seed(self.visit.seed);
        loop {
            let mut choice = None;
            let look = |chart: Box<RawValue>| {
                let letters = serde_json::from_str::<&str>(chart.get()).map_err(bad_reply)?;
                let counts = tally(letters);
                choice = (counts.free > 0).then(|| nth_free(letters, rng.u32(..counts.free)));
                to_raw_value(&counts).map_err(bad_reply)
            };
            self.in_time(charts.next_as(look)).await?;
            let hold = Call::Hold { buyer, seats: vec![choice?], ttl_ms: HOLD_MS };
            if self.ask_hall(hold).await? == Reply::Null {
                return choice;
            }
        }
    }

    async fn in_time<T>(&self, event: impl Future<Output = Option<T>>) -> Option<T> {
        timeout(self.caller.run.clock.until(self.closes) + self.patience, event).await.ok()?
    }

    async fn ask_hall(&self, call: Call) -> Option<Reply> {
        self.caller.ask(&self.at_hall(call), self.caller.run.clock.now()).await
    }

    fn at_hall(&self, call: Call) -> Job {
        Job::new(self.join.site, self.visit.hall, call)
    }
}

fn tally(letters: &str) -> Counts {
    let count = |letter| letters.bytes().map(|it| u32::from(it == letter)).sum();
    Counts { free: count(b'.'), held: count(b'h'), sold: count(b's') }
}

fn nth_free(letters: &str, nth: u32) -> u32 {
    let mut free = (0..).zip(letters.bytes()).filter(|(_, letter)| *letter == b'.');
    free.nth(nth as usize).expect("they were counted").0
}

fn bad_reply(error: serde_json::Error) -> Error {
    Error::BadReply(format!("a chart: {error}"))
}
