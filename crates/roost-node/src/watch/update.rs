//! What a watched method answered at one version, encoded once for all its watchers.

use std::sync::Arc;

use bytes::Bytes;
use foldhash::HashMap;
use parking_lot::Mutex;
use roost_core::ids::Version;
use roost_core::request::Answer;

use crate::client::{Place, Problem, SMALL_BODY_BYTES, write_success};

const END_OF_EVENT: &[u8] = b"\n\n";

pub struct Update {
    pub version: Version,
    pub(super) digest: u64,
    /// As a server-sent event.
    event: Bytes,
    /// Where the members of its success body begin. They end with the body's closing brace.
    members_from: Result<usize, Problem>,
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
        let (version, digest) = (answer.version, answer.digest());
        let mut event = format!("id: {version}\n").into_bytes();
        let members_from = Problem::check_answer(answer).map(|(result, version)| {
            event.reserve_exact(result.len() + 64);
            event.extend(b"data: {");
            let from = event.len();
            write_success(&mut event, &result, version);
            // JSON may keep a client's line breaks between its tokens, and one would end the field.
            for byte in &mut event[from..] {
                *byte = if matches!(*byte, b'\r' | b'\n') { b' ' } else { *byte };
            }
            event.push(b'}');
            from
        });
        if let Err(problem) = &members_from {
            event.extend(format!("event: problem\ndata: {}", problem.to_json()).bytes());
        }
        event.extend(END_OF_EVENT);
        Self { version, digest, event: event.into(), members_from, readers: Mutex::default() }
    }

    /// Its error, unless that is the method's own refusal.
    pub fn fault(&self) -> Option<&Problem> {
        self.members_from.as_ref().err().filter(|problem| problem.status != 409)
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
        let from = *self.members_from.as_ref()?;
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
