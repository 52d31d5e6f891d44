//! Keeps one store's transfers advancing over a link of any width.
//!
//! Transfers share the link, so only a few large ones are under way at once. A download ends only on
//! silence. An upload's progress cannot be seen past the buffers on its way, so it is given a time that
//! follows how long the last ones took.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use parking_lot::Mutex;
use tokio::sync::Semaphore;
use tokio::task::JoinSet;
use tokio::time::{Instant, timeout};

use super::FILE_BYTES;

pub(super) const LONGEST_SILENCE: Duration = Duration::from_secs(30);

const UPLOAD_BYTES_AT_ONCE: usize = 2 * FILE_BYTES;
/// An upload may take this many times as long as the last large one.
const SLOWDOWN: u32 = 4;
/// In bytes a second. No upload is waited for below this rate, so a store that has hung for long does not
/// make the next hang last longer.
const SLOWEST_UPLOAD: usize = 1000;

/// A download takes one turn, and one more for each `BYTES_PER_TURN`.
const DOWNLOAD_TURNS: u64 = 64;
const BYTES_PER_TURN: u64 = 32 << 10;
const LARGE_DOWNLOADS_AT_ONCE: u64 = 8;

pub(super) struct Traffic {
    upload_bytes: Semaphore,
    download_turns: Semaphore,
    /// How long the last large upload took or was waited for, or a small one since if that is longer.
    upload_time: Mutex<Duration>,
}

impl Default for Traffic {
    fn default() -> Self {
        Self {
            upload_bytes: Semaphore::new(UPLOAD_BYTES_AT_ONCE),
            download_turns: Semaphore::new(DOWNLOAD_TURNS as usize),
            upload_time: Mutex::default(),
        }
    }
}

impl Traffic {
    pub async fn upload<T>(
        &self,
        bytes: usize,
        write: impl Future<Output = Result<T>>,
    ) -> Result<T> {
        let _room = self.upload_bytes.acquire_many(bytes.min(UPLOAD_BYTES_AT_ONCE) as u32).await?;
        let longest = LONGEST_SILENCE + Duration::from_secs((bytes / SLOWEST_UPLOAD) as u64);
        let patience = (*self.upload_time.lock() * SLOWDOWN).clamp(LONGEST_SILENCE, longest);
        let began = Instant::now();
        let outcome = timeout(patience, write).await;
        let is_measure = bytes >= FILE_BYTES / 4 && matches!(outcome, Ok(Ok(_)));
        let mut time = self.upload_time.lock();
        *time = if is_measure { began.elapsed() } else { began.elapsed().max(*time) };
        outcome
            .ok()
            .with_context(|| format!("{bytes} bytes were not stored within {patience:.0?}"))?
    }

    /// It runs as a task of its own. A reader that is busy with other files would otherwise leave this
    /// one holding its turns, until it timed out.
    pub async fn download<T: Send + 'static>(
        self: Arc<Self>,
        bytes: u64,
        read: impl Future<Output = Result<T>> + Send + 'static,
    ) -> Result<T> {
        let turns = (1 + bytes / BYTES_PER_TURN).min(DOWNLOAD_TURNS / LARGE_DOWNLOADS_AT_ONCE);
        let mut task = JoinSet::new();
        task.spawn(async move {
            let _turns = self.download_turns.acquire_many(turns as u32).await?;
            read.await
        });
        task.join_next().await.expect("it has a task")?
    }
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;
    use std::future::pending;

    use futures_util::future::join_all;
    use tokio::time::sleep;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_backlog_passes_a_megabit_link_with_little_sent_twice() {
        const PIECE: usize = 125_000;

        let (link, carried) = (tokio::sync::Mutex::new(()), Cell::new(0));
        let send = async || {
            for _ in 0..FILE_BYTES / PIECE {
                let _turn = link.lock().await;
                sleep(Duration::from_secs(1)).await;
                carried.update(|bytes| bytes + PIECE);
            }
            Ok(())
        };
        let ship_three_files = async |node: &Traffic| {
            for _ in 0..3 {
                while node.upload(FILE_BYTES, send()).await.is_err() {
                    assert!(carried.get() < 70 * FILE_BYTES);
                }
            }
        };
        let nodes: [Traffic; 5] = Default::default();
        join_all(nodes.iter().cycle().take(20).map(ship_three_files)).await;
        assert!(carried.get() < 70 * FILE_BYTES);
    }

    #[tokio::test(start_paused = true)]
    async fn a_small_file_is_soon_given_up_however_long_the_store_has_hung() {
        let traffic = Traffic::default();
        for _ in 0..10 {
            traffic.upload::<()>(FILE_BYTES, pending()).await.unwrap_err();
        }
        let began = Instant::now();
        traffic.upload::<()>(500, pending()).await.unwrap_err();
        assert_eq!(began.elapsed(), LONGEST_SILENCE);
    }
}
