//! Writes an export on a thread of its own, so that the command goes on hearing its nodes and its
//! signals however slowly the file is taken.

use std::fs::File;
use std::io::{BufRead, BufReader, BufWriter, Seek, Write};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use anyhow::{Context, Result, anyhow};
use roost_core::owner::backup::CUT_LIFETIME;
use roost_node::admin::backup::Record;
use tokio::sync::{mpsc, oneshot};

use super::format::{Header, Writer};
use super::progress::Progress;

/// Each has a record in memory.
const QUEUED_OBJECTS: usize = 32;

/// An object's last record, and a temporary file of any that come before it.
struct WholeObject(Option<File>, Record);

pub struct Output {
    /// `None` ends the file. One that merely closes gets no trailer.
    queue: mpsc::Sender<Option<WholeObject>>,
    records_written: Arc<AtomicU64>,
}

impl Output {
    /// The future gives the number of objects once the file is whole, or why it will not be.
    pub fn begin(
        output: impl Write + Send + 'static,
        header: Header,
        mut progress: Progress,
    ) -> (Self, impl Future<Output = Result<(u64, Progress)>>) {
        let ((queue, mut queued), (end, ended)) =
            (mpsc::channel(QUEUED_OBJECTS), oneshot::channel());
        let this = Self { queue, records_written: Arc::default() };
        let records_written = this.records_written.clone();
        let write = move || {
            let mut writer = Writer::begin(BufWriter::new(output), &header)?;
            while let Some(WholeObject(spool, last)) = queued.blocking_recv().context("given up")? {
                let lines = spool.into_iter().flat_map(|file| BufReader::new(file).lines());
                let records = lines.map(|line| anyhow::Ok(serde_json::from_str(&line?)?));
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

/// Keeps a large object's records in a temporary file until its last, so that they follow each other.
#[derive(Default)]
pub struct Spool(Option<File>);

impl Spool {
    pub async fn pass(&mut self, record: Record, output: &Output) -> Result<()> {
        if !record.page.last {
            let file = match &mut self.0 {
                Some(file) => file,
                None => self.0.insert(tempfile::tempfile()?),
            };
            return Ok(file.write_all((serde_json::to_string(&record)? + "\n").as_bytes())?);
        }
        self.0.as_mut().map(File::rewind).transpose()?;
        output.send(Some(WholeObject(self.0.take(), record))).await;
        Ok(())
    }
}
