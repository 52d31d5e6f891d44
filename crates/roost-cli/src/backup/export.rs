//! `roost export`: each object as it was at one moment, though not all at the same one.

use std::cell::RefCell;
use std::io::{BufRead, BufReader, BufWriter, Seek, Write};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail};
use futures_util::{StreamExt, TryStreamExt, stream};
use roost_client::{Client, Error, Method, Target};
use roost_core::owner::backup::Cursor;
use roost_node::admin::backup::{Bookmark, Record};
use roost_node::admin::catalog::Name;

use super::format::Writer;
use super::progress::Progress;
use crate::objects::{Batch, Catalog, Filter};
use crate::remote::{Gateways, Remote};
use crate::signals::StopSignals;

/// A large object's export starts again if it moves or fails over meanwhile.
const ATTEMPTS: usize = 5;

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
    let remote = Remote::connect_agreed(args.target).await?;
    let filter = Filter { tenant: args.tenant, class: args.class };
    if super::is_pipe(&args.file) {
        return export(&remote, &filter, std::io::stdout()).await;
    }
    // Through any link, which would otherwise be replaced and leave its file as it was.
    let path = args.file.canonicalize().or_else(|_| std::path::absolute(&args.file))?;
    let (folder, cannot_write) =
        (path.parent().unwrap_or(Path::new("/")), || format!("cannot write {}", path.display()));
    anyhow::ensure!(!path.exists() || path.is_file(), "{} is not a plain file", path.display());
    let draft = tempfile::NamedTempFile::new_in(folder).with_context(cannot_write)?;
    let mut stop = StopSignals::listen()?;
    tokio::select! {
        exported = export(&remote, &filter, draft.as_file()) => exported?,
        () = stop.arrive() => bail!("interrupted; nothing was written"),
    }
    draft.as_file().sync_all().with_context(cannot_write)?;
    draft.persist(&path).with_context(cannot_write)?;
    Ok(std::fs::File::open(folder)?.sync_all()?)
}

async fn export(remote: &Remote, filter: &Filter, output: impl Write) -> Result<()> {
    let catalog = Catalog::gather(remote, filter).await?;
    let export = Export {
        gateways: Gateways::new(remote),
        writer: Writer::begin(BufWriter::new(output), &remote.charter.id)?.into(),
        progress: Progress::new("Exported", Some(catalog.count)).into(),
    };
    let batches = stream::iter(catalog.batches()).map(async |batch| export.batch(batch?).await);
    batches.buffer_unordered(super::BATCHES_AT_ONCE).try_collect::<()>().await?;
    let objects = export.writer.into_inner().finish()?;
    export.progress.into_inner().finish(&format!("Exported {objects} objects"));
    Ok(())
}

struct Export<'a, W> {
    gateways: Gateways<'a>,
    writer: RefCell<Writer<W>>,
    progress: RefCell<Progress>,
}

impl<W: Write> Export<'_, W> {
    async fn batch(&self, Batch { node, names }: Batch) -> Result<()> {
        let client = self.gateways.near(node)?;
        let bookmarks: Vec<_> =
            names.into_iter().map(|name| Bookmark { name, cursor: None }).collect();
        let mut rest = &bookmarks[..];
        while let Some(Bookmark { name, .. }) = rest.first() {
            let records =
                fetch(&client, rest).await.with_context(|| format!("cannot export {name}"))?;
            rest = &rest[records.len()..];
            for (record, next) in records {
                match next {
                    Some(_) => self.large(&client, &record.name).await?,
                    None if record.is_void() => {}
                    None => self.writer.borrow_mut().write(&record)?,
                }
                self.progress.borrow_mut().count_one();
            }
        }
        Ok(())
    }

    /// Its records wait in a temporary file until all of one moment's are there.
    async fn large(&self, client: &Client, name: &Name) -> Result<()> {
        for _ in 0..ATTEMPTS {
            let mut spool = tempfile::tempfile()?;
            if spool_records(client, name, &mut spool)
                .await
                .with_context(|| format!("cannot export {name}"))?
            {
                spool.rewind()?;
                let writer = &mut *self.writer.borrow_mut();
                let mut lines = BufReader::new(spool).lines();
                return lines.try_for_each(|line| writer.write(&serde_json::from_str(&line?)?));
            }
        }
        bail!("{name} moved or failed over in each of {ATTEMPTS} attempts to export it")
    }
}

/// Returns false if the export lapsed.
async fn spool_records(client: &Client, name: &Name, spool: &mut impl Write) -> Result<bool> {
    let mut cursor = None;
    loop {
        let (record, next) = match fetch(client, &[Bookmark { name: name.clone(), cursor }]).await {
            Ok(mut records) => records.pop().context("the node sent no record")?,
            Err(error) if error.refusal() == Some("export_lapsed") => return Ok(false),
            Err(error) => return Err(error.into()),
        };
        if !record.is_void() {
            spool.write_all((serde_json::to_string(&record)? + "\n").as_bytes())?;
        }
        cursor = next;
        if cursor.is_none() {
            return Ok(true);
        }
    }
}

async fn fetch(
    client: &Client,
    bookmarks: &[Bookmark],
) -> Result<Vec<(Record, Option<Cursor>)>, Error> {
    client.request(Method::PUT, "/v1/admin/export", &bookmarks).await
}
