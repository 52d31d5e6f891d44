//! Table keys as bytes that sort as the keys do. No key's bytes begin another's, so tuples sort
//! by their parts.

use crate::Timestamp;

/// A key, or a borrowed form of one such as `str`.
pub trait KeyRef {
    fn encode(&self, bytes: &mut Vec<u8>);
}

/// An integer, a string, a timestamp or a tuple of keys.
pub trait Key: KeyRef + Sized {
    /// Takes one key from the front of `bytes`.
    fn decode(bytes: &mut &[u8]) -> Option<Self>;

    /// Names the encoding. A cluster refuses a build that has another for one of its tables.
    fn layout() -> String {
        "custom".into()
    }
}

macro_rules! integer_keys {
    ($($integer:ty),*) => {$(
        impl KeyRef for $integer {
            fn encode(&self, bytes: &mut Vec<u8>) {
                // Flipping the sign bit puts negative numbers first.
                bytes.extend_from_slice(&(self ^ Self::MIN).to_be_bytes());
            }
        }

        impl Key for $integer {
            fn decode(bytes: &mut &[u8]) -> Option<Self> {
                let (first, rest) = bytes.split_first_chunk()?;
                *bytes = rest;
                Some(Self::from_be_bytes(*first) ^ Self::MIN)
            }

            fn layout() -> String {
                stringify!($integer).into()
            }
        }
    )*};
}
integer_keys!(u8, u16, u32, u64, u128, i8, i16, i32, i64, i128);

macro_rules! tuple_keys {
    ($(($($part:ident $index:tt),*))*) => {$(
        impl<$($part: KeyRef),*> KeyRef for ($($part,)*) {
            fn encode(&self, _bytes: &mut Vec<u8>) {
                $(self.$index.encode(_bytes);)*
            }
        }

        impl<$($part: Key),*> Key for ($($part,)*) {
            fn decode(_bytes: &mut &[u8]) -> Option<Self> {
                Some(($($part::decode(_bytes)?,)*))
            }

            fn layout() -> String {
                format!("({})", <[String]>::join(&[$($part::layout()),*], ", "))
            }
        }
    )*};
}
tuple_keys!(() (A 0, B 1) (A 0, B 1, C 2));

impl KeyRef for str {
    fn encode(&self, bytes: &mut Vec<u8>) {
        // UTF-8 has no 0xFF, so adding one to each byte frees zero to end the string.
        bytes.extend(self.bytes().map(|byte| byte + 1));
        bytes.push(0);
    }
}

impl KeyRef for String {
    fn encode(&self, bytes: &mut Vec<u8>) {
        self.as_str().encode(bytes);
    }
}

impl Key for String {
    fn decode(bytes: &mut &[u8]) -> Option<Self> {
        let (text, rest) = bytes.split_at(bytes.iter().position(|&byte| byte == 0)?);
        *bytes = &rest[1..];
        Self::from_utf8(text.iter().map(|byte| byte - 1).collect()).ok()
    }

    fn layout() -> String {
        "String".into()
    }
}

impl KeyRef for Timestamp {
    fn encode(&self, bytes: &mut Vec<u8>) {
        self.0.encode(bytes);
    }
}

impl Key for Timestamp {
    fn decode(bytes: &mut &[u8]) -> Option<Self> {
        u64::decode(bytes).map(Self)
    }

    fn layout() -> String {
        u64::layout()
    }
}
