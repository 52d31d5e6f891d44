//! `roost export`: every object as it was at one cut through the cluster.

use std::cell::RefCell;
use std::fs::File;
use std::io::{BufRead, BufReader, BufWriter, Seek, Write};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail};
use futures_util::{StreamExt, TryStreamExt, stream};
use roost_client::Target;
use roost_core::ids::ShardId;
use roost_core::owner::backup::{Export, Filter};
use roost_node::admin::backup::Record;

use super::cut::Cut;
use super::format::{Header, Writer};
use super::progress::Progress;
use crate::objects::check_filter;
use crate::remote::Remote;
use crate::signals::StopSignals;

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    target: Target,
    /// Where to write, or - for standard output. A file appears only once it is whole
    file: PathBuf,
    /// Only this tenant's objects
    #[arg(long)]
    tenant: Option<String>,
    /// Only this class's objects
    #[arg(long)]
    class: Option<String>,
}

pub async fn run(args: Args) -> Result<()> {
    let filter = Filter { tenant: args.tenant, class: args.class };
    check_filter(&Remote::connect_agreed(args.target.clone()).await?, &filter).await?;
    if super::is_pipe(&args.file) {
        return export(&args.target, filter, std::io::stdout()).await;
    }
    // Through any link, which would otherwise be replaced and leave its file as it was.
    let path = args.file.canonicalize().or_else(|_| std::path::absolute(&args.file))?;
    let (folder, cannot_write) =
        (path.parent().unwrap_or(Path::new("/")), || format!("cannot write {}", path.display()));
    anyhow::ensure!(!path.exists() || path.is_file(), "{} is not a plain file", path.display());
    let draft = tempfile::NamedTempFile::new_in(folder).with_context(cannot_write)?;
    export(&args.target, filter, draft.as_file()).await?;
    draft.as_file().sync_all().with_context(cannot_write)?;
    draft.persist(&path).with_context(cannot_write)?;
    Ok(std::fs::File::open(folder)?.sync_all()?)
}

async fn export(target: &Target, filter: Filter, output: impl Write) -> Result<()> {
    let (mut stop, progress) = (StopSignals::listen()?, Progress::new("Exported", None));
    let cut = tokio::select! {
        cut = Cut::take(target) => cut.context("cannot cut the cluster")?,
        () = stop.arrive() => bail!(INTERRUPTED),
    };
    let written = tokio::select! {
        written = write(&cut, filter, progress, output) => written,
        () = cut.keep() => unreachable!("it is kept until it has been read"),
        () = stop.arrive() => Err(anyhow::anyhow!(INTERRUPTED)),
    };
    cut.release().await;
    written
}

const INTERRUPTED: &str = "interrupted; there is no export";

async fn write(cut: &Cut, filter: Filter, progress: Progress, output: impl Write) -> Result<()> {
    let reading = Reading {
        cut,
        shards: cut.shards.ids(),
        export: RefCell::new(Export::new(cut.shards.ids(), filter)),
    };
    reading.round(&|_| unreachable!("the first round reads no object")).await?;
    let floor = reading.export.borrow().version_floor();
    let header = Header::of_cut(&cut.shards.remote.config, cut.epoch, cut.time, floor);
    let file = RefCell::new((Writer::begin(BufWriter::new(output), &header)?, progress));
    let append = |record: &Record| {
        let (writer, progress) = &mut *file.borrow_mut();
        if record.page.last {
            progress.count_one();
        }
        writer.write(record)
    };
    while reading.export.borrow_mut().next_round() {
        reading.round(&append).await?;
    }
    let (writer, progress) = file.into_inner();
    progress.finish(&format!("Exported {} objects as of {}", writer.finish()?, header.began));
    Ok(())
}

type Append<'a> = &'a dyn Fn(&Record) -> Result<()>;

struct Reading<'a> {
    cut: &'a Cut,
    shards: Vec<ShardId>,
    export: RefCell<Export>,
}

impl Reading<'_> {
    async fn round(&self, append: Append<'_>) -> Result<()> {
        let reads = stream::iter(&self.shards).map(|&shard| self.shard(shard, append));
        reads.buffer_unordered(super::BATCHES_AT_ONCE).try_collect().await
    }

    async fn shard(&self, shard: ShardId, append: Append<'_>) -> Result<()> {
        let Cut { shards, epoch, .. } = self.cut;
        let (next_query, mut spool) = (|| self.export.borrow().query(shard), Spool::default());
        while let Some(query) = next_query() {
            let answer = shards.read(shard, *epoch, query).await;
            let answer = answer.context("no member that keeps the cut is left; export again")?;
            let pages = self.export.borrow_mut().on_answer(shard, answer)?;
            let records =
                pages.into_iter().filter_map(|it| Record::of(it, &shards.remote.config.map));
            for record in records {
                spool.pass(&record, append)?;
            }
        }
        Ok(())
    }
}

/// Keeps a large object's records in a temporary file until its last, so that they follow each other.
#[derive(Default)]
struct Spool(Option<File>);

impl Spool {
    fn pass(&mut self, record: &Record, append: Append<'_>) -> Result<()> {
        if !record.page.last {
            let file = match &mut self.0 {
                Some(file) => file,
                None => self.0.insert(tempfile::tempfile()?),
            };
            return Ok(file.write_all((serde_json::to_string(record)? + "\n").as_bytes())?);
        }
        if let Some(mut file) = self.0.take() {
            file.rewind()?;
            BufReader::new(file)
                .lines()
                .try_for_each(|line| append(&serde_json::from_str(&line?)?))?;
        }
        append(record)
    }
}
