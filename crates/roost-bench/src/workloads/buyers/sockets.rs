//! The buyers' WebSockets. They do the least that a client can, since the client library would take
//! more cores for such a crowd than its node does.

use std::hash::BuildHasher;
use std::sync::{Arc, Mutex, OnceLock};
use std::time::Duration;

use anyhow::{Context, Result, bail};
use foldhash::HashMap;
use foldhash::fast::FixedState;
use futures_util::future::{LocalBoxFuture, try_join_all};
use futures_util::{SinkExt, StreamExt, TryStreamExt, stream};
use roost_sdk::difference::{Edit, apply};
use serde::Deserialize;
use serde::de::IgnoredAny;
use serde_json::json;
use serde_json::value::RawValue;
use tokio::net::TcpStream;
use tokio::sync::watch;
use tokio::task::JoinSet;
use tokio::time::{Instant, interval_at, sleep, sleep_until};
use tokio_tungstenite::client_async_with_config;
use tokio_tungstenite::tungstenite::Message;
use tokio_tungstenite::tungstenite::protocol::WebSocketConfig;

use super::{SEATS, Sale, Subject};
use crate::job::Object;
use crate::run::{Script, Stage};

const BUYERS_PER_THREAD: u32 = 2_500;
const MAX_THREADS: u32 = 16;
/// The part of the warm-up over which the buyers arrive.
const ARRIVING: f64 = 0.6;
/// How long they wait after the load for their watches to reach the last versions, at most.
const STAY: Duration = Duration::from_secs(30);
const READS_AT_ONCE: usize = 256;
/// As both clients do.
const PING_EVERY: Duration = Duration::from_secs(3);

pub struct Sockets {
    pub sale: Sale,
    pub warmup: f64,
    pub seen: Arc<Mutex<Seen>>,
}

/// The watches of each subject.
pub type Seen = HashMap<Subject, Vec<Watched>>;

/// All that one watch was sent.
#[derive(Default)]
pub struct Watched {
    pub opened: f32,
    pub updates: Vec<Sighting>,
    /// Of the frames that came while the run was measured.
    pub bytes: usize,
    /// Of all that followed its first answer, whenever they came.
    pub later_bytes: usize,
    pub errors: usize,
    /// The last.
    result: Vec<u8>,
}

pub struct Sighting {
    /// Of the run.
    pub second: f32,
    pub version: u64,
    pub digest: u32,
}

/// Each object's version once the load has ended.
type LastVersions = Arc<HashMap<Object, u64>>;

pub fn digest_of(result: &[u8]) -> u32 {
    FixedState::default().hash_one(result) as u32
}

/// The run's time, for threads that cannot see its stage.
#[derive(Clone, Copy)]
struct Timeline {
    began: Instant,
    began_second: f64,
    seconds: f64,
}

impl Timeline {
    fn second(self) -> f64 {
        self.began_second + self.began.elapsed().as_secs_f64()
    }
}

struct Buyer {
    sale: Sale,
    arrives: Instant,
    /// Each with the frame that asks for it. Its id is its place here.
    watches: Vec<(Subject, String)>,
}

impl Buyer {
    fn is_behind(&self, watched: &[Watched], last: &LastVersions) -> bool {
        self.watches.iter().zip(watched).any(|((subject, _), watched)| {
            let seen = watched.updates.last().map(|update| &update.version);
            seen < last.get(&self.sale.object_of(*subject))
        })
    }
}

impl Script for Sockets {
    fn run<'a>(&'a mut self, stage: &'a Stage<'a>) -> LocalBoxFuture<'a, Result<()>> {
        Box::pin(async move {
            let (sale, url) = (self.sale, &stage.world().nodes_in(self.sale.home)[0].url);
            let address =
                url.strip_prefix("http://").context("buyers need a test bed, with no TLS")?;
            let seconds = stage.window.seconds();
            let time = Timeline { began: Instant::now(), began_second: stage.second(), seconds };
            let buyer = |nth: u32| {
                let wait = self.warmup * ARRIVING * f64::from(nth) / f64::from(sale.buyers);
                let ask = |(id, subject)| (subject, frame(stage, sale, id, subject));
                let watches = sale.subjects_of(nth).enumerate().map(ask).collect();
                Buyer { sale, arrives: time.began + Duration::from_secs_f64(wait), watches }
            };
            let (leave, threads) = (
                watch::Sender::new(None),
                sale.buyers.div_ceil(BUYERS_PER_THREAD).min(MAX_THREADS),
            );
            let crowds = try_join_all((0..threads).map(|first| {
                let buyers =
                    Vec::from_iter((first..sale.buyers).step_by(threads as usize).map(buyer));
                let (address, leave) = (Arc::from(address), leave.subscribe());
                let crowd =
                    tokio::task::spawn_blocking(move || attend(buyers, address, time, leave));
                async { crowd.await? }
            }));
            let stay = async {
                stage.live().load_ended().await;
                let is_whole = stage.reach(seconds).await;
                let last =
                    if is_whole { last_versions(stage, sale).await? } else { Arc::default() };
                leave.send_replace(Some(last));
                Ok(())
            };
            let (crowds, ()) = tokio::try_join!(crowds, stay)?;
            let seen = &mut *self.seen.lock().expect("nothing panics under this lock");
            for (subject, watched) in crowds.into_iter().flatten() {
                seen.entry(subject).or_default().push(watched);
            }
            Ok(())
        })
    }
}

async fn last_versions(stage: &Stage<'_>, sale: Sale) -> Result<LastVersions> {
    let client = stage.world().client_in(sale.home, 0).build()?;
    let read = async |subject| {
        let object = sale.object_of(subject);
        let (call, id) = (object.final_read().call, stage.id_of(object));
        let (method, args) =
            (call.method().unwrap_or_default(), RawValue::from_string(call.args())?);
        let reply =
            client.object(object.class.name(), &id).read::<IgnoredAny>(method, &args).await?;
        anyhow::Ok((object, reply.version))
    };
    let carts = (0..sale.buyers).map(Subject::Cart);
    let reads =
        stream::iter([Subject::Counts, Subject::Place(0)].into_iter().chain(carts).map(read));
    Ok(Arc::new(reads.buffer_unordered(READS_AT_ONCE).try_collect().await?))
}

fn frame(stage: &Stage<'_>, sale: Sale, id: usize, subject: Subject) -> String {
    let (method, args) = match subject {
        Subject::Counts => ("counts", json!({})),
        Subject::Chart => ("chart", json!({ "limit": SEATS })),
        Subject::Cart(_) => ("items", json!({})),
        Subject::Place(buyer) => ("position", json!({ "buyer": buyer.to_string() })),
    };
    let object = sale.object_of(subject);
    let (class, object) = (object.class.name(), stage.id_of(object));
    json!({ "id": id, "op": "watch", "class": class, "object": object, "method": method, "args": args })
        .to_string()
}

/// Runs one thread's buyers until they have seen the last versions, or nobody is left to name those.
fn attend(
    buyers: Vec<Buyer>,
    address: Arc<str>,
    time: Timeline,
    leave: watch::Receiver<Option<LastVersions>>,
) -> Result<Vec<(Subject, Watched)>> {
    tokio::runtime::Builder::new_current_thread().enable_all().build()?.block_on(async {
        let visit = |buyer: Buyer| {
            let (address, mut leave) = (address.clone(), leave.clone());
            async move {
                let mut watched = Vec::from_iter(buyer.watches.iter().map(|_| Watched::default()));
                let last = OnceLock::new();
                let stay = async {
                    let Ok(named) = leave.wait_for(Option::is_some).await.map(|it| it.clone())
                    else {
                        return;
                    };
                    last.get_or_init(|| named.unwrap_or_default());
                    sleep(STAY).await;
                };
                tokio::select! {
                    biased;
                    ended = follow(&buyer, &address, time, &mut watched, &last) => ended?,
                    () = stay => {}
                }
                anyhow::Ok(buyer.watches.into_iter().map(|(subject, _)| subject).zip(watched))
            }
        };
        let (mut visits, mut all) = (JoinSet::from_iter(buyers.into_iter().map(visit)), Vec::new());
        while let Some(visit) = visits.join_next().await {
            all.extend(visit?.context("a buyer has lost its socket")?);
        }
        Ok(all)
    })
}

async fn follow(
    buyer: &Buyer,
    address: &str,
    time: Timeline,
    watched: &mut [Watched],
    last: &OnceLock<LastVersions>,
) -> Result<()> {
    sleep_until(buyer.arrives).await;
    let stream = TcpStream::connect(address).await?;
    stream.set_nodelay(true)?;
    let config = Some(WebSocketConfig::default().read_buffer_size(4 << 10));
    let url = format!("ws://{address}/v1/socket?differences=on");
    let (mut socket, _) = Box::pin(client_async_with_config(url, stream, config)).await?;
    for ((_, frame), watched) in buyer.watches.iter().zip(&mut *watched) {
        watched.opened = time.second() as f32;
        socket.feed(Message::text(frame)).await?;
    }
    socket.flush().await?;
    let ping = format!(r#"{{"id":{},"op":"ping"}}"#, watched.len());
    let mut pings = interval_at(Instant::now() + PING_EVERY, PING_EVERY);
    while last.get().is_none_or(|last| buyer.is_behind(watched, last)) {
        tokio::select! {
            biased;
            message = socket.next() => match message.context("it ended")?? {
                Message::Text(text) => take_frame(&text, time, watched)?,
                Message::Close(why) => bail!("it was closed: {why:?}"),
                _ => {}
            },
            _ = pings.tick() => socket.send(Message::text(&ping)).await?,
        }
    }
    Ok(())
}

#[derive(Deserialize)]
struct Frame<'a> {
    id: usize,
    #[serde(borrow)]
    result: Option<&'a RawValue>,
    edits: Option<Vec<Vec<Edit>>>,
    #[serde(default)]
    version: u64,
    error: Option<IgnoredAny>,
}

fn take_frame(text: &str, time: Timeline, watched: &mut [Watched]) -> Result<()> {
    let (Frame { id, result, edits, version, error }, second) =
        (serde_json::from_str(text)?, time.second());
    let Some(watched) = watched.get_mut(id) else { return Ok(()) };
    watched.bytes += if (0.0..time.seconds).contains(&second) { text.len() } else { 0 };
    watched.later_bytes += if watched.updates.is_empty() { 0 } else { text.len() };
    if error.is_some() {
        watched.errors += 1;
        return Ok(());
    }
    if edits.is_none() {
        watched.result.clear();
        watched.result.extend(result.map_or("null", RawValue::get).as_bytes());
    }
    for edits in edits.iter().flatten() {
        watched.result = apply(&watched.result, edits).context("a difference does not fit")?;
    }
    let digest = digest_of(&watched.result);
    watched.updates.push(Sighting { second: second as f32, version, digest });
    Ok(())
}
