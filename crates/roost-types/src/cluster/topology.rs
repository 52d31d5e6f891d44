//! The topology file: sites and the round trips between them.
//!
//! A topology that parses can found a cluster. One that does not is refused by the place of its
//! first mistake.

use serde::{Deserialize, Serialize};

use super::MEMBERS;

/// Every node holds the whole matrix of round trips, which is 64 MiB at this size.
pub(super) const MAX_SITES: usize = 4096;
const MAX_NAME_BYTES: usize = 48;
const MAX_RTT_MS: f64 = 2000.0;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Topology {
    pub sites: Vec<TopologySite>,
    /// Symmetric, in the order of `sites`.
    pub rtt_ms: Vec<Vec<f64>>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct TopologySite {
    pub name: String,
    pub lat: f64,
    pub lon: f64,
}

#[derive(Debug, thiserror::Error)]
pub enum TopologyError {
    #[error(transparent)]
    Json(#[from] serde_json::Error),
    #[error("a cluster needs at least five sites, for five copies, and this has {0}")]
    TooFewSites(usize),
    #[error("a cluster has at most {MAX_SITES} sites, and this has {0}")]
    TooManySites(usize),
    #[error(
        "the site name {0:?} is unusable: a name has 1 to {MAX_NAME_BYTES} ASCII letters, digits, \
         `-`, `_` or `.`, and starts with a letter or digit"
    )]
    UnusableName(String),
    #[error("duplicate site name {name:?}: sites {first} and {second} both have it")]
    DuplicateName { name: String, first: usize, second: usize },
    #[error("{site} is off the globe: lat is from -90 to 90, and lon from -180 to 180")]
    OffTheGlobe { site: String },
    #[error("there is a matrix named {0:?}, but round trips are read only from \"rtt_ms\"")]
    MisnamedMatrix(String),
    #[error("rtt_ms has {rows} rows for {sites} sites")]
    RowCount { rows: usize, sites: usize },
    #[error("the rtt_ms row of {site} has {length} numbers for {sites} sites")]
    RowLength { site: String, length: usize, sites: usize },
    #[error("rtt_ms from {from} to {to} is {ms}, but a round trip is from 0 to {MAX_RTT_MS} ms")]
    OutOfRange { from: String, to: String, ms: f64 },
    #[error("rtt_ms from {site} to itself is {ms}, but must be 0")]
    Diagonal { site: String, ms: f64 },
    #[error("rtt_ms is not symmetric: {from} to {to} is {there}, but {to} to {from} is {back}")]
    Uneven { from: String, to: String, there: f64, back: f64 },
}

impl Topology {
    pub fn parse(json: &str) -> Result<Self, TopologyError> {
        let topology: Self = serde_json::from_str(json)?;
        check_sites(&topology.sites)?;
        topology.check_shape()?;
        topology.check_round_trips()?;
        Ok(topology)
    }

    /// For a cluster that will measure its round trips: without `rtt_ms`, they start as estimates.
    pub fn parse_or_estimate(json: &str) -> Result<Self, TopologyError> {
        #[derive(Deserialize)]
        struct Outline {
            sites: Vec<TopologySite>,
            rtt_ms: Option<serde::de::IgnoredAny>,
            #[serde(flatten)]
            others: serde_json::Map<String, serde_json::Value>,
        }

        let Outline { sites, rtt_ms: None, others } = serde_json::from_str(json)? else {
            return Self::parse(json);
        };
        // Shards keep the members that they are founded with, so estimates must not slip in.
        if let Some((name, _)) = others.into_iter().find(|(_, value)| value[0].is_array()) {
            return Err(TopologyError::MisnamedMatrix(name));
        }
        check_sites(&sites)?;
        let row = |from: &TopologySite| sites.iter().map(|to| from.estimate_rtt_ms(to)).collect();
        Ok(Self { rtt_ms: sites.iter().map(row).collect(), sites })
    }

    fn check_shape(&self) -> Result<(), TopologyError> {
        let sites = self.sites.len();
        if self.rtt_ms.len() != sites {
            return Err(TopologyError::RowCount { rows: self.rtt_ms.len(), sites });
        }
        match self.sites.iter().zip(&self.rtt_ms).find(|(_, row)| row.len() != sites) {
            Some((site, row)) => {
                Err(TopologyError::RowLength { site: site.name.clone(), length: row.len(), sites })
            }
            None => Ok(()),
        }
    }

    fn check_round_trips(&self) -> Result<(), TopologyError> {
        let name = |site: usize| self.sites[site].name.clone();
        for (from, row) in self.rtt_ms.iter().enumerate() {
            for (to, &ms) in row.iter().enumerate() {
                let back = self.rtt_ms[to][from];
                if !(0.0..=MAX_RTT_MS).contains(&ms) {
                    return Err(TopologyError::OutOfRange { from: name(from), to: name(to), ms });
                } else if from == to && ms != 0.0 {
                    return Err(TopologyError::Diagonal { site: name(from), ms });
                } else if ms != back {
                    let (from, to) = (name(from), name(to));
                    return Err(TopologyError::Uneven { from, to, there: ms, back });
                }
            }
        }
        Ok(())
    }
}

fn check_sites(sites: &[TopologySite]) -> Result<(), TopologyError> {
    if sites.len() > MAX_SITES {
        return Err(TopologyError::TooManySites(sites.len()));
    }
    for (position, site) in sites.iter().enumerate() {
        site.check()?;
        // Node folders are named after sites, and some file systems ignore case.
        let same_name = |other: &TopologySite| other.name.eq_ignore_ascii_case(&site.name);
        if let Some(first) = sites[..position].iter().position(same_name) {
            let name = site.name.clone();
            return Err(TopologyError::DuplicateName {
                name,
                first: first + 1,
                second: position + 1,
            });
        }
    }
    if sites.len() < MEMBERS {
        return Err(TopologyError::TooFewSites(sites.len()));
    }
    Ok(())
}

impl TopologySite {
    /// Names go into ids, URLs, headers, folder names and comma-separated arguments unescaped.
    pub fn check(&self) -> Result<(), TopologyError> {
        let is_plain = |byte: u8| byte.is_ascii_alphanumeric() || b"-_.".contains(&byte);
        let is_usable = self.name.starts_with(|first: char| first.is_ascii_alphanumeric())
            && self.name.len() <= MAX_NAME_BYTES
            && self.name.bytes().all(is_plain);
        if !is_usable {
            return Err(TopologyError::UnusableName(self.name.clone()));
        }
        if !(self.lat.abs() <= 90.0 && self.lon.abs() <= 180.0) {
            return Err(TopologyError::OffTheGlobe { site: self.name.clone() });
        }
        Ok(())
    }

    /// Light in fibre, on a route a third longer than the great circle, plus the equipment.
    pub fn estimate_rtt_ms(&self, other: &Self) -> f64 {
        const EARTH_RADIUS_KM: f64 = 6371.0;
        const ROUND_TRIP_MS_PER_KM: f64 = 2.0 * 1.33 / 200.0;
        const EQUIPMENT_MS: f64 = 1.0;

        if self.name == other.name {
            return 0.0;
        }
        let haversine = |degrees: f64| (degrees.abs().to_radians() / 2.0).sin().powi(2);
        let narrowing = self.lat.to_radians().cos() * other.lat.to_radians().cos();
        let chord = haversine(self.lat - other.lat) + narrowing * haversine(self.lon - other.lon);
        let km = 2.0 * EARTH_RADIUS_KM * chord.min(1.0).sqrt().asin();
        ((EQUIPMENT_MS + km * ROUND_TRIP_MS_PER_KM) * 10.0).round() / 10.0
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const WORLD: &str = include_str!("../../../../topologies/world-10.json");

    fn refusal(edit: impl FnOnce(&mut Topology)) -> String {
        let mut topology = Topology::parse(WORLD).unwrap();
        edit(&mut topology);
        Topology::parse(&serde_json::to_string(&topology).unwrap()).unwrap_err().to_string()
    }

    #[test]
    fn an_uneven_pair_is_refused_by_its_two_names() {
        assert_eq!(
            refusal(|world| world.rtt_ms[1][6] = 9.0),
            "rtt_ms is not symmetric: nyc2 to lon2 is 9, but lon2 to nyc2 is 82.6"
        );
    }

    #[test]
    fn each_slip_is_named_with_its_place() {
        assert!(refusal(|world| world.sites[7].name = "NYC1".into()).contains("sites 1 and 8"));
        assert!(refusal(|world| world.sites[2].name = "new york".into()).contains("\"new york\""));
        assert!(refusal(|world| world.sites[3].lat = 140.0).contains("nyc4 is off the globe"));
        assert!(refusal(|world| world.sites.truncate(4)).contains("five sites"));
        assert!(refusal(|world| world.rtt_ms.truncate(9)).contains("9 rows for 10 sites"));
        assert!(refusal(|world| world.rtt_ms[5].truncate(9)).contains("row of lon1 has 9"));
        assert!(refusal(|world| world.rtt_ms[0][1] = -1.0).contains("nyc1 to nyc2 is -1"));
        assert!(refusal(|world| world.rtt_ms[4][4] = 1.0).contains("nyc5 to itself"));
    }

    #[test]
    fn a_syntax_error_is_named_with_its_line() {
        let error = Topology::parse(&WORLD.replacen("40.24,", "40.24", 1)).unwrap_err();
        assert!(error.to_string().contains("line 3"), "{error}");
    }

    #[test]
    fn round_trips_under_another_name_are_not_replaced_by_estimates() {
        let error = Topology::parse_or_estimate(&WORLD.replace("rtt_ms", "rttMs")).unwrap_err();
        assert!(error.to_string().contains("\"rttMs\""), "{error}");
    }

    #[test]
    fn missing_round_trips_are_estimated_only_when_asked() {
        let sites = serde_json::json!({ "sites": Topology::parse(WORLD).unwrap().sites });
        assert!(Topology::parse(&sites.to_string()).unwrap_err().to_string().contains("rtt_ms"));

        let estimated = Topology::parse_or_estimate(&sites.to_string()).unwrap();
        estimated.check_round_trips().unwrap();
        assert!(estimated.rtt_ms[0][1] < 3.0, "within New York");
        assert!((65.0..85.0).contains(&estimated.rtt_ms[0][5]), "across the Atlantic");
    }
}
