//! How a time differs from one machine to the next.

use serde::Serialize;

use super::Summary;

/// Of each machine's own p50 and p99.
#[derive(Clone, Debug, Default, Serialize)]
pub struct Spread {
    pub machines: usize,
    pub p50: Ranks,
    pub p99: Ranks,
}

/// Half of the machines are at or below the first, and 90% at or below the second.
#[derive(Clone, Debug, Default, PartialEq, Serialize)]
pub struct Ranks {
    pub half_ms: f64,
    pub ninety_ms: f64,
    pub last_ms: f64,
    pub last: String,
}

impl Spread {
    pub fn of<'a>(machines: impl IntoIterator<Item = (&'a str, Summary)>) -> Self {
        let machines = Vec::from_iter(machines);
        let ranks = |time: fn(&Summary) -> f64| {
            let mut times = Vec::from_iter(machines.iter().map(|(name, it)| (time(it), *name)));
            times.sort_by(|a, b| a.0.total_cmp(&b.0).then(a.1.cmp(b.1)));
            let &(last_ms, last) = times.last()?;
            let at = |percent: usize| times[(times.len() * percent).div_ceil(100) - 1].0;
            Some(Ranks { half_ms: at(50), ninety_ms: at(90), last_ms, last: last.to_owned() })
        };
        Self {
            machines: machines.len(),
            p50: ranks(|it| it.p50_ms).unwrap_or_default(),
            p99: ranks(|it| it.p99_ms).unwrap_or_default(),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_percentile_ranks_the_machines_by_itself() {
        let names = Vec::from_iter((1..=20).map(|nth| (nth.to_string(), f64::from(nth))));
        let times = |ms: f64| Summary { p50_ms: ms, p99_ms: 100.0 - ms, ..Summary::default() };
        let spread = Spread::of(names.iter().map(|(name, ms)| (&**name, times(*ms))));
        let ranks = |half_ms, ninety_ms, last_ms, last: &str| Ranks {
            half_ms,
            ninety_ms,
            last_ms,
            last: last.to_owned(),
        };
        assert_eq!(spread.p50, ranks(10.0, 18.0, 20.0, "20"));
        assert_eq!(spread.p99, ranks(89.0, 97.0, 99.0, "1"));
        assert_eq!(Spread::of([]).p99, Ranks::default());
    }
}
