//! `roost each`: calls a method once on every object of a class.
//!
//! It goes through the ids in order, in batches. Each batch is noted in the cluster before it is sent, and
//! each call has a key. So a run that is killed sends its last batch again, and no call applies twice.
//! Once those keys may have lapsed, it goes on only if the doubt is accepted.
//!
//! An object that fails or is silent holds up no other. It is noted, and tried again by the next command.
//! A silent one is also asked again as the run goes on, since its key does not last.

use std::cell::Cell;
use std::num::NonZeroU32;
use std::pin::pin;
use std::time::{Duration, SystemTime};

use anyhow::{Result, anyhow, bail, ensure};
use clap::builder::NonEmptyStringValueParser;
use futures_util::{StreamExt, stream};
use roost_client::{Client, Error, ListOptions, Method, Outcome, Target};
use roost_core::time::Timestamp;
use roost_sdk::fingerprint::fingerprint;
use serde::de::IgnoredAny;
use serde_json::Value;
use serde_json::value::RawValue;
use tokio::time::{Instant, sleep_until};
use xxhash_rust::xxh3::xxh3_64;

use crate::backup::progress::Progress;
use crate::doubts::{Doubt, Doubts};
use crate::each_place::{Due, KEYS_SURELY_LAST, Keeper, Place};
use crate::output::{self, printable};
use crate::signals::StopSignals;

const PATIENCE: Duration = Duration::from_secs(30);
const ASKS_SILENT_EVERY: Duration = Duration::from_mins(1);
/// It stops once a call has been in doubt for so long, which leaves time to mend that and go on.
const LONGEST_SILENCE: Duration = Duration::from_mins(5);
const CALLS_AT_ONCE: usize = 1024;
const IDS_PER_PAGE: u32 = 10_000;
/// A batch has this many seconds' calls, up to what a bookmark can hold of the longest ids.
const BATCH_SECONDS: usize = 2;
const MAX_BATCH: usize = 1000;
/// It stops once so many objects have newly failed, and they are most of those that it has tried. So
/// a method that always fails is not tried on a million objects.
const MAX_FAILURES: usize = 100;
/// Of the objects that have failed. With a batch on top, a place must fit in one request.
const MAX_PLACE_BYTES: usize = 512 << 10;

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    target: Target,
    class: String,
    method: String,
    /// The method's arguments, as a JSON object
    #[arg(long, value_name = "JSON", default_value = "{}", value_parser = arguments)]
    args: Box<RawValue>,
    /// The most calls to begin each second
    #[arg(long, value_name = "N", default_value = "1000")]
    rate: NonZeroU32,
    /// Names the run, such as 2027-week-2. The same name resumes it, and a new one calls every object
    #[arg(long, value_name = "NAME", value_parser = NonEmptyStringValueParser::new())]
    run: Option<String>,
    /// If the same command has finished before, call every object once more. A job should use --run
    #[arg(long, conflicts_with = "run")]
    again: bool,
    /// The objects' tenant [default: the token's, or `default`]
    #[arg(long)]
    tenant: Option<String>,
}

fn arguments(json: &str) -> Result<Box<RawValue>> {
    ensure!(serde_json::from_str::<Value>(json)?.is_object(), "arguments are a JSON object");
    Ok(serde_json::from_str(json)?)
}

pub async fn run(args: Args, doubts: &Doubts) -> Result<()> {
    let Args { class, method, .. } = &args;
    let client =
        crate::remote::any_gateway(args.target.clone(), args.tenant.as_deref(), PATIENCE).await?;
    let api: Value = client.request(Method::GET, "/v1/openapi.json", &()).await?;
    let has_method = api["paths"][format!("/v1/objects/{class}/{{id}}/{method}")].is_object();
    ensure!(
        has_method,
        "the app has no class {class:?} with a method {method:?} that servers may call"
    );

    let call = roost_sdk::runtime::Call {
        method: method.clone(),
        args: args.args.get().to_owned().into(),
    };
    let call = fingerprint(&call);
    let name = args.run.as_ref().map_or(call, |it| xxh3_64(format!("{method} {it}").as_bytes()));
    let (mut keeper, place) = Keeper::open(&client, format!("{class}.{name:016x}")).await?;
    ensure!(
        place.as_ref().and_then(|it| it.call).is_none_or(|it| it == call),
        "this run began with other arguments, so nothing was called. To go on, give those. To call \
         every object once more, name a new --run"
    );
    let mut place = match place {
        Some(place) if place.is_finished() && !args.again => {
            let called = place.called;
            eprintln!(
                "This has been done, on {called} objects. To do it once more, name a new --run."
            );
            return Ok(());
        }
        Some(place) if !place.is_finished() => {
            // Nobody can tell whether that run is meant, or the next.
            ensure!(
                !args.again || place.is_unbegun(),
                "the last run has not finished, and nothing was called. To finish it, leave out \
                 --again. To call every object once more, name a new --run in place of --again"
            );
            place
        }
        _ => {
            // Before anything can fail, and tell the operator to go on without `--again`.
            let first = Place::first()?;
            keeper.save(&first).await?;
            first
        }
    };
    place.call = Some(call);
    let are_keys_good =
        place.sent_by == keeper.last.caller && keeper.last.now < place.sent_at + KEYS_SURELY_LAST;
    if !are_keys_good && let Some(first) = place.sent.first() {
        let (count, first) = (place.sent.len(), &first.id);
        let why = "too long ago, or under another token's name, to tell which had their calls";
        doubts.raise(
            Doubt::Repeats,
            format!("{count} objects, such as {first}, were being called {why}"),
        );
        doubts.settle()?;
    }

    let left = count(&client, class, &place).await? + (place.sent.len() + place.owed.len()) as u64;
    if place.after.is_some() {
        eprintln!("Resuming after {} objects.", place.called);
    }
    let (progress, signals) = (Progress::new("Called", Some(left)), StopSignals::listen()?);
    let (args, client, tally, asked_at) = (&args, &client, Tally::default(), keeper.last.now);
    let mut run = Run { args, client, keeper, place, progress, signals, tally, asked_at };
    let go_on = match args.again {
        true => "run this without --again",
        false => "run this again",
    };
    run.go_on(are_keys_good).await.map_err(|why| anyhow!("{why:#}. To go on, {go_on}"))?;
    let Place { called, refused, owed, sent, .. } = &run.place;
    run.progress.finish(&format!(
        "Called {called} objects in all, of which {refused} refused. This run ended"
    ));
    let (failed, dropped) = (owed.len() + sent.len(), run.tally.dropped);
    ensure!(failed == 0, "it failed on {failed} objects. Mend that, and {go_on} to try those");
    ensure!(
        dropped == 0,
        "{dropped} objects had their calls, but not their callbacks. Check those: the run is \
         finished, and calls them no more"
    );
    Ok(())
}

async fn page(client: &Client, class: &str, after: Option<&str>) -> Result<roost_client::IdPage> {
    Ok(client.list(class, ListOptions { prefix: "", after, limit: Some(IDS_PER_PAGE) }).await?)
}

/// The ids that have yet to be listed, for the progress bar.
async fn count(client: &Client, class: &str, place: &Place) -> Result<u64> {
    let (mut after, mut is_listed, mut count) = (place.after.clone(), place.is_listed, 0);
    while !is_listed {
        let page = page(client, class, after.as_deref()).await?;
        count += page.ids.len() as u64;
        (is_listed, after) = (page.next.is_none(), page.next);
    }
    Ok(count)
}

struct Run<'a> {
    args: &'a Args,
    client: &'a Client,
    keeper: Keeper<'a>,
    place: Place,
    progress: Progress,
    signals: StopSignals,
    tally: Tally,
    /// When the calls that are in doubt were last sent, or the first of them.
    asked_at: Timestamp,
}

/// Of this command's calls.
#[derive(Default)]
struct Tally {
    answered: usize,
    /// Not those that had failed before, which could otherwise stop every later command.
    newly_failed: usize,
    dropped: usize,
}

impl Tally {
    /// Notes in the place too what has become of the call.
    fn note(&mut self, place: &mut Place, due: Due, error: Option<Error>, was_sent_before: bool) {
        let is_new = usize::from(due.failures == 0 && !was_sent_before);
        let has_surely_failed = |error: &Error| {
            error.problem().is_some_and(|it| it.version.is_some())
                || error.outcome() == Outcome::NotApplied && !was_sent_before
        };
        match error {
            None => {}
            // Its first turn stands, so a new key would apply that twice.
            Some(Error::Problem(it)) if it.code == "callback_dropped" => self.dropped += 1,
            Some(Error::Problem(it)) if it.version.is_some() && it.status == 409 => {
                place.refused += 1;
            }
            Some(error) if has_surely_failed(&error) => {
                self.newly_failed += is_new;
                return place.owed.push(Due { failures: due.failures + 1, ..due });
            }
            // Only its key can tell whether it has had the call.
            Some(_) => {
                self.newly_failed += is_new;
                return place.sent.push(due);
            }
        }
        place.called += 1;
        self.answered += 1;
    }

    fn is_hopeless(&self) -> bool {
        self.newly_failed >= MAX_FAILURES && self.newly_failed > self.answered
    }
}

impl Run<'_> {
    /// First the calls that were under way, then what earlier runs owe, and then the rest of the ids.
    async fn go_on(&mut self, are_keys_good: bool) -> Result<()> {
        let size = (BATCH_SECONDS * self.args.rate.get() as usize).min(MAX_BATCH);
        let mut earlier_owed = self.place.owed.len();
        if !are_keys_good {
            self.note_sending();
        }
        if !self.place.sent.is_empty() {
            self.ask_silent().await?;
        }
        while earlier_owed > 0 {
            self.ask_silent_if_due().await?;
            let batch = Vec::from_iter(self.place.owed.drain(..size.min(earlier_owed)));
            earlier_owed -= batch.len();
            self.send(batch, false).await?;
        }
        while !self.place.is_listed {
            let page = page(self.client, &self.args.class, self.place.after.as_deref()).await?;
            for ids in page.ids.chunks(size) {
                self.ask_silent_if_due().await?;
                if serde_json::to_string(&self.place)?.len() > MAX_PLACE_BYTES {
                    self.keeper.save(&self.place).await?;
                    bail!("more objects have failed than it can note, so mend them");
                }
                self.place.after = ids.last().cloned();
                let batch = ids.iter().map(|id| Due { id: id.clone(), failures: 0 });
                self.send(batch.collect(), false).await?;
            }
            self.place.is_listed = page.next.is_none();
            self.place.after = page.next.or(self.place.after.take());
        }
        self.keeper.save(&self.place).await
    }

    async fn ask_silent_if_due(&mut self) -> Result<()> {
        let is_due = self.keeper.last.now >= self.asked_at + ASKS_SILENT_EVERY;
        if is_due && !self.place.sent.is_empty() { self.ask_silent().await } else { Ok(()) }
    }

    /// Sends the calls that are in doubt again, under their keys.
    async fn ask_silent(&mut self) -> Result<()> {
        let batch = std::mem::take(&mut self.place.sent);
        self.send(batch, true).await?;
        self.keeper.save(&self.place).await?;
        self.asked_at = self.keeper.last.now;
        let (silent, age) = (self.place.sent.len(), self.asked_at.since(self.place.sent_at));
        ensure!(
            silent == 0 || age < LONGEST_SILENCE,
            "{silent} objects have given no answer, and in {} s their calls will be in doubt",
            KEYS_SURELY_LAST.saturating_sub(age).as_secs()
        );
        Ok(())
    }

    fn note_sending(&mut self) {
        self.asked_at = self.keeper.last.now;
        (self.place.sent_at, self.place.sent_by) =
            (self.keeper.last.now, self.keeper.last.caller.clone());
    }

    /// Notes the batch, and sends it. If it must stop, it first notes what has become of each call.
    async fn send(&mut self, batch: Vec<Due>, was_sent_before: bool) -> Result<()> {
        let silent = self.place.sent.len();
        if silent == 0 && !was_sent_before {
            self.note_sending();
        }
        let sent_at = if was_sent_before { self.place.sent_at } else { self.keeper.last.now };
        self.place.sent.extend(batch);
        self.keeper.save(&self.place).await?;
        let Self { args, client, place, progress, signals, tally, .. } = self;
        let (batch, run) = (place.sent.split_off(silent), place.run.clone());
        let (began, must_stop) = (Instant::now(), &Cell::new(false));
        // By the wall clock, which runs on while this machine sleeps.
        let age = self.keeper.last.now.since(sent_at);
        let keys_last_until = SystemTime::now() + KEYS_SURELY_LAST.saturating_sub(age);
        let call = async |(nth, due): (usize, Due)| {
            sleep_until(began + Duration::from_secs(nth as u64) / args.rate.get()).await;
            if must_stop.get() || SystemTime::now() > keys_last_until {
                return (due, None);
            }
            let (object, key) =
                (client.object(&args.class, &due.id), format!("each {run} {}", due.failures));
            let answer = object.call_once::<IgnoredAny>(&key, &args.method, &args.args).await;
            (due, Some(answer))
        };
        let ends_at = began + Duration::from_secs(batch.len() as u64) / args.rate.get();
        let mut answers = pin!(
            stream::iter(batch.into_iter().enumerate()).map(call).buffer_unordered(CALLS_AT_ONCE)
        );
        let mut trouble = None;
        loop {
            let (due, answer) = tokio::select! {
                next = answers.next() => match next { Some(next) => next, None => break },
                () = signals.arrive() => {
                    trouble.get_or_insert(anyhow!("it was told to stop"));
                    must_stop.set(true);
                    continue;
                }
            };
            let Some(answer) = answer else {
                trouble.get_or_insert(anyhow!("it was held up for too long"));
                if was_sent_before { &mut place.sent } else { &mut place.owed }.push(due);
                continue;
            };
            if let Err(error) = &answer {
                let (id, error) = (printable(&due.id), printable(&error.to_string()));
                output::print(&format_args!("{id}: {error}\n"))?;
            }
            let silent = place.sent.len();
            tally.note(place, due, answer.err(), was_sent_before);
            if place.sent.len() == silent {
                progress.count_one();
            }
            if tally.is_hopeless() {
                trouble.get_or_insert(anyhow!("most calls have failed"));
            }
            must_stop.set(trouble.is_some());
        }
        let Some(trouble) = trouble else {
            sleep_until(ends_at).await;
            return Ok(());
        };
        // Without this, the whole batch still counts as under way.
        let _ = self.keeper.save(&self.place).await;
        Err(trouble)
    }
}

#[cfg(test)]
mod tests {
    use serde_json::json;

    use super::*;

    #[test]
    fn only_a_call_that_surely_failed_gets_a_new_key() {
        let (mut tally, mut place) = (Tally::default(), Place::default());
        for (code, version) in
            [("callback_dropped", None), ("unavailable", None), ("panicked", Some(1))]
        {
            let problem = json!({
                "status": 500, "code": code, "detail": "", "retryable": false, "outcome": "unknown",
                "version": version,
            });
            let error = Error::Problem(serde_json::from_value(problem).unwrap());
            tally.note(&mut place, Due { id: code.into(), failures: 0 }, Some(error), false);
        }
        let list = |it: &[Due]| Vec::from_iter(it.iter().map(|it| (it.id.clone(), it.failures)));
        assert_eq!((place.called, tally.dropped), (1, 1));
        assert_eq!(list(&place.sent), [("unavailable".into(), 0)]);
        assert_eq!(list(&place.owed), [("panicked".into(), 1)]);
    }
}
