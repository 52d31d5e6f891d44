//! Reads `Accept`, by which a client asks to watch a method and not to call it once.

use mediatype::names::Q;
use mediatype::{MediaType, MediaTypeList, Name, ReadParams, media_type};

use crate::reply::{self, Headers};

const EVENTS: MediaType<'_> = media_type!(TEXT / EVENT_STREAM);
const HEARTBEATS: Name<'_> = Name::new_unchecked("heartbeats");
const DIFFERENCES: Name<'_> = Name::new_unchecked("differences");
const RENEWALS: Name<'_> = Name::new_unchecked("renewals");

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Wanted {
    OneAnswer,
    Events,
    EventsWithHeartbeats,
}

/// A stream never ends, so no wildcard asks for one. It must be named, and not ranked below JSON.
pub fn wanted(headers: &Headers) -> Wanted {
    // What most clients accept has no hyphen, and need not be parsed.
    let may_name_events = headers.all(reply::Name::Accept).any(|line| line.contains(&b'-'));
    let events = may_name_events.then(|| named(headers, EVENTS)).flatten();
    let Some(events) = events else { return Wanted::OneAnswer };
    let json = named(headers, media_type!(APPLICATION / JSON));
    if weight(&events) == 0.0 || json.is_some_and(|json| weight(&json) > weight(&events)) {
        return Wanted::OneAnswer;
    }
    if is_on(&events, HEARTBEATS) { Wanted::EventsWithHeartbeats } else { Wanted::Events }
}

pub fn wants_differences(headers: &Headers) -> bool {
    named(headers, EVENTS).is_some_and(|events| is_on(&events, DIFFERENCES))
}

/// Whether the client will open a visit's stream anew now and then, to show that it is alive.
pub fn offers_renewals(headers: &Headers) -> bool {
    named(headers, EVENTS).is_some_and(|events| is_on(&events, RENEWALS))
}

fn named<'a>(headers: &'a Headers, kind: MediaType<'_>) -> Option<MediaType<'a>> {
    let lines = headers.all(reply::Name::Accept).filter(|line| line.is_ascii());
    let lines = lines.filter_map(|line| str::from_utf8(line).ok());
    lines.flat_map(MediaTypeList::new).flatten().find(|it| it.essence() == kind)
}

fn is_on(kind: &MediaType<'_>, name: Name<'_>) -> bool {
    kind.get_param(name).is_some_and(|value| value.unquoted_str().eq_ignore_ascii_case("on"))
}

fn weight(kind: &MediaType<'_>) -> f32 {
    kind.get_param(Q).and_then(|weight| weight.as_str().parse().ok()).unwrap_or(1.0)
}

#[cfg(test)]
mod tests {
    use super::Wanted::{Events, EventsWithHeartbeats, OneAnswer};
    use super::*;
    use crate::reply::headers::Header;

    #[test]
    fn it_is_read_as_a_list_of_media_types() {
        for (accept, expected) in [
            ("Text/Event-Stream", Events),
            ("application/json , text/event-stream , */*", Events),
            ("text/event-stream;HEARTBEATS=\"On\"", EventsWithHeartbeats),
            ("text/event-stream; heartbeats=only", Events),
            ("text/event-stream, text/plain; heartbeats=on", Events),
            ("nonsense,, text/event-stream; q=0.5", Events),
            ("text/event-stream; q=0", OneAnswer),
            ("text/event-stream; q=0.1, application/json", OneAnswer),
            ("text/event-streams", OneAnswer),
            ("text/plain; note=\"a, text/event-stream, b\"", OneAnswer),
            ("text/*, */*", OneAnswer),
        ] {
            let headers = Headers::from_iter([Header::new(b"accept", accept.as_bytes())]);
            assert_eq!(wanted(&headers), expected, "{accept}");
        }
    }
}
