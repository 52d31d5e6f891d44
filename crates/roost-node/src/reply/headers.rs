//! The headers of a request or a response, one after the other in a single buffer.
//!
//! A `HeaderMap` allocates for each value and hashes each name that is asked for, which was a fifth
//! of a call's cost. Here a name that the node reads or writes is one byte. See journal/cheap-door.md.

use bytes::Bytes;
use http::{HeaderMap, HeaderName, HeaderValue};

/// Those of a call or its answer fit, with a token.
const USUAL_BYTES: usize = 512;
/// An entry begins with its tag and the lengths of its name and its value.
const PREFIX_BYTES: usize = 8;
/// The tag of a name that is spelled out.
const SPELLED: u8 = u8::MAX;

macro_rules! names {
    ($($name:ident $text:literal,)*) => {
        /// The headers that the node itself reads or writes.
        #[derive(Clone, Copy, Debug, PartialEq, Eq)]
        pub enum Name {
            $($name,)*
        }

        const NAMES: &[Name] = &[$(Name::$name,)*];
        static HEADER_NAMES: [HeaderName; NAMES.len()] = [$(HeaderName::from_static($text),)*];

        impl Name {
            pub fn of(text: &[u8]) -> Option<Self> {
                $(if text == $text.as_bytes() { return Some(Self::$name); })*
                None
            }

            pub fn as_str(self) -> &'static str {
                const TEXTS: &[&str] = &[$($text,)*];
                TEXTS[self as usize]
            }
        }
    };
}

names! {
    Accept "accept",
    AcceptEncoding "accept-encoding",
    Allow "allow",
    AllowCredentials "access-control-allow-credentials",
    AllowHeaders "access-control-allow-headers",
    AllowMethods "access-control-allow-methods",
    AllowOrigin "access-control-allow-origin",
    Authorization "authorization",
    BirthSite "roost-birth-site",
    CacheControl "cache-control",
    Connection "connection",
    ContentEncoding "content-encoding",
    ContentLength "content-length",
    ContentType "content-type",
    Cookie "cookie",
    Date "date",
    Echo "roost-echo",
    Expect "expect",
    Expires "expires",
    ExposeHeaders "access-control-expose-headers",
    Elsewhere "roost-elsewhere",
    FetchDest "sec-fetch-dest",
    FetchSite "sec-fetch-site",
    ForwardedFor "x-forwarded-for",
    Host "host",
    Key "idempotency-key",
    LastEventId "last-event-id",
    MaxAge "access-control-max-age",
    MinVersion "roost-min-version",
    Origin "origin",
    Owner "roost-owner",
    Read "roost-read",
    RequestHeaders "access-control-request-headers",
    RequestId "x-request-id",
    RequestMethod "access-control-request-method",
    RetryAfter "retry-after",
    SentPath "roost-path",
    Sequence "idempotency-sequence",
    ServerTiming "server-timing",
    Stamp "roost-stamp",
    Time "roost-time",
    Timed "roost-timed",
    Traceparent "traceparent",
    UserAgent "user-agent",
    Vary "vary",
    WwwAuthenticate "www-authenticate",
}

impl Name {
    fn bit(self) -> u64 {
        const { assert!(NAMES.len() <= 64) };
        1 << self as u8
    }
}

impl std::fmt::Display for Name {
    fn fmt(&self, out: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        self.as_str().fmt(out)
    }
}

/// Whoever adds a header that is not of the node's making has checked its [name](is_valid_name) and
/// its [value](is_valid_value).
#[derive(Clone, Default)]
pub struct Headers {
    entries: Vec<u8>,
    /// A bit for each [`Name`] that it has.
    present: u64,
}

#[derive(Clone, Copy)]
pub struct Header<'a> {
    pub known: Option<Name>,
    pub name: &'a [u8],
    pub value: &'a [u8],
    /// It is a secret or seldom repeats, so HTTP/2 keeps it out of its table of recent headers.
    pub is_unindexed: bool,
}

impl<'a> Header<'a> {
    /// `name` is in lower case.
    pub fn new(name: &'a [u8], value: &'a [u8]) -> Self {
        Self { known: Name::of(name), name, value, is_unindexed: false }
    }

    fn known(name: Name, value: &'a [u8]) -> Self {
        Self { known: Some(name), name: name.as_str().as_bytes(), value, is_unindexed: false }
    }
}

impl Headers {
    pub fn has(&self, name: Name) -> bool {
        self.present & name.bit() != 0
    }

    /// The first, if there are several.
    #[inline]
    pub fn get(&self, name: Name) -> Option<&[u8]> {
        self.all(name).next()
    }

    #[inline]
    pub fn all(&self, name: Name) -> impl Iterator<Item = &[u8]> {
        let entries = Entries(if self.has(name) { &self.entries } else { &[] });
        entries.filter(move |it| it.known == Some(name)).map(|it| it.value)
    }

    pub fn iter(&self) -> impl Iterator<Item = Header<'_>> {
        Entries(&self.entries)
    }

    pub fn is_empty(&self) -> bool {
        self.entries.is_empty()
    }

    /// Keeps any others of its name.
    pub fn push(&mut self, Header { known, name, value, is_unindexed }: Header<'_>) {
        debug_assert!(is_valid_name(name) && is_valid_value(value));
        let (tag, name) = known.map_or((SPELLED, name), |known| (known as u8, &[]));
        let [n0, n1] = u16::try_from(name.len()).expect("it is a valid name").to_le_bytes();
        let [v0, v1, v2, v3] = u32::try_from(value.len()).expect("it is a header").to_le_bytes();
        self.present |= known.map_or(0, Name::bit);
        let least = if self.entries.is_empty() { USUAL_BYTES } else { 0 };
        self.entries.reserve(least.max(PREFIX_BYTES + name.len() + value.len()));
        self.entries.extend_from_slice(&[tag, is_unindexed.into(), n0, n1, v0, v1, v2, v3]);
        if !name.is_empty() {
            self.entries.extend_from_slice(name);
        }
        self.entries.extend_from_slice(value);
    }

    /// Keeps any others of its name.
    pub fn add(&mut self, name: Name, value: impl AsRef<[u8]>) {
        self.push(Header::known(name, value.as_ref()));
    }

    /// For a rare header, which has no [`Name`].
    pub fn add_spelled(&mut self, name: &'static str, value: &'static str) {
        self.push(Header::new(name.as_bytes(), value.as_bytes()));
    }

    pub fn set(&mut self, name: Name, value: impl AsRef<[u8]>) {
        self.remove(name);
        self.add(name, value);
    }

    /// For a value that seldom repeats. In HTTP/2's table it would only push out those that do.
    pub fn set_changing(&mut self, name: Name, value: impl AsRef<[u8]>) {
        self.remove(name);
        self.push(Header { is_unindexed: true, ..Header::known(name, value.as_ref()) });
    }

    #[inline]
    pub fn remove(&mut self, name: Name) {
        if self.has(name) {
            self.remove_present(name);
        }
    }

    fn remove_present(&mut self, name: Name) {
        self.present &= !name.bit();
        let mut start = 0;
        loop {
            let mut rest = Entries(&self.entries[start..]);
            let Some(Header { known, .. }) = rest.next() else { return };
            let end = self.entries.len() - rest.0.len();
            if known == Some(name) { drop(self.entries.drain(start..end)) } else { start = end }
        }
    }

    /// Those of one name, for a rule that handlers share.
    pub fn map_of(&self, name: Name) -> HeaderMap {
        if !self.has(name) {
            return HeaderMap::new();
        }
        Self::from_iter(self.iter().filter(|it| it.known == Some(name))).into()
    }
}

/// In lower case, as HTTP/2 has it.
pub fn is_valid_name(name: &[u8]) -> bool {
    let is_valid = |byte: &u8| {
        matches!(byte, b'a'..=b'z' | b'-' | b'0'..=b'9') || b"!#$%&'*+.^_`|~".contains(byte)
    };
    (1..=u16::MAX.into()).contains(&name.len()) && name.iter().all(is_valid)
}

pub fn is_valid_value(value: &[u8]) -> bool {
    // With no early exit, it looks at many bytes at once.
    value.iter().fold(true, |is_valid, &byte| {
        is_valid & ((byte >= b' ') & (byte != 0x7f) | (byte == b'\t'))
    })
}

struct Entries<'a>(&'a [u8]);

impl<'a> Iterator for Entries<'a> {
    type Item = Header<'a>;

    #[inline]
    fn next(&mut self) -> Option<Header<'a>> {
        let (&[tag, is_unindexed, n0, n1, v0, v1, v2, v3], rest) = self.0.split_first_chunk()?;
        let (spelled, rest) = rest.split_at(u16::from_le_bytes([n0, n1]).into());
        let (value, rest) = rest.split_at(u32::from_le_bytes([v0, v1, v2, v3]) as usize);
        self.0 = rest;
        let known = NAMES.get(usize::from(tag)).copied();
        let name = known.map_or(spelled, |known| known.as_str().as_bytes());
        Some(Header { known, name, value, is_unindexed: is_unindexed != 0 })
    }
}

impl<'a> FromIterator<Header<'a>> for Headers {
    fn from_iter<All: IntoIterator<Item = Header<'a>>>(all: All) -> Self {
        let mut headers = Self::default();
        all.into_iter().for_each(|header| headers.push(header));
        headers
    }
}

impl From<&HeaderMap> for Headers {
    fn from(map: &HeaderMap) -> Self {
        Self::from_iter(map.iter().map(|(name, value)| Header {
            is_unindexed: value.is_sensitive(),
            ..Header::new(name.as_ref(), value.as_bytes())
        }))
    }
}

impl From<Headers> for HeaderMap {
    fn from(headers: Headers) -> Self {
        // hyper adds two to those of a response.
        let mut map = Self::with_capacity(headers.present.count_ones() as usize + 2);
        let entries = Bytes::from(headers.entries);
        for Header { known, name, value, is_unindexed } in Entries(&entries) {
            let name = match known {
                Some(known) => HEADER_NAMES[known as usize].clone(),
                None => HeaderName::from_lowercase(name).expect("it was checked"),
            };
            let value = HeaderValue::from_maybe_shared(entries.slice_ref(value));
            let mut value = value.expect("it was checked");
            value.set_sensitive(is_unindexed);
            map.append(name, value);
        }
        map
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn what_passes_the_checks_is_what_the_http_crate_takes() {
        for text in (0..=u8::MAX).map(|byte| [b'a', byte, b'z']) {
            assert_eq!(is_valid_name(&text), HeaderName::from_lowercase(&text).is_ok(), "{text:?}");
            assert_eq!(is_valid_value(&text), HeaderValue::from_bytes(&text).is_ok(), "{text:?}");
        }
        for length in [0, 1, 65_535, 65_536] {
            let name = vec![b'a'; length];
            assert_eq!(is_valid_name(&name), HeaderName::from_lowercase(&name).is_ok());
        }
    }

    #[test]
    fn it_holds_what_a_map_would_after_any_changes() {
        let mut random = fastrand::Rng::with_seed(1);
        let (mut headers, mut map) = (Headers::default(), HeaderMap::new());
        for _ in 0..3000 {
            let (name, value) =
                (NAMES[random.usize(..NAMES.len())], "v".repeat(random.usize(..300)));
            let in_map = HeaderValue::from_str(&value).unwrap();
            match random.u8(..4) {
                0 => (headers.add(name, &value), map.append(name.as_str(), in_map)).0,
                1 => (headers.set(name, &value), map.insert(name.as_str(), in_map)).0,
                2 => (headers.remove(name), map.remove(name.as_str())).0,
                _ if map.len() > 100 => {}
                _ => {
                    headers.push(Header::new(b"x-other", value.as_bytes()));
                    map.append("x-other", in_map);
                }
            }
            assert_eq!(headers.get(name), map.get(name.as_str()).map(HeaderValue::as_bytes));
            assert_eq!(HeaderMap::from(headers.clone()), map);
            assert_eq!(HeaderMap::from(Headers::from(&map)), map);
        }
    }
}
