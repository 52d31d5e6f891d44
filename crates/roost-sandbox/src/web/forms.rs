//! Reads a body of the type `multipart/form-data`, by `multer`.

use std::convert::Infallible;

use bytes::Bytes;
use futures_util::{FutureExt, stream};
use multer::Multipart;
use wasmtime::Result;

use crate::types::Data;
use crate::vm::{Arguments, Js, Value};

/// Each part's name, file name, type and bytes, or else the text of what is wrong with the form.
pub fn multipart(js: &mut Js, [content_type, body, ..]: Arguments) -> Result<Value> {
    js.enforce_budget()?;
    let (content_type, body) = (js.lossy_text(content_type)?, Bytes::from(js.contents(body)?));
    let mut form = match multer::parse_boundary(content_type) {
        Ok(boundary) => Multipart::new(stream::iter([Ok::<_, Infallible>(body)]), boundary),
        Err(why) => return js.string(&why.to_string()),
    };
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
    let text = |text: Option<&str>| text.map_or(Data::Absent, |it| Data::Text(it.into()));
    let kind = text(field.content_type().map(AsRef::as_ref));
    let (name, file_name) = (text(field.name()), text(field.file_name()));
    Ok(Some(Data::Array(vec![name, file_name, kind, Data::Bytes(field.bytes().await?)])))
}
