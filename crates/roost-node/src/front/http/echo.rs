//! Repeats a word that a client has made up for one request, which no proxy or cache would do in a node's place.
//!
//! It goes in `Accept` and comes back in `Content-Type`, since proxies keep those and browsers need no leave for them.

use crate::reply::{Headers, Name, Response};

const MAX_BYTES: u8 = 32;

pub struct Echo {
    word: [u8; MAX_BYTES as usize],
    length: u8,
}

impl Echo {
    pub fn asked_by(request: &Headers) -> Option<Self> {
        let given = request.get(Name::Accept)?.strip_prefix(b"*/*; echo=")?;
        let mut echo = Self { word: [0; _], length: given.len().try_into().ok()? };
        echo.word.get_mut(..given.len())?.copy_from_slice(given);
        given.iter().all(u8::is_ascii_alphanumeric).then_some(echo)
    }

    pub fn add_to(&self, response: &mut Response) {
        let kind = response.headers.get(Name::ContentType).unwrap_or(b"application/json");
        let value = [kind, b"; echo=", &self.word[..self.length.into()]].concat();
        response.headers.set_changing(Name::ContentType, value);
    }
}
