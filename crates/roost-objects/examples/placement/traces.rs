//! Requests to one object, over the thirty-site world: six sites on each of five continents.

use roost_types::cluster::{ClusterMap, Topology};
use roost_types::ids::SiteId;
use roost_types::time::Timestamp;

const CONTINENTS: u16 = 5;
const SITES_PER_CONTINENT: u16 = 6;
const AMERICA: u16 = 0;
const EUROPE: u16 = 2;

/// When the traces start: long after the epoch, as real times are.
pub const START: Timestamp = Timestamp(1 << 40);

/// Every object starts here.
pub const HOME: SiteId = SiteId(0);

/// When each request came, and from where.
pub type Trace = Vec<(Timestamp, SiteId)>;

pub struct World {
    pub map: ClusterMap,
    random: fastrand::Rng,
}

/// For `seconds`, demand comes from `continent`, but for the share `stray` that is from anywhere.
struct Stay {
    continent: u16,
    seconds: f64,
    stray: f64,
}

impl World {
    pub fn new(seed: u64) -> Self {
        let topology = include_str!("../../../../topologies/world-30.json");
        let topology: Topology = serde_json::from_str(topology).expect("the file is a topology");
        Self { map: ClusterMap::found(&topology, 1), random: fastrand::Rng::with_seed(seed) }
    }

    /// Half a minute in America, then a minute in Europe.
    pub fn shift(&mut self, rate: f64) -> Trace {
        let stay = |continent, seconds| Stay { continent, seconds, stray: 0.1 };
        self.arrivals(rate, [stay(AMERICA, 30.0), stay(EUROPE, 60.0)])
    }

    pub fn even(&mut self, rate: f64) -> Trace {
        self.arrivals(rate, [Stay { continent: AMERICA, seconds: 600.0, stray: 1.0 }])
    }

    /// Each request is from America or Europe, by the toss of a coin.
    #[cfg(test)]
    pub fn evenly_split(&mut self, rate: f64) -> Trace {
        let mut trace = self.even(rate);
        for (_, site) in &mut trace {
            let continent = [AMERICA, EUROPE][self.random.usize(..2)];
            site.0 = continent * SITES_PER_CONTINENT + site.0 % SITES_PER_CONTINENT;
        }
        trace
    }

    /// Twenty swings between America and Europe.
    pub fn swings(&mut self, seconds: f64, rate: f64) -> Trace {
        self.arrivals(rate, (0..20).map(|swing| swing_stay(swing, seconds)))
    }

    /// Twenty swings with requests at random moments, but equally many in each stay.
    #[cfg(test)]
    pub fn balanced_swings(&mut self, seconds: f64, rate: f64) -> Trace {
        let mut trace = Vec::new();
        for swing in 0..20 {
            for _ in 0..(seconds * rate).round() as usize {
                let at = moment((swing as f64 + self.random.f64()) * seconds);
                trace.push((at, self.site_on(swing_stay(swing, seconds).continent)));
            }
        }
        trace.sort_unstable();
        trace
    }

    /// Twenty swings with Poisson arrivals, so that one side sends more by luck.
    #[cfg(test)]
    pub fn poisson_swings(&mut self, seconds: f64, rate: f64) -> Trace {
        let (mut trace, mut now) = (Vec::new(), 0.0);
        while now < 20.0 * seconds {
            let continent = swing_stay((now / seconds) as usize, seconds).continent;
            trace.push((moment(now), self.site_on(continent)));
            now -= (1.0 - self.random.f64()).ln() / rate;
        }
        trace
    }

    /// A request a second from one site in Sydney, and after a minute from another. Soon after
    /// that has drawn the object over, a crowd in America.
    #[cfg(test)]
    pub fn hop_then_shift(&mut self) -> Trace {
        let site = |at| self.map.site_named(if at < 60 { "syd2" } else { "syd4" }).expect("a site");
        let mut trace: Trace = (0..110).map(|at| (moment(at.into()), site(at))).collect();
        let crowd = (11_000..17_000).map(|hundredths| f64::from(hundredths) / 100.0);
        trace.extend(crowd.map(|at| (moment(at), self.site_on(AMERICA))));
        trace
    }

    /// Twenty swings, whose stays in Europe are `share` as long as those in America.
    pub fn lopsided_swings(&mut self, seconds: f64, share: f64, rate: f64) -> Trace {
        let stay =
            |swing| swing_stay(swing, if swing % 2 == 0 { seconds } else { seconds * share });
        self.arrivals(rate, (0..20).map(stay))
    }

    /// Twenty-five stays that go round the continents, in a random order.
    pub fn round(&mut self, seconds: f64, rate: f64) -> Trace {
        let mut order: Vec<_> = (0..CONTINENTS).collect();
        self.random.shuffle(&mut order);
        let stay = |continent| Stay { continent, seconds, stray: 0.0 };
        self.arrivals(rate, order.into_iter().cycle().take(25).map(stay))
    }

    /// Five seconds of buyers in Europe, a fifth of them from anywhere.
    pub fn rush(&mut self, rate: f64) -> Trace {
        self.arrivals(rate, [Stay { continent: EUROPE, seconds: 5.0, stray: 0.2 }])
    }

    pub fn irregular_swings(&mut self) -> Trace {
        let stays: Vec<_> =
            (0..40).map(|swing| swing_stay(swing, 0.25 * 120f64.powf(self.random.f64()))).collect();
        self.arrivals(100.0, stays)
    }

    /// A lukewarm object whose users follow the sun.
    pub fn drift(&mut self) -> Trace {
        self.arrivals(
            1.0,
            (0..CONTINENTS).map(|continent| Stay { continent, seconds: 300.0, stray: 0.1 }),
        )
    }

    /// One user, who makes thirty requests on each continent, two seconds apart.
    pub fn traveller(&mut self) -> Trace {
        let site = |request: u16| SiteId(request / 30 * SITES_PER_CONTINENT);
        (0..30 * CONTINENTS)
            .map(|request| (Timestamp(START.0 + u64::from(request) * 2000), site(request)))
            .collect()
    }

    fn arrivals(&mut self, rate: f64, stays: impl IntoIterator<Item = Stay>) -> Trace {
        let (mut trace, mut now, mut end) = (Vec::new(), 0.0, 0.0);
        for stay in stays {
            end += stay.seconds;
            while now < end {
                let strays = self.random.f64() < stay.stray;
                let continent = if strays { self.random.u16(..CONTINENTS) } else { stay.continent };
                trace.push((moment(now), self.site_on(continent)));
                // Not Poisson: by luck alone one side of a short swing would get a third more.
                now += (0.5 + self.random.f64()) / rate;
            }
        }
        trace
    }

    fn site_on(&mut self, continent: u16) -> SiteId {
        SiteId(continent * SITES_PER_CONTINENT + self.random.u16(..SITES_PER_CONTINENT))
    }
}

fn moment(seconds: f64) -> Timestamp {
    Timestamp(START.0 + (seconds * 1000.0) as u64)
}

fn swing_stay(swing: usize, seconds: f64) -> Stay {
    Stay { continent: [AMERICA, EUROPE][swing % 2], seconds, stray: 0.0 }
}
