//! Reads a request's body, within limits of size, time and its caller's share of memory.

use std::pin::pin;
use std::time::Duration;

use bytes::Bytes;
use futures_util::FutureExt;
use futures_util::future::poll_immediate;
use http_body_util::{BodyExt, Either};
use hyper::body::{Body, Incoming};
use tokio::time::timeout;

use super::arriving::Arriving;
use super::half_close::{Progress, Stage};
use crate::front::client::{Account, SMALL_BODY_BYTES};
use crate::hub::budget::attach;
use crate::reply::Problem;

pub const MAX_BODY_BYTES: usize = 2 << 20;
pub const ARRIVES_WITHIN: Duration = Duration::from_secs(30);
pub const DISCARDED_WITHIN: Duration = Duration::from_secs(5);

pub struct Upload {
    /// `None` once there is nothing more to read.
    body: Option<Either<Incoming, Arriving>>,
    /// Over HTTP/1.1, this is told when the body is whole.
    progress: Option<Progress>,
}

impl Upload {
    pub fn over_http1(body: Incoming, progress: &Progress) -> Self {
        let has_body = !body.is_end_stream();
        progress.set(if has_body { Stage::Arriving } else { Stage::Handling });
        Self {
            body: has_body.then_some(Either::Left(body)),
            progress: has_body.then(|| progress.clone()),
        }
    }

    pub fn arriving(body: Option<Arriving>) -> Self {
        Self { body: body.map(Either::Right), progress: None }
    }

    pub fn is_over(&self) -> bool {
        self.body.is_none()
    }

    /// Zero unless its length was announced.
    pub fn announced_bytes(&self) -> usize {
        self.body.as_ref().map_or(0, |body| body.size_hint().lower() as usize)
    }

    pub async fn read(&mut self, max_bytes: usize, account: &Account) -> Result<Bytes, Problem> {
        let Some(body) = &mut self.body else { return Ok(Bytes::new()) };
        let read = {
            let mut collecting = pin!(collect(body, max_bytes, account));
            match poll_immediate(&mut collecting).await {
                Some(read) => Ok(read),
                // Most bodies come with their heads, so only the others pay for a timer and its size.
                None => Box::pin(timeout(ARRIVES_WITHIN, collecting)).await,
            }
        };
        let bytes =
            read.map_err(|_| Problem::new(408, "slow_body", "the body did not arrive"))??;
        self.body = None;
        if let Some(progress) = self.progress.take() {
            progress.set(Stage::Handling);
        }
        Ok(bytes)
    }
}

async fn collect(
    body: &mut Either<Incoming, Arriving>,
    max_bytes: usize,
    account: &Account,
) -> Result<Bytes, Problem> {
    let too_large =
        || Problem::new(413, "too_large", format!("a body has at most {max_bytes} bytes"));
    if body.size_hint().lower() > max_bytes as u64 {
        return Err(too_large());
    }
    let size = body.size_hint().exact().map_or(max_bytes, |it| it as usize);
    // Memory is counted as it arrives, so promising a large body reserves nothing.
    let (mut bytes, mut charge) = (Vec::new(), None);
    while !body.is_end_stream()
        && let Some(frame) = body.frame().await
    {
        let frame = frame.map_err(|why| Problem::new(400, "bad_body", why))?;
        let Some(chunk) = frame.data_ref() else { continue };
        if bytes.len() + chunk.len() > max_bytes {
            return Err(too_large());
        }
        if bytes.len() + chunk.len() > SMALL_BODY_BYTES {
            charge.get_or_insert_with(|| account.open_charge()).grow_towards(chunk.len(), size)?;
        } else if bytes.is_empty() && body.is_end_stream() && matches!(body, Either::Right(_)) {
            // It is all of the body. One of hyper's would keep the connection's whole buffer.
            return Ok(frame.into_data().unwrap_or_default());
        }
        bytes.extend_from_slice(chunk);
    }
    Ok(match charge {
        Some(charge) => attach(bytes, charge.arrived()),
        None => bytes.into(),
    })
}

impl Drop for Upload {
    /// Closing a socket with unread bytes resets it, and the client would never see its refusal.
    /// Over HTTP/2 the stream does the discarding.
    fn drop(&mut self) {
        if let Some(Either::Left(mut body)) = self.body.take() {
            // A crowd's refusals must not pay for a task and a timer each.
            _ = body.frame().now_or_never();
            if body.is_end_stream() {
                return self.progress.iter().for_each(|it| it.set(Stage::Handling));
            }
            let discard = async move { while let Some(Ok(_)) = body.frame().await {} };
            tokio::spawn(timeout(DISCARDED_WITHIN, discard));
        }
    }
}
