//! Reads a watch's server-sent events.

use std::time::Duration;

use bytes::{Buf, BytesMut};
use serde::Deserialize;
use tokio::time::{Instant, sleep_until};

use super::differences::LastBody;
use super::head::Head;
use super::http::{Endpoint, Http};
use super::proof::{Heartbeats, PROVE_EVERY, Proofs};
use super::response::Response;
use crate::call::RawReply;
use crate::moment::Moment;
use crate::{Error, Problem};

const MAX_SILENCE: Duration = PROVE_EVERY.saturating_mul(3);
const STALLED: &[u8] = b": stalled";

pub(crate) struct Events {
    response: Response,
    parser: Parser,
    heard: Instant,
    heartbeats: Heartbeats,
    last: LastBody,
}

#[derive(Deserialize)]
struct Heartbeat {
    elapsed_ms: u64,
}

impl Events {
    pub async fn of(
        response: Response,
        asked_at: Moment,
        http: &Http,
        gateway: &Endpoint,
    ) -> Result<Self, Error> {
        let Head { status, time, is_stalled, .. } = response.head;
        let foreign = |body: &[u8]| Error::foreign(&gateway.url, status, body);
        if !status.is_success() {
            let answer = response.finish(gateway).await?;
            return Err(answer.problem().map_or_else(|| foreign(&answer.body), Error::from));
        } else if is_stalled {
            return Err(Error::stalled());
        } else if time.is_none() && !http.may_lack_time(gateway).await? {
            return Err(foreign(b""));
        }
        let heartbeats = Heartbeats::new(asked_at);
        let mut events = Self {
            response,
            parser: Parser::default(),
            heard: Instant::now(),
            heartbeats,
            last: LastBody::default(),
        };
        // A stream that is not a node's, or that opens stalled, must count as a failed attempt.
        loop {
            match opening_of(&events.parser.unread) {
                Opening::Unfinished => events.read_more(gateway).await?,
                Opening::Event => return Ok(events),
                // A proxy may drop the header that says so.
                Opening::Stalled => return Err(Error::stalled()),
                Opening::Foreign => return Err(foreign(&events.parser.unread)),
            }
        }
    }

    pub fn needs_renewal(&self) -> bool {
        self.response.head.needs_renewal
    }

    pub fn proofs(&self) -> Proofs {
        self.heartbeats.proofs()
    }

    pub async fn next(&mut self, endpoint: &Endpoint) -> Result<RawReply, Error> {
        let gateway = &endpoint.url;
        let foreign = |_| Error::lost(gateway, "an event is not a node's");
        loop {
            let event = self.parser.next_event();
            if event.is_some() || self.parser.unread.is_empty() {
                self.response.on_whole_message();
            }
            match event {
                Some(Event { kind: Kind::Message, data }) => {
                    return Ok(RawReply { body: self.last.on_whole(data.into()), owner: None });
                }
                Some(Event { kind: Kind::Difference, data }) => {
                    let body = self.last.on_difference(&data);
                    let body =
                        body.ok_or_else(|| Error::lost(gateway, "a difference does not fit"))?;
                    return Ok(RawReply { body, owner: None });
                }
                Some(Event { kind: Kind::Current, data }) => {
                    let Heartbeat { elapsed_ms } =
                        serde_json::from_slice(&data).map_err(foreign)?;
                    let is_kept = self.heartbeats.on_heartbeat(Duration::from_millis(elapsed_ms));
                    if !is_kept {
                        return Err(Error::lost(gateway, "the stream stays late"));
                    }
                    continue;
                }
                Some(Event { kind: Kind::Stalled, .. }) => return Err(Error::stalled()),
                Some(Event { kind: Kind::Problem, data }) => {
                    let problem = serde_json::from_slice::<Problem>(&data);
                    return Err(problem.map_or_else(foreign, Error::from));
                }
                None if self.parser.is_stalled => return Err(Error::stalled()),
                None => self.read_more(endpoint).await?,
            }
        }
    }

    async fn read_more(&mut self, endpoint: &Endpoint) -> Result<(), Error> {
        let gateway = &endpoint.url;
        let silence = async {
            sleep_until(self.heard + MAX_SILENCE).await;
            // Its bytes may be queued behind a long answer.
            endpoint.trickle.until_dry_for(MAX_SILENCE).await;
        };
        let chunk = tokio::select! {
            biased;
            chunk = self.response.chunk(gateway) => chunk?,
            () = silence => return Err(Error::lost(gateway, "the stream has fallen silent")),
        };
        let chunk = chunk.ok_or_else(|| Error::lost(gateway, "the stream ended"))?;
        self.heard = Instant::now();
        self.parser.unread.extend_from_slice(&chunk);
        Ok(())
    }
}

enum Opening {
    Unfinished,
    Event,
    Stalled,
    Foreign,
}

/// By the first line that is not an idle comment.
fn opening_of(stream: &[u8]) -> Opening {
    let is_idle = |line: &[u8]| line.trim_ascii().is_empty() || line.starts_with(b":");
    let mut lines = stream.split(|&byte| byte == b'\n');
    let Some(line) = lines.find(|it| it.starts_with(STALLED) || !is_idle(it)) else {
        return Opening::Unfinished;
    };
    let fields: [&[u8]; 3] = [b"id:", b"event:", b"data:"];
    if line.starts_with(STALLED) {
        Opening::Stalled
    } else if fields.iter().any(|field| line.starts_with(field)) {
        Opening::Event
    } else if lines.next().is_none() && fields.iter().any(|field| field.starts_with(line)) {
        Opening::Unfinished
    } else {
        Opening::Foreign
    }
}

#[derive(Default)]
struct Event {
    kind: Kind,
    data: Vec<u8>,
}

#[derive(Debug, Default, PartialEq)]
enum Kind {
    #[default]
    Message,
    Difference,
    Current,
    Stalled,
    Problem,
}

#[derive(Default)]
struct Parser {
    unread: BytesMut,
    /// This much of `unread` holds no line end, so a long line is searched only once.
    searched: usize,
    event: Event,
    /// The gateway has said, since the last event, that it cannot reach the object.
    is_stalled: bool,
}

impl Parser {
    fn next_event(&mut self) -> Option<Event> {
        while let Some(found) = self.unread[self.searched..].iter().position(|&byte| byte == b'\n')
        {
            let end = std::mem::take(&mut self.searched) + found;
            let line = self.unread[..end].trim_ascii_end();
            if let Some(data) = line.strip_prefix(b"data:") {
                self.event.data.extend_from_slice(data);
            } else if let Some(name) = line.strip_prefix(b"event:") {
                self.event.kind = match name.trim_ascii_start() {
                    b"message" => Kind::Message,
                    b"difference" => Kind::Difference,
                    b"current" => Kind::Current,
                    b"stalled" => Kind::Stalled,
                    _ => Kind::Problem,
                };
            }
            self.is_stalled |= line == STALLED;
            let complete = line.is_empty() && !self.event.data.is_empty();
            self.unread.advance(end + 1);
            if complete {
                self.is_stalled = false;
                return Some(std::mem::take(&mut self.event));
            }
        }
        self.searched = self.unread.len();
        None
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn events_are_the_same_wherever_the_stream_is_cut() {
        let stream = b": hello\n\nid: 1\ndata:[1]\n\nevent: error\r\ndata:[2]\r\n\r\n";
        for chunk_bytes in 1..stream.len() {
            let (mut parser, mut events) = (Parser::default(), Vec::new());
            for chunk in stream.chunks(chunk_bytes) {
                parser.unread.extend_from_slice(chunk);
                let found = std::iter::from_fn(|| parser.next_event());
                events.extend(found.map(|event| (event.kind, event.data)));
            }
            assert_eq!(
                events,
                [(Kind::Message, b"[1]".to_vec()), (Kind::Problem, b"[2]".to_vec())]
            );
        }
    }
}
