//! Reads a watch's server-sent events.

use std::time::Duration;

use bytes::{Buf, BytesMut};
use tokio::time::{Instant, timeout_at};

use super::http::Endpoint;
use super::response::Response;
use crate::call::RawReply;
use crate::{Error, Problem};

/// A gateway sends a comment every 15 s. Nothing else shows that one stream alone has died.
const MAX_SILENCE: Duration = Duration::from_secs(20);

pub(crate) struct Events {
    response: Response,
    parser: Parser,
    heard: Instant,
}

impl Events {
    pub async fn of(mut response: Response, gateway: &Endpoint) -> Result<Self, Error> {
        if !response.status.is_success() {
            response.finish(gateway).await?;
        } else if response.is_stalled {
            return Err(Error::stalled());
        }
        Ok(Self { response, parser: Parser::default(), heard: Instant::now() })
    }

    pub async fn next(&mut self, gateway: &str) -> Result<RawReply, Error> {
        loop {
            let event = self.parser.next_event();
            if event.is_some() || self.parser.unread.is_empty() {
                self.response.on_whole_message();
            }
            match event {
                Some(Event { is_error: false, data }) => {
                    return Ok(RawReply { body: data.into(), owner: None });
                }
                Some(Event { data, .. }) => {
                    let problem = serde_json::from_slice::<Problem>(&data);
                    return Err(problem.map_or_else(Error::bad_reply, Error::from));
                }
                None if self.parser.is_stalled => return Err(Error::stalled()),
                None => {}
            }
            let chunk = timeout_at(self.heard + MAX_SILENCE, self.response.chunk(gateway)).await;
            let chunk =
                chunk.map_err(|_| Error::lost(gateway, "the stream has fallen silent"))??;
            let chunk = chunk.ok_or_else(|| Error::lost(gateway, "the stream ended"))?;
            self.heard = Instant::now();
            self.parser.unread.extend_from_slice(&chunk);
        }
    }
}

#[derive(Default)]
struct Event {
    is_error: bool,
    data: Vec<u8>,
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
                self.event.is_error = name.trim_ascii_start() != b"message";
            }
            self.is_stalled |= line == b": stalled";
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
                events.extend(found.map(|event| (event.is_error, event.data)));
            }
            assert_eq!(events, [(false, b"[1]".to_vec()), (true, b"[2]".to_vec())]);
        }
    }
}
