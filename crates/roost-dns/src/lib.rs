//! Looks names up so that one which gets no answer delays nothing else, and a slow answer is not lost.
//!
//! The system's lookup blocks and cannot be cancelled. So a name has at most one under way, on a
//! thread of its own, and all callers share it. Its answer is kept even if they have all given up,
//! and stands in while a later lookup is slow or fails. A prompt answer always wins over a kept one.
//!
//! Every connection to a name is then opened by [`dial()`], which no silent address can hold up.

mod dial;
mod greet;
mod http_dialer;
#[cfg(test)]
mod tests;

use std::collections::BTreeMap;
use std::net::{SocketAddr, ToSocketAddrs};
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::{Duration, Instant};
use std::{io, thread};

use tokio::net::TcpStream;
use tokio::sync::watch;
use tokio::time::timeout;

pub use self::dial::{Dialled, dial};
pub use self::greet::first_to_greet;
pub use self::http_dialer::{HttpDialer, host_and_port};

/// For any server. An old address may have passed to another, so it is kept no longer than a
/// name server's cache might keep it.
pub static SERVERS: Resolver = Resolver::new(ask_system, Duration::from_mins(1));
/// For peers that must prove who they are, so that an old address can do no harm. A link may have
/// been open for months when its address is next needed.
pub static PEERS: Resolver = Resolver::new(ask_system, Duration::MAX);

/// A lookup that has run for this long is not waited for if there is a kept answer.
const PROMPT: Duration = Duration::from_millis(200);
/// The C library asks up to three name servers, and gives each 5 s.
const SLOWEST_ANSWER: Duration = Duration::from_secs(12);
/// With this many names, a new one clears out those that have no usable answer.
const TIDY_FROM: usize = 4096;

type Outcome = Result<Vec<SocketAddr>, Arc<io::Error>>;

pub struct Resolver {
    ask: fn(&str) -> io::Result<Vec<SocketAddr>>,
    keep_for: Duration,
    names: Mutex<BTreeMap<String, Name>>,
}

#[derive(Default)]
struct Name {
    under_way: Option<Lookup>,
    answer: Option<(Instant, Vec<SocketAddr>)>,
    /// Whether the last lookup to end did so without an answer.
    has_failed: bool,
}

#[derive(Clone)]
struct Lookup {
    began: Instant,
    outcome: watch::Receiver<Option<Outcome>>,
}

impl Resolver {
    const fn new(ask: fn(&str) -> io::Result<Vec<SocketAddr>>, keep_for: Duration) -> Self {
        Self { ask, keep_for, names: Mutex::new(BTreeMap::new()) }
    }

    /// The addresses of a `host:port`. With no kept answer it takes as long as the system does.
    pub async fn resolve(&'static self, address: &str) -> io::Result<Vec<SocketAddr>> {
        if let Ok(address) = address.parse() {
            return Ok(vec![address]);
        }
        let (host, port) = split(address)?;
        let mut found = self.look_up(host).await?;
        found.iter_mut().for_each(|address| address.set_port(port));
        Ok(found)
    }

    /// Looks a `host:port` up and dials it. The caller sets the time limit.
    pub async fn connect(&'static self, address: &str) -> io::Result<TcpStream> {
        Ok(self.connect_except(address, &[]).await?.1)
    }

    /// The same, but not to those that were `tried`. It also says which address it has reached.
    pub async fn connect_except(
        &'static self,
        address: &str,
        tried: &[SocketAddr],
    ) -> io::Result<(SocketAddr, TcpStream)> {
        let mut found = self.resolve(address).await?;
        found.retain(|address| !tried.contains(address));
        dial(found).await.map(|dialled| (dialled.address, dialled.socket))
    }

    /// Gives a slow name server its time, ahead of a call whose own limit is too short for that.
    /// A name that has failed is not waited for again. The call reports any error.
    pub async fn prepare(&'static self, address: &str) {
        let (Err(_), Ok((host, _))) = (address.parse::<SocketAddr>(), split(address)) else {
            return;
        };
        let has_failed = self.names().get(host).is_some_and(|name| name.has_failed);
        if !has_failed
            && self.kept(host).is_none()
            && let Ok(lookup) = self.join(host)
        {
            lookup.end_by_age(SLOWEST_ANSWER).await;
        }
    }

    async fn look_up(&'static self, host: &str) -> io::Result<Vec<SocketAddr>> {
        let (lookup, kept) = (self.join(host), self.kept(host));
        let fresh = match lookup {
            Ok(lookup) => match (lookup.end_by_age(PROMPT).await, kept) {
                (Some(outcome), _) => outcome,
                (None, Some(kept)) => Ok(kept),
                (None, None) => lookup.end().await,
            },
            Err(why) => Err(why),
        };
        fresh.or_else(|why| self.kept(host).ok_or(why))
    }

    /// The lookup that is under way, or else a new one.
    fn join(&'static self, host: &str) -> io::Result<Lookup> {
        let mut names = self.names();
        if names.len() >= TIDY_FROM && !names.contains_key(host) {
            names.retain(|_, name| name.under_way.is_some() || self.usable(name).is_some());
        }
        let name = names.entry(host.to_owned()).or_default();
        if let Some(lookup) = &name.under_way {
            return Ok(lookup.clone());
        }
        let ((tell, outcome), host) = (watch::channel(None), host.to_owned());
        thread::Builder::new().name("lookup".into()).spawn(move || {
            let outcome = (self.ask)(&host).map_err(Arc::new);
            self.record(host, &outcome);
            tell.send_replace(Some(outcome));
        })?;
        Ok(name.under_way.insert(Lookup { began: Instant::now(), outcome }).clone())
    }

    fn record(&self, host: String, outcome: &Outcome) {
        let mut names = self.names();
        let name = names.entry(host).or_default();
        (name.under_way, name.has_failed) = (None, outcome.is_err());
        if let Ok(found) = outcome {
            name.answer = Some((Instant::now(), found.clone()));
        }
    }

    fn kept(&self, host: &str) -> Option<Vec<SocketAddr>> {
        self.usable(self.names().get(host)?).cloned()
    }

    fn usable<'a>(&self, name: &'a Name) -> Option<&'a Vec<SocketAddr>> {
        let (at, found) = name.answer.as_ref()?;
        (at.elapsed() < self.keep_for).then_some(found)
    }

    fn names(&self) -> MutexGuard<'_, BTreeMap<String, Name>> {
        self.names.lock().expect("nothing panics under this lock")
    }
}

impl Lookup {
    async fn end(&self) -> io::Result<Vec<SocketAddr>> {
        let mut outcome = self.outcome.clone();
        let outcome = outcome.wait_for(Option::is_some).await.map_err(io::Error::other)?.clone();
        outcome.expect("it was waited for").map_err(|why| io::Error::new(why.kind(), why))
    }

    /// Counts from the lookup's start, so that callers who come later do not each wait afresh.
    async fn end_by_age(&self, age: Duration) -> Option<io::Result<Vec<SocketAddr>>> {
        timeout(age.saturating_sub(self.began.elapsed()), self.end()).await.ok()
    }
}

fn split(address: &str) -> io::Result<(&str, u16)> {
    let parts = address.rsplit_once(':').and_then(|(host, port)| Some((host, port.parse().ok()?)));
    let problem = || format!("{address:?} is not a host:port");
    parts.ok_or_else(|| io::Error::new(io::ErrorKind::InvalidInput, problem()))
}

fn ask_system(host: &str) -> io::Result<Vec<SocketAddr>> {
    Ok((host, 0).to_socket_addrs()?.collect())
}
