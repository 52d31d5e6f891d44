//! Lets generators on several machines make one run.
//!
//! Followers connect to the leader, set their clocks by its, move through the phases in step with
//! it, and at the end send it their samples. Only times and samples cross, never requests. The
//! connection is plain TCP, for a private network. If any generator fails, the run fails.

use std::io::{Read, Write};
use std::net::{TcpListener, TcpStream};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use parking_lot::Mutex;
use roost_check::Micros;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tokio::time::timeout;

use crate::options::FleetOptions;
use crate::report::Account;
use crate::run::{Clock, Part};
use crate::world::{Geography, Site};

const MAX_MESSAGE_BYTES: u32 = 1 << 20;
const CLOCK_PROBES: usize = 20;
/// Followers whose records are taken at once, since one connection does not fill the leader's link.
const HEARD_AT_ONCE: usize = 8;
const JOIN_PATIENCE: Duration = Duration::from_secs(120);
const DIAL_PATIENCE: Duration = Duration::from_secs(5);
const HELLO_PATIENCE: Duration = Duration::from_secs(10);

pub enum Fleet {
    Leader(Vec<Peer>),
    Follower(Peer),
}

/// What all generators of a run share.
#[derive(Clone, Serialize, Deserialize)]
pub struct Terms {
    pub run: String,
    pub seed: u64,
    /// The workload and its options, which every generator must have been given alike.
    pub settings: String,
}

/// One generator's place in a run.
pub struct Post {
    pub terms: Terms,
    pub index: u32,
    pub sites: Vec<Site>,
    pub clock: Clock,
}

impl Fleet {
    /// Gathers the generators. A generator on its own leads a fleet of none.
    pub fn form(options: &FleetOptions, map: &Geography, terms: Terms) -> Result<(Self, Post)> {
        if let Some(address) = &options.follow {
            let sites = options.sites.iter().map(|name| map.named(name)).collect::<Result<_>>()?;
            return Self::follow(address, sites, &terms.settings);
        }
        let clock = Clock::showing(0, Instant::now());
        let mut post = Post { terms, index: 0, sites: map.sites().collect(), clock };
        let mut followers = Vec::new();
        if let (Some(address), Some(count)) = (&options.lead, options.followers) {
            let listener = TcpListener::bind(address)
                .with_context(|| format!("cannot listen on {address}"))?;
            eprintln!("waiting on {} for {count} more generators", listener.local_addr()?);
            for index in 1..=count {
                let peer = Peer::new(listener.accept()?.0)?;
                followers.push(Self::admit(peer, index.into(), &mut post, map)?);
            }
        }
        Ok((Self::Leader(followers), post))
    }

    fn admit(mut peer: Peer, index: u32, post: &mut Post, map: &Geography) -> Result<Peer> {
        peer.0.set_read_timeout(Some(HELLO_PATIENCE))?;
        let sites: Vec<Site> = peer.receive()?;
        peer.0.set_read_timeout(None)?;
        for site in sites {
            ensure!(map.sites().contains(&site), "a follower is loading another cluster");
            ensure!(post.sites.contains(&site), "{} has two generators", map.name(site));
            post.sites.retain(|own| *own != site);
        }
        peer.send(&(&post.terms, index))?;
        peer.tell_time(&post.clock)?;
        Ok(peer)
    }

    fn follow(address: &str, sites: Vec<Site>, settings: &str) -> Result<(Self, Post)> {
        let began = Instant::now();
        let mut leader = loop {
            match Peer::dial(address) {
                Ok(leader) => break leader,
                Err(error) if began.elapsed() > JOIN_PATIENCE => {
                    bail!("no generator leads at {address}: {error}")
                }
                Err(_) => std::thread::sleep(Duration::from_millis(200)),
            }
        };
        leader.send(&sites)?;
        let (terms, index): (Terms, u32) = leader.receive()?;
        ensure!(terms.settings == settings, "the leader runs {}, not {settings}", terms.settings);
        let (clock, _) = leader.ask_time()?;
        Ok((Self::Follower(leader), Post { terms, index, sites, clock }))
    }

    pub fn leads(&self) -> bool {
        matches!(self, Self::Leader(_))
    }

    /// Waits until every generator is here, and returns the time that the leader gives them:
    /// that moment, or `earliest` if that is later.
    pub fn meet(&mut self, clock: &Clock, earliest: Micros) -> Result<Micros> {
        match self {
            Self::Leader(followers) => {
                followers.iter_mut().try_for_each(Peer::receive::<()>)?;
                let now = clock.now().max(earliest);
                followers.iter_mut().try_for_each(|peer| peer.send(&now))?;
                Ok(now)
            }
            Self::Follower(leader) => leader.send(&()).and_then(|()| leader.receive()),
        }
    }

    /// Brings all samples and accounts to the leader. A follower is left with nothing.
    pub fn gather(
        self,
        clock: &Clock,
        mut account: Account,
        mut parts: Vec<Part>,
    ) -> Result<Option<(Account, Vec<Part>)>> {
        match self {
            Self::Leader(mut followers) => {
                // Before any records fill the links, which would make the clocks seem far apart.
                followers
                    .iter_mut()
                    .try_for_each(|it| it.send(&()).and_then(|()| it.tell_time(clock)))?;
                let shared = &Vec::from_iter(parts.iter_mut().map(Mutex::new));
                let hear = |peer: &mut Peer| peer.receive_records(shared);
                let turns = followers.len().div_ceil(HEARD_AT_ONCE).max(1);
                let others: Vec<Account> = std::thread::scope(|scope| {
                    let groups = followers.chunks_mut(turns);
                    let threads =
                        groups.map(|it| scope.spawn(|| Vec::from_iter(it.iter_mut().map(hear))));
                    let threads = Vec::from_iter(threads).into_iter();
                    threads
                        .flat_map(|it| it.join().expect("hearing does not panic"))
                        .collect::<Result<_>>()
                })?;
                for other in others {
                    account.troubles.merge(other.troubles);
                    account.cpu.generator_seconds += other.cpu.generator_seconds;
                    account.cpu.kernel_seconds += other.cpu.kernel_seconds;
                    account.threads += other.threads;
                    account.clock_error = account.clock_error.max(other.clock_error);
                }
                Ok(Some((account, parts)))
            }
            Self::Follower(mut leader) => {
                leader.receive::<()>()?;
                let (fresh, round_trip) = leader.ask_time()?;
                // Half a round trip for each of the two readings, and the drift between them.
                account.clock_error = round_trip + fresh.now().abs_diff(clock.now());
                leader.receive::<()>()?;
                leader.send(&account)?;
                parts.into_iter().try_for_each(|part| part.send(&mut leader.0))?;
                Ok(None)
            }
        }
    }
}

pub struct Peer(TcpStream);

impl Peer {
    fn new(stream: TcpStream) -> Result<Self> {
        stream.set_nodelay(true)?;
        Ok(Self(stream))
    }

    fn dial(address: &str) -> Result<Self> {
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
        let dial = async { timeout(DIAL_PATIENCE, roost_dns::SERVERS.connect(address)).await? };
        let stream = runtime.block_on(dial)?.into_std()?;
        stream.set_nonblocking(false)?;
        Self::new(stream)
    }

    fn send(&mut self, message: &impl Serialize) -> Result<()> {
        let body = postcard::to_stdvec(message)?;
        let frame = [&u32::try_from(body.len())?.to_be_bytes(), &body[..]].concat();
        self.0.write_all(&frame).context("lost another generator")
    }

    fn receive<T: DeserializeOwned>(&mut self) -> Result<T> {
        let mut length = [0; 4];
        self.0.read_exact(&mut length).context("lost another generator")?;
        let length = u32::from_be_bytes(length);
        ensure!(length <= MAX_MESSAGE_BYTES, "the other end is not a generator");
        let mut body = vec![0; length as usize];
        self.0.read_exact(&mut body).context("lost another generator")?;
        Ok(postcard::from_bytes(&body)?)
    }

    fn receive_records(&mut self, parts: &[Mutex<&mut Part>]) -> Result<Account> {
        self.send(&())?;
        let account = self.receive()?;
        parts.iter().try_for_each(|part| part.lock().receive(&mut self.0))?;
        Ok(account)
    }

    fn tell_time(&mut self, clock: &Clock) -> Result<()> {
        (0..CLOCK_PROBES).try_for_each(|_| self.receive().and_then(|()| self.send(&clock.now())))
    }

    /// The leader's clock, by the quickest of several round trips, and that round trip.
    fn ask_time(&mut self) -> Result<(Clock, Micros)> {
        let mut probe = |_| {
            let asked = Instant::now();
            self.send(&())?;
            let time = self.receive()?;
            let round_trip = asked.elapsed();
            Ok((Clock::showing(time, asked + round_trip / 2), round_trip.as_micros() as Micros))
        };
        let probes = (0..CLOCK_PROBES).map(&mut probe).collect::<Result<Vec<_>>>()?;
        Ok(probes.into_iter().min_by_key(|(_, round_trip)| *round_trip).expect("there were probes"))
    }
}
