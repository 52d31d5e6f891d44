//! Ends a WebSocket with a Close that says why, and that reaches any client which still reads.

use std::time::Duration;

use futures_util::{FutureExt, SinkExt};
use tokio::io::{self, AsyncWriteExt};
use tokio::time::timeout;
use tokio_tungstenite::WebSocketStream;
use tokio_tungstenite::tungstenite::Error;
use tokio_tungstenite::tungstenite::protocol::CloseFrame;
use tokio_tungstenite::tungstenite::protocol::frame::coding::CloseCode;

use super::inlet::Inlet;
use super::socket_meter::Meter;
use crate::reply::Problem;

const CLOSES_WITHIN: Duration = Duration::from_secs(1);

pub type Socket = WebSocketStream<Inlet<Meter>>;

pub enum Ending {
    /// The client has sent its Close, or has gone.
    ByClient,
    ByNode(CloseCode, String),
}

impl Ending {
    pub fn stopping() -> Self {
        Self::ByNode(CloseCode::Away, "stopping".into())
    }

    pub fn silent_visitor() -> Self {
        Self::ByNode(CloseCode::Away, "idle".into())
    }

    pub fn slow_message() -> Self {
        Self::ByNode(CloseCode::Away, "slow_body".into())
    }
}

/// The token is no longer good, or this node cannot tell.
impl From<Problem> for Ending {
    fn from(problem: Problem) -> Self {
        let code = if problem.retryable { CloseCode::Again } else { CloseCode::Policy };
        Self::ByNode(code, problem.code.into())
    }
}

impl From<Error> for Ending {
    fn from(error: Error) -> Self {
        match error {
            Error::Capacity(_) => Self::ByNode(CloseCode::Size, "too_large".into()),
            Error::Utf8(_) => Self::ByNode(CloseCode::Invalid, "not_utf8".into()),
            Error::Protocol(_) => Self::ByNode(CloseCode::Protocol, "bad_frame".into()),
            Error::Io(why) if why.kind() == io::ErrorKind::QuotaExceeded => {
                Self::ByNode(CloseCode::Again, "overloaded".into())
            }
            _ => Self::ByClient,
        }
    }
}

pub async fn close(socket: &mut Socket, ending: Ending) {
    let handshake = async {
        match ending {
            // The library has queued the echo.
            Ending::ByClient => socket.flush().await.ok()?,
            Ending::ByNode(code, reason) => {
                socket.close(Some(CloseFrame { code, reason: reason.into() })).await.ok()?;
            }
        }
        // Dropping a connection with unread bytes resets it, and the Close might never be read.
        socket.get_mut().shutdown().await.ok()?;
        socket.get_mut().discard().await.ok()
    };
    let _ = timeout(CLOSES_WITHIN, handshake).await;
}

/// Does not wait, since a new client may need the connection's place.
pub fn close_idle(socket: &mut Socket) {
    socket.close(Some(CloseFrame { code: CloseCode::Away, reason: "idle".into() })).now_or_never();
}
