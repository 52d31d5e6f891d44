//! Draws the whole world's requests in order of time, and notes what to read back afterwards.

use fastrand::Rng;
use foldhash::HashSet;

use crate::job::{Job, Object};
use crate::plan::Stream;

/// The most single rows that a generator reads back. Versions vouch for the rest.
const ROWS_READ_BACK: usize = 20_000;

/// The most that a generator draws before the load starts: some minutes of a site's peak, in 250 MB.
const MOST_DRAWN_AHEAD: usize = 2_000_000;

/// Poisson arrivals of several streams, merged.
pub struct Schedule<'a> {
    streams: &'a mut [Box<dyn Stream>],
    next_arrivals: Vec<f64>,
    end: f64,
    rng: Rng,
}

impl<'a> Schedule<'a> {
    pub fn new(streams: &'a mut [Box<dyn Stream>], from: f64, end: f64, mut rng: Rng) -> Self {
        let next_arrivals = streams.iter().map(|it| arrival_after(from, &**it, &mut rng)).collect();
        Self { streams, next_arrivals, end, rng }
    }
}

impl Iterator for Schedule<'_> {
    type Item = (f64, Job);

    fn next(&mut self) -> Option<(f64, Job)> {
        loop {
            let streams = self.streams.iter_mut().zip(&mut self.next_arrivals);
            let (stream, next) = streams.min_by(|a, b| a.1.total_cmp(b.1))?;
            let at = *next;
            if at >= self.end {
                return None;
            }
            *next = arrival_after(at, &**stream, &mut self.rng);
            if let Some(job) = stream.next(at, &mut self.rng) {
                return Some((at, job));
            }
        }
    }
}

fn arrival_after(at: f64, stream: &dyn Stream, rng: &mut Rng) -> f64 {
    at - (1.0 - rng.f64()).ln() / stream.rate(at)
}

/// The first jobs of the sites in `share`, unless that has them all. Drawing the jobs of 239 other
/// sites takes up to a core, which during the load would make a generator late.
pub fn draw_ahead(
    jobs: &mut impl Iterator<Item = (f64, Job)>,
    share: &[Option<usize>],
) -> Vec<(f64, Job)> {
    let is_part = share.contains(&None) && share.iter().any(Option::is_some);
    let most = if is_part { MOST_DRAWN_AHEAD } else { 0 };
    jobs.filter(|(_, job)| share[job.site].is_some()).take(most).collect()
}

/// How many of the jobs fall in their busiest second.
pub fn busiest_second(jobs: &[(f64, Job)]) -> usize {
    jobs.chunk_by(|a, b| a.0.floor() == b.0.floor()).map(<[_]>::len).max().unwrap_or(0)
}

/// The reads that would show a lost write: one of each written object, and a fair sample of rows.
#[derive(Default)]
pub struct ReadBack {
    objects: HashSet<Object>,
    rows: Vec<Job>,
    rows_seen: usize,
}

impl ReadBack {
    pub fn note(&mut self, job: &Job) {
        if job.call.is_read_only() {
            return;
        }
        self.objects.insert(job.object);
        let Some(row) = job.read_back() else { return };
        self.rows_seen += 1;
        if self.rows.len() < ROWS_READ_BACK {
            self.rows.push(row);
        } else if let Some(replaced) = self.rows.get_mut(fastrand::usize(..self.rows_seen)) {
            *replaced = row;
        }
    }

    pub fn into_jobs(self) -> impl Iterator<Item = Job> {
        self.objects.into_iter().map(Object::final_read).chain(self.rows)
    }
}
