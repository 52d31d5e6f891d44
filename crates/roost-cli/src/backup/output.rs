//! Writes an export on a thread of its own, so that the command goes on hearing its nodes and its
//! signals however slowly the file is taken.

use std::io::{BufWriter, Write};
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use anyhow::{Context, Result, anyhow};
use roost_core::owner::backup::CUT_LIFETIME;
use roost_node::admin::backup::Record;
use tokio::sync::{mpsc, oneshot};

use super::format::{Header, RecordWriter, Writer};
use super::plain::PlainWriter;
use super::progress::Progress;
use super::spool::Spool;

/// Each has a record in memory.
const QUEUED_OBJECTS: usize = 32;

/// An object's last record, and any that come before it.
struct WholeObject(Option<Spool<Record>>, Record);

/// Where an export goes, and in which form.
pub struct Sink {
    pub output: Box<dyn Write + Send>,
    /// The file's, unless it is a pipe.
    pub folder: Option<PathBuf>,
    pub is_plain: bool,
}

pub struct Output {
    /// `None` ends the file. One that merely closes gets no trailer.
    queue: mpsc::Sender<Option<WholeObject>>,
    records_written: Arc<AtomicU64>,
    /// The file's, which has room for its objects, as `$TMPDIR` may not.
    folder: Option<PathBuf>,
}

impl Output {
    /// The future gives the number of objects once the file is whole, or why it will not be.
    pub fn begin(
        Sink { output, folder, is_plain }: Sink,
        header: Header,
        mut progress: Progress,
    ) -> (Self, impl Future<Output = Result<(u64, Progress)>>) {
        let ((queue, mut queued), (end, ended)) =
            (mpsc::channel(QUEUED_OBJECTS), oneshot::channel());
        let this = Self { queue, records_written: Arc::default(), folder };
        let records_written = this.records_written.clone();
        let write = move || {
            let output = BufWriter::new(output);
            let writer: &mut dyn RecordWriter = match is_plain {
                true => &mut PlainWriter::new(output, header),
                false => &mut Writer::begin(output, &header)?,
            };
            while let Some(WholeObject(spool, last)) = queued.blocking_recv().context("given up")? {
                let records = spool.map(Spool::read).transpose()?.into_iter().flatten();
                for record in records.chain([Ok(last)]) {
                    writer.write(&record?)?;
                    records_written.fetch_add(1, Ordering::Relaxed);
                }
                progress.count_one();
            }
            Ok((writer.finish()?, progress))
        };
        // Not one of the runtime's threads, for which the command would wait before it exits.
        std::thread::spawn(move || end.send(write()));
        (this, async { ended.await? })
    }

    /// Never returns if the writer has failed, which says so itself.
    async fn send(&self, item: Option<WholeObject>) {
        if self.queue.send(item).await.is_err() {
            std::future::pending().await
        }
    }

    pub async fn end(&self) {
        self.send(None).await;
    }

    /// Returns once the output has taken nothing for so long that the cut should not be kept for it.
    pub async fn stall(&self) -> anyhow::Error {
        loop {
            let written = self.records_written.load(Ordering::Relaxed);
            let has_queue = self.queue.capacity() < QUEUED_OBJECTS;
            tokio::time::sleep(CUT_LIFETIME).await;
            if has_queue && self.records_written.load(Ordering::Relaxed) == written {
                return anyhow!("the output has been blocked for five minutes");
            }
        }
    }
}

/// Keeps a large object's records until its last, so that they follow each other in the file.
#[derive(Default)]
pub struct OpenObject(Option<Spool<Record>>);

impl OpenObject {
    pub async fn pass(&mut self, record: Record, output: &Output) -> Result<()> {
        if !record.page.last {
            let new_spool = || Spool::new(output.folder.as_deref());
            return self.0.get_or_insert_with(new_spool).push(&record);
        }
        output.send(Some(WholeObject(self.0.take(), record))).await;
        Ok(())
    }
}
