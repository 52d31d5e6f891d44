//! What a [`TraceId`] says of spans.
//!
//! A gateway that records a request replaces its id with a [`Recorded`] one, which names the request's
//! span. Each turn in its chain then passes on one that names the turn's span. To every row, message
//! and older node it is still only text.

use std::fmt;

use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::TraceId;
use crate::time::Timestamp;

const HEADER_BYTES: usize = 55;
const SAMPLED: u8 = 1;
/// The other flags that W3C Trace Context defines, and that may be passed on.
const RANDOM: u8 = 2;
/// No valid header has it.
const MARK: char = '+';
/// A timer that sets itself again would otherwise be recorded for ever.
const MAX_TURNS_IN_CHAIN: u8 = 64;

/// The value of a `traceparent` header.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct TraceParent {
    pub trace: u128,
    pub span: u64,
    flags: u8,
}

impl TraceParent {
    /// Of a sampled trace that begins here, and so has no span yet.
    pub fn root(trace: u128) -> Self {
        Self { trace: trace.max(1), span: 0, flags: SAMPLED }
    }

    pub fn parse(text: &str) -> Option<Self> {
        let (header, rest) = text.split_at_checked(HEADER_BYTES)?;
        let mut fields = header.split('-');
        let mut field = |digits| hex(fields.next()?, digits);
        let (version, trace, span, flags) = (field(2)?, field(32)?, field(16)?, field(2)?);
        // A later version may add fields.
        let ends_well = rest.is_empty() || version > 0 && rest.starts_with('-');
        let (span, flags) = (span as u64, flags as u8 & (SAMPLED | RANDOM));
        (ends_well && version != 0xff && trace != 0 && span != 0).then_some(Self {
            trace,
            span,
            flags,
        })
    }

    pub fn is_sampled(self) -> bool {
        self.flags & SAMPLED != 0
    }
}

impl fmt::Display for TraceParent {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "00-{:032x}-{:016x}-{:02x}", self.trace, self.span, self.flags)
    }
}

fn hex(text: &str, digits: usize) -> Option<u128> {
    let fits =
        text.len() == digits && text.bytes().all(|it| matches!(it, b'0'..=b'9' | b'a'..=b'f'));
    u128::from_str_radix(text, 16).ok().filter(|_| fits)
}

/// A span that a node records, and whose children any node may record.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Recorded {
    pub header: TraceParent,
    turns_left: u8,
}

impl Recorded {
    /// Stands for the caller's span, whose child a gateway has chosen to record.
    pub fn of_caller(header: TraceParent) -> Self {
        Self { header, turns_left: MAX_TURNS_IN_CHAIN }
    }

    #[must_use]
    pub fn child(self, span: u64) -> Self {
        Self { header: TraceParent { span: span.max(1), ..self.header }, ..self }
    }

    /// The span of a turn at `time`, which its handler's thread and its owner each work out. `task` is
    /// the name of its lineage, or empty for a call.
    #[must_use]
    pub fn turn(self, time: Timestamp, task: &[u8]) -> Self {
        let span = xxh3_64_with_seed(task, self.header.span ^ time.0);
        Self { turns_left: self.turns_left.saturating_sub(1), ..self.child(span) }
    }
}

impl From<Recorded> for TraceId {
    fn from(Recorded { header, turns_left }: Recorded) -> Self {
        Self::from(match turns_left {
            0 => TraceParent { flags: header.flags & !SAMPLED, ..header }.to_string(),
            _ => format!("{header}{MARK}{turns_left:02x}"),
        })
    }
}

impl TraceId {
    pub fn recorded(&self) -> Option<Recorded> {
        if self.text[HEADER_BYTES] != MARK as u8 {
            return None;
        }
        let (header, marked) = self.as_str().split_at(HEADER_BYTES);
        let turns_left = hex(&marked[1..], 2)? as u8;
        Some(Recorded { header: TraceParent::parse(header)?, turns_left })
    }

    /// What a service that the request calls is told.
    pub fn header(&self) -> Option<TraceParent> {
        self.recorded().map(|it| it.header).or_else(|| TraceParent::parse(self.as_str()))
    }

    /// For an id that a client has sent. Only a gateway may decide to record.
    #[must_use]
    pub fn unrecorded(self) -> Self {
        self.recorded().map_or(self, |it| it.header.to_string().into())
    }

    /// What a [turn](Recorded::turn) gives to the work that it starts.
    #[must_use]
    pub fn after_turn(self, time: Timestamp, task: &[u8]) -> Self {
        self.recorded().map_or(self, |it| it.turn(time, task).into())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const HEADER: &str = "00-4bf92f3577b34da6a3ce929d0e0e4736-00f067aa0ba902b7-01";

    #[test]
    fn a_header_is_read_as_trace_context_says() {
        let read = |text: &str| TraceId::new(text.as_bytes()).header().map(|it| it.to_string());
        assert_eq!(read(HEADER).unwrap(), HEADER);
        assert_eq!(read(&format!("cc{}-more", &HEADER[2..])).unwrap(), HEADER);
        assert_eq!(read(&HEADER.replace("-01", "-09")).unwrap(), HEADER);
        assert!(read(&HEADER.replace("-01", "-03")).unwrap().ends_with("-03"));
        for invalid in [
            HEADER.to_uppercase(),
            HEADER[..54].into(),
            format!("{HEADER}-more"),
            format!("{HEADER}+"),
            format!("cc{}more", &HEADER[2..]),
            format!("ff{}", &HEADER[2..]),
            HEADER.replace("-4b", "-+b"),
            HEADER.replace("4bf92f3577b34da6a3ce929d0e0e4736", &"0".repeat(32)),
            HEADER.replace("00f067aa0ba902b7", &"0".repeat(16)),
            "r-17".into(),
        ] {
            assert_eq!(read(&invalid), None, "{invalid}");
        }
    }

    #[test]
    fn only_a_gateways_choice_is_recorded_and_not_for_ever() {
        let sent = TraceId::new(HEADER.as_bytes());
        assert_eq!((sent.recorded(), sent.after_turn(Timestamp(1), b"")), (None, sent));
        let chosen = TraceId::from(Recorded::of_caller(sent.header().unwrap()));
        assert_eq!(chosen.unrecorded(), sent);

        let chain =
            std::iter::successors(Some(chosen), |it| Some(it.after_turn(Timestamp(1), b"t")));
        let chain = Vec::from_iter(chain.take(1000));
        assert_eq!(
            chain.iter().filter_map(TraceId::recorded).count(),
            usize::from(MAX_TURNS_IN_CHAIN)
        );
        let last = chain[999].header().unwrap();
        assert_eq!((last.trace, last.is_sampled()), (sent.header().unwrap().trace, false));
    }
}
