//! Reads a body of the type `multipart/form-data`, by `multer`.
//!
//! Only the parameters of headers are read here. `multer` gives no file name if it cannot read one, and
//! that file would be taken for text.

use std::convert::Infallible;

use bytes::Bytes;
use futures_util::{FutureExt, stream};
use http::header::CONTENT_DISPOSITION;
use multer::Multipart;
use percent_encoding::percent_decode_str;
use wasmtime::Result;

use crate::types::Data;
use crate::vm::{Arguments, Js, Value};

/// Each part's name, file name, type and bytes, or else the text of what is wrong with the form.
pub fn multipart(js: &mut Js, [content_type, body, ..]: Arguments) -> Result<Value> {
    js.enforce_budget()?;
    let (content_type, body) = (js.lossy_text(content_type)?, Bytes::from(js.contents(body)?));
    let (kind, parameters) = split_header(&content_type);
    let boundary = find(&parameters, "boundary").filter(|it| !it.is_empty());
    let Some(boundary) = boundary.filter(|_| kind.eq_ignore_ascii_case("multipart/form-data"))
    else {
        return js.string("its type is not `multipart/form-data` with a boundary");
    };
    let mut form = Multipart::new(stream::iter([Ok::<_, Infallible>(body)]), boundary);
    let mut parts = Vec::new();
    loop {
        js.burn_fuel()?;
        // The body is whole, so only one that is cut could make it wait.
        match next_part(&mut form).now_or_never().unwrap_or(Err(multer::Error::IncompleteStream)) {
            Ok(Some(part)) => parts.push(part.give(js, &[])?),
            Ok(None) => return js.array(&parts),
            Err(why) => return js.string(&why.to_string()),
        }
    }
}

async fn next_part(form: &mut Multipart<'_>) -> multer::Result<Option<Data>> {
    let Some(field) = form.next_field().await? else { return Ok(None) };
    let disposition = field.headers().get(CONTENT_DISPOSITION).map_or(&[][..], |it| it.as_bytes());
    let disposition = String::from_utf8_lossy(disposition);
    let (_, parameters) = split_header(&disposition);
    // RFC 8187 has a character set and a language before the name.
    let decode = |it: String| {
        percent_decode_str(it.splitn(3, '\'').last().unwrap_or("")).decode_utf8_lossy().into_owned()
    };
    let file_name =
        find(&parameters, "filename").or_else(|| find(&parameters, "filename*").map(decode));
    let kind = field.content_type().map(ToString::to_string);
    let [name, file_name, kind] =
        [find(&parameters, "name"), file_name, kind].map(|it| it.map_or(Data::Absent, Data::Text));
    Ok(Some(Data::Array(vec![name, file_name, kind, Data::Bytes(field.bytes().await?)])))
}

/// What comes first in a header, and the names and values of its parameters.
fn split_header(header: &str) -> (&str, Vec<(&str, &str)>) {
    let (first, mut rest) = header.split_once(';').unwrap_or((header, ""));
    let mut parameters = Vec::new();
    while let Some((name, after)) = rest.split_once('=') {
        let value;
        (value, rest) = match after.trim_start().strip_prefix('"') {
            Some(quoted) => split_at_closing_quote(quoted),
            None => after.split_once(';').map_or((after.trim(), ""), |it| (it.0.trim(), it.1)),
        };
        parameters.push((name.rsplit(';').next().unwrap_or(name).trim(), value));
    }
    (first.trim(), parameters)
}

/// Browsers escape nothing by a backslash, and some libraries escape quotes so. To read both, only a
/// quote that ends the parameter closes it.
fn split_at_closing_quote(text: &str) -> (&str, &str) {
    let mut splits =
        text.match_indices('"').map(|(at, _)| (&text[..at], text[at + 1..].trim_start()));
    splits.find(|(_, rest)| rest.is_empty() || rest.starts_with(';')).unwrap_or((text, ""))
}

fn find(parameters: &[(&str, &str)], name: &str) -> Option<String> {
    let (_, value) = parameters.iter().find(|it| it.0.eq_ignore_ascii_case(name))?;
    Some(value.replace("\\\"", "\""))
}
