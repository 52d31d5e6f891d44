//! The steps of a change to one space, and their encoding.
//!
//! The bytes are postcard's. They are read by hand, since every member reads every edit.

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

/// Encodes as bytes, where a bare slice would go one element at a time.
pub struct Raw<'a>(pub &'a [u8]);

impl Serialize for Raw<'_> {
    fn serialize<S: serde::Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_bytes(self.0)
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
        std::iter::from_fn(move || {
            let all = self.0;
            let key = match self.next()? {
                Edit::Clear(_) => None,
                Edit::Set(key, _) => Some(key),
            };
            Some((key, &all[..all.len() - self.0.len()]))
        })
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

    fn next(&mut self) -> Option<Self::Item> {
        take_edit(&mut self.0)
    }
}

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

pub fn take_slice<'a>(bytes: &mut &'a [u8]) -> Option<&'a [u8]> {
    let length = take_number(bytes)?;
    bytes.split_off(..length)
}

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
