//! Decides how many shard threads are awake. Any thread may do any job.
//!
//! Most jobs are about as short as a wake-up, so one thread does them in turn. Another is woken only if
//! a job would otherwise wait for longer than that is worth. So a quiet node keeps one thread's caches
//! warm, and a shard with long steps has a thread to itself.

use std::collections::VecDeque;
use std::time::Duration;

use roost_core::time::Instant;
use smallvec::SmallVec;

/// A thread takes about half of this to wake. See journal/work-off-the-driver.md.
const LONGEST_WAIT: Duration = Duration::from_micros(80);

/// Jobs and threads are numbered from zero.
pub struct Rota {
    jobs: Vec<Job>,
    /// Each job at most once, oldest first.
    waiting: VecDeque<usize>,
    threads: Vec<Thread>,
    /// The last to fall asleep is last.
    asleep: Vec<usize>,
}

#[derive(Clone, Copy, Default)]
struct Job {
    /// It waits, or a thread is at it.
    is_added: bool,
    /// How long it takes, smoothed.
    usual: Duration,
    last_thread: usize,
}

#[derive(Clone, Copy)]
enum Thread {
    Asleep,
    Free,
    Busy { job: usize, since: Instant },
}

impl Rota {
    pub fn new(jobs: usize, threads: usize) -> Self {
        Self {
            jobs: vec![Job::default(); jobs],
            waiting: VecDeque::new(),
            threads: vec![Thread::Asleep; threads],
            asleep: (0..threads).collect(),
        }
    }

    pub fn has(&self, job: usize) -> bool {
        self.jobs[job].is_added
    }

    pub fn add(&mut self, job: usize) {
        if !std::mem::replace(&mut self.jobs[job].is_added, true) {
            self.waiting.push_back(job);
        }
    }

    pub fn is_asleep(&self, thread: usize) -> bool {
        matches!(self.threads[thread], Thread::Asleep)
    }

    /// Whether a job waits though a thread sleeps, which a step that runs over would make a mistake.
    pub fn holds_back(&self) -> bool {
        !self.waiting.is_empty() && !self.asleep.is_empty()
    }

    /// A thread that the caller must wake. That one asks again, so nobody pays for two wake-ups.
    pub fn next_to_wake(&mut self, now: Instant) -> Option<usize> {
        let late = self.holds_back().then(|| self.first_late_job(now)).flatten()?;
        let its_last = self.asleep.iter().position(|&it| it == self.jobs[late].last_thread);
        let thread = self.asleep.remove(its_last.unwrap_or(self.asleep.len() - 1));
        self.threads[thread] = Thread::Free;
        Some(thread)
    }

    fn first_late_job(&self, now: Instant) -> Option<usize> {
        let free_in = self.threads.iter().filter_map(|thread| match *thread {
            Thread::Asleep => None,
            Thread::Free => Some(Duration::ZERO),
            // One that has run over is taken to need as long again.
            Thread::Busy { job, since } => Some(self.jobs[job].usual.abs_diff(now - since)),
        });
        let mut free_in = SmallVec::<[_; 8]>::from_iter(free_in);
        self.waiting.iter().copied().find(|&job| {
            let soonest = free_in.iter_mut().min().filter(|wait| **wait <= LONGEST_WAIT);
            soonest.map(|wait| *wait += self.jobs[job].usual).is_none()
        })
    }

    /// For a thread that is awake and has no job. With `None` it must sleep.
    pub fn take(&mut self, thread: usize, now: Instant) -> Option<usize> {
        let job = self.waiting.pop_front();
        self.threads[thread] = job.map_or(Thread::Asleep, |job| Thread::Busy { job, since: now });
        self.asleep.extend(job.is_none().then_some(thread));
        job
    }

    /// Ends the thread's job, if it has one.
    pub fn finish(&mut self, thread: usize, now: Instant) {
        if let Thread::Busy { job, since } = self.threads[thread] {
            // Bounded, so that one slow handler is soon forgotten.
            let took = (now - since).min(8 * LONGEST_WAIT);
            let usual = (self.jobs[job].usual * 3 + took) / 4;
            self.jobs[job] = Job { is_added: false, usual, last_thread: thread };
            self.threads[thread] = Thread::Free;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn at(micros: u64) -> Instant {
        Instant::default() + Duration::from_micros(micros)
    }

    /// Four threads, and jobs that usually take so many microseconds.
    fn rota(usual: &[u64]) -> Rota {
        let mut rota = Rota::new(usual.len(), 4);
        for (job, &micros) in rota.jobs.iter_mut().zip(usual) {
            job.usual = Duration::from_micros(micros);
        }
        rota
    }

    /// Adds the jobs, and returns those that get a thread at once.
    fn begin(rota: &mut Rota, jobs: &[usize], now: Instant) -> Vec<usize> {
        jobs.iter().for_each(|&job| rota.add(job));
        let begun = || rota.next_to_wake(now).and_then(|thread| rota.take(thread, now));
        std::iter::from_fn(begun).collect()
    }

    #[test]
    fn short_jobs_share_one_thread() {
        assert_eq!(begin(&mut rota(&[20; 4]), &[0, 1, 2, 3], at(0)), [0]);
    }

    #[test]
    fn each_long_job_has_a_thread_to_itself() {
        assert_eq!(begin(&mut rota(&[250, 250, 20, 20]), &[0, 1, 2, 3], at(0)), [0, 1, 2]);
    }

    #[test]
    fn a_job_that_runs_over_keeps_no_other_waiting() {
        let mut rota = rota(&[20; 2]);
        assert_eq!(begin(&mut rota, &[0, 1], at(0)), [0]);
        assert!(rota.holds_back());
        assert_eq!(begin(&mut rota, &[], at(200)), [1]);
        assert!(!rota.holds_back());
    }

    #[test]
    fn no_job_is_given_to_two_threads() {
        let mut rota = rota(&[250]);
        assert_eq!(begin(&mut rota, &[0, 0], at(0)), [0]);
        assert!(begin(&mut rota, &[0], at(1000)).is_empty());
    }

    #[test]
    fn a_job_goes_back_to_the_thread_that_last_did_it() {
        let mut rota = rota(&[250, 250]);
        begin(&mut rota, &[0, 1], at(0));
        for thread in [3, 2] {
            rota.finish(thread, at(250));
            assert_eq!(rota.take(thread, at(250)), None);
        }
        rota.add(0);
        assert_eq!(rota.next_to_wake(at(300)), Some(3));
    }
}
