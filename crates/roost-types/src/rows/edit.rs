//! The steps of a change to one space, and their encoding.
//!
//! The bytes are postcard's. They are read and written by hand, since every member reads every edit.

use serde::Serialize;

const CLEAR: u8 = 0;
const SET: u8 = 1;

/// One step of a patch, over owned or borrowed bytes.
#[derive(Clone, Copy, Serialize)]
pub enum Edit<B> {
    /// Removes the rows with this prefix.
    Clear(B),
    /// `None` removes the row.
    Set(B, Option<B>),
}

impl<B> Edit<B> {
    pub fn map<C>(self, mut convert: impl FnMut(B) -> C) -> Edit<C> {
        match self {
            Self::Clear(prefix) => Edit::Clear(convert(prefix)),
            Self::Set(key, value) => Edit::Set(convert(key), value.map(convert)),
        }
    }
}

impl<'a> Edit<&'a [u8]> {
    /// Its row's key, or the prefix that it clears.
    #[inline]
    pub fn key(self) -> &'a [u8] {
        let (Self::Clear(key) | Self::Set(key, _)) = self;
        key
    }

    /// The bytes of its key and value.
    #[inline]
    pub fn size(self) -> usize {
        match self {
            Self::Set(key, Some(value)) => key.len() + value.len(),
            _ => self.key().len(),
        }
    }

    #[inline]
    pub(super) fn put(self, bytes: &mut Vec<u8>) {
        bytes.push(if let Self::Clear(_) = self { CLEAR } else { SET });
        put_slice(bytes, self.key());
        if let Self::Set(_, value) = self {
            bytes.push(value.is_some().into());
            value.into_iter().for_each(|value| put_slice(bytes, value));
        }
    }
}

/// Encoded edits: those that clear, and then those that set, in rising order of keys.
#[derive(Clone, Copy, Default)]
pub struct Edits<'a>(pub &'a [u8]);

impl<'a> Edits<'a> {
    /// Takes so many edits from the front of `bytes`, which may be anything.
    pub fn take(bytes: &mut &'a [u8], count: usize) -> Option<Self> {
        let all = *bytes;
        (0..count).try_for_each(|_| take_edit(bytes).map(drop))?;
        Some(Self(&all[..all.len() - bytes.len()]))
    }

    pub fn are_in_order(self) -> bool {
        let keys = self.encoded().map(|(key, _)| key);
        keys.is_sorted_by(|earlier, later| earlier.is_none() || earlier < later)
    }

    /// Each edit's key, which is `None` if it clears, and all of its bytes.
    pub fn encoded(mut self) -> impl Iterator<Item = (Option<&'a [u8]>, &'a [u8])> {
        std::iter::from_fn(move || match self.next_encoded()? {
            (Edit::Clear(_), bytes) => Some((None, bytes)),
            (Edit::Set(key, _), bytes) => Some((Some(key), bytes)),
        })
    }

    /// Takes the first edit, with all of its bytes.
    #[inline]
    pub fn next_encoded(&mut self) -> Option<(Edit<&'a [u8]>, &'a [u8])> {
        let all = self.0;
        Some((self.next()?, &all[..all.len() - self.0.len()]))
    }

    pub fn cleared(self) -> impl Iterator<Item = &'a [u8]> {
        self.map_while(|edit| match edit {
            Edit::Clear(prefix) => Some(prefix),
            Edit::Set(..) => None,
        })
    }

    pub fn rows(self) -> impl Iterator<Item = (&'a [u8], Option<&'a [u8]>)> {
        self.filter_map(|edit| match edit {
            Edit::Clear(_) => None,
            Edit::Set(key, value) => Some((key, value)),
        })
    }
}

impl<'a> Iterator for Edits<'a> {
    type Item = Edit<&'a [u8]>;

    #[inline]
    fn next(&mut self) -> Option<Self::Item> {
        take_edit(&mut self.0)
    }
}

#[inline]
fn take_edit<'a>(bytes: &mut &'a [u8]) -> Option<Edit<&'a [u8]>> {
    let (kind, key) = (*bytes.split_off_first()?, take_slice(bytes)?);
    match kind {
        CLEAR => Some(Edit::Clear(key)),
        SET => match bytes.split_off_first()? {
            0 => Some(Edit::Set(key, None)),
            1 => Some(Edit::Set(key, Some(take_slice(bytes)?))),
            _ => None,
        },
        _ => None,
    }
}

#[inline]
pub(super) fn put_slice(bytes: &mut Vec<u8>, slice: &[u8]) {
    put_number(bytes, slice.len());
    bytes.extend_from_slice(slice);
}

#[inline]
pub(super) fn put_number(bytes: &mut Vec<u8>, mut number: usize) {
    while number > 0x7f {
        bytes.push(number as u8 | 0x80);
        number >>= 7;
    }
    bytes.push(number as u8);
}

#[inline]
pub fn take_slice<'a>(bytes: &mut &'a [u8]) -> Option<&'a [u8]> {
    let length = take_number(bytes)?;
    bytes.split_off(..length)
}

#[inline]
pub fn take_number(bytes: &mut &[u8]) -> Option<usize> {
    let mut number = 0;
    for shift in (0..usize::BITS).step_by(7) {
        let byte = bytes.split_off_first()?;
        number |= usize::from(byte & 0x7f) << shift;
        if byte & 0x80 == 0 {
            return Some(number);
        }
    }
    None
}
