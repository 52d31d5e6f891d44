//! Carries out a plan in three phases: set the objects up, load them, and read them back.

mod caller;
mod cores;
mod dealer;
mod fleet;
mod name;
mod padding;
mod schedule;
mod senders;
#[cfg(test)]
mod tests;
mod visit;
mod worker;

use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use fastrand::Rng;
use futures_util::FutureExt;
use futures_util::future::{join_all, select};
use roost_check::Micros;
use tokio::runtime::Runtime;
use tokio::signal::unix::{SignalKind, signal};

pub use self::caller::THOUGHT;
use self::fleet::{Fleet, Terms};
pub use self::schedule::{ReadBack, Schedule};
use self::schedule::{busiest_second, draw_ahead};
use self::senders::{Pace, Senders};
use crate::analysis::Analysis;
use crate::costs::{self, SideCpu};
use crate::faults::Network;
use crate::job::Job;
use crate::language::Language;
use crate::options::Options;
use crate::plan::{Brief, Plan, Workload};
use crate::report::{Account, Observed, Report, Setting};
use crate::run::{Run, SampleLog, Stage, Troubles, Window};
use crate::trace::{self, Traces};
use crate::world::World;

/// Time for every generator to hear when the load starts.
const HEAD_START: Micros = 200_000;
const BULK_PATIENCE: Duration = Duration::from_secs(60);
const STOPPED_BY_SIGNAL: i32 = 130;

/// Runs a workload. A generator that follows another has no report of its own.
pub fn run(
    name: &'static str,
    workload: &dyn Workload,
    options: &Options,
) -> Result<Option<Report>> {
    ensure!(
        !options.trace_warmup || options.warmup >= trace::WARMUP_SECONDS,
        "--trace-warmup needs a warm-up of {} s or more",
        trace::WARMUP_SECONDS
    );
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    let mut world = runtime.block_on(World::discover(&options.target))?;
    if options.typescript {
        world.language = Language::TypeScript;
    }
    let terms = runtime.block_on(terms(&world, workload, options))?;
    let (fleet, post) = Fleet::form(&options.fleet, &world.map, terms)?;
    let mut brief = Brief {
        world: &world,
        rng: Rng::with_seed(post.terms.seed),
        asked_rate: options.rate.map(f64::from),
        seconds: options.seconds.into(),
        warmup: options.warmup,
    };
    let mut plan = workload.plan(&mut brief)?;
    if !fleet.leads() {
        plan.scripts.clear();
    }
    let rng = brief.rng;
    let run = Arc::new(Run::new(world, post.terms.run, post.clock, post.index, &post.sites));
    stop_on_signals(run.clone())?;
    let setting = Setting::new(name, post.terms.seed, &run.world, &plan, options);
    let generator = Generator { runtime, run, fleet, options, read_back: ReadBack::default() };
    generator.carry_out(plan, rng, setting)
}

async fn terms(world: &World, workload: &dyn Workload, options: &Options) -> Result<Terms> {
    let Options { rate, seconds, warmup, protocol, seed, typescript, .. } = options;
    // A fresh seed has never run, and a follower takes its leader's name.
    let may_repeat = seed.is_some() && options.fleet.follow.is_none();
    let seed = seed.unwrap_or_else(|| fastrand::u32(..).into());
    Ok(Terms {
        run: if may_repeat { name::claim(world, seed).await? } else { name::of(seed, 1) },
        seed,
        settings: format!(
            "{workload:?}{} at {rate:?} for {warmup}+{seconds} s over {protocol:?}",
            if *typescript { " in TypeScript" } else { "" }
        ),
    })
}

struct Generator<'a> {
    runtime: Runtime,
    run: Arc<Run>,
    fleet: Fleet,
    options: &'a Options,
    read_back: ReadBack,
}

impl Generator<'_> {
    fn carry_out(mut self, mut plan: Plan, rng: Rng, setting: Setting) -> Result<Option<Report>> {
        let (run, sample_log) = (self.run.clone(), SampleLog::new()?);
        let mut senders = Senders::new(self.options, &run, &sample_log, &plan);
        let bulk = Senders {
            patience: BULK_PATIENCE,
            retries: true,
            holds_back: true,
            mint_token: None,
            ..senders
        };

        announce(self.options, &run, "setting the objects up");
        self.set_up(bulk, &plan)?;
        let (observed, cpu) = self.load(&mut senders, &mut plan, rng)?;
        self.fleet.meet(&run.clock, 0)?;
        announce(self.options, &run, "reading the objects back");
        let jobs = std::mem::take(&mut self.read_back).into_jobs();
        bulk.send(Pace::Bulk, jobs.map(|job| (0, job)))?;
        plan.scripts.clear();

        let troubles = run.live.troubles().clone();
        let own = Account { troubles, cpu, threads: senders.threads, clock_error: 0 };
        let Some((account, parts)) = self.fleet.gather(&run.clock, own, sample_log.finish()?)?
        else {
            return Ok(None);
        };
        announce(self.options, &run, "checking");
        let analysis = Analysis {
            map: &run.world.map,
            run: &run.name,
            window: observed.window,
            slow_links: &plan.slow_links,
            clock_error: account.clock_error,
            usage: observed.usage.as_ref(),
        };
        let outcome = analysis.of(parts, plan.study, self.options.history.as_deref())?;
        Ok(Some(Report::new(setting, observed, account, outcome)))
    }

    fn set_up(&mut self, senders: Senders<'_>, plan: &Plan) -> Result<()> {
        let jobs = plan.streams.iter().flat_map(|stream| stream.setup()).map(|job| (0, job));
        let failed = |_: &(Micros, Job)| !senders.run.live.troubles().counts.is_empty();
        let jobs = jobs.take_while(|job| !failed(job));
        senders.send(Pace::Bulk, noting(jobs, senders.run, &mut self.read_back))?;
        match &*self.run.live.troubles() {
            Troubles { unexpected: Some(error), .. } => bail!("cannot set the objects up: {error}"),
            Troubles { counts, .. } if counts.is_empty() => Ok(()),
            Troubles { counts, .. } => bail!("cannot set the objects up: {counts:?}"),
        }
    }

    /// Also returns the CPU time that this machine spent outside the nodes.
    fn load(
        &mut self,
        senders: &mut Senders<'_>,
        plan: &mut Plan,
        rng: Rng,
    ) -> Result<(Observed, SideCpu)> {
        let (warmup, seconds) = (self.options.warmup, f64::from(self.options.seconds));
        let mut read_back = std::mem::take(&mut self.read_back);
        let jobs = Schedule::new(&mut plan.streams, -warmup, seconds, rng);
        let mut jobs = noting(jobs, senders.run, &mut read_back);
        let drawn = draw_ahead(&mut jobs, &senders.run.share);
        senders.grow_for(self.options, busiest_second(&drawn) as f64);

        let (clock, lead_in) = (&senders.run.clock, HEAD_START + (warmup * 1e6) as Micros);
        let asked = self.asked_start()?.map_or(0, |seconds| clock.at_unix(seconds));
        let start = self.fleet.meet(clock, asked.saturating_sub(lead_in))? + lead_in;
        let start_unix = clock.unix_of(start);
        announce(
            self.options,
            senders.run,
            &format!("loading, and measuring from Unix time {start_unix:.1}"),
        );
        let window = Window { start, end: start + (seconds * 1e6) as Micros };
        let jobs = drawn.into_iter().chain(jobs).map(|(at, job)| (window.at(at), job));

        let (stage, leads) = (&Stage::new(senders.run, window), self.fleet.leads());
        let mut scripts: Vec<_> = plan.scripts.iter_mut().map(|script| script.run(stage)).collect();
        if leads {
            scripts.push(Box::pin(plan.slow_links.impose(stage)));
            scripts
                .extend(plan.noise.map(|noise| Network::impose_noise(stage, noise).boxed_local()));
        }
        let scripts =
            join_all(scripts.into_iter().map(|script| async move {
                script.await.inspect_err(|_| stage.live().interrupt())
            }));
        let beside = async {
            let usage = async { if leads { costs::of_cluster(stage).await } else { None } };
            let trace = async {
                let starts = match self.options {
                    Options { trace: true, .. } if leads => 0.0..seconds - 0.5,
                    Options { trace_warmup: true, .. } if leads => -trace::WARMUP_SECONDS..-0.5,
                    _ => return Ok(Traces::default()),
                };
                trace::record(stage, starts).await.inspect_err(|_| stage.live().interrupt())
            };
            let (scripts, usage, trace, cpu) =
                tokio::join!(scripts, usage, trace, costs::of_generator(stage));
            scripts.into_iter().collect::<Result<()>>().and(trace).map(|trace| (usage, trace, cpu))
        };
        let (usage, traces, cpu) =
            self.alongside(|| senders.send(Pace::OpenLoop(window), jobs), beside)?;
        self.read_back = read_back;
        Ok((Observed { window, start_unix, usage, traces, events: stage.take_events() }, cpu))
    }

    fn asked_start(&self) -> Result<Option<f64>> {
        if !self.options.ask_start {
            return Ok(self.options.start_at);
        }
        announce(self.options, &self.run, "waiting for the time to start");
        let line = std::io::stdin().lines().next().context("no time to start was given")??;
        let start = line.trim().parse().ok().filter(|it| (0.0..=1e10).contains(it));
        start.map(Some).with_context(|| format!("{line:?} is no Unix time in seconds"))
    }

    /// Runs `send` on another thread and `beside` on this one. If `send` fails, `beside` is asked
    /// to finish early, so that scripts undo their faults.
    fn alongside<T>(
        &self,
        send: impl FnOnce() -> Result<()> + Send,
        beside: impl Future<Output = Result<T>>,
    ) -> Result<T> {
        let live = &self.run.live;
        std::thread::scope(|scope| {
            let sender = scope.spawn(|| {
                let sent = send().inspect_err(|_| live.interrupt());
                live.note_load_ended();
                sent
            });
            let result = self.runtime.block_on(beside);
            let sent = sender.join().expect("sending does not panic");
            // A script's own error says more than the interruption that it caused.
            result.and_then(|value| sent.map(|()| value))
        })
    }
}

fn announce(options: &Options, run: &Run, phase: &str) {
    if !options.quiet {
        eprintln!("{:5.1} s  {phase}", run.clock.now() as f64 / 1e6);
    }
}

/// The first signal to stop ends the run in good order, and a second ends the process.
fn stop_on_signals(run: Arc<Run>) -> Result<()> {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_io().build()?;
    let listen = |kind| runtime.block_on(async { signal(kind) });
    let mut interrupt = listen(SignalKind::interrupt())?;
    let mut terminate = listen(SignalKind::terminate())?;
    std::thread::spawn(move || {
        let mut wait = || {
            runtime.block_on(select(pin!(interrupt.recv()), pin!(terminate.recv())));
        };
        wait();
        run.live.interrupt();
        wait();
        std::process::exit(STOPPED_BY_SIGNAL);
    });
    Ok(())
}

/// Passes the whole world's jobs on, noting those whose objects this generator must read back.
fn noting<'a, When>(
    jobs: impl Iterator<Item = (When, Job)> + 'a,
    run: &'a Run,
    read_back: &'a mut ReadBack,
) -> impl Iterator<Item = (When, Job)> + 'a {
    jobs.inspect(|(_, job)| {
        if run.share[job.object.home].is_some() {
            read_back.note(job);
        }
    })
}
