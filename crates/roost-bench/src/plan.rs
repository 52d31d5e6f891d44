//! What a workload asks of the engine.
//!
//! A plan follows from the seed alone. Every generator of a run draws the same requests for the
//! whole world and sends those of its own sites, so the traffic is the same however it is split.

use std::fmt::Debug;
use std::time::Duration;

use anyhow::Result;
use fastrand::Rng;
use roost_core::cluster::Noise;

use crate::analysis::Study;
use crate::faults::SlowLinks;
use crate::job::Job;
use crate::run::Script;
use crate::world::World;

/// Requests a second for each node at the customer's peak.
pub const PEAK_RATE_PER_NODE: f64 = 2_000.0;

pub trait Workload: Debug {
    fn plan(&self, brief: &mut Brief<'_>) -> Result<Plan>;
}

/// What a workload plans from.
pub struct Brief<'a> {
    pub world: &'a World,
    pub rng: Rng,
    pub asked_rate: Option<f64>,
    pub seconds: f64,
    pub warmup: f64,
}

impl Brief<'_> {
    /// The rate that was asked for, or else the cluster's peak.
    pub fn rate(&self) -> f64 {
        self.asked_rate.unwrap_or(PEAK_RATE_PER_NODE * self.world.cluster.nodes.len() as f64)
    }

    /// The first and the last second of the load.
    pub fn span(&self) -> [f64; 2] {
        [-self.warmup, self.seconds]
    }
}

pub struct Plan {
    pub streams: Vec<Box<dyn Stream>>,
    pub slow_links: SlowLinks,
    pub noise: Option<Noise>,
    /// Whether each write has a key of its own, as a plain HTTP client's would.
    pub fresh_keys: bool,
    /// Whether each client has a token of its own, where the generator can make them.
    pub own_tokens: bool,
    /// Run beside the load, by the leading generator only.
    pub scripts: Vec<Box<dyn Script>>,
    pub study: Option<Box<dyn Study>>,
    /// How long a user waits for an answer.
    pub patience: Duration,
    pub retries: bool,
    /// Whether clients refuse calls themselves while their gateway is busy.
    pub holds_back: bool,
    /// The least number of clients, each with its own connections and session, in each site.
    pub clients_per_site: usize,
    /// Work that the streams' rates do not show, such as watch events, in requests a second.
    pub hidden_rate: f64,
}

impl Plan {
    pub fn of(stream: impl Stream + 'static) -> Self {
        Self::of_all(vec![Box::new(stream)])
    }

    pub fn of_all(streams: Vec<Box<dyn Stream>>) -> Self {
        Self {
            streams,
            slow_links: SlowLinks::default(),
            noise: None,
            fresh_keys: false,
            own_tokens: false,
            scripts: Vec::new(),
            study: None,
            patience: Duration::from_secs(30),
            retries: true,
            holds_back: true,
            clients_per_site: 1,
            hidden_rate: 0.0,
        }
    }

    pub fn with_stream(mut self, stream: impl Stream + 'static) -> Self {
        self.streams.push(Box::new(stream));
        self
    }

    pub fn with_script(mut self, script: impl Script + 'static) -> Self {
        self.scripts.push(Box::new(script));
        self
    }

    pub fn with_study(self, study: impl Study + 'static) -> Self {
        Self { study: Some(Box::new(study)), ..self }
    }
}

/// Requests that arrive at random at a known rate. Time is in seconds from the start of measuring,
/// so it is negative during the warm-up.
pub trait Stream: Send {
    /// The writes that make the objects which the stream expects to find.
    fn setup(&self) -> Box<dyn Iterator<Item = Job> + '_> {
        Box::new(std::iter::empty())
    }

    /// Arrivals a second, above zero.
    fn rate(&self, at: f64) -> f64;

    /// The request for one arrival, or `None` to let it pass.
    fn next(&mut self, at: f64, rng: &mut Rng) -> Option<Job>;
}
