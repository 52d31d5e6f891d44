//! The head of a response, as far as a client acts on it.

use http::StatusCode;
use percent_encoding::percent_decode;

#[derive(Default)]
pub(crate) struct Head {
    pub status: StatusCode,
    /// It begins a watch whose object the gateway cannot reach.
    pub is_stalled: bool,
    /// It begins a visit's stream, which the gateway ends after 45 s.
    pub needs_renewal: bool,
    /// The cluster's time, unless a proxy has dropped it.
    pub time: Option<u64>,
    /// The word that it repeats from the request, if any.
    pub echo: Option<u64>,
    /// The versions that a route's handler has seen.
    pub seen: Option<String>,
    /// The body that an error lacks, if the request was a `HEAD`.
    pub problem: Option<Box<[u8]>>,
    pub owner: Option<String>,
    /// The neighbours that a limping gateway names.
    pub elsewhere: Option<String>,
    pub retry_after_seconds: Option<u32>,
}

impl Head {
    pub fn of<B>(response: &http::Response<B>) -> Self {
        let mut head = Self { status: response.status(), ..Self::default() };
        response.headers().iter().for_each(|(name, value)| head.add(name.as_ref(), value.as_ref()));
        head
    }

    pub fn add(&mut self, name: &[u8], value: &[u8]) {
        match name {
            b":status" => self.status = parse(value).unwrap_or(StatusCode::BAD_GATEWAY),
            b"roost-watch" => self.is_stalled = value == b"stalled",
            b"roost-renewals" => self.needs_renewal = value == b"on",
            b"roost-time" => self.time = parse(value),
            b"content-type" | b"roost-echo" => self.add_echo(value),
            b"roost-owner" => self.owner = parse(value),
            b"roost-elsewhere" => self.elsewhere = parse(value),
            b"retry-after" => self.retry_after_seconds = parse(value),
            _ => {}
        }
    }

    /// The last counts, since a handler may have passed on another cluster's type.
    fn add_echo(&mut self, parameters: &[u8]) {
        for parameter in parameters.split(|&byte| byte == b';').map(<[u8]>::trim_ascii) {
            if let Some(word) = parameter.strip_prefix(b"echo=") {
                // One that this client cannot have made up is another's, and reads as zero.
                (self.echo, self.seen) = (Some(parse(word).unwrap_or(0)), None);
            } else if let Some(versions) = parameter.strip_prefix(b"seen=") {
                self.seen = parse(versions);
            } else if let Some(problem) = parameter.strip_prefix(b"problem=") {
                self.problem = Some(percent_decode(problem).collect());
            }
        }
    }
}

fn parse<T: std::str::FromStr>(value: &[u8]) -> Option<T> {
    str::from_utf8(value).ok()?.parse().ok()
}
