//! Hands a large body to HTTP/2 piece by piece, so that a client which takes none of it is seen.
//!
//! The kernel drops a client that leaves its socket unread. One that reads its socket and withholds
//! HTTP/2's window looks healthy from there.

use std::pin::Pin;
use std::task::{Context, Poll, ready};

use bytes::Bytes;
use http_body_util::Either;
use hyper::body::{Body as _, Frame, SizeHint};

use crate::front::client::connections::Offered;
use crate::front::client::{Place, SMALL_BODY_BYTES};
use crate::hub::budget::attach;
use crate::reply::Body;

/// One frame of HTTP/2.
const PIECE_BYTES: usize = 16 << 10;

pub struct Download {
    body: Body,
    place: Place,
    /// What is left of the body's last chunk.
    rest: Bytes,
}

impl Download {
    /// The first chunk, which may be empty, and what is left. A small body has nothing left.
    pub fn begin(body: Body, place: &Place) -> (Bytes, Option<Box<Self>>) {
        match body {
            Either::Left(whole) if whole.size_hint().lower() <= SMALL_BODY_BYTES as u64 => {
                (whole.into_inner().unwrap_or_default(), None)
            }
            body => (
                Bytes::new(),
                Some(Box::new(Self { body, place: place.clone(), rest: Bytes::new() })),
            ),
        }
    }
}

impl hyper::body::Body for Download {
    type Data = Bytes;
    type Error = <Body as hyper::body::Body>::Error;

    fn poll_frame(
        self: Pin<&mut Self>,
        cx: &mut Context<'_>,
    ) -> Poll<Option<Result<Frame<Bytes>, Self::Error>>> {
        let Self { body, place, rest } = self.get_mut();
        if rest.is_empty() {
            let next = ready!(Pin::new(body).poll_frame(cx));
            match next.as_ref().and_then(|frame| frame.as_ref().ok()?.data_ref()) {
                Some(chunk) if chunk.len() > SMALL_BODY_BYTES => rest.clone_from(chunk),
                _ => return Poll::Ready(next),
            }
        }
        // An empty slice, unlike what is left by a split, no longer keeps the chunk in memory.
        let length = rest.len().min(PIECE_BYTES);
        let piece = rest.slice(..length);
        *rest = rest.slice(length..);
        Poll::Ready(Some(Ok(Frame::data(attach(piece, place.offer(Offered::LargeBody))))))
    }

    fn is_end_stream(&self) -> bool {
        self.rest.is_empty() && self.body.is_end_stream()
    }

    fn size_hint(&self) -> SizeHint {
        self.body.size_hint() + SizeHint::with_exact(self.rest.len() as u64)
    }
}
