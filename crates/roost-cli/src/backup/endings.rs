//! The last pages that an import holds back until the whole file is in.
//!
//! An object's timers and messages run from its last page on. They could create an object that
//! comes later in the file, which would then be left out, without the state that was exported.

use std::fs::File;
use std::io::{BufRead, BufReader, BufWriter, Seek, Write};

use anyhow::Result;
use roost_core::owner::backup::PageNumber;
use roost_node::admin::backup::Record;
use serde::{Deserialize, Serialize};

#[derive(Serialize, Deserialize)]
pub struct Ending {
    pub record: Record,
    pub number: PageNumber,
    /// In any of the object's pages.
    pub has_work: bool,
}

/// In a temporary file, since there may be millions.
pub struct Endings(BufWriter<File>);

impl Endings {
    pub fn new() -> Result<Self> {
        Ok(Self(BufWriter::new(tempfile::tempfile()?)))
    }

    /// Keeps an empty page to follow one that has been sent.
    pub fn add(&mut self, mut sent: Record, number: PageNumber, has_work: bool) -> Result<()> {
        sent.page.rows.clear();
        (sent.page.first, sent.page.last) = (false, true);
        let ending = Ending { record: sent, number: number.next(), has_work };
        Ok(writeln!(self.0, "{}", serde_json::to_string(&ending)?)?)
    }

    pub fn read(&mut self) -> Result<impl Iterator<Item = Result<Ending>> + use<>> {
        self.0.rewind()?;
        let lines = BufReader::new(self.0.get_ref().try_clone()?).lines();
        Ok(lines.map(|line| Ok(serde_json::from_str(&line?)?)))
    }
}
