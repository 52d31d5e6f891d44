//! One call of a method and its reply, apart from how they travel.

use std::fmt::Display;

use bytes::Bytes;
use http::Method;
use percent_encoding::{AsciiSet, NON_ALPHANUMERIC, utf8_percent_encode};
use ring::digest::{Context, SHA256};
use serde::de::{DeserializeOwned, IgnoredAny};
use serde::{Deserialize, Serialize};
use serde_json::value::RawValue;

use crate::{Error, json};

pub(crate) const ESCAPED: &AsciiSet = &NON_ALPHANUMERIC.remove(b'-').remove(b'_').remove(b'@');
/// Escaping may triple them, and proxies often refuse a URL of over 8 KiB.
const MAX_URL_ARGUMENTS_BYTES: usize = 2 << 10;
/// A path with its query, even a write's.
const USUAL_TARGET_BYTES: usize = 256;
/// A frame delays those behind it, and one of over 2 MiB, escapes included, closes the socket.
const MAX_FRAME_TEXT_BYTES: usize = 256 << 10;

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
    pub fn parse<R: DeserializeOwned>(&self) -> Result<Reply<R>, Error> {
        let reply: Reply<R> = json::read(&self.body)?;
        Ok(Reply { owner: self.owner.clone().or(reply.owner), ..reply })
    }
}

/// The version of the object that an answer shows, which a refusal has too.
pub(crate) fn version_of(answer: &Result<RawReply, Error>) -> Option<u64> {
    match answer {
        Ok(reply) => Some(reply.parse::<IgnoredAny>().ok()?.version),
        Err(error) => error.problem()?.version,
    }
}

/// A class and an id in fixed space, as a route's answer names them: the first 96 bits of a SHA-256.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub(crate) struct ObjectKey(u128);

impl ObjectKey {
    pub fn new(class: &str, id: &str) -> Self {
        let mut digest = Context::new(&SHA256);
        [class, "/", id].iter().for_each(|part| digest.update(part.as_bytes()));
        let start = *digest.finish().as_ref().first_chunk().expect("it has 32 bytes");
        Self(u128::from_be_bytes(start) >> 32)
    }

    pub fn from_hex(digits: &str) -> Option<Self> {
        u128::from_str_radix(digits, 16).ok().map(Self)
    }
}

#[derive(Clone, Copy)]
pub(crate) enum Mode<'a> {
    Write {
        key: &'a str,
        sequence: Option<u64>,
        birth_site: Option<&'a str>,
    },
    Read,
    Snapshot {
        min_version: Option<u64>,
    },
    /// It names no last version, since only a first answer shows that a watch is current.
    Watch,
}

#[derive(Clone, Copy)]
pub(crate) struct Call<'a> {
    pub class: &'a str,
    pub id: &'a str,
    pub method: &'a str,
    /// `None` when the method takes no arguments.
    pub args: Option<&'a RawValue>,
    pub mode: Mode<'a>,
    pub trace: Option<&'a str>,
}

impl<'a> Call<'a> {
    /// Whether a WebSocket frame can say exactly what HTTP would.
    pub fn fits_a_frame(&self) -> bool {
        let key = match self.mode {
            Mode::Write { birth_site: Some(_), .. } => return false,
            Mode::Write { key, .. } => key,
            Mode::Read | Mode::Snapshot { .. } | Mode::Watch => "",
        };
        let texts = [self.class, self.id, self.method, key, self.args.map_or("", RawValue::get)];
        // A header may trim other keys, and a retry over HTTP would then apply a second time.
        key.bytes().all(|byte| byte.is_ascii_graphic())
            && texts.map(str::len).iter().sum::<usize>() <= MAX_FRAME_TEXT_BYTES
    }

    /// The call's HTTP method, its path and query, and its body.
    ///
    /// The arguments always travel as one piece of JSON. What `name=value` means in a query depends
    /// on the method's types, which the client does not know.
    pub fn over_http(&self) -> (Method, String, Option<&'a RawValue>) {
        let mut path = path_of("/v1/objects", &[self.class, self.id, self.method]);
        if let Mode::Write { .. } = self.mode {
            return (Method::POST, path, self.args);
        }
        let body = self.args.filter(|it| it.get().len() > MAX_URL_ARGUMENTS_BYTES);
        add_query_of_read(&mut path, self.args.filter(|_| body.is_none()));
        (if body.is_some() { Method::QUERY } else { Method::GET }, path, body)
    }
}

/// The spacing tells a node that the path had an escaped slash, in case a proxy has tidied that away.
pub(crate) fn add_query_of_read(path: &mut String, args: Option<&RawValue>) {
    let spacing = if path.contains("%2F") { "%20%09%20" } else { "" };
    if args.is_some() || !spacing.is_empty() {
        path.extend(["?roost-args=", spacing]);
        path.extend(utf8_percent_encode(args.map_or("{}", RawValue::get), ESCAPED));
    }
}

pub(crate) fn path_of(prefix: &str, segments: &[&str]) -> String {
    let mut path = String::with_capacity(USUAL_TARGET_BYTES);
    path.push_str(prefix);
    for segment in segments {
        path.push('/');
        path.extend(utf8_percent_encode(segment, ESCAPED));
    }
    path
}

/// Arguments as JSON, or `None` for `()`.
pub(crate) fn encode(args: &impl Serialize) -> Result<Option<Box<RawValue>>, Error> {
    let invalid =
        |why: &dyn Display| Error::Invalid(format!("cannot write the arguments as JSON: {why}"));
    let json = serde_json::value::to_raw_value(args).map_err(|why| invalid(&why))?;
    // A NaN or an infinity would have been written as null.
    if json.get().contains("null") {
        roost_sdk::lossless::check(args, 0).map_err(|why| invalid(&why))?;
    }
    Ok((json.get() != "null").then_some(json))
}
