//! Pins the wire's encoding, so that it cannot change by accident.
//!
//! Each wire version has a file here with an example of every variant: its bytes, a fingerprint of
//! how the bytes near them decode, and a label that nothing checks. Names are not on the wire, so a
//! rename changes nothing. For the same reason, a swap of two fields of one type goes unseen.

use std::collections::BTreeSet;
use std::path::PathBuf;

use postcard::Deserializer;
use postcard::Error::DeserializeUnexpectedEnd;
use roost_core::codec::{self, OLDEST_WIRE_VERSION, WIRE_VERSION};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use crate::net::connection::Hello;
use crate::net::connection::frame::Frame;

/// More than any enum on the wire has variants.
const VARIANTS: u8 = 32;

#[derive(Debug, Serialize, Deserialize)]
enum Sent {
    Frame(Box<Frame>),
    Hello(Box<Hello>),
}

fn path(version: u16) -> PathBuf {
    format!("{}/src/net/link/golden/{version}.txt", env!("CARGO_MANIFEST_DIR")).into()
}

/// Each line's bytes, and the line.
fn examples(version: u16) -> Vec<(Vec<u8>, String)> {
    let text = std::fs::read_to_string(path(version)).expect("`record_this_version` writes it");
    let bytes = |line: &str| {
        let digits = line.split(' ').next().unwrap().as_bytes().chunks(2);
        digits.map(|pair| u8::from_str_radix(str::from_utf8(pair).unwrap(), 16).unwrap()).collect()
    };
    text.lines().map(|line| (bytes(line), line.to_owned())).collect()
}

/// The start of a message, and after it zeros, which are the simplest value of nearly every type.
struct Padded<'a> {
    start: &'a [u8],
    /// A bit for each string in the padding: whether it is an object's key, which cannot be empty.
    keys: u8,
}

impl<'a> postcard::de_flavors::Flavor<'a> for Padded<'a> {
    type Remainder = ();
    type Source = ();

    fn pop(&mut self) -> postcard::Result<u8> {
        Ok(self.start.split_off_first().copied().unwrap_or(0))
    }

    fn try_take_n(&mut self, count: usize) -> postcard::Result<&'a [u8]> {
        if count == 0 && self.start.is_empty() {
            let is_key = self.keys & 1 == 1;
            self.keys >>= 1;
            return Ok(if is_key { b"ot/c/i" } else { b"" });
        }
        let taken = self.start.split_off(..count);
        taken
            .or([0; 8].get(..count).filter(|_| self.start.is_empty()))
            .ok_or(DeserializeUnexpectedEnd)
    }

    fn finalize(self) -> postcard::Result<()> {
        Ok(())
    }
}

/// The simplest message that begins with these bytes, if any does.
fn complete(start: &[u8]) -> Option<Sent> {
    let decode = |keys| Sent::deserialize(&mut Deserializer::from_flavor(Padded { start, keys }));
    (0..32).find_map(|keys| decode(keys).ok())
}

/// The messages that branch off from this one, at each of its bytes.
fn neighbours(bytes: &[u8]) -> impl Iterator<Item = Option<Sent>> {
    let others = move |at| (0..VARIANTS).chain([0x80]).map(move |other| (at, other));
    (0..bytes.len())
        .flat_map(others)
        .map(|(at, other)| complete(&[&bytes[..at], &[other]].concat()))
}

/// Changes when an enum in the message gains a variant, or a field changes its type.
fn fingerprint(bytes: &[u8]) -> String {
    let lengths: Vec<_> = neighbours(bytes).map(|it| it.as_ref().map(codec::encoded_len)).collect();
    format!("{:08x}", xxh3_64(&codec::encode(&lengths)) as u32)
}

#[test]
fn every_version_that_this_build_speaks_keeps_its_bytes() {
    for (bytes, line) in (OLDEST_WIRE_VERSION..=WIRE_VERSION).flat_map(examples) {
        let again = codec::decode::<Sent>(&bytes).map(|sent| codec::encode(&sent).to_vec());
        assert_eq!(again, Ok(bytes), "this encoding has changed: {line}");
    }
}

#[test]
fn nothing_joins_the_wire_without_a_new_version() {
    for (bytes, line) in examples(WIRE_VERSION) {
        let recorded = line.split(' ').nth(1).unwrap();
        assert_eq!(
            fingerprint(&bytes),
            recorded,
            "see docs/internals/links.md, since this changed: {line}"
        );
    }
}

/// The pairs of neighbouring names in its debug text, which tell the variants that it holds.
fn name_pairs(sent: &Sent) -> Vec<String> {
    let unquoted: String = format!("{sent:?}").split('"').step_by(2).collect();
    let words = unquoted.split(|c: char| !c.is_alphanumeric() && c != '_');
    let names: Vec<_> = words.filter(|word| word.starts_with(char::is_alphabetic)).collect();
    names.windows(2).map(|pair| pair.join(".")).collect()
}

/// Starts from zeros, and keeps each neighbour that shows something new.
#[test]
#[ignore = "writes the file of the newest wire version, which must not have been released"]
fn record_this_version() {
    let (mut waiting, mut seen, mut lines) = (vec![vec![0]], BTreeSet::new(), Vec::new());
    while let Some(bytes) = waiting.pop() {
        for sent in neighbours(&bytes).flatten() {
            let mut new = name_pairs(&sent);
            new.retain(|pair| seen.insert(pair.clone()));
            let Some(label) = new.first() else { continue };
            let bytes = codec::encode(&sent).to_vec();
            let hex: String = bytes.iter().map(|byte| format!("{byte:02x}")).collect();
            lines.push(format!("{hex} {} {label}\n", fingerprint(&bytes)));
            waiting.push(bytes);
        }
    }
    lines.sort();
    std::fs::write(path(WIRE_VERSION), lines.concat()).unwrap();
}
