//! One HTTP/1.1 connection of `fetch`. It has no task of its own: it is served by whoever waits for its
//! answer. So to drop a request closes its connection, and no more of it is sent.

use std::future::poll_fn;
use std::net::SocketAddr;
use std::pin::pin;
use std::task::{Context, Waker};

use anyhow::{Result, anyhow};
use bytes::Bytes;
use futures_util::FutureExt;
use futures_util::future::BoxFuture;
use http::{Request, Response};
use http_body_util::{BodyExt, Full, LengthLimitError, Limited};
use hyper::client::conn::http1::{Builder, SendRequest};
use hyper_util::rt::TokioIo;
use roost_sdk::limits::RESULT_BYTES;
use tokio::io::{AsyncRead, AsyncWrite};

const MAX_HEADERS: usize = 1000;

pub struct Connection {
    pub address: SocketAddr,
    sender: SendRequest<Full<Bytes>>,
    carrier: Carrier,
}

/// Reads and writes the socket. It is dropped as it ends, which fails any request that it has.
struct Carrier(Option<BoxFuture<'static, ()>>);

#[derive(Debug)]
pub enum Unanswered {
    /// The connection had closed, and none of the request was written.
    Unsent(Box<Request<Full<Bytes>>>),
    /// The connection ended before the head of an answer had come.
    Closed(hyper::Error),
    Failed(anyhow::Error),
}

impl Connection {
    pub async fn over(
        socket: impl AsyncRead + AsyncWrite + Unpin + Send + 'static,
        address: SocketAddr,
    ) -> Result<Self> {
        let mut http1 = Builder::new();
        http1.max_headers(MAX_HEADERS).allow_obsolete_multiline_headers_in_responses(true);
        http1.allow_spaces_after_header_name_in_responses(true);
        let (sender, carrier) = http1.handshake(TokioIo::new(socket)).await?;
        Ok(Self { address, sender, carrier: Carrier(Some(carrier.map(drop).boxed())) })
    }

    pub async fn exchange(
        &mut self,
        request: Request<Full<Bytes>>,
    ) -> Result<Response<Bytes>, Unanswered> {
        let sending = self.sender.try_send_request(request);
        let mut answer = pin!(async {
            let response = sending.await.map_err(|mut error| match error.take_message() {
                Some(unsent) => Unanswered::Unsent(unsent.into()),
                None => match error.into_error() {
                    error if error.is_parse() || error.is_user() => {
                        Unanswered::Failed(error.into())
                    }
                    error => Unanswered::Closed(error),
                },
            });
            let (head, body) = response?.into_parts();
            let body = Limited::new(body, RESULT_BYTES).collect().await.map_err(|why| {
                Unanswered::Failed(match why.is::<LengthLimitError>() {
                    true => anyhow!("an answer has at most {} MiB", RESULT_BYTES >> 20),
                    false => anyhow!(why).context("the answer broke off"),
                })
            });
            Ok(Response::from_parts(head, body?.to_bytes()))
        });
        poll_fn(|cx| {
            self.carrier.carry(cx);
            answer.as_mut().poll(cx)
        })
        .await
    }

    /// Whether it could take a request now: the last has gone whole, and the server has said no more.
    pub fn is_idle(&mut self) -> bool {
        self.carrier.carry(&mut Context::from_waker(Waker::noop()));
        self.carrier.0.is_some() && self.sender.is_ready()
    }
}

impl Carrier {
    fn carry(&mut self, cx: &mut Context<'_>) {
        self.0.take_if(|it| it.poll_unpin(cx).is_ready());
    }
}

#[cfg(test)]
pub(super) mod tests {
    use tokio::io::{AsyncReadExt, AsyncWriteExt, DuplexStream, duplex};

    use super::*;

    const OK: &str = "HTTP/1.1 200 OK\r\ncontent-length: 2\r\n\r\nok";

    /// With the server's end. It opens no socket.
    pub async fn used_once(address: SocketAddr) -> (Connection, DuplexStream) {
        let (ours, mut theirs) = duplex(1 << 16);
        let mut connection = Connection::over(ours, address).await.unwrap();
        assert_eq!(ask(&mut connection, &mut theirs, OK).await.unwrap().body(), "ok");
        (connection, theirs)
    }

    async fn ask(
        connection: &mut Connection,
        theirs: &mut DuplexStream,
        answer: &str,
    ) -> Result<Response<Bytes>, Unanswered> {
        let serve = async {
            assert!(theirs.read(&mut [0; 1024]).await.unwrap() > 0);
            theirs.write_all(answer.as_bytes()).await.unwrap();
            if answer != OK {
                theirs.shutdown().await.unwrap();
            }
        };
        tokio::join!(connection.exchange(Request::default()), serve).0
    }

    async fn second_answer(answer: &str) -> Result<Response<Bytes>, Unanswered> {
        let (mut connection, mut theirs) = used_once(([127, 0, 0, 1], 1).into()).await;
        assert!(connection.is_idle());
        ask(&mut connection, &mut theirs, answer).await
    }

    #[tokio::test]
    async fn an_answer_may_have_many_or_folded_headers_and_one_that_is_cut_says_so() {
        let fields = "x-many: 1\r\n".repeat(120)
            + "x-spaced : 1\r\nx-folded: a\r\n b\r\ncontent-length: 2\r\n";
        let with_body = |body| format!("HTTP/1.1 200 OK\r\n{fields}\r\n{body}");
        assert_eq!(second_answer(&with_body("ok")).await.unwrap().headers()["x-folded"], "a b");
        let Err(Unanswered::Failed(why)) = second_answer(&with_body("o")).await else { panic!() };
        assert_eq!(why.to_string(), "the answer broke off");
    }

    #[tokio::test]
    async fn a_request_is_given_back_only_if_none_of_it_was_written() {
        assert!(matches!(second_answer("").await, Err(Unanswered::Closed(_))));

        let (mut connection, theirs) = used_once(([127, 0, 0, 1], 1).into()).await;
        assert!(connection.is_idle());
        drop(theirs);
        let closed = connection.exchange(Request::default()).await;
        assert!(matches!(closed, Err(Unanswered::Unsent(_))), "{closed:?}");
    }

    #[tokio::test]
    async fn an_answer_that_nobody_asked_for_ends_the_connection() {
        let (mut connection, mut theirs) = used_once(([127, 0, 0, 1], 1).into()).await;
        theirs.write_all(OK.as_bytes()).await.unwrap();
        assert!(!connection.is_idle());
    }
}
