//! The `Date` of a reply, which is spelled out once a second.

use std::cell::Cell;
use std::time::{Duration, UNIX_EPOCH};

use crate::clock;

type Text = [u8; "Thu, 01 Jan 1970 00:00:00 GMT".len()];

thread_local! {
    /// With the second that it is of.
    static LAST: Cell<Option<(u64, Text)>> = const { Cell::new(None) };
}

pub fn now() -> Text {
    let second = clock::unshifted_wall().0 / 1000;
    if let Some((_, text)) = LAST.get().filter(|&(of, _)| of == second) {
        return text;
    }
    let text = httpdate::fmt_http_date(UNIX_EPOCH + Duration::from_secs(second));
    let text = text.as_bytes().try_into().expect("all dates are as long");
    LAST.set(Some((second, text)));
    text
}
