//! `roost changes`: the rows as of one time, and then every change to them, from the continuous backup.
//!
//! The [`Feed`] finds the changes, `lines` names their rows, and a `sink` takes those and keeps the cursor:
//! the `printer` or `postgres`.

mod lines;
mod postgres;
mod printer;
mod sink;
mod source;

use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use roost_backup::{Address, BrokenFeed, Cut, Feed, Moment, Reader, Step};
use roost_client::Target;
use roost_core::owner::backup::{Filter, ObjectChange};

use self::lines::{Kind, Shapes};
use self::postgres::{Database, Tables};
use self::printer::Printer;
use self::sink::{Bookmark, Opening, Sink};
use self::source::{PATIENCE, Source};
use super::continuous::{Keys, When, check_class_names, config_of, doubt_torn_cut};
use super::export_past::check_filter;
use crate::doubts::{Doubt, Doubts};
use crate::output::printable;
use crate::remote::shipping::SHIPPING_POLL;

const RETRY_AFTER: Duration = Duration::from_secs(2);

#[derive(clap::Args)]
#[command(group = clap::ArgGroup::new("sink").args(["cursor", "postgres"]).required(true))]
pub struct Args {
    #[command(flatten)]
    target: Target,
    /// Print lines of JSON, and note in this file how far they have come
    #[arg(long, value_name = "FILE")]
    cursor: Option<PathBuf>,
    /// Keep a table for each class in this database: `postgres://USER@HOST/NAME`
    #[arg(long, value_name = "URL")]
    postgres: Option<String>,
    /// The PostgreSQL schema for those tables. Each feed needs its own
    #[arg(long, value_name = "NAME", default_value = "roost", conflicts_with = "cursor")]
    schema: String,
    /// Only this tenant's objects
    #[arg(long)]
    tenant: Option<String>,
    /// Only this class's objects
    #[arg(long)]
    class: Option<String>,
    /// Begin a new cursor with the rows as of this time, such as 2027-01-05T09:30:00Z or 10m-ago [default: now]
    #[arg(long, value_name = "TIME")]
    from: Option<When>,
    /// Go on after catching up, and wait out outages
    #[arg(long)]
    follow: bool,
    /// Begin again, and replace every row
    #[arg(long)]
    resync: bool,
    /// Read this backup, and ask no cluster [default: the one that the cluster is sending to]
    #[arg(long)]
    store: Option<Address>,
    #[command(flatten)]
    keys: Keys,
}

pub async fn run(args: Args, doubts: &Doubts) -> Result<()> {
    let filter = Filter { tenant: args.tenant.clone(), class: args.class.clone() };
    let (args, must_resync) = (&args, args.resync);
    let mut job = Job { args, doubts, filter, must_resync, has_begun: false, trouble: None };
    if let Some(file) = &args.cursor {
        printer::doubt_output(doubts)?;
        return job.run(async || Printer::open(file)).await;
    }
    let database = Database::named(args.postgres.as_deref().expect("one of the two is required"))?;
    job.run(async || Tables::open(&database, &args.schema).await).await
}

struct Job<'a> {
    args: &'a Args,
    doubts: &'a Doubts,
    filter: Filter,
    must_resync: bool,
    /// Until then an error is likely to be the operator's, and waiting would hide it.
    has_begun: bool,
    /// The last one that was reported, unless the feed has gone on since.
    trouble: Option<String>,
}

impl Job<'_> {
    /// Each try opens both ends anew, and goes on from the cursor that the sink has kept.
    async fn run<S: Sink>(&mut self, open: impl AsyncFn() -> Result<S>) -> Result<()> {
        loop {
            let Err(error) = async { self.feed(open().await?).await }.await else { return Ok(()) };
            if error.is::<BrokenFeed>() {
                let advice =
                    "To replace every row and go on from now, run this once with `--resync`";
                bail!("the feed cannot go on: {}. {advice}", printable(&format!("{error:#}")));
            }
            if !(self.args.follow && self.has_begun) || S::is_lasting(&error) {
                return Err(error);
            }
            let trouble = printable(&format!("{error:#}"));
            if self.trouble.replace(trouble.clone()).is_none_or(|last| last != trouble) {
                eprintln!("The feed waits: {trouble}.");
            }
            tokio::time::sleep(RETRY_AFTER).await;
        }
    }

    async fn feed(&mut self, mut sink: impl Sink) -> Result<()> {
        let bookmark = sink.bookmark().filter(|_| !self.must_resync);
        bookmark.iter().try_for_each(|it| it.check_filter(&self.filter))?;
        let Source { reader, present } =
            Source::open(&self.args.target, self.args.store.as_ref(), &self.args.keys).await?;
        let (reader, mut bookmark) = match bookmark {
            Some(bookmark @ Bookmark { owed: None, .. }) => {
                self.doubts.settle()?;
                (reader, bookmark)
            }
            // The same rows again, since some that it has given may be gone by now.
            Some(Bookmark { cursor, owed: Some(opening), .. }) => {
                cursor.check_cluster(&reader)?;
                let reader = reader.in_run(Some(cursor.at.run));
                let given = self.give_rows((&reader, cursor.time()), opening, &mut sink).await;
                (reader, given.context("cannot finish the first rows; `--resync` begins again")?)
            }
            None => {
                let (reader, at) = present.start(reader, self.args.from).await?;
                let opening = if self.must_resync { Opening::Resync } else { Opening::First };
                let bookmark = self.give_rows((&reader, at), opening, &mut sink).await?;
                (reader, bookmark)
            }
        };
        self.must_resync = false;
        let mut feed =
            Feed::resume(reader.in_run(None), self.filter.clone(), bookmark.cursor.clone()).await?;
        let (mut shapes, mut goal, mut waited) = (None::<Shapes>, present.goal(), Duration::ZERO);
        self.has_begun = true;
        while self.args.follow || !goal.is_reached(feed.reader(), bookmark.cursor.at).await? {
            let changes = match feed.step().await? {
                Step::Changes(changes) => changes,
                Step::Awaits(_) if waited < PATIENCE => {
                    tokio::time::sleep(SHIPPING_POLL).await;
                    waited += SHIPPING_POLL;
                    continue;
                }
                Step::Awaits(shard) => {
                    let why = format!(
                        "the store has nothing of shard {shard} after {}. `roost backup status` may \
                         say why",
                        feed.time()
                    );
                    ensure!(!self.args.follow, why);
                    self.doubts.raise(Doubt::MissingWrites, why);
                    return Ok(());
                }
            };
            let shapes = match shapes.take().filter(|it| it.charter == feed.charter().number) {
                Some(same) => shapes.insert(same),
                None => shapes.insert(Shapes::of(feed.charter())?),
            };
            sink.expect(shapes.classes(&self.filter));
            for (at, change) in &changes {
                shapes.describe(change, Kind::Written, *at, |line| sink.add(line))?;
                sink.spill().await?;
            }
            if let Some(cursor) = feed.cursor() {
                bookmark.cursor = cursor.clone();
                sink.commit(&bookmark).await?;
            }
            // Otherwise all waits count as one, so the command ends however far off its goal is.
            if self.args.follow {
                waited = Duration::ZERO;
            }
            if self.trouble.take().is_some() {
                eprintln!("The feed goes on.");
            }
        }
        Ok(())
    }

    /// Gives the sink every row as of one time.
    async fn give_rows(
        &mut self,
        (reader, at): (&Reader, Moment),
        opening: Opening,
        sink: &mut impl Sink,
    ) -> Result<Bookmark> {
        let give = async {
            let (filter, cut) = (&self.filter, Cut::at(reader, at, self.filter.clone()).await?);
            let (config, shapes) = (config_of(&cut.charter)?, Shapes::of(&cut.charter)?);
            check_filter(&config, filter)?;
            check_class_names(reader, at, &config, |tenant, it| filter.admits(tenant, it)).await?;
            doubt_torn_cut(reader, self.doubts);
            self.doubts.settle()?;
            self.has_begun = true;
            let mut bookmark = Bookmark::new(filter.clone(), cut.cursor(), opening);
            sink.begin_again(&bookmark).await?;
            sink.expect(shapes.classes(filter));
            let take = async |page| {
                if let Some(rows) = ObjectChange::of_page(page) {
                    shapes.describe(&rows, Kind::Present, at, |line| sink.add(line))?;
                }
                sink.spill().await
            };
            bookmark.cursor = cut.read_for_feed(take).await?;
            bookmark.owed = None;
            sink.commit(&bookmark).await.map(|()| bookmark)
        };
        match give.await {
            Err(error) => Err(reader.explain(at, error).await),
            given => given,
        }
    }
}
