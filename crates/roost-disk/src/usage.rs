//! How much room a data folder has, and how much it keeps set aside. A hung disk gives no reading,
//! and holds up neither the node nor the report that says so.

use std::path::Path;
use std::sync::Arc;
use std::time::Duration;
use std::{fs, io};

use serde::{Deserialize, Serialize};
use tokio::sync::Mutex;

use super::abandoned::ABANDONED_WRITES;
use super::folder::{CONDEMNED, LOST_WRITES, SET_ASIDE};

const PATIENCE: Duration = Duration::from_secs(1);

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Usage {
    /// Of the file system, as far as the node may use it.
    pub free_bytes: u64,
    pub size_bytes: u64,
    /// Of all data that was ever condemned, and that no operator has deleted.
    pub set_aside_bytes: u64,
    /// Some of that has writes which a shard lost when it recovered without this node.
    #[serde(default)]
    pub has_lost_writes: bool,
    /// It has saved writes that such a recovery left out, whether or not they were acknowledged.
    #[serde(default)]
    pub has_abandoned_writes: bool,
}

/// Takes one reading at a time, so that a hung disk keeps one thread and no more.
#[derive(Default)]
pub struct UsageMeter(Arc<Mutex<()>>);

impl UsageMeter {
    pub async fn read(&self, folder: &Path) -> Option<Usage> {
        let reading = async {
            let (turn, folder) = (self.0.clone().lock_owned().await, folder.to_owned());
            let read = move || {
                let _turn = turn;
                usage_of(&folder)
            };
            tokio::task::spawn_blocking(read).await.ok()?.ok()
        };
        tokio::time::timeout(PATIENCE, reading).await.ok()?
    }
}

fn usage_of(folder: &Path) -> io::Result<Usage> {
    let space = rustix::fs::statvfs(folder)?;
    let entries = fs::read_dir(folder)?.flatten();
    let aside = entries.filter(|entry| entry.file_name().to_string_lossy().starts_with(SET_ASIDE));
    let aside = Vec::from_iter(aside);
    let mut reasons = aside.iter().flat_map(|it| fs::read_to_string(it.path().join(CONDEMNED)));
    Ok(Usage {
        has_lost_writes: reasons.any(|reason| reason.contains(LOST_WRITES)),
        has_abandoned_writes: fs::read_dir(folder.join(ABANDONED_WRITES))
            .is_ok_and(|mut it| it.next().is_some()),
        free_bytes: space.f_bavail * space.f_frsize,
        size_bytes: space.f_blocks * space.f_frsize,
        set_aside_bytes: aside.into_iter().map(bytes_in).sum(),
    })
}

/// What cannot be read counts for nothing, since an operator may be deleting it.
fn bytes_in(entry: fs::DirEntry) -> u64 {
    match entry.metadata() {
        Ok(metadata) if metadata.is_dir() => {
            fs::read_dir(entry.path()).into_iter().flatten().flatten().map(bytes_in).sum()
        }
        metadata => metadata.map_or(0, |metadata| metadata.len()),
    }
}
