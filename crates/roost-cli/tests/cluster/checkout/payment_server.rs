//! A payment server that keeps true books and gives bad answers.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use serde_json::{Value, json};
use tokio::io::{AsyncBufReadExt, AsyncReadExt, AsyncWriteExt, BufReader};
use tokio::net::{TcpListener, TcpStream};
use tokio::time::sleep;

use crate::harness::until;

pub const DECLINED_CARD: &str = "declined";
/// Is charged, but every answer about it is an error.
pub const JINXED_CARD: &str = "jinxed";
/// Longer than the shop waits.
const STALL: Duration = Duration::from_millis(3_500);

#[derive(Default)]
pub struct Books {
    /// The amounts taken for each reference. A second means that a retry came under a new key.
    pub charges: BTreeMap<String, Vec<u64>>,
    /// Of the approved charges, by reference.
    pub labels: BTreeMap<String, String>,
    pub refunds: BTreeSet<String>,
    pub faults: BTreeMap<Fault, usize>,
    pub answers_by_key: BTreeMap<String, u16>,
    /// Stalled requests that will still be acted on.
    pub stalled: usize,
}

impl Books {
    /// What the order was charged, and whether it was refunded.
    pub fn of(&self, order: &str) -> (Vec<u64>, bool) {
        let prefix = format!("{order}/");
        let charges = self.charges.iter().filter(|(reference, _)| reference.starts_with(&prefix));
        let refunded = self.refunds.iter().any(|reference| reference.starts_with(&prefix));
        (charges.flat_map(|(_, amounts)| amounts.clone()).collect(), refunded)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Fault {
    FailsBeforeActing,
    FailsAfterActing,
    HangsUpAfterActing,
    StallsBeforeActing,
    StallsAfterActing,
    AnswersTwice,
}

impl Fault {
    pub const ALL: [Self; 6] = [
        Self::FailsBeforeActing,
        Self::FailsAfterActing,
        Self::HangsUpAfterActing,
        Self::StallsBeforeActing,
        Self::StallsAfterActing,
        Self::AnswersTwice,
    ];
}

pub struct PaymentServer {
    pub url: String,
    pub books: Mutex<Books>,
    /// `None` if it has no faults.
    dice: Option<Mutex<fastrand::Rng>>,
}

struct Request {
    is_refund: bool,
    key: String,
    label: Option<String>,
    /// That of a request for a list.
    query: Option<BTreeMap<String, String>>,
    body: Value,
}

impl PaymentServer {
    pub async fn start(seed: u64) -> Arc<Self> {
        Self::listen(Some(fastrand::Rng::with_seed(seed).into())).await
    }

    pub async fn start_faultless() -> Arc<Self> {
        Self::listen(None).await
    }

    async fn listen(dice: Option<Mutex<fastrand::Rng>>) -> Arc<Self> {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let url = format!("http://{}", listener.local_addr().unwrap());
        let server = Arc::new(Self { url, books: Mutex::default(), dice });
        let serving = Arc::clone(&server);
        tokio::spawn(async move {
            while let Ok((stream, _)) = listener.accept().await {
                tokio::spawn(Arc::clone(&serving).serve(BufReader::new(stream)));
            }
        });
        server
    }

    pub async fn until_none_is_stalled(&self) {
        let is_calm = async || (self.books.lock().unwrap().stalled == 0).then_some(());
        until("no request is stalled", is_calm).await;
    }

    async fn serve(self: Arc<Self>, mut stream: BufReader<TcpStream>) -> io::Result<()> {
        let mut repeat = None;
        loop {
            let request = read_request(&mut stream).await?;
            if let Some(query) = &request.query {
                let page = self.list(query).to_string();
                let answer =
                    format!("HTTP/1.1 200 \r\ncontent-length: {}\r\n\r\n{page}", page.len());
                return stream.write_all(answer.as_bytes()).await;
            }
            // The worst moment for a second answer: it looks like the next request's.
            if let Some(status) = repeat.take() {
                answer(&mut stream, status).await?;
            }
            let fault = self.draw_fault();
            let status = match fault {
                Some(Fault::FailsBeforeActing) => 503,
                Some(Fault::StallsBeforeActing) => self.act_late(&request).await,
                _ => self.act(&request),
            };
            match fault {
                Some(Fault::HangsUpAfterActing) => return Ok(()),
                Some(Fault::StallsAfterActing) => sleep(STALL).await,
                _ => {}
            }
            let garbled =
                fault == Some(Fault::FailsAfterActing) || request.body["card"] == JINXED_CARD;
            answer(&mut stream, if garbled { 500 } else { status }).await?;
            repeat = (fault == Some(Fault::AnswersTwice)).then_some(status);
        }
    }

    /// Half of all requests meet a fault.
    fn draw_fault(&self) -> Option<Fault> {
        let fault =
            *Fault::ALL.get(self.dice.as_ref()?.lock().unwrap().usize(..2 * Fault::ALL.len()))?;
        *self.books.lock().unwrap().faults.entry(fault).or_default() += 1;
        Some(fault)
    }

    async fn act_late(&self, request: &Request) -> u16 {
        self.books.lock().unwrap().stalled += 1;
        sleep(STALL).await;
        self.books.lock().unwrap().stalled -= 1;
        self.act(request)
    }

    /// One charge to a page.
    fn list(&self, query: &BTreeMap<String, String>) -> Value {
        let books = self.books.lock().unwrap();
        let found = books.labels.iter().find(|(reference, label)| {
            Some(*reference) > query.get("after") && label.starts_with(&query["label_prefix"])
        });
        found.map_or(json!({"charges": []}), |(reference, label)| {
            let refunded = books.refunds.contains(reference);
            let charge = json!({"reference": reference, "label": label, "refunded": refunded});
            json!({"charges": [charge], "next": reference})
        })
    }

    fn act(&self, Request { is_refund, key, label, body, .. }: &Request) -> u16 {
        let mut books = self.books.lock().unwrap();
        let reference = body["reference"].as_str().unwrap().to_owned();
        let status = if let Some(&first) = books.answers_by_key.get(key) {
            first
        } else if *is_refund {
            books.refunds.insert(reference);
            200
        } else if body["card"] == DECLINED_CARD || books.refunds.contains(&reference) {
            402
        } else {
            books.labels.extend(label.clone().map(|label| (reference.clone(), label)));
            books
                .charges
                .entry(reference)
                .or_default()
                .push(body["amount_cents"].as_u64().unwrap());
            200
        };
        books.answers_by_key.insert(key.clone(), status);
        status
    }
}

// No HTTP library will answer twice, so this speaks the little of HTTP/1.1 that it needs.
async fn read_request(stream: &mut BufReader<TcpStream>) -> io::Result<Request> {
    let mut head = String::new();
    while !head.ends_with("\r\n\r\n") {
        if stream.read_line(&mut head).await? == 0 {
            return Err(io::ErrorKind::UnexpectedEof.into());
        }
    }
    let header = |name| head.lines().find_map(|line| line.strip_prefix(name));
    let mut body = vec![0; header("content-length: ").map_or(0, |it| it.parse().unwrap())];
    stream.read_exact(&mut body).await?;
    let query = header("GET /charges?").and_then(|rest| rest.strip_suffix(" HTTP/1.1"));
    Ok(Request {
        is_refund: head.starts_with("POST /refunds "),
        key: header("idempotency-key: ").or(query).unwrap().into(),
        label: header("charge-label: ").map(Into::into),
        query: query.map(|it| form_urlencoded::parse(it.as_bytes()).into_owned().collect()),
        body: if query.is_some() { Value::Null } else { serde_json::from_slice(&body)? },
    })
}

async fn answer(stream: &mut BufReader<TcpStream>, status: u16) -> io::Result<()> {
    stream.write_all(format!("HTTP/1.1 {status} \r\ncontent-length: 0\r\n\r\n").as_bytes()).await
}
