//! An instance's memory, and the record of which parts of it have been written.

use std::ops::Range;

use wasmtime::error::Context;
use wasmtime::{AsContext, AsContextMut, Result};

use super::instrument::{CARD_BYTES, CARDS_OFFSET, OVERHANG_BYTES, PAGE_BYTES};

/// How many passes of loops the engine makes between two looks at its budget: about 0.2 ms.
const FUEL: i32 = 30_000;
/// Nearly all cards are clean, so they are tested this many at a time.
const CARDS_AT_ONCE: usize = 64;

const LINE_BYTES: usize = 64;

/// An address, and what it holds.
pub type Line = (u32, [u8; LINE_BYTES]);

const OUT_OF_BOUNDS: &str = "the engine gave an address outside its memory";

/// The host writes only through this, so that its writes are marked as the engine's are.
#[derive(Clone, Copy)]
pub struct Memory {
    pub heap: wasmtime::Memory,
    pub ledger: wasmtime::Memory,
}

impl Memory {
    pub fn all(self, store: &impl AsContext) -> &[u8] {
        self.heap.data(store)
    }

    pub fn bytes(self, store: &impl AsContext, at: usize, length: usize) -> Result<&[u8]> {
        self.all(store).get(at..at + length).context(OUT_OF_BOUNDS)
    }

    pub fn bytes_mut(
        self,
        store: &mut impl AsContextMut,
        at: usize,
        length: usize,
    ) -> Result<&mut [u8]> {
        let cards = &mut self.ledger.data_mut(&mut *store)[CARDS_OFFSET..];
        cards.get_mut(at / CARD_BYTES..=(at + length) / CARD_BYTES).context(OUT_OF_BOUNDS)?.fill(1);
        self.heap.data_mut(store).get_mut(at..at + length).context(OUT_OF_BOUNDS)
    }

    pub fn grow_to(self, store: &mut impl AsContextMut, bytes: usize) -> Result<()> {
        let missing = bytes.saturating_sub(self.all(store).len());
        if missing > 0 {
            self.heap.grow(store, missing.div_ceil(PAGE_BYTES) as u64)?;
        }
        Ok(())
    }

    pub fn refuel(self, store: &mut impl AsContextMut) {
        self.ledger.data_mut(store)[..4].copy_from_slice(&FUEL.to_le_bytes());
    }

    /// The parts that may have been written since the last call, in order.
    pub fn take_written(self, store: &mut impl AsContextMut) -> Vec<Range<usize>> {
        let size = self.all(store).len();
        let cards = &mut self.ledger.data_mut(store)[CARDS_OFFSET..][..size / CARD_BYTES];
        let mut written: Vec<Range<usize>> = Vec::with_capacity(64);
        for (nth, group) in cards.as_chunks_mut::<CARDS_AT_ONCE>().0.iter_mut().enumerate() {
            let words = group.as_chunks().0.iter().map(|&it| u64::from_le_bytes(it));
            // With no early exit, the fold is vectorised.
            if words.clone().fold(0, |any, word| any | word) == 0 {
                continue;
            }
            // Each card is 0 or 1, so the product has the eight of a word in its top byte.
            let bits = words.map(|word| word.wrapping_mul(0x0102_0408_1020_4080) >> 56);
            let mut marks = bits.rev().fold(0, |all, byte| all << 8 | byte);
            while marks != 0 {
                let start = (nth * CARDS_AT_ONCE + marks.trailing_zeros() as usize) * CARD_BYTES;
                let end = size.min(start + CARD_BYTES + OVERHANG_BYTES);
                match written.last_mut() {
                    Some(last) if last.end >= start => last.end = end,
                    _ => written.push(start..end),
                }
                marks &= marks - 1;
            }
            group.fill(0);
        }
        written
    }

    /// As [`Self::copy_from`], and gives each line that differed. Most that a run writes does not, since it
    /// has only counted a reference up and down.
    pub fn take_changes(
        self,
        store: &mut impl AsContextMut,
        image: &[u8],
        written: &[Range<usize>],
        mut changed: impl FnMut(usize, &[u8; LINE_BYTES]),
    ) {
        let (heap, image) = (self.heap.data_mut(store).as_chunks_mut().0, image.as_chunks().0);
        for nth in written.iter().flat_map(|it| it.start / LINE_BYTES..it.end.div_ceil(LINE_BYTES))
        {
            // Memory that has been added was zero.
            let (is, was) = (&mut heap[nth], image.get(nth).unwrap_or(&[0; LINE_BYTES]));
            // With no early exit, the fold is vectorised.
            if is.iter().zip(was).fold(0, |any, (is, was)| any | (is ^ was)) != 0 {
                changed(nth * LINE_BYTES, is);
                *is = *was;
            }
        }
    }

    /// Puts back lines that [`Self::take_changes`] gave.
    pub fn rewrite(self, store: &mut impl AsContextMut, lines: &[Line]) {
        let cards = &mut self.ledger.data_mut(&mut *store)[CARDS_OFFSET..];
        lines.iter().for_each(|&(at, _)| cards[at as usize / CARD_BYTES] = 1);
        let heap = self.heap.data_mut(store).as_chunks_mut().0;
        lines.iter().for_each(|&(at, contents)| heap[at as usize / LINE_BYTES] = contents);
    }

    /// Copies parts of `image` to the same places in the memory, and leaves them unmarked.
    pub fn copy_from(self, store: &mut impl AsContextMut, image: &[u8], parts: &[Range<usize>]) {
        let heap = self.heap.data_mut(store);
        for part in parts {
            heap[part.clone()].copy_from_slice(&image[part.clone()]);
        }
    }
}
