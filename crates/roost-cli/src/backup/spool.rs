//! Keeps any number of values for later: in memory while they are few, and then in a temporary file.

use std::io::{BufRead, BufReader, BufWriter, Seek, Write};
use std::marker::PhantomData;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use serde::Serialize;
use serde::de::DeserializeOwned;
use tempfile::SpooledTempFile;

use crate::output::cannot_use_temp_dir;

const BYTES_IN_MEMORY: usize = 2 << 20;

pub struct Spool<T> {
    lines: BufWriter<SpooledTempFile>,
    folder: Option<PathBuf>,
    values: PhantomData<T>,
}

impl<T: Serialize + DeserializeOwned> Spool<T> {
    /// Its file has no name, and lies in `folder` or else in `$TMPDIR`.
    pub fn new(folder: Option<&Path>) -> Self {
        let file = match folder {
            Some(folder) => tempfile::spooled_tempfile_in(BYTES_IN_MEMORY, folder),
            None => tempfile::spooled_tempfile(BYTES_IN_MEMORY),
        };
        Self { lines: BufWriter::new(file), folder: folder.map(Into::into), values: PhantomData }
    }

    pub fn push(&mut self, value: &T) -> Result<()> {
        writeln!(self.lines, "{}", serde_json::to_string(value)?).with_context(|| self.failure())
    }

    pub fn read(mut self) -> Result<impl Iterator<Item = Result<T>>> {
        self.lines.rewind().with_context(|| self.failure())?;
        let lines = BufReader::new(self.lines.into_inner()?).lines();
        Ok(lines.map(|line| Ok(serde_json::from_str(&line?)?)))
    }

    fn failure(&self) -> String {
        match &self.folder {
            Some(folder) => format!("cannot write a temporary file in {}", folder.display()),
            None => cannot_use_temp_dir(),
        }
    }
}
