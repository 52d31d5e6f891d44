//! Keeps one very long field from ending its connection, which a proxy's users share.
//!
//! nghttp2 takes a name or a value of over 64 KiB for an error of compression, and has no option for
//! that. So a head that spans frames is held until it is whole, and each such string is replaced by a
//! filler of 64 KiB. The head is then still too large for the session's owner, who refuses that stream
//! alone. Either string would empty HPACK's table, so both ends go on agreeing about its contents.

use std::io;

/// `NGHTTP2_HD_MAX_NV`.
pub const MAX_STRING_BYTES: usize = 64 << 10;
/// HPACK's way to say that a string has so many bytes, with no Huffman coding.
const FILLER_LENGTH: [u8; 4] = [0x7f, 0x81, 0xff, 0x03];
/// A head with more frames than this, and so any of over 256 KiB, does end its connection.
pub const MAX_HEAD_FRAMES: usize = 16;

const HEADER_BYTES: usize = 9;
/// The protocol's default, which no session raises.
const MAX_PAYLOAD_BYTES: usize = 16 << 10;
const PRIORITY_BYTES: usize = 5;

const HEADERS: u8 = 1;
const CONTINUATION: u8 = 9;

const END_HEADERS: u8 = 0x04;
const PADDED: u8 = 0x08;
const PRIORITY: u8 = 0x20;

/// Stands between a connection's bytes and the library. What breaks the protocol passes unchanged, for
/// the library to judge.
pub struct LongHeads {
    /// The rest of the preface, or of a frame that is not held.
    passing_bytes: usize,
    /// A part of a frame's header, or the frames of an unfinished head.
    held: Vec<u8>,
    /// Where the last of those begins, and how many come before it.
    last_start: usize,
    whole_frames: usize,
}

impl LongHeads {
    pub fn after(passing_bytes: usize) -> Self {
        Self { passing_bytes, held: Vec::new(), last_start: 0, whole_frames: 0 }
    }

    pub fn receive(
        &mut self,
        mut bytes: &[u8],
        mut pass: impl FnMut(&[u8]) -> io::Result<()>,
    ) -> io::Result<()> {
        while !bytes.is_empty() {
            if self.held.is_empty() {
                pass(self.take_passing(&mut bytes))?;
            }
            if let Some(released) = self.hold(&mut bytes) {
                pass(&released)?;
            }
        }
        Ok(())
    }

    fn take_passing<'a>(&mut self, bytes: &mut &'a [u8]) -> &'a [u8] {
        let mut end = self.passing_bytes;
        while let Some(header) = bytes.get(end..).and_then(Header::read)
            && !header.begins_long_head()
        {
            end += HEADER_BYTES + header.payload_bytes;
        }
        self.passing_bytes = end.saturating_sub(bytes.len());
        take_up_to(bytes, end)
    }

    /// Takes no more than the rest of one frame. Returns all that was held, once that may pass.
    fn hold(&mut self, bytes: &mut &[u8]) -> Option<Vec<u8>> {
        self.fill_to(self.last_start + HEADER_BYTES, bytes)?;
        let (first, last) =
            (Header::read(&self.held)?, Header::read(&self.held[self.last_start..])?);
        let is_part_of_head = match self.whole_frames {
            0 => last.begins_long_head(),
            1..MAX_HEAD_FRAMES => last.kind == CONTINUATION && last.stream == first.stream,
            _ => false,
        };
        if !is_part_of_head || last.payload_bytes > MAX_PAYLOAD_BYTES {
            return Some(std::mem::replace(self, Self::after(last.payload_bytes)).held);
        }
        self.fill_to(self.last_start + HEADER_BYTES + last.payload_bytes, bytes)?;
        if last.flags & END_HEADERS == 0 {
            (self.last_start, self.whole_frames) = (self.held.len(), self.whole_frames + 1);
            return None;
        }
        let frames = std::mem::replace(self, Self::after(0)).held;
        let is_long = frames.len() > MAX_STRING_BYTES;
        Some(is_long.then(|| shorten_head(&frames)).flatten().unwrap_or(frames))
    }

    /// `None` if the bytes run out first.
    fn fill_to(&mut self, length: usize, bytes: &mut &[u8]) -> Option<()> {
        self.held.extend(take_up_to(bytes, length.saturating_sub(self.held.len())));
        (self.held.len() >= length).then_some(())
    }
}

fn take_up_to<'a>(bytes: &mut &'a [u8], count: usize) -> &'a [u8] {
    bytes.split_off(..count).unwrap_or_else(|| std::mem::take(bytes))
}

/// Of a frame.
#[derive(Clone, Copy)]
struct Header {
    payload_bytes: usize,
    kind: u8,
    flags: u8,
    stream: [u8; 4],
}

impl Header {
    fn read(bytes: &[u8]) -> Option<Self> {
        let &[high, middle, low, kind, flags, stream @ ..] = bytes.first_chunk::<HEADER_BYTES>()?;
        let payload_bytes = u32::from_be_bytes([0, high, middle, low]) as usize;
        Some(Self { payload_bytes, kind, flags, stream })
    }

    fn write(self, out: &mut Vec<u8>) {
        out.extend(&(self.payload_bytes as u32).to_be_bytes()[1..]);
        out.extend([self.kind, self.flags].into_iter().chain(self.stream));
    }

    fn begins_long_head(self) -> bool {
        self.kind == HEADERS && self.flags & END_HEADERS == 0
    }
}

/// `None` if the head is malformed.
fn shorten_head(mut frames: &[u8]) -> Option<Vec<u8>> {
    let (first, mut payloads) = (Header::read(frames)?, Vec::new());
    while let Some(header) = Header::read(frames) {
        let mut payload = &frames.split_off(..HEADER_BYTES + header.payload_bytes)?[HEADER_BYTES..];
        if header.kind == HEADERS && header.flags & PADDED != 0 {
            let padding_bytes = usize::from(*payload.split_off_first()?);
            payload = &payload[..payload.len().checked_sub(padding_bytes)?];
        }
        payloads.extend(payload);
    }
    let priority_bytes = if first.flags & PRIORITY == 0 { 0 } else { PRIORITY_BYTES };
    let (priority, fields) = payloads.split_at_checked(priority_bytes)?;
    let mut shortened = priority.to_vec();
    shorten_fields(fields, &mut shortened)?;

    let (mut header, mut out) = (Header { flags: first.flags & !PADDED, ..first }, Vec::new());
    let mut chunks = shortened.chunks(MAX_PAYLOAD_BYTES);
    while let Some(payload) = chunks.next() {
        header.flags |= if chunks.len() == 0 { END_HEADERS } else { 0 };
        Header { payload_bytes: payload.len(), ..header }.write(&mut out);
        out.extend(payload);
        (header.kind, header.flags) = (CONTINUATION, 0);
    }
    Some(out)
}

/// Their forms are those of RFC 7541, section 6.
fn shorten_fields(mut fields: &[u8], out: &mut Vec<u8>) -> Option<()> {
    while let &[first, ..] = fields {
        let (prefix_bits, is_literal) = match first.leading_zeros() {
            0 => (7, false),
            1 => (6, true),
            2 => (5, false),
            _ => (4, true),
        };
        let (index, number_bytes) = read_number(fields, prefix_bits)?;
        out.extend(fields.split_off(..number_bytes)?);
        let has_own_name = is_literal && index == 0;
        for _ in 0..u8::from(is_literal) + u8::from(has_own_name) {
            let (length, number_bytes) = read_number(fields, 7)?;
            let string = fields.split_off(..number_bytes + length)?;
            if length <= MAX_STRING_BYTES {
                out.extend(string);
            } else {
                out.extend(FILLER_LENGTH);
                out.resize(out.len() + MAX_STRING_BYTES, b'x');
            }
        }
    }
    Some(())
}

/// The number, and how many bytes it takes.
fn read_number(bytes: &[u8], prefix_bits: u32) -> Option<(usize, usize)> {
    let ((&first, rest), full) = (bytes.split_first()?, (1 << prefix_bits) - 1);
    let mut number = usize::from(first) & full;
    if number < full {
        return Some((number, 1));
    }
    for (nth, &byte) in rest.iter().take(4).enumerate() {
        number += usize::from(byte & 0x7f) << (7 * nth);
        if byte < 0x80 {
            return Some((number, nth + 2));
        }
    }
    None
}

#[cfg(test)]
mod tests {
    use super::*;

    fn frame(kind: u8, flags: u8, payload: &[u8]) -> Vec<u8> {
        let mut out = Vec::new();
        Header { payload_bytes: payload.len(), kind, flags, stream: [0, 0, 0, 1] }.write(&mut out);
        [&out, payload].concat()
    }

    /// With a priority, and with one long value between two indexed fields.
    fn head(length: [u8; 4], value: &[u8], padding: Option<&[u8]>) -> Vec<u8> {
        let fields = [&[0, 0, 0, 0, 16, 0x82, 0x40, 1, b'n'], &length[..], value, &[0x84]].concat();
        let (first, rest) = fields.split_at(if padding.is_some() { 10 } else { MAX_PAYLOAD_BYTES });
        let mut out = match padding {
            Some(it) => frame(HEADERS, PRIORITY | PADDED, &[&[it.len() as u8], first, it].concat()),
            None => frame(HEADERS, PRIORITY, first),
        };
        for payload in rest.chunks(MAX_PAYLOAD_BYTES) {
            let flags = if payload.len() < MAX_PAYLOAD_BYTES { END_HEADERS } else { 0 };
            out.extend(frame(CONTINUATION, flags, payload));
        }
        out
    }

    fn assert_passes(sent: &[u8], expected: &[u8]) {
        for read_bytes in [1, 7, 9, 10, 5000, usize::MAX] {
            let (mut heads, mut passed) = (LongHeads::after(0), Vec::new());
            for bytes in sent.chunks(read_bytes) {
                heads.receive(bytes, |bytes| io::Write::write_all(&mut passed, bytes)).unwrap();
            }
            assert!(passed == expected, "in reads of {read_bytes}");
        }
    }

    #[test]
    fn only_a_string_past_the_limit_is_replaced_however_the_bytes_arrive() {
        let between = |head: Vec<u8>| [frame(0, 0, &[1; 20]), head, frame(0, 1, &[])].concat();
        assert_eq!(read_number(&FILLER_LENGTH, 7), Some((MAX_STRING_BYTES, 4)));
        let longest = between(head(FILLER_LENGTH, &vec![b'a'; MAX_STRING_BYTES], None));
        assert_passes(&longest, &longest);
        let filled = between(head(FILLER_LENGTH, &vec![b'x'; MAX_STRING_BYTES], None));
        for padding in [None, Some(&[0; 3][..])] {
            let value = vec![b'a'; MAX_STRING_BYTES + 1];
            assert_passes(&between(head([0xff, 0x82, 0xff, 0x03], &value, padding)), &filled);
        }
    }

    #[test]
    fn a_head_that_is_interrupted_or_never_ends_is_left_to_the_library() {
        let (begun, more) = (frame(HEADERS, 0, &[0x82]), frame(CONTINUATION, 0, &[]));
        for rest in [frame(0, 0, &[1, 2]), more.repeat(MAX_HEAD_FRAMES)] {
            let sent = [&begun[..], &rest].concat();
            assert_passes(&sent, &sent);
        }
    }
}
