//! One call of a method and its reply, apart from how they travel.

use std::collections::BTreeMap;
use std::fmt::Write;

use bytes::Bytes;
use percent_encoding::{AsciiSet, NON_ALPHANUMERIC, utf8_percent_encode};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use serde_json::value::RawValue;
use xxhash_rust::xxh3::{xxh3_64, xxh3_128_with_seed};

use crate::Error;

const ESCAPED: &AsciiSet = &NON_ALPHANUMERIC.remove(b'-').remove(b'_').remove(b'@');

/// A successful call.
#[derive(Clone, Debug, Deserialize)]
pub struct Reply<R> {
    pub result: R,
    /// The version of the object that the result comes from.
    pub version: u64,
    /// The owner's site, as far as the gateway knew.
    pub owner: Option<String>,
}

/// A success body that has not been parsed yet.
#[derive(Clone)]
pub(crate) struct RawReply {
    pub body: Bytes,
    pub owner: Option<String>,
}

impl RawReply {
    pub fn parse<R: DeserializeOwned>(self) -> Result<Reply<R>, Error> {
        let reply: Reply<R> = serde_json::from_slice(&self.body).map_err(Error::bad_reply)?;
        Ok(Reply { owner: self.owner.or(reply.owner), ..reply })
    }
}

/// A class and an id in fixed space, with no realistic chance of a collision.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub(crate) struct ObjectKey(u128);

impl ObjectKey {
    pub fn new(class: &str, id: &str) -> Self {
        Self(xxh3_128_with_seed(id.as_bytes(), xxh3_64(class.as_bytes())))
    }
}

#[derive(Clone, Copy)]
pub(crate) enum Mode<'a> {
    Write { key: &'a str, sequence: Option<u64>, birth_site: Option<&'a str> },
    Read,
    Snapshot { min_version: Option<u64> },
    Watch { after: Option<u64> },
}

#[derive(Clone, Copy)]
pub(crate) struct Call<'a> {
    pub class: &'a str,
    pub id: &'a str,
    pub method: &'a str,
    /// `None` when the method takes no arguments.
    pub args: Option<&'a RawValue>,
    pub mode: Mode<'a>,
}

impl Call<'_> {
    /// The method's path, with the arguments as its query unless they travel as the body.
    pub fn path(&self) -> Result<String, Error> {
        let mut path = path_of("/v1/objects", &[self.class, self.id, self.method]);
        let (Some(args), false) = (self.args, matches!(self.mode, Mode::Write { .. })) else {
            return Ok(path);
        };
        let fields: BTreeMap<String, &RawValue> = serde_json::from_str(args.get())
            .map_err(|_| Error::Invalid("arguments must be a JSON object".to_owned()))?;
        let mut separator = '?';
        for (name, value) in fields.iter().filter(|(_, value)| value.get() != "null") {
            let text = serde_json::from_str::<String>(value.get()).ok();
            let value = text.as_deref().unwrap_or(value.get());
            let [name, value] = [name, value].map(|part| utf8_percent_encode(part, ESCAPED));
            write!(path, "{separator}{name}={value}").expect("a string has room");
            separator = '&';
        }
        Ok(path)
    }
}

pub(crate) fn path_of(prefix: &str, segments: &[&str]) -> String {
    let mut path = String::with_capacity(96);
    path.push_str(prefix);
    for segment in segments {
        path.push('/');
        path.extend(utf8_percent_encode(segment, ESCAPED));
    }
    path
}

/// Arguments as JSON, or `None` for `()`.
pub(crate) fn encode(args: &impl Serialize) -> Result<Option<Box<RawValue>>, Error> {
    let json = serde_json::value::to_raw_value(args)
        .map_err(|error| Error::Invalid(format!("cannot write the arguments as JSON: {error}")))?;
    Ok((json.get() != "null").then_some(json))
}
