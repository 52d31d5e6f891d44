//! The `Date` of a reply over HTTP/2.
//!
//! hyper's own would join the connection's table of headers, once each second. After a minute the
//! table would hold nothing but dates, and each reply would be compared with all of them.

use std::cell::RefCell;
use std::time::{Duration, UNIX_EPOCH};

use http::HeaderValue;
use http::header::DATE;

use crate::client::Response;
use crate::clock;

thread_local! {
    /// With the second that it is of.
    static LAST: RefCell<Option<(u64, HeaderValue)>> = const { RefCell::new(None) };
}

pub fn add_if_missing(response: &mut Response) {
    response.headers_mut().entry(DATE).or_insert_with(|| {
        let second = clock::unshifted_wall().0 / 1000;
        LAST.with_borrow_mut(|last| {
            last.take_if(|(of, _)| *of != second);
            last.get_or_insert_with(|| (second, value_at(second))).1.clone()
        })
    });
}

fn value_at(second: u64) -> HeaderValue {
    let text = httpdate::fmt_http_date(UNIX_EPOCH + Duration::from_secs(second));
    let mut value = HeaderValue::try_from(text).expect("a date is plain words");
    // This is what keeps it out of the table.
    value.set_sensitive(true);
    value
}
