//! A client's own name for a request, by which an operator finds it in the logs of any node.
//!
//! It follows the request to its turn, and from there to every timer, message and effect that it
//! causes. Nothing is ever decided by it. A request that has none pays one byte on the wire.

use std::fmt;

use bytes::Bytes;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize, Serializer};
use tracing::Span;

use crate::codec::{self, DecodeError};

/// A `traceparent` takes 55.
const MAX_BYTES: usize = 64;

/// Printable ASCII, so that it can neither end a line of the log nor steer a terminal.
#[derive(Clone, Copy, PartialEq, Eq, Deserialize)]
#[serde(from = "String")]
pub struct TraceId {
    len: u8,
    text: [u8; MAX_BYTES],
}

impl TraceId {
    /// Cuts what is too long, and writes `?` for any other byte. A proxy may have added the header,
    /// so a bad one must not fail its request.
    pub fn new(bytes: &[u8]) -> Self {
        let mut text = [0; MAX_BYTES];
        for (kept, &byte) in text.iter_mut().zip(bytes) {
            *kept = if matches!(byte, b' '..=b'~') { byte } else { b'?' };
        }
        Self { len: bytes.len().min(MAX_BYTES) as u8, text }
    }

    pub fn as_str(&self) -> &str {
        str::from_utf8(&self.text[..self.len.into()]).expect("it is ASCII")
    }

    /// Whatever is logged within it names the request, the tenant's own lines and panics included.
    pub fn span(&self) -> Span {
        tracing::error_span!("request", trace = ?self)
    }
}

impl From<String> for TraceId {
    fn from(text: String) -> Self {
        Self::new(text.as_bytes())
    }
}

impl Serialize for TraceId {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_str(self.as_str())
    }
}

/// In quotes, with its own quotes escaped.
impl fmt::Debug for TraceId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.as_str().fmt(f)
    }
}

/// A row that ends with the trace, if there is one. So a row without is as it has always been, and
/// a reader that wants no trace need not know of it.
pub fn encode_row(value: &impl Serialize, trace: Option<&TraceId>) -> Bytes {
    trace.map_or_else(|| codec::encode(value), |trace| codec::encode(&(value, trace)))
}

pub fn decode_row<T: DeserializeOwned>(row: &[u8]) -> Result<(T, Option<TraceId>), DecodeError> {
    let (value, rest) = postcard::take_from_bytes(row)?;
    Ok((value, codec::decode(rest).ok()))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn whatever_a_client_sends_is_logged_as_one_short_quoted_text() {
        let trace = TraceId::new("a\r\nERROR \"b\"\u{1b}[2Jé".as_bytes());
        assert_eq!(format!("{trace:?}"), r#""a??ERROR \"b\"?[2J??""#);
        assert_eq!(TraceId::new(&[b'x'; 1000]).as_str().len(), MAX_BYTES);
        assert_eq!(codec::decode(&codec::encode(&"a\nb")), Ok(TraceId::new(b"a?b")));
    }

    #[test]
    fn a_row_reads_the_same_with_a_trace_and_without() {
        let (value, trace) = (("old".to_owned(), 7), TraceId::new(b"r1"));
        assert_eq!(encode_row(&value, None), codec::encode(&value));
        assert_eq!(decode_row(&codec::encode(&value)), Ok((value.clone(), None)));
        let traced = encode_row(&value, Some(&trace));
        assert_eq!(codec::decode(&traced), Ok(value.clone()));
        assert_eq!(decode_row(&traced), Ok((value, Some(trace))));
    }
}
