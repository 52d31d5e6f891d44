//! A large frame crosses in parts, so that heartbeats can pass it.
//!
//! Whole, it could take longer than a lease, and cost its sender every shard that it leads.

use anyhow::Context;
use bytes::Bytes;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use super::frame::{Decoder, Frame};

#[derive(Debug, Serialize, Deserialize)]
pub struct Part {
    /// The sender's queue. Each has at most one frame under way.
    pub queue: u8,
    /// It replaces what has come of an unfinished frame of that queue.
    pub is_first: bool,
    pub bytes: Bytes,
}

/// The unfinished frames of one connection.
#[derive(Default)]
pub struct Assembly([Decoder; 3]);

impl Assembly {
    /// Takes the parts out of `frames[from..]`, and leaves each whole frame in place of its last.
    pub fn join<M: DeserializeOwned>(
        &mut self,
        frames: &mut Vec<Frame<M>>,
        from: usize,
    ) -> anyhow::Result<()> {
        if frames[from..].iter().any(|frame| matches!(frame, Frame::Part(_))) {
            for frame in frames.split_off(from) {
                match frame {
                    Frame::Part(part) => self.add(&part, frames)?,
                    whole => frames.push(whole),
                }
            }
        }
        Ok(())
    }

    fn add<T: DeserializeOwned>(&mut self, part: &Part, frames: &mut Vec<T>) -> anyhow::Result<()> {
        let decoder = self.0.get_mut(usize::from(part.queue)).context("a part names no queue")?;
        if part.is_first {
            *decoder = Decoder::default();
        }
        decoder.feed(&part.bytes, frames)
    }
}
