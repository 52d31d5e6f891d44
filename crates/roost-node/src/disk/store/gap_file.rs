//! The store's gaps, saved after each checkpoint so that a start need not look for them again.
//!
//! The tables stay the only truth. A file that is old, missing or damaged costs the time to read
//! those that it does not cover.

use std::fs;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use lsm_tree::file::rewrite_atomic;
use lsm_tree::{Result, SeqNo};
use roost_core::codec;
use xxhash_rust::xxh3::xxh3_64;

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
        // Gaps from later than the tables, as in a copy of a running node, could hide their rows.
        let saved = read(&path).filter(|&(covered, _)| covered <= runs.next_seqno());
        let is_current = saved.as_ref().is_some_and(|&(covered, _)| covered == runs.next_seqno());
        let (covered, gaps) = saved.unwrap_or_default();
        let mut file = Self { path, covered, gaps };
        if !is_current {
            file.update(runs)?;
        }
        Ok(file)
    }

    pub fn gaps(&self) -> Arc<Gaps> {
        self.gaps.clone()
    }

    pub fn update(&mut self, runs: &Runs) -> Result<()> {
        self.gaps = Arc::new(survey(&self.gaps, runs, self.covered)?);
        self.covered = runs.next_seqno();
        let body = codec::encode(&(self.covered, &self.gaps));
        Ok(rewrite_atomic(&self.path, &[&xxh3_64(&body).to_le_bytes(), &body[..]].concat())?)
    }
}

fn read(path: &Path) -> Option<(SeqNo, Arc<Gaps>)> {
    let bytes = fs::read(path).ok()?;
    let (checksum, body) = bytes.split_first_chunk()?;
    (*checksum == xxh3_64(body).to_le_bytes()).then(|| codec::decode(body).ok())?
}
