//! Keeps a run's samples on disk, so that memory does not grow with its length.
//!
//! All samples of one object go to the same part, and a part is analysed on its own.

use std::fs::File;
use std::io::{self, BufWriter, Read, Seek, Write};
use std::ops::Range;
use std::sync::mpsc;
use std::thread::JoinHandle;

use anyhow::{Context, Result};
use tempfile::tempfile;

use crate::job::Sample;

pub const PARTS: usize = 127;
const CHUNK_SAMPLES: usize = 2_048;
const USUAL_SAMPLE_BYTES: usize = 64;
const CHUNKS_WAITING: usize = 512;
const WRITE_BYTES: usize = 32 << 10;

/// Encoded samples of any parts, in the order that they were recorded.
#[derive(Default)]
struct Chunk {
    bytes: Vec<u8>,
    /// Each one's part, and where it is in the bytes.
    samples: Vec<(usize, Range<usize>)>,
}

/// Sorts and writes on a thread of its own, so that neither can delay a request.
pub struct SampleLog {
    chunks: mpsc::SyncSender<Chunk>,
    writer: JoinHandle<io::Result<Vec<Part>>>,
}

impl SampleLog {
    pub fn new() -> Result<Self> {
        let files = (0..PARTS).map(|_| Ok(BufWriter::with_capacity(WRITE_BYTES, tempfile()?)));
        let mut files = files.collect::<io::Result<Vec<_>>>().context("cannot make a file")?;
        let (chunks, waiting) = mpsc::sync_channel(CHUNKS_WAITING);
        let writer = std::thread::spawn(move || {
            for Chunk { bytes, samples } in waiting {
                samples.into_iter().try_for_each(|(part, at)| files[part].write_all(&bytes[at]))?;
            }
            files.into_iter().map(|file| Ok(Part(file.into_inner()?))).collect()
        });
        Ok(Self { chunks, writer })
    }

    pub fn recorder(&self) -> Recorder {
        Recorder { chunks: self.chunks.clone(), filling: Chunk::default() }
    }

    /// Waits until every recorder has been dropped.
    pub fn finish(self) -> Result<Vec<Part>> {
        drop(self.chunks);
        self.writer.join().expect("the writer does not panic").context("cannot record the run")
    }
}

pub struct Recorder {
    chunks: mpsc::SyncSender<Chunk>,
    filling: Chunk,
}

impl Recorder {
    pub fn record(&mut self, sample: &Sample) {
        let part = (sample.object.number as usize + sample.object.family as usize) % PARTS;
        let Chunk { bytes, samples } = &mut self.filling;
        if samples.is_empty() {
            bytes.reserve(CHUNK_SAMPLES * USUAL_SAMPLE_BYTES);
            samples.reserve(CHUNK_SAMPLES);
        }
        let start = bytes.len();
        *bytes = postcard::to_extend(sample, std::mem::take(bytes)).expect("a vector has room");
        samples.push((part, start..bytes.len()));
        if samples.len() == CHUNK_SAMPLES {
            self.flush();
        }
    }

    fn flush(&mut self) {
        // If the writer has failed, `SampleLog::finish` says why.
        let _ = self.chunks.send(std::mem::take(&mut self.filling));
    }
}

impl Drop for Recorder {
    fn drop(&mut self) {
        self.flush();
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
