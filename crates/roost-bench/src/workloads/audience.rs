//! A stream at a fixed rate, for the workloads whose requests a closure can describe.

use fastrand::Rng;

use crate::job::Job;
use crate::plan::Stream;

/// Makes each request by a function of its time and its number, counted from 1.
pub struct Audience<F> {
    setup: Vec<Job>,
    rate: f64,
    arrivals: u64,
    request: F,
}

impl<F: FnMut(f64, u64, &mut Rng) -> Option<Job> + Send> Audience<F> {
    pub fn new(setup: impl IntoIterator<Item = Job>, rate: f64, request: F) -> Self {
        Self { setup: setup.into_iter().collect(), rate, arrivals: 0, request }
    }
}

impl<F: FnMut(f64, u64, &mut Rng) -> Option<Job> + Send> Stream for Audience<F> {
    fn setup(&self) -> Box<dyn Iterator<Item = Job> + '_> {
        Box::new(self.setup.iter().cloned())
    }

    fn rate(&self, _at: f64) -> f64 {
        self.rate
    }

    fn next(&mut self, at: f64, rng: &mut Rng) -> Option<Job> {
        self.arrivals += 1;
        (self.request)(at, self.arrivals, rng)
    }
}
