//! Keeps a run's samples on disk, so that memory does not grow with its length.
//!
//! All samples of one object go to the same part, and a part is analysed on its own.

use std::fs::File;
use std::io::{self, Read, Seek, Write};
use std::sync::mpsc;
use std::thread::JoinHandle;

use anyhow::{Context, Result};

use crate::job::Sample;

pub const PARTS: usize = 127;
const CHUNK_BYTES: usize = 8 << 10;
const CHUNKS_WAITING: usize = 4_096;

/// Writes on a thread of its own, so that a busy disk cannot delay a request.
pub struct SampleLog {
    chunks: mpsc::SyncSender<(usize, Vec<u8>)>,
    writer: JoinHandle<io::Result<Vec<Part>>>,
}

impl SampleLog {
    pub fn new() -> Result<Self> {
        let parts = (0..PARTS).map(|_| tempfile::tempfile().map(Part));
        let mut parts = parts.collect::<io::Result<Vec<_>>>().context("cannot make a file")?;
        let (chunks, waiting) = mpsc::sync_channel::<(usize, Vec<u8>)>(CHUNKS_WAITING);
        let writer = std::thread::spawn(move || {
            waiting.iter().try_for_each(|(part, chunk)| parts[part].0.write_all(&chunk))?;
            Ok(parts)
        });
        Ok(Self { chunks, writer })
    }

    pub fn recorder(&self) -> Recorder {
        Recorder { chunks: self.chunks.clone(), filling: vec![Vec::new(); PARTS] }
    }

    /// Waits until every recorder has been dropped.
    pub fn finish(self) -> Result<Vec<Part>> {
        drop(self.chunks);
        self.writer.join().expect("the writer does not panic").context("cannot record the run")
    }
}

pub struct Recorder {
    chunks: mpsc::SyncSender<(usize, Vec<u8>)>,
    filling: Vec<Vec<u8>>,
}

impl Recorder {
    pub fn record(&mut self, sample: &Sample) {
        let part = (sample.object.number as usize + sample.object.family as usize) % PARTS;
        postcard::to_io(sample, &mut self.filling[part]).expect("a vector has room");
        if self.filling[part].len() >= CHUNK_BYTES {
            self.flush(part);
        }
    }

    fn flush(&mut self, part: usize) {
        // If the writer has failed, `SampleLog::finish` says why.
        let _ = self.chunks.send((part, std::mem::take(&mut self.filling[part])));
    }
}

impl Drop for Recorder {
    fn drop(&mut self) {
        (0..PARTS).for_each(|part| self.flush(part));
    }
}

/// A file of samples that vanishes when it is dropped.
pub struct Part(File);

impl Part {
    pub fn send(mut self, to: &mut impl Write) -> io::Result<()> {
        to.write_all(&self.0.stream_position()?.to_be_bytes())?;
        self.0.rewind()?;
        io::copy(&mut self.0, to).map(drop)
    }

    /// Appends what another generator's part was sent as.
    pub fn receive(&mut self, from: &mut impl Read) -> io::Result<()> {
        let mut length = [0; 8];
        from.read_exact(&mut length)?;
        let length = u64::from_be_bytes(length);
        let copied = io::copy(&mut from.take(length), &mut self.0)?;
        if copied == length { Ok(()) } else { Err(io::ErrorKind::UnexpectedEof.into()) }
    }

    pub fn replay(mut self, mut each: impl FnMut(Sample)) -> Result<()> {
        let mut bytes = Vec::new();
        self.0.rewind()?;
        self.0.read_to_end(&mut bytes)?;
        let mut rest = &bytes[..];
        while !rest.is_empty() {
            let sample;
            (sample, rest) = postcard::take_from_bytes(rest).context("a record is damaged")?;
            each(sample);
        }
        Ok(())
    }
}
