//! The head of a response, as far as a client acts on it.

use http::StatusCode;

#[derive(Default)]
pub(crate) struct Head {
    pub status: StatusCode,
    /// It begins a watch whose object the gateway cannot reach.
    pub is_stalled: bool,
    /// It begins a visit's stream, which the gateway ends after 45 s.
    pub needs_renewal: bool,
    /// The cluster's time, unless a proxy has dropped it.
    pub time: Option<u64>,
    /// It is an error that says that every node's routes tell the time too.
    pub times_routes: bool,
    /// The word that it repeats from the request, if any.
    pub echo: Option<u64>,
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
            b"roost-timed" => self.times_routes = value == b"routes",
            b"content-type" => self.echo = echo_in(value),
            b"roost-owner" => self.owner = parse(value),
            b"roost-elsewhere" => self.elsewhere = parse(value),
            b"retry-after" => self.retry_after_seconds = parse(value),
            _ => {}
        }
    }
}

/// One that this client cannot have made up is another's, and reads as zero.
fn echo_in(content_type: &[u8]) -> Option<u64> {
    let mut parameters = content_type.split(|&byte| byte == b';');
    let word = parameters.find_map(|it| it.trim_ascii().strip_prefix(b"echo="))?;
    Some(parse(word).unwrap_or(0))
}

fn parse<T: std::str::FromStr>(value: &[u8]) -> Option<T> {
    str::from_utf8(value).ok()?.parse().ok()
}
