//! The protocol's state for one connection, with no I/O.
//!
//! Most methods only queue a frame for the next [`Session::encode`]. One that names a stream which has
//! closed does nothing.

#![allow(unsafe_code, reason = "nghttp2 is a C library")]

use std::ffi::{CStr, c_int};
use std::marker::PhantomData;
use std::ptr::{self, null, null_mut};
use std::{fmt, io, slice};

use libnghttp2_sys::*;

use crate::long_heads::{LongHeads, MAX_HEAD_FRAMES, MAX_STRING_BYTES};
use crate::{Fields, PREFACE, StreamId, Streams, callbacks};

const NO_FLAGS: u8 = 0;
/// A peer may reset this many streams a second, and send as many frames that come too late to matter.
/// The library's own 33 would end the connection of a proxy whose users leave their pages.
const RESETS_PER_SECOND: u64 = 100_000;
/// The library would drop a larger head without telling the peer, so this is more than any can be.
const MAX_SENT_HEAD_BYTES: usize = 1 << 30;

/// Why a stream was closed.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Reason(pub(crate) u32);

impl Reason {
    pub const NO_ERROR: Self = Self(NGHTTP2_NO_ERROR);
    pub const PROTOCOL_ERROR: Self = Self(NGHTTP2_PROTOCOL_ERROR);
    pub const INTERNAL_ERROR: Self = Self(NGHTTP2_INTERNAL_ERROR);
    pub const REFUSED_STREAM: Self = Self(NGHTTP2_REFUSED_STREAM);
    pub const CANCEL: Self = Self(NGHTTP2_CANCEL);
}

impl fmt::Display for Reason {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        // SAFETY: it gives a static string for any number.
        unsafe { CStr::from_ptr(nghttp2_http2_strerror(self.0)) }.to_string_lossy().fmt(out)
    }
}

/// What the peer may send.
#[derive(Clone, Copy)]
pub struct Settings {
    /// That it opens.
    pub max_streams: u32,
    /// At most 64 KiB. The peer is only told of this one, and [`Streams::on_field`] must enforce it.
    pub max_head_bytes: u32,
    /// Of one body, ahead of its being released.
    pub stream_window_bytes: u32,
    /// The same for all bodies together.
    pub window_bytes: i32,
}

pub struct Session<S> {
    /// Live until this is dropped. Every `unsafe` call below rests on that, and on `&mut self` for
    /// those that change it.
    raw: *mut nghttp2_session,
    /// After a fatal error the library allows nothing but freeing the session.
    has_failed: bool,
    long_heads: LongHeads,
    streams: PhantomData<fn(&mut S)>,
}

// SAFETY: the library keeps nothing by thread, and sessions share nothing that changes.
unsafe impl<S> Send for Session<S> {}

impl<S: Streams> Session<S> {
    pub fn server(settings: Settings) -> Self {
        Self::new(settings, true)
    }

    pub fn client(settings: Settings) -> Self {
        Self::new(settings, false)
    }

    fn new(settings: Settings, is_server: bool) -> Self {
        assert!(settings.max_head_bytes as usize <= MAX_STRING_BYTES, "a filler would be accepted");
        let (mut table, mut options, mut raw) = (null_mut(), null_mut(), null_mut());
        let create =
            if is_server { nghttp2_session_server_new2 } else { nghttp2_session_client_new2 };
        let allocated = |code| assert_eq!(code, 0, "out of memory");
        // SAFETY: each pointer is used only once it is allocated. The session copies what it needs.
        unsafe {
            allocated(nghttp2_session_callbacks_new(&mut table));
            callbacks::register::<S>(table);
            allocated(nghttp2_option_new(&mut options));
            nghttp2_option_set_no_auto_window_update(options, 1);
            // For one malformed request the library would end the connection, which a proxy's users share.
            nghttp2_option_set_no_http_messaging(options, is_server.into());
            // HTTP/1.1 accepts blanks around a value too.
            nghttp2_option_set_no_rfc9113_leading_and_trailing_ws_validation(options, 1);
            nghttp2_option_set_max_send_header_block_length(options, MAX_SENT_HEAD_BYTES);
            nghttp2_option_set_max_continuations(options, MAX_HEAD_FRAMES - 1);
            let rate = RESETS_PER_SECOND;
            nghttp2_option_set_stream_reset_rate_limit(options, 2 * rate, rate);
            nghttp2_option_set_glitch_rate_limit(options, 2 * rate, rate);
            allocated(create(&mut raw, table, null_mut(), options));
            nghttp2_option_del(options);
            nghttp2_session_callbacks_del(table);
        }
        let long_heads = LongHeads::after(if is_server { PREFACE.len() } else { 0 });
        let mut session = Self { raw, has_failed: false, long_heads, streams: PhantomData };
        session.announce(settings, is_server);
        session
    }

    fn announce(&mut self, settings: Settings, is_server: bool) {
        let entries = [
            (NGHTTP2_SETTINGS_ENABLE_PUSH, 0),
            (NGHTTP2_SETTINGS_MAX_CONCURRENT_STREAMS, settings.max_streams),
            (NGHTTP2_SETTINGS_MAX_HEADER_LIST_SIZE, settings.max_head_bytes),
            (NGHTTP2_SETTINGS_INITIAL_WINDOW_SIZE, settings.stream_window_bytes),
        ];
        let entries =
            entries.map(|(id, value)| nghttp2_settings_entry { settings_id: id as i32, value });
        // Only a client can be pushed to.
        let entries = if is_server { &entries[1..] } else { &entries[..] };
        // SAFETY: the library copies the entries.
        self.order(|raw| unsafe {
            nghttp2_submit_settings(raw, NO_FLAGS, entries.as_ptr(), entries.len())
        });
        self.order(|raw| unsafe {
            nghttp2_session_set_local_window_size(raw, NO_FLAGS, 0, settings.window_bytes)
        });
    }

    /// Takes in all of `bytes`. A peer that breaks the protocol is sent the reason, and the session then
    /// [is over](Self::is_over). An error is for one that floods, or does not speak HTTP/2 at all.
    pub fn receive(&mut self, streams: &mut S, bytes: &[u8]) -> io::Result<()> {
        let mut long_heads = std::mem::replace(&mut self.long_heads, LongHeads::after(0));
        let outcome = long_heads.receive(bytes, |bytes| self.decode(streams, bytes));
        self.long_heads = long_heads;
        outcome
    }

    fn decode(&mut self, streams: &mut S, bytes: &[u8]) -> io::Result<()> {
        // SAFETY: the library keeps no pointer into `bytes`.
        let receive = |raw| unsafe { nghttp2_session_mem_recv2(raw, bytes.as_ptr(), bytes.len()) };
        self.with_callbacks(streams, receive).map(drop)
    }

    /// Appends frames until no more may be sent, or `out` has `enough_bytes`.
    pub fn encode(
        &mut self,
        streams: &mut S,
        out: &mut Vec<u8>,
        enough_bytes: usize,
    ) -> io::Result<()> {
        while out.len() < enough_bytes {
            let mut start = null();
            let next = |raw| unsafe { nghttp2_session_mem_send2(raw, &mut start) };
            match self.with_callbacks(streams, next)? {
                0 => break,
                // SAFETY: so many bytes are there until the next call.
                length => out.extend_from_slice(unsafe { slice::from_raw_parts(start, length) }),
            }
        }
        Ok(())
    }

    fn with_callbacks(
        &mut self,
        streams: &mut S,
        call: impl FnOnce(*mut nghttp2_session) -> nghttp2_ssize,
    ) -> io::Result<usize> {
        if self.has_failed {
            return Err(io::ErrorKind::ConnectionAborted.into());
        }
        // SAFETY: the pointer is followed only during `call`, while `streams` is borrowed.
        unsafe { nghttp2_session_set_user_data(self.raw, ptr::from_mut(streams).cast()) };
        let outcome = call(self.raw);
        usize::try_from(outcome).map_err(|_| {
            self.has_failed = true;
            // SAFETY: it gives a static string for any number.
            let why = unsafe { CStr::from_ptr(nghttp2_strerror(outcome as c_int)) };
            io::Error::new(io::ErrorKind::InvalidData, why.to_string_lossy())
        })
    }

    /// For a call that makes no callback. `None` if it was refused.
    fn order(&mut self, call: impl FnOnce(*mut nghttp2_session) -> c_int) -> Option<c_int> {
        let outcome = (!self.has_failed).then(|| call(self.raw))?;
        self.has_failed = outcome < NGHTTP2_ERR_FATAL;
        (outcome >= 0).then_some(outcome)
    }

    fn ask<T: Default>(&self, call: impl FnOnce(*mut nghttp2_session) -> T) -> T {
        if self.has_failed { T::default() } else { call(self.raw) }
    }

    /// Waits its turn if the server has all the streams that it allows. `None` if the connection takes no more.
    pub fn request(&mut self, head: &Fields<'_>, has_body: bool) -> Option<StreamId> {
        let source = callbacks::body_source::<S>();
        let source = if has_body { &raw const source } else { null() };
        // SAFETY: the library copies the fields and the source.
        let submit = |raw| unsafe {
            let (fields, count) = (head.list.as_ptr(), head.list.len());
            nghttp2_submit_request2(raw, null(), fields, count, source, null_mut())
        };
        self.order(submit).map(StreamId)
    }

    /// Sends an interim head, such as a 100. The response is still to come.
    pub fn inform(&mut self, stream: StreamId, head: &Fields<'_>) {
        // SAFETY: the library copies the fields.
        self.order(|raw| unsafe {
            let (fields, count) = (head.list.as_ptr(), head.list.len());
            nghttp2_submit_headers(raw, NO_FLAGS, stream.0, null(), fields, count, null_mut())
        });
    }

    pub fn respond(&mut self, stream: StreamId, head: &Fields<'_>, has_body: bool) {
        let source = callbacks::body_source::<S>();
        let source = if has_body { &raw const source } else { null() };
        // SAFETY: the library copies the fields and the source.
        self.order(|raw| unsafe {
            nghttp2_submit_response2(raw, stream.0, head.list.as_ptr(), head.list.len(), source)
        });
    }

    /// The stream has more of its body.
    pub fn resume(&mut self, stream: StreamId) {
        self.order(|raw| unsafe { nghttp2_session_resume_data(raw, stream.0) });
    }

    /// Lets the peer send as many more bytes. They are the connection's even if the stream has closed.
    pub fn release(&mut self, stream: StreamId, bytes: usize) {
        self.order(|raw| unsafe { nghttp2_session_consume(raw, stream.0, bytes) });
    }

    pub fn reset(&mut self, stream: StreamId, reason: Reason) {
        self.order(|raw| unsafe { nghttp2_submit_rst_stream(raw, NO_FLAGS, stream.0, reason.0) });
    }

    pub fn ping(&mut self) {
        self.order(|raw| unsafe { nghttp2_submit_ping(raw, NO_FLAGS, null()) });
    }

    /// Asks the client to open no more streams. Those on their way are still taken.
    pub fn give_notice(&mut self) {
        self.order(|raw| unsafe { nghttp2_submit_shutdown_notice(raw) });
    }

    /// Takes no more streams, and is over once the open ones are.
    pub fn go_away(&mut self) {
        self.order(|raw| unsafe {
            let last = nghttp2_session_get_last_proc_stream_id(raw);
            nghttp2_submit_goaway(raw, NO_FLAGS, last, NGHTTP2_NO_ERROR, null(), 0)
        });
    }

    pub fn takes_requests(&self) -> bool {
        self.ask(|raw| unsafe { nghttp2_session_check_request_allowed(raw) != 0 })
    }

    /// How many streams the peer allows at once. It is taken to be 100 until the peer has said.
    pub fn max_streams(&self) -> usize {
        let setting = NGHTTP2_SETTINGS_MAX_CONCURRENT_STREAMS;
        self.ask(|raw| unsafe { nghttp2_session_get_remote_settings(raw, setting) as usize })
    }

    /// Those that wait to be encoded, apart from bodies.
    pub fn queued_frames(&self) -> usize {
        self.ask(|raw| unsafe { nghttp2_session_get_outbound_queue_size(raw) })
    }

    pub fn has_output(&self) -> bool {
        self.ask(|raw| unsafe { nghttp2_session_want_write(raw) != 0 })
    }

    pub fn is_over(&self) -> bool {
        !self.ask(|raw| unsafe { nghttp2_session_want_read(raw) != 0 }) && !self.has_output()
    }
}

impl<S> Drop for Session<S> {
    fn drop(&mut self) {
        // SAFETY: it makes no callback.
        unsafe { nghttp2_session_del(self.raw) };
    }
}
