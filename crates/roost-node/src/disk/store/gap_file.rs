//! The store's gaps, saved after each checkpoint so that a start need not look for them again.
//!
//! The tables stay the only truth. A file that is missing, damaged or of any other checkpoint costs
//! the time to read those that hold marks.

use std::fs;
use std::ops::Bound::Unbounded;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use lsm_tree::file::rewrite_atomic;
use lsm_tree::{Result, SeqNo};
use roost_core::codec;
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use super::gaps::Gaps;
use super::runs::Runs;
use super::survey::survey;

pub(super) struct GapFile {
    path: PathBuf,
    /// The gaps allow for every row and mark with a lower sequence number.
    covered: SeqNo,
    gaps: Arc<Gaps>,
}

impl GapFile {
    pub fn open(store: &Path, runs: &Runs) -> Result<Self> {
        let path = store.join("gaps");
        let name = checkpoint_name(runs)?;
        // The gaps of an older or newer checkpoint, or of another store, could hide rows.
        if let Some((_, gaps)) = read(&path).filter(|(saved, _)| *saved == name) {
            return Ok(Self { path, covered: runs.next_seqno(), gaps });
        }
        let mut file = Self { path, covered: 0, gaps: Arc::default() };
        file.update(runs)?;
        Ok(file)
    }

    pub fn gaps(&self) -> Arc<Gaps> {
        self.gaps.clone()
    }

    pub fn update(&mut self, runs: &Runs) -> Result<()> {
        self.gaps = Arc::new(survey(&self.gaps, runs, self.covered)?);
        self.covered = runs.next_seqno();
        let body = codec::encode(&(checkpoint_name(runs)?, &self.gaps));
        Ok(rewrite_atomic(&self.path, &[&xxh3_64(&body).to_le_bytes(), &body[..]].concat())?)
    }
}

/// Merges leave it as it is. Each checkpoint writes the last row, with its log's random tag in it.
fn checkpoint_name(runs: &Runs) -> Result<u64> {
    let last_row = runs.range((Unbounded, Unbounded)).next_back().transpose()?;
    Ok(last_row.map_or(0, |row| xxh3_64_with_seed(&row.value, row.key.seqno)))
}

fn read(path: &Path) -> Option<(u64, Arc<Gaps>)> {
    let bytes = fs::read(path).ok()?;
    let (checksum, body) = bytes.split_first_chunk()?;
    (*checksum == xxh3_64(body).to_le_bytes()).then(|| codec::decode(body).ok())?
}
