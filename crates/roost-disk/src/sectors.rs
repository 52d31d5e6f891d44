//! Whole sectors of bytes, in memory that direct I/O can take.

/// Frames begin at multiples of this, and none shares a sector with another. It also suits the
/// alignment that nearly every disk asks of direct I/O.
pub(super) const SECTOR_BYTES: usize = 4096;

pub(super) struct Sectors {
    /// A sector longer than it need be, since it may begin anywhere. It never grows, so its bytes
    /// never move.
    memory: Vec<u8>,
}

impl Sectors {
    pub fn with_room_for(bytes: usize) -> Self {
        Self { memory: vec![0; bytes.next_multiple_of(SECTOR_BYTES) + SECTOR_BYTES] }
    }

    /// Returns `bytes`, followed by zeros up to `length`.
    pub fn fill(&mut self, bytes: &[u8], length: usize) -> &[u8] {
        let start = self.memory.as_ptr().addr().wrapping_neg() % SECTOR_BYTES;
        let sectors = &mut self.memory[start..start + length];
        let (head, padding) = sectors.split_at_mut(bytes.len());
        head.copy_from_slice(bytes);
        padding.fill(0);
        sectors
    }
}
