//! Labels say whose data the log and the store hold.
//!
//! Two clusters' logs have the same terms and indexes, so nothing else would tell a foreign disk
//! from an old one. Each part has a label of its own, since operators copy the parts one by one.

use std::io::{self, ErrorKind};
use std::path::Path;
use std::{fmt, fs};

use roost_core::ids::NodeId;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use super::folder::replace_file;

pub(super) const LABEL: &str = "label";
/// A release refuses a label of a later format than its own, so this rises only if labels change.
const LABELLED_SINCE_FORMAT: u16 = 4;

/// The one node that may use a data folder.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Owner {
    pub cluster: String,
    pub node: NodeId,
    pub name: String,
}

impl fmt::Display for Owner {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "node {:?} of cluster {:?}", self.name, self.cluster)
    }
}

/// Stored as a line of JSON and a line with its checksum, so that damage is not taken for another
/// owner.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Label {
    /// The disk format that brought this kind of label.
    pub format: u16,
    pub owner: Owner,
    /// Random. A log and a store that belong together share it.
    pub data: u64,
    /// The log has at least this many. In a store's label it is 0.
    pub segments: usize,
}

impl Label {
    pub fn new(owner: Owner) -> Self {
        Self {
            format: LABELLED_SINCE_FORMAT,
            owner,
            data: roost_process::random::random() as u64,
            segments: 0,
        }
    }

    pub fn read(part: &Path) -> io::Result<Option<Self>> {
        let bytes = match fs::read(part.join(LABEL)) {
            Err(error) if error.kind() == ErrorKind::NotFound => return Ok(None),
            bytes => bytes?,
        };
        let text = String::from_utf8_lossy(&bytes);
        let json = text.lines().next().filter(|json| sealed(json) == text);
        let damage = || format!("{} is corrupt", part.join(LABEL).display());
        let label = json.and_then(|json| serde_json::from_str(json).ok());
        label.map(Some).ok_or_else(|| io::Error::new(ErrorKind::InvalidData, damage()))
    }

    pub fn write(&self, part: &Path) -> io::Result<()> {
        replace_file(part, LABEL, sealed(&serde_json::to_string(self)?).as_bytes())
    }
}

fn sealed(json: &str) -> String {
    format!("{json}\n{:016x}\n", xxh3_64(json.as_bytes()))
}
