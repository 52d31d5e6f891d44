//! Owns the world's clock, and steers it while the run waits for something.

use std::fs::File;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use roost_dilation::{
    Clock, FREE_VARIABLE, Nanos, SECOND, Totals, WORLD_VARIABLE, World, real_now,
};

use crate::machine::{self, GIB};
use crate::steering::Course;

const NOTICE: Duration = Duration::from_nanos(Clock::NOTICE as u64);
const STEER_EVERY: Duration = Duration::from_millis(200);
const TELL_EVERY: Duration = Duration::from_secs(15);
/// The run stops before the kernel would have to kill something.
const LEAST_FREE_BYTES: u64 = 1 << 30;
/// In emulated time. A phase that takes longer is stuck, since no load may last so long.
const PATIENCE: Nanos = 300 * SECOND;

pub struct Pilot {
    pub world: &'static World,
    /// What threads are charged from the next step on.
    pub charge: f64,
    file: PathBuf,
    preload: PathBuf,
    slowdown: f64,
    most_slowdown: f64,
    began: Instant,
    /// Of all threads, at the last step.
    totals: Totals,
}

impl Pilot {
    pub fn new(folder: &Path, preload: &Path, most_slowdown: f64) -> Result<Self> {
        let (file, slowdown) = (folder.join("world"), 1.0);
        let world = World::create(&File::create_new(&file)?, slowdown)?;
        let (preload, began, totals) = (preload.to_owned(), Instant::now(), Totals::default());
        Ok(Self { world, charge: 0.0, file, preload, slowdown, most_slowdown, began, totals })
    }

    /// A command that runs by this clock, and pays for its work.
    pub fn charged(&self, program: &Path) -> Command {
        let mut command = Command::new(program);
        command
            .env("LD_PRELOAD", &self.preload)
            .env(WORLD_VARIABLE, &self.file)
            .env_remove(FREE_VARIABLE);
        command
    }

    pub fn free(&self, program: &Path) -> Command {
        let mut command = self.charged(program);
        command.env(FREE_VARIABLE, "1");
        command
    }

    pub fn now(&self) -> Nanos {
        self.world.clock.time_at(real_now())
    }

    pub fn unix_seconds(&self, time: Nanos) -> f64 {
        (time + self.world.clock.wall_offset()) as f64 / SECOND as f64
    }

    pub fn say(&self, news: &str) {
        eprintln!("{:4} s  {news}", self.began.elapsed().as_secs());
    }

    /// Returns once the new pace has begun.
    pub fn set_pace(&mut self, slowdown: f64) {
        self.slowdown = slowdown.min(self.most_slowdown);
        self.world.clock.set_pace(real_now(), self.slowdown, self.charge);
        std::thread::sleep(NOTICE);
    }

    /// Steers until `is_over`, which is asked at each step.
    pub fn steer(
        &mut self,
        course: Course,
        mut is_over: impl FnMut(&mut Self) -> Result<bool>,
    ) -> Result<()> {
        let (began, mut told_at) = (self.now(), Instant::now());
        if self.slowdown < course.least_slowdown {
            self.set_pace(course.least_slowdown);
        }
        while !is_over(self)? {
            let late = self.step(course);
            let (free, seconds) =
                (machine::free_bytes()?, (self.now() - began) as f64 / SECOND as f64);
            ensure!(
                free >= LEAST_FREE_BYTES,
                "this machine is too small for the run: its memory is full"
            );
            ensure!(
                self.now() - began < PATIENCE,
                "the run is stuck, after {seconds:.0} emulated seconds"
            );
            if told_at.elapsed() >= TELL_EVERY {
                told_at = Instant::now();
                let (slowdown, late, free) = (self.slowdown, late / 1_000, free as f64 / GIB);
                self.say(&format!(
                    "  {seconds:.2} s of it, {slowdown:.0} times slower; threads wake {late} µs late; {free:.0} GiB free"
                ));
            }
        }
        Ok(())
    }

    /// Steers until a step or two before `time`, calling `each` at every step.
    pub fn approach(
        &mut self,
        course: Course,
        time: Nanos,
        mut each: impl FnMut(&mut Self) -> Result<()>,
    ) -> Result<()> {
        let is_close = |pilot: &Self| pilot.real_time_to(time) < 2 * STEER_EVERY + NOTICE;
        self.steer(course, |pilot| each(pilot).map(|()| is_close(pilot)))
    }

    pub fn sleep_until(&self, time: Nanos) {
        std::thread::sleep(self.real_time_to(time));
    }

    /// Sets a pace that begins a moment before `time`, which must be close.
    pub fn set_pace_for(&mut self, time: Nanos, slowdown: f64) {
        std::thread::sleep(self.real_time_to(time).saturating_sub(NOTICE + NOTICE / 5));
        self.set_pace(slowdown);
    }

    fn real_time_to(&self, time: Nanos) -> Duration {
        Duration::from_nanos((time - self.now()).max(0) as u64).mul_f64(self.slowdown)
    }

    /// Returns how late threads woke in this step, on average.
    fn step(&mut self, course: Course) -> Nanos {
        std::thread::sleep(STEER_EVERY - NOTICE);
        let totals = self.world.accounts().iter().map(|it| it.totals()).sum();
        let rise = totals - std::mem::replace(&mut self.totals, totals);
        self.set_pace(course.next_slowdown(self.slowdown, rise));
        rise.lateness()
    }
}
