//! HTTP/2 for both ends of a call, by nghttp2. That library frames, compresses and keeps
//! the windows. This crate makes it safe to use, and joins it to a socket.
//!
//! A small request takes it a third of the instructions that it takes `h2`. See journal/http2.md.

mod callbacks;
mod fields;
mod long_heads;
mod session;
mod streams;
mod wire;

pub use fields::Fields;
pub use session::{Reason, Session, Settings};
pub use streams::{Malformed, StreamId, Streams};
pub use wire::Wire;

/// What a client sends first.
pub const PREFACE: &[u8] = b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n";
