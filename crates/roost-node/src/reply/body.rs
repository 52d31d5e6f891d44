//! Reads the JSON of a request.

use serde::Deserialize;

use super::Problem;

/// Without the byte-order mark and the blanks that an editor may have saved with it.
pub fn content(body: &[u8]) -> &[u8] {
    body.strip_prefix("\u{feff}".as_bytes()).unwrap_or(body).trim_ascii()
}

pub fn parse<'a, T: Deserialize<'a>>(body: &'a [u8]) -> Result<T, Problem> {
    serde_json::from_slice(content(body)).map_err(|why| match why.is_data() {
        true => Problem::new(422, "bad_arguments", why),
        false => Problem::new(400, "bad_json", why),
    })
}
