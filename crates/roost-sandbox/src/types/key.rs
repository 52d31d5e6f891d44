//! Table keys. Each part is encoded by the Rust type of the same shape, so both languages sort and
//! store keys alike.

use roost_sdk::shape::KeyText;
use roost_sdk::{Key, KeyRef};
use wasmtime::{Result, bail};

use super::{Data, Type, with_integer};

impl Type {
    /// As [`Key::layout`]. It fails if the type cannot be a key.
    pub fn key_layout(&self) -> Result<String> {
        Ok(match self {
            Self::Int { width, .. } => with_integer!(width, It => It::layout()),
            Self::String { .. } | Self::Enum { .. } => String::layout(),
            Self::Tuple { items } => {
                let parts = items.iter().map(Self::key_layout).collect::<Result<Vec<_>>>()?;
                format!("({})", parts.join(", "))
            }
            _ => bail!("a table's key is an integer, a string, an enum or a tuple of those"),
        })
    }

    /// Of the key's parts that are text, in their order.
    pub fn key_texts(&self) -> Vec<KeyText> {
        match self {
            Self::String { .. } => vec![KeyText::Any],
            Self::Enum { words } => vec![KeyText::OneOf(words.iter().cloned().collect())],
            Self::Tuple { items } => items.iter().flat_map(Self::key_texts).collect(),
            _ => Vec::new(),
        }
    }

    /// `key` has been checked against this type, though a tuple may lack its last parts.
    pub fn encode_key(&self, key: &Data, bytes: &mut Vec<u8>) {
        match (self, key) {
            #[allow(clippy::unnecessary_cast, reason = "it is needed for all widths but one")]
            (Self::Int { width, .. }, &Data::Int(it)) => {
                with_integer!(width, It => (it as It).encode(bytes))
            }
            (_, Data::Text(text)) => text.encode(bytes),
            (Self::Tuple { items }, Data::Array(parts)) => {
                items.iter().zip(parts).for_each(|(item, part)| item.encode_key(part, bytes));
            }
            _ => unreachable!("{key:?} is not a key of {self:?}"),
        }
    }

    /// Takes one key from the front of `bytes`. A key that JavaScript would round is none.
    pub fn decode_key(&self, bytes: &mut &[u8]) -> Option<Data> {
        match self {
            Self::Int { width, .. } => {
                let number = with_integer!(width, It => i128::from(It::decode(bytes)?));
                let (min, max) = width.range();
                i64::try_from(number).ok().filter(|it| (min..=max).contains(it)).map(Data::Int)
            }
            Self::String { .. } => String::decode(bytes).map(Data::Text),
            Self::Enum { words } => {
                String::decode(bytes).filter(|it| words.contains(it)).map(Data::Text)
            }
            Self::Tuple { items } => {
                items.iter().map(|it| it.decode_key(bytes)).collect::<Option<_>>().map(Data::Array)
            }
            _ => None,
        }
    }
}
