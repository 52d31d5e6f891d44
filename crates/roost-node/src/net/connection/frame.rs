//! How a link's bytes divide into frames: each is a little-endian length and then its encoding.

use anyhow::{Context, ensure};
use bytes::Bytes;
use roost_core::codec::{self, MAX_FRAME_BYTES};
use roost_core::io::PeerMessage;
use roost_core::time::Instant;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use super::parts::Part;
use crate::clock::MachineTime;

pub const HEADER_BYTES: usize = 4;

/// `M` is a reference on the way out.
#[derive(Debug, Serialize, Deserialize)]
pub enum Frame<M = PeerMessage> {
    Message(M),
    /// A newer configuration. It goes ahead of any message that could name what it adds.
    News(Bytes),
    Ping(Instant),
    Pong(Instant),
    /// The messages after it have not arrived before this time. From wire version 6 on, and only
    /// on an emulated link within one machine.
    Arrival(MachineTime),
    /// From wire version 6 on.
    Errand(Errand),
    /// From wire version 7 on.
    Part(Part),
    #[cfg(feature = "next-release")]
    Dated(M, Instant),
    #[cfg(feature = "next-release")]
    Echo(Instant),
}

/// Between two nodes' tasks. An answer has its question's number.
#[derive(Debug, Serialize, Deserialize)]
pub enum Errand {
    Question(u64, Bytes),
    Answer(u64, Bytes),
}

/// Appends one frame, or nothing and returns false if it would be too large.
pub fn encode(value: &impl Serialize, buffer: &mut Vec<u8>) -> bool {
    let start = buffer.len();
    buffer.extend([0; HEADER_BYTES]);
    codec::encode_into(value, buffer);
    let length = buffer.len() - start - HEADER_BYTES;
    if length > MAX_FRAME_BYTES {
        buffer.truncate(start);
        return false;
    }
    buffer[start..][..HEADER_BYTES].copy_from_slice(&(length as u32).to_le_bytes());
    true
}

/// Holds the start of a frame until its end arrives.
#[derive(Default)]
pub struct Decoder {
    partial: Vec<u8>,
}

impl Decoder {
    pub fn feed<T: DeserializeOwned>(
        &mut self,
        bytes: &[u8],
        frames: &mut Vec<T>,
    ) -> anyhow::Result<()> {
        if self.partial.is_empty() {
            self.partial = decode_whole(bytes, frames)?.to_vec();
            return Ok(());
        }
        self.partial.extend_from_slice(bytes);
        let rest = decode_whole(&self.partial, frames)?;
        if rest.len() < self.partial.len() {
            // A new allocation, so that a link does not keep the size of its largest frame.
            self.partial = rest.to_vec();
        }
        Ok(())
    }
}

/// Returns what is left after the last whole frame.
fn decode_whole<'a, T: DeserializeOwned>(
    mut bytes: &'a [u8],
    frames: &mut Vec<T>,
) -> anyhow::Result<&'a [u8]> {
    while let Some((header, rest)) = bytes.split_first_chunk::<HEADER_BYTES>() {
        let length = u32::from_le_bytes(*header) as usize;
        ensure!(length <= MAX_FRAME_BYTES, "a frame of {length} bytes is too large");
        let Some((frame, rest)) = rest.split_at_checked(length) else { break };
        frames.push(codec::decode(frame).context("a frame is unreadable")?);
        bytes = rest;
    }
    Ok(bytes)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn frames_survive_being_cut_anywhere() {
        let sent = ["", "one", &"long".repeat(100), "last"].map(String::from);
        let mut wire = Vec::new();
        assert!(sent.iter().all(|text| encode(text, &mut wire)));
        for piece in 1..wire.len() {
            let (mut decoder, mut received) = (Decoder::default(), Vec::<String>::new());
            wire.chunks(piece).for_each(|bytes| decoder.feed(bytes, &mut received).unwrap());
            assert_eq!(received, sent);
        }
    }

    #[test]
    fn an_oversized_frame_is_refused_by_its_header_alone() {
        let header = (MAX_FRAME_BYTES as u32 + 1).to_le_bytes();
        assert!(Decoder::default().feed(&header, &mut Vec::<Frame>::new()).is_err());
    }

    #[test]
    fn noise_is_an_error_and_never_a_panic() {
        let mut random = fastrand::Rng::with_seed(1);
        for _ in 0..20_000 {
            let mut wire = 40u32.to_le_bytes().to_vec();
            wire.extend(std::iter::repeat_with(|| random.u8(..) >> random.u8(..8)).take(40));
            let mut frames = Vec::<Frame>::new();
            let outcome = Decoder::default().feed(&wire, &mut frames);
            assert_eq!(frames.len(), usize::from(outcome.is_ok()));
        }
    }
}
