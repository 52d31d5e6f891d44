//! Turns nghttp2's calls into those of [`Streams`].
//!
//! The library calls back only while a session receives or encodes. For that time the session's user
//! data is an exclusive reference to an `S`, which cannot reach the session. Frames and slices are
//! valid until the callback returns.

#![allow(unsafe_code, reason = "nghttp2 is a C library")]

use std::ffi::{c_int, c_void};
use std::hash::{BuildHasher, RandomState};
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::slice;

use libnghttp2_sys::*;
use tokio::io::ReadBuf;

use crate::{Malformed, Reason, StreamId, Streams};

const RESET_STREAM: c_int = NGHTTP2_ERR_TEMPORAL_CALLBACK_FAILURE;

/// # Safety
/// `table` is a live table of callbacks, for sessions that keep the promise at the top of this file.
pub unsafe fn register<S: Streams>(table: *mut nghttp2_session_callbacks) {
    // SAFETY: each call only stores a pointer in the table.
    unsafe {
        nghttp2_session_callbacks_set_on_begin_headers_callback(table, Some(on_head_begun::<S>));
        nghttp2_session_callbacks_set_on_header_callback(table, Some(on_field::<S>));
        nghttp2_session_callbacks_set_on_invalid_header_callback(table, Some(on_invalid_field));
        nghttp2_session_callbacks_set_on_data_chunk_recv_callback(table, Some(on_data::<S>));
        nghttp2_session_callbacks_set_on_frame_recv_callback(table, Some(on_received::<S>));
        nghttp2_session_callbacks_set_on_frame_send_callback(table, Some(on_sent::<S>));
        nghttp2_session_callbacks_set_on_stream_close_callback(table, Some(on_closed::<S>));
        nghttp2_session_callbacks_set_rand_callback(table, Some(draw_seed));
    }
}

pub fn body_source<S: Streams>() -> nghttp2_data_provider2 {
    nghttp2_data_provider2 { source: nghttp2_data_source { fd: 0 }, read_callback: Some(fill::<S>) }
}

/// A panic may not unwind into C, so it becomes an error of the session.
unsafe fn with<S>(user: *mut c_void, call: impl FnOnce(&mut S) -> c_int) -> c_int {
    // SAFETY: see the top of this file.
    let streams = unsafe { &mut *user.cast::<S>() };
    catch_unwind(AssertUnwindSafe(|| call(streams))).unwrap_or(NGHTTP2_ERR_CALLBACK_FAILURE)
}

unsafe fn tell<S>(user: *mut c_void, call: impl FnOnce(&mut S)) -> c_int {
    let call = |streams: &mut S| {
        call(streams);
        0
    };
    // SAFETY: see the top of this file.
    unsafe { with(user, call) }
}

/// C may give no pointer with an empty slice.
unsafe fn bytes<'a>(start: *const u8, length: usize) -> &'a [u8] {
    // SAFETY: see the top of this file.
    if length == 0 { &[] } else { unsafe { slice::from_raw_parts(start, length) } }
}

fn ends_stream(frame: nghttp2_frame_hd) -> bool {
    matches!(frame.type_.into(), NGHTTP2_HEADERS | NGHTTP2_DATA)
        && u32::from(frame.flags) & NGHTTP2_FLAG_END_STREAM != 0
}

unsafe extern "C" fn on_head_begun<S: Streams>(
    _: *mut nghttp2_session,
    frame: *const nghttp2_frame,
    user: *mut c_void,
) -> c_int {
    // SAFETY: every kind of frame begins with `hd`.
    unsafe { tell::<S>(user, |streams| streams.on_head_begun(StreamId((*frame).hd.stream_id))) }
}

unsafe extern "C" fn on_field<S: Streams>(
    _: *mut nghttp2_session,
    _: *const nghttp2_frame,
    name: *const u8,
    name_length: usize,
    value: *const u8,
    value_length: usize,
    _flags: u8,
    user: *mut c_void,
) -> c_int {
    // SAFETY: see the top of this file.
    unsafe {
        let (name, value) = (bytes(name, name_length), bytes(value, value_length));
        with::<S>(user, |it| it.on_field(name, value).map_or_else(|Malformed| RESET_STREAM, |()| 0))
    }
}

/// Left to itself the library would skip the field, and pass on the rest.
unsafe extern "C" fn on_invalid_field(
    _: *mut nghttp2_session,
    _: *const nghttp2_frame,
    _name: *const u8,
    _name_length: usize,
    _value: *const u8,
    _value_length: usize,
    _flags: u8,
    _user: *mut c_void,
) -> c_int {
    RESET_STREAM
}

unsafe extern "C" fn on_data<S: Streams>(
    _: *mut nghttp2_session,
    _flags: u8,
    stream: i32,
    start: *const u8,
    length: usize,
    user: *mut c_void,
) -> c_int {
    // SAFETY: see the top of this file.
    unsafe { tell::<S>(user, |streams| streams.on_data(StreamId(stream), bytes(start, length))) }
}

unsafe extern "C" fn on_received<S: Streams>(
    _: *mut nghttp2_session,
    frame: *const nghttp2_frame,
    user: *mut c_void,
) -> c_int {
    // SAFETY: every kind of frame begins with `hd`.
    let frame = unsafe { (*frame).hd };
    let (stream, is_last) = (StreamId(frame.stream_id), ends_stream(frame));
    let news = |streams: &mut S| {
        match frame.type_.into() {
            NGHTTP2_HEADERS => streams.on_head(stream, is_last),
            NGHTTP2_RST_STREAM => streams.on_reset(stream),
            NGHTTP2_SETTINGS => streams.on_settings(),
            NGHTTP2_PING if u32::from(frame.flags) & NGHTTP2_FLAG_ACK != 0 => streams.on_pong(),
            _ => {}
        }
        if is_last {
            streams.on_received_all(stream);
        }
    };
    // SAFETY: see the top of this file.
    unsafe { tell(user, news) }
}

unsafe extern "C" fn on_sent<S: Streams>(
    _: *mut nghttp2_session,
    frame: *const nghttp2_frame,
    user: *mut c_void,
) -> c_int {
    // SAFETY: every kind of frame begins with `hd`.
    let frame = unsafe { (*frame).hd };
    if !ends_stream(frame) {
        return 0;
    }
    // SAFETY: see the top of this file.
    unsafe { tell::<S>(user, |streams| streams.on_sent_all(StreamId(frame.stream_id))) }
}

unsafe extern "C" fn on_closed<S: Streams>(
    _: *mut nghttp2_session,
    stream: i32,
    reason: u32,
    user: *mut c_void,
) -> c_int {
    // SAFETY: see the top of this file.
    unsafe { tell::<S>(user, |streams| streams.on_closed(StreamId(stream), Reason(reason))) }
}

unsafe extern "C" fn fill<S: Streams>(
    _: *mut nghttp2_session,
    stream: i32,
    start: *mut u8,
    length: usize,
    flags: *mut u32,
    _: *mut nghttp2_data_source,
    user: *mut c_void,
) -> nghttp2_ssize {
    // SAFETY: the library lends room for one frame, which `ReadBuf` treats as uninitialised.
    let (mut room, flags) =
        unsafe { (ReadBuf::uninit(slice::from_raw_parts_mut(start.cast(), length)), &mut *flags) };
    let fill = |streams: &mut S| {
        let is_last = streams.fill(StreamId(stream), &mut room);
        assert_eq!(room.filled().as_ptr(), start, "the room was swapped for another");
        if is_last {
            *flags |= NGHTTP2_DATA_FLAG_EOF;
        }
        match room.filled().len() {
            0 if !is_last => NGHTTP2_ERR_DEFERRED,
            filled => filled as c_int,
        }
    };
    // SAFETY: see the top of this file.
    unsafe { with(user, fill) as nghttp2_ssize }
}

/// Seeds the table of streams, so that a peer cannot choose ids which collide.
unsafe extern "C" fn draw_seed(start: *mut u8, length: usize) {
    let random = RandomState::new();
    for index in 0..length {
        // SAFETY: the library lends `length` bytes.
        unsafe { start.add(index).write(random.hash_one(index) as u8) };
    }
}
