//! What a watched method answered at one version, encoded once for all its watchers.

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use foldhash::HashMap;
use parking_lot::Mutex;
use roost_core::ids::Version;
use roost_core::request::Answer;
use xxhash_rust::xxh3::xxh3_64;

use crate::front::client::{Place, SMALL_BODY_BYTES};
use crate::reply::{Problem, write_success};

const END_OF_EVENT: &[u8] = b"\n\n";
const RESULT_NAME: &str = "\"result\":";
/// The most that an event takes beside its result.
const FRAMING_BYTES: usize = 80;

pub struct Update {
    pub version: Version,
    pub(super) digest: u64,
    /// As a server-sent event.
    event: Bytes,
    /// Where the result is in `event`.
    result: Result<Range<usize>, Problem>,
    readers: Mutex<Readers>,
}

/// The connections that a large update is being sent to.
#[derive(Default)]
struct Readers {
    places: HashMap<u64, Place>,
    begun: u64,
}

/// Keeps a connection among the readers until it has sent the last byte.
struct Loan(Arc<Update>, u64);

impl Update {
    pub fn new(answer: Answer) -> Self {
        // The core has already dropped an answer whose new order means nothing.
        let digest = answer.result.as_ref().map_or_else(|_| answer.digest(), |json| xxh3_64(json));
        let version = answer.version;
        let result = Problem::check_answer(answer).map(|(result, _)| result);
        Self::encode(result.as_deref(), version, digest)
    }

    /// The same answer under another version.
    pub(super) fn at(&self, version: Version) -> Self {
        Self::encode(self.result(), version, self.digest)
    }

    fn encode(result: Result<&[u8], &Problem>, version: Version, digest: u64) -> Self {
        let mut event = Vec::with_capacity(result.map_or(0, <[u8]>::len) + FRAMING_BYTES);
        for part in ["id: ", itoa::Buffer::new().format(version.0), "\n"] {
            event.extend(part.as_bytes());
        }
        let result = match result {
            Ok(result) => {
                event.extend(b"data: {");
                let from = event.len() + RESULT_NAME.len();
                write_success(&mut event, result, version);
                // JSON may keep a client's line breaks between its tokens, and one would end the field.
                for byte in &mut event[from..] {
                    *byte = if matches!(*byte, b'\r' | b'\n') { b' ' } else { *byte };
                }
                event.push(b'}');
                Ok(from..from + result.len())
            }
            Err(problem) => {
                let mut problem = problem.clone();
                problem.version = Some(version);
                event.extend(format!("event: problem\ndata: {}", problem.to_json()).bytes());
                Err(problem)
            }
        };
        event.extend(END_OF_EVENT);
        Self { version, digest, event: event.into(), result, readers: Mutex::default() }
    }

    pub(super) fn result(&self) -> Result<&[u8], &Problem> {
        self.result.as_ref().map(|span| &self.event[span.clone()])
    }

    /// Byte for byte, apart from the version.
    pub(super) fn says_the_same_as(&self, other: &Self) -> bool {
        // The digest of a problem covers all of it.
        self.digest == other.digest && self.result().ok() == other.result().ok()
    }

    /// Its error, unless that is the method's own refusal.
    pub fn fault(&self) -> Option<&Problem> {
        self.result.as_ref().err().filter(|problem| problem.status != 409)
    }

    /// As a server-sent event, for the connection `to`.
    pub fn event(self: &Arc<Self>, to: &Place) -> Bytes {
        if !self.is_large() {
            return self.event.clone();
        }
        let Readers { places, begun } = &mut *self.readers.lock();
        *begun += 1;
        places.insert(*begun, to.clone());
        Bytes::from_owner(Loan(Arc::clone(self), *begun))
    }

    /// A success body without its opening brace, for the connection `to`.
    pub fn rest_of_body(self: &Arc<Self>, to: &Place) -> Result<Bytes, &Problem> {
        let from = self.result.as_ref()?.start - RESULT_NAME.len();
        Ok(self.event(to).slice(from..self.bytes() - END_OF_EVENT.len()))
    }

    pub(super) fn bytes(&self) -> usize {
        self.event.len()
    }

    /// Small ones are bounded well enough by the number of watchers.
    pub(super) fn is_large(&self) -> bool {
        self.bytes() > SMALL_BODY_BYTES
    }

    pub(super) fn close_readers(&self) {
        let places = std::mem::take(&mut self.readers.lock().places);
        places.values().for_each(Place::close);
    }
}

impl AsRef<[u8]> for Loan {
    fn as_ref(&self) -> &[u8] {
        &self.0.event
    }
}

impl Drop for Loan {
    fn drop(&mut self) {
        self.0.readers.lock().places.remove(&self.1);
    }
}
