//! The body of a request that hyper does not carry, on its way from the connection to whatever answers it.

use std::convert::Infallible;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, Waker};

use bytes::Bytes;
use hyper::body::{Body, Frame, SizeHint};
use parking_lot::Mutex;
use roost_http2::Malformed;

/// Both ends hold one. If the stream is reset, its reader is dropped, so no body breaks off.
#[derive(Clone)]
pub struct Arriving(Arc<Mutex<State>>);

#[derive(Default)]
struct State {
    /// The stream's window bounds it.
    unread: Vec<u8>,
    /// What is left of its `Content-Length`, with the unread bytes.
    promised_bytes: Option<u64>,
    is_whole: bool,
    reader: Option<Waker>,
}

impl Arriving {
    pub fn new(promised_bytes: Option<u64>) -> Self {
        Self(Arc::new(Mutex::new(State { promised_bytes, ..State::default() })))
    }

    pub fn whole(bytes: &[u8]) -> Self {
        let (unread, promised_bytes) = (bytes.to_vec(), Some(bytes.len() as u64));
        Self(Arc::new(Mutex::new(State { unread, promised_bytes, is_whole: true, reader: None })))
    }

    /// A body that is not as long as was promised never ends for its reader.
    pub fn add(&self, bytes: &[u8], is_last: bool) -> Result<(), Malformed> {
        let mut state = self.0.lock();
        let unread = (state.unread.len() + bytes.len()) as u64;
        if state.promised_bytes.is_some_and(|left| unread > left || is_last && unread < left) {
            return Err(Malformed);
        }
        state.unread.extend_from_slice(bytes);
        state.is_whole = is_last;
        state.reader.take().into_iter().for_each(Waker::wake);
        Ok(())
    }

    pub fn is_awaited(&self) -> bool {
        self.0.lock().reader.is_some()
    }

    pub fn unread_bytes(&self) -> usize {
        self.0.lock().unread.len()
    }
}

impl Body for Arriving {
    type Data = Bytes;
    type Error = Infallible;

    fn poll_frame(
        self: Pin<&mut Self>,
        cx: &mut Context<'_>,
    ) -> Poll<Option<Result<Frame<Bytes>, Infallible>>> {
        let mut state = self.0.lock();
        let bytes = std::mem::take(&mut state.unread);
        if !bytes.is_empty() {
            state.promised_bytes =
                state.promised_bytes.map(|it| it.saturating_sub(bytes.len() as u64));
            Poll::Ready(Some(Ok(Frame::data(bytes.into()))))
        } else if state.is_whole {
            Poll::Ready(None)
        } else {
            state.reader = Some(cx.waker().clone());
            Poll::Pending
        }
    }

    fn is_end_stream(&self) -> bool {
        let state = self.0.lock();
        state.is_whole && state.unread.is_empty()
    }

    fn size_hint(&self) -> SizeHint {
        self.0.lock().promised_bytes.map(SizeHint::with_exact).unwrap_or_default()
    }
}
