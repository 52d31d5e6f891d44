//! Decides which requests are near, from the topology and the traffic alone.
//!
//! A request is near if its path is short to some site that has been as close to most of the
//! object's writes and owner reads over its last 10 s of activity. Where the cluster put the object
//! plays no part, so it cannot improve its figure by placing objects badly.

use std::collections::VecDeque;

use roost_check::Micros;

use crate::job::Sample;
use crate::world::{Geography, Site};

const ACTIVITY_SPAN: Micros = 10_000_000;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Reach {
    Near,
    Far,
    /// The first request to a plain id, which must ask a registrar that may be anywhere, or one
    /// that was sent before its answer.
    First,
    /// A snapshot read or a watch, which needs no owner.
    Local,
}

impl Reach {
    pub fn is_near_write(self, sample: &Sample) -> bool {
        self == Self::Near && sample.counts_as_write()
    }
}

pub struct Nearness {
    /// For each client's site, the owners' sites that are near it.
    near_owners: Vec<Vec<Site>>,
    activity: VecDeque<(Micros, Site)>,
    /// For each site, how many of `activity` are near it.
    scores: Vec<usize>,
}

impl Nearness {
    pub fn new(map: &Geography) -> Self {
        let near = |client| map.sites().filter(|&owner| map.is_near(client, owner)).collect();
        let near_owners = map.sites().map(near).collect();
        Self { near_owners, activity: VecDeque::new(), scores: vec![0; map.sites().len()] }
    }

    /// Takes one object's samples, in the order in which they were due.
    pub fn of(&mut self, samples: &[Sample]) -> Vec<Reach> {
        let first = samples.iter().find(|sample| sample.needs_owner() && !sample.object.minted);
        let first_ends = first.map(|first| first.operation.ended);
        let reach = |sample| match self.step(sample) {
            Reach::Near | Reach::Far if Some(sample.due) < first_ends => Reach::First,
            reach => reach,
        };
        let reaches = samples.iter().map(reach).collect();
        self.forget_before(Micros::MAX);
        reaches
    }

    fn step(&mut self, sample: &Sample) -> Reach {
        if !sample.needs_owner() {
            return Reach::Local;
        }
        let reach = self.judge(sample);
        self.forget_before(sample.due.saturating_sub(ACTIVITY_SPAN));
        self.activity.push_back((sample.due, sample.site));
        self.near_owners[sample.site].iter().for_each(|&owner| self.scores[owner] += 1);
        reach
    }

    fn judge(&self, sample: &Sample) -> Reach {
        let owners = &self.near_owners[sample.site];
        let near = match self.activity.len() {
            0 => owners.contains(&sample.object.home),
            all => owners.iter().any(|&owner| self.scores[owner] * 2 > all),
        };
        if near { Reach::Near } else { Reach::Far }
    }

    fn forget_before(&mut self, time: Micros) {
        while let Some((_, site)) = self.activity.pop_front_if(|(due, _)| *due < time) {
            self.near_owners[site].iter().for_each(|&owner| self.scores[owner] -= 1);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::Reach::{Far, First, Near};
    use super::*;

    const NEW_YORK: Site = 0;
    const LONDON: Site = 5;

    fn reaches(requests: &[(Site, f64)]) -> Vec<Reach> {
        let put = |&(site, second)| Sample::put(site, LONDON, second);
        Nearness::new(&Geography::two_metros()).of(&requests.iter().map(put).collect::<Vec<_>>())
    }

    #[test]
    fn the_majority_is_near_even_if_the_cluster_keeps_the_object_overseas() {
        let requests = [(NEW_YORK, 0.0), (NEW_YORK + 1, 1.0), (LONDON, 2.0), (NEW_YORK, 3.0)];
        assert_eq!(reaches(&requests), [First, Near, Far, Near]);
    }

    #[test]
    fn an_idle_object_remembers_its_last_ten_seconds_of_activity_and_no_more() {
        let requests = [(NEW_YORK, 0.0), (NEW_YORK, 60.0), (LONDON, 120.0), (LONDON, 121.0)];
        assert_eq!(reaches(&requests), [First, Near, Far, Near]);
    }

    #[test]
    fn a_request_that_is_sent_before_the_first_answer_is_set_apart_too() {
        assert_eq!(
            reaches(&[(LONDON, 0.0), (LONDON, 0.004), (LONDON, 0.006)]),
            [First, First, Near]
        );
    }

    #[test]
    fn nobody_is_near_an_object_with_even_demand() {
        assert_eq!(reaches(&[(NEW_YORK, 0.0), (LONDON, 1.0), (LONDON, 2.0)]), [First, Far, Far]);
    }
}
