//! Makes whole answers of the differences that a gateway sends for one watch.

use bytes::Bytes;
use roost_sdk::difference::{Edit, apply};
use serde::Deserialize;

const BEFORE_RESULT: &[u8] = br#""result":"#;
const AFTER_RESULT: &[u8] = br#","version":"#;

/// The last success body that the watch's connection has brought.
#[derive(Default)]
pub(crate) struct LastBody(Bytes);

#[derive(Deserialize)]
struct Difference {
    edits: Vec<Vec<Edit>>,
    version: u64,
}

impl LastBody {
    pub fn on_whole(&mut self, body: Bytes) -> Bytes {
        self.0 = body.clone();
        body
    }

    /// `None` if the difference does not fit.
    pub fn on_difference(&mut self, json: &[u8]) -> Option<Bytes> {
        let Difference { edits, version } = serde_json::from_slice(json).ok()?;
        let start = self.0.windows(BEFORE_RESULT.len()).position(|it| it == BEFORE_RESULT)?;
        let end = self.0.windows(AFTER_RESULT.len()).rposition(|it| it == AFTER_RESULT)?;
        let old = self.0.get(start + BEFORE_RESULT.len()..end)?;
        let new = edits.iter().try_fold(old.to_vec(), |text, edits| apply(&text, edits))?;
        let version = version.to_string();
        let parts = [b"{", BEFORE_RESULT, &new, AFTER_RESULT, version.as_bytes(), b"}"];
        Some(self.on_whole(parts.concat().into()))
    }
}
