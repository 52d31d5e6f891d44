//! `roost each`: calls a method once on every object of a class.
//!
//! It goes through the ids in order, in batches. Each batch is noted in the cluster before it is sent, and
//! each call has a key. So a run that is killed sends its last batch again, and no call applies twice.
//! Once those keys may have lapsed, it goes on only if the doubt is accepted.

use std::cell::Cell;
use std::num::NonZeroU32;
use std::pin::pin;
use std::time::{Duration, SystemTime};

use anyhow::{Result, anyhow, bail, ensure};
use futures_util::{StreamExt, stream};
use roost_client::{Client, Error, ListOptions, Method, Target};
use serde::de::IgnoredAny;
use serde_json::Value;
use serde_json::value::RawValue;
use tokio::time::{Instant, sleep_until};

use crate::backup::progress::Progress;
use crate::doubts::{Doubt, Doubts};
use crate::each_place::{Due, KEYS_SURELY_LAST, Keeper, Place};
use crate::output::{self, printable};
use crate::signals::StopSignals;

const PATIENCE: Duration = Duration::from_secs(30);
const CALLS_AT_ONCE: usize = 1024;
const IDS_PER_PAGE: u32 = 10_000;
/// A batch has this many seconds' calls, up to what a bookmark can hold of the longest ids.
const BATCH_SECONDS: usize = 2;
const MAX_BATCH: usize = 1000;
/// So a method that always fails is not tried on a million objects.
const MAX_FAILURES: usize = 100;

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
    /// If the same command has finished before, call every object once more
    #[arg(long)]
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
    let name = format!("{class}.{:016x}", roost_sdk::fingerprint::fingerprint(&call));
    let (keeper, place) = Keeper::open(&client, name).await?;
    let place = match place {
        Some(place) if !place.is_finished() => place,
        Some(Place { called, .. }) if !args.again => {
            eprintln!("This has been done, on {called} objects. To do it once more, add --again.");
            return Ok(());
        }
        _ => Place::first()?,
    };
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
    let mut run =
        Run { args: &args, client: &client, keeper, place, progress, signals, failures: 0 };
    run.go_on(are_keys_good).await?;
    let Place { called, refused, owed, .. } = &run.place;
    run.progress.finish(&format!(
        "Called {called} objects in all, of which {refused} refused. This run ended"
    ));
    ensure!(
        owed.is_empty(),
        "it failed on {} objects. Mend that, and run this again to try those",
        owed.len()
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
    failures: usize,
}

impl Run<'_> {
    /// First the batch that was under way, then what earlier runs owe, and then the rest of the ids.
    async fn go_on(&mut self, are_keys_good: bool) -> Result<()> {
        let size = (BATCH_SECONDS * self.args.rate.get() as usize).min(MAX_BATCH);
        let mut earlier_owed = self.place.owed.len();
        if !are_keys_good {
            self.note_sending();
        }
        if !self.place.sent.is_empty() {
            self.send(true).await?;
        }
        while earlier_owed > 0 {
            self.place.sent = self.place.owed.drain(..size.min(earlier_owed)).collect();
            earlier_owed -= self.place.sent.len();
            self.note_sending();
            self.send(false).await?;
        }
        while !self.place.is_listed {
            let page = page(self.client, &self.args.class, self.place.after.as_deref()).await?;
            for ids in page.ids.chunks(size) {
                self.place.sent =
                    ids.iter().map(|id| Due { id: id.clone(), failures: 0 }).collect();
                self.place.after = ids.last().cloned();
                self.note_sending();
                self.send(false).await?;
            }
            self.place.is_listed = page.next.is_none();
            self.place.after = page.next.or(self.place.after.take());
        }
        self.keeper.save(&self.place).await
    }

    fn note_sending(&mut self) {
        (self.place.sent_at, self.place.sent_by) =
            (self.keeper.last.now, self.keeper.last.caller.clone());
    }

    /// Notes the batch, and sends it. If it must stop, it first notes what has become of each call.
    async fn send(&mut self, was_sent_before: bool) -> Result<()> {
        self.keeper.save(&self.place).await?;
        let Self { args, client, place, progress, signals, failures, .. } = self;
        let (batch, run) = (std::mem::take(&mut place.sent), place.run.clone());
        let (began, must_stop) = (Instant::now(), &Cell::new(false));
        // By the wall clock, which runs on while this machine sleeps.
        let age = Duration::from_millis(self.keeper.last.now.0.saturating_sub(place.sent_at.0));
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
            match answer {
                Some(Ok(_)) => place.called += 1,
                Some(Err(Error::Problem(problem))) if problem.version.is_some() => {
                    output::print(&format_args!(
                        "{}: {}\n",
                        printable(&due.id),
                        printable(&problem.to_string())
                    ))?;
                    if problem.status == 409 {
                        (place.called, place.refused) = (place.called + 1, place.refused + 1);
                    } else {
                        *failures += 1;
                        place.owed.push(Due { failures: due.failures + 1, ..due });
                    }
                }
                Some(Err(error)) => {
                    trouble.get_or_insert(
                        anyhow!(error).context(format!("{} gave no answer", printable(&due.id))),
                    );
                    place.sent.push(due);
                }
                None => {
                    trouble.get_or_insert(anyhow!("it was held up for too long"));
                    if was_sent_before {
                        place.sent.push(due)
                    } else {
                        place.owed.push(due)
                    }
                    continue;
                }
            }
            progress.count_one();
            if *failures >= MAX_FAILURES {
                trouble.get_or_insert(anyhow!("the method has failed {MAX_FAILURES} times"));
            }
            must_stop.set(trouble.is_some());
        }
        let Some(trouble) = trouble else {
            sleep_until(ends_at).await;
            return Ok(());
        };
        // Without this, the whole batch still counts as under way.
        let _ = self.keeper.save(&self.place).await;
        bail!("{trouble:#}. Run this again to go on")
    }
}
