//! The version of the configuration's JSON. No release reads a later one than its own.
//!
//! A command writes new nodes' folders, exports and news from what it has read. If it passed over a
//! member that it did not know, all of those would lack it.

use anyhow::{Error, Result, ensure};
use roost_core::cluster::ClusterMap;
use serde::{Deserialize, Serialize};

/// Format 1 had no shapes.
pub const NEWEST: u16 = 7;
const ADVICE: &str = "the cluster has been upgraded, so use its release of the `roost` command";

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(into = "Spelling", try_from = "Spelling")]
pub struct ConfigFormat {
    number: u16,
    is_in_folder: bool,
}

#[derive(Serialize, Deserialize)]
#[serde(untagged)]
enum Spelling {
    Number(u16),
    /// The number, a colon and advice. Release 0.3.0 cannot parse this, and quotes it in its error.
    Text(String),
}

impl ConfigFormat {
    /// An earlier release can return until the upgrade is finished.
    pub fn of(map: &ClusterMap) -> Self {
        // 0.5.0 would apply the changes that follow a skip in another way than its peers.
        let is_past_0_5 = map.wire_9_in_force() || map.skipped_from.is_some();
        let number = if is_past_0_5 { NEWEST } else { NEWEST - 1 };
        Self { number, is_in_folder: false }
    }

    /// There it stays a number, since an earlier node would call the file damaged otherwise.
    pub fn in_folder(self) -> Self {
        Self { is_in_folder: true, ..self }
    }
}

impl From<ConfigFormat> for Spelling {
    fn from(ConfigFormat { number, is_in_folder }: ConfigFormat) -> Self {
        match is_in_folder {
            true => Self::Number(number),
            false => Self::Text(format!("{number}: {ADVICE}")),
        }
    }
}

impl TryFrom<Spelling> for ConfigFormat {
    type Error = Error;

    fn try_from(spelling: Spelling) -> Result<Self> {
        let number = match spelling {
            Spelling::Number(number) => number,
            Spelling::Text(text) => text.split(':').next().unwrap_or_default().parse()?,
        };
        ensure!(number <= NEWEST, "the configuration has format {number}: {ADVICE}");
        Ok(Self { number, is_in_folder: false })
    }
}
