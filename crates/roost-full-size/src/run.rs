//! One run, phase by phase. Work is charged only while the load lasts.

use std::collections::BTreeSet;
use std::fs;
use std::path::Path;
use std::process::{Command, Stdio};

use anyhow::{Context, Result};
use roost_dilation::{Host, MILLI, Nanos, SECOND, Slowness};
use rustix::process::{Pid, Signal, kill_process};

use crate::builds::Builds;
use crate::cluster::{Cluster, Node};
use crate::fit::Fit;
use crate::generator::{Generator, Phase};
use crate::isolation::{Isolation, Priority, Process};
use crate::load::{Load, WARMUP_SECONDS};
use crate::machine::{self, Machine};
use crate::meter::{Meter, Work};
use crate::options::{Ailment, Loss, Options};
use crate::pilot::Pilot;
use crate::report::{Measured, Report, Sitting};
use crate::steering::{Course, FAIR, PRECISE, ROUGH};

/// Each node first checkpoints at a random age from 18 to 42 s. From then on, as many do so in
/// each second as in a long run.
const CHECKPOINTS_BEGIN: Nanos = 18 * SECOND;
/// Between the set-up and the load, so that the one does not spill into the other.
const REST: Nanos = 2 * SECOND;
const WARMUP: Nanos = (WARMUP_SECONDS * SECOND as f64) as Nanos;
/// So long after the load starts or ends, lateness does not yet show what is to come.
const TRANSITION: Nanos = 50 * MILLI;
/// How many nodes a real core can run in real time while they idle.
const IDLE_NODES_PER_CORE: f64 = 6.0;
/// How much slower the clock must run as a burst of requests begins.
const BURST: f64 = 12.0;

/// A cluster with its generator.
struct Bed<'a> {
    load: &'a Load,
    generator: Generator,
    cluster: Cluster,
}

struct Run<'a> {
    options: &'a Options,
    isolation: &'a Isolation,
    machine: Machine,
    pilot: Pilot,
    fit: Option<Fit>,
    /// The main one, and then the canary if there is one.
    beds: Vec<Bed<'a>>,
}

pub fn run(
    options: &Options,
    builds: &Builds,
    isolation: &Isolation,
    load: &Load,
) -> Result<Report> {
    let (machine, load_average) = (Machine::this()?, machine::load_average()?);
    options.keep.as_ref().map(fs::create_dir_all).transpose().context("cannot make --keep")?;
    let canary = Load::canary(options)?;
    let fit = options.fit.zip(builds.canary.as_ref()).map(|(micros, release)| match micros {
        Some(micros) => Ok(Fit::to(vec![micros])),
        None => Fit::measure_undilated(isolation, release, &builds.generator, &canary),
    });
    let fit = fit.transpose()?;
    let pilot = Pilot::new(&isolation.scratch, &builds.preload, options.most_slowdown)?;
    let mut run = Run { options, isolation, machine, pilot, fit, beds: Vec::new() };

    let measured = run.set_up(builds, load, &canary).and_then(|()| run.apply_load());
    let measured = measured.and_then(|measured| run.read_back().map(|()| measured));
    if let (Some(folder), Some(main)) = (&options.keep, run.beds.first()) {
        main.cluster.keep_logs(&folder.join("logs"))?;
    }
    let measured = measured?;

    run.pilot.say("checking the answers");
    // Dropping a cluster ends its nodes, which leaves the cores and the memory to the check.
    let generators = run.beds.drain(..).map(|Bed { generator, .. }| generator);
    let mut generators = Vec::from_iter(generators);
    let reports = generators.iter_mut().map(Generator::report).collect::<Result<_>>()?;
    let sitting = Sitting {
        commit: builds.nodes.commit.clone(),
        real_cores: run.machine.cores,
        load_average,
    };
    let report = Report::new(options, load, sitting, measured, reports, run.fit)?;
    options.keep.as_ref().map(|folder| report.keep(folder)).transpose()?;
    Ok(report)
}

impl<'a> Run<'a> {
    fn set_up(&mut self, builds: &Builds, load: &'a Load, canary: &'a Load) -> Result<()> {
        let (idle, burst) = (self.untimed(load, ROUGH), self.untimed(load, FAIR));
        let Self { isolation, pilot, .. } = self;
        pilot.set_pace(idle.least_slowdown);
        pilot.say(&format!(
            "starting {} nodes of {}, for: roost bench {}",
            load.nodes(),
            builds.nodes.commit,
            load.arguments().join(" ")
        ));
        let wanted = [
            Some(("main", &builds.nodes, load)),
            builds.canary.as_ref().map(|it| ("canary", it, canary)),
        ];
        let mut clusters = Vec::new();
        for (name, build, load) in wanted.into_iter().flatten() {
            clusters.push((
                Cluster::start(isolation, name, pilot.charged(&build.program), load)?,
                load,
            ));
        }
        for (cluster, _) in &mut clusters {
            pilot.steer(idle, |_| cluster.serves())?;
        }
        if !self.options.no_checkpoints {
            pilot.say("waiting for the age at which nodes checkpoint");
            let until = pilot.now() + CHECKPOINTS_BEGIN - REST - WARMUP;
            pilot.steer(idle, |pilot| Ok(pilot.now() >= until))?;
        }
        pilot.say("making the objects");
        pilot.set_pace(burst.least_slowdown * BURST);
        for (cluster, load) in clusters {
            let generator =
                Generator::start(isolation, pilot.free(&builds.generator), &cluster, load)?;
            self.beds.push(Bed { load, generator, cluster });
        }
        self.steer_to(Phase::SetUp, burst)
    }

    fn apply_load(&mut self) -> Result<Measured> {
        let (load, begins) = (self.beds[0].load, self.pilot.now() + REST);
        let (start, end) = (begins + WARMUP, begins + WARMUP + Nanos::from(load.seconds) * SECOND);
        for bed in &mut self.beds {
            bed.generator.measure_from(self.pilot.unix_seconds(start))?;
        }
        self.pilot.say("resting");
        self.pilot.approach(self.untimed(load, FAIR), begins, |_| Ok(()))?;

        self.pilot.say("warming up");
        self.pilot.charge = self.options.k * self.options.dearer;
        let expected =
            self.beds.iter().map(|bed| self.machine.slowdown_for(bed.load)).sum::<f64>().max(4.0);
        self.pilot.set_pace_for(begins, expected);
        let nodes = self.beds[0].cluster.nodes.clone();
        let machines = if self.options.shared_hosts { nodes.len() } else { 0 };
        let hosts = Host::draw_all(load.seed, machines);
        self.pilot
            .world
            .hosts
            .impose(begins, nodes.iter().map(|it| it.pid).zip(hosts.iter().copied()));
        let precise =
            Course { tolerance: PRECISE, least_slowdown: 1.0, most_for_loss: 3.0 * expected };
        self.follow(Course { least_slowdown: expected, ..precise }, begins + TRANSITION)?;
        let warm_up = self.follow(precise, start)?.so_far();

        self.pilot.say("measuring");
        let slowed =
            self.options.slow_machine.and_then(|ailment| self.slow_busiest(&warm_up, ailment));
        let stores = Vec::from_iter(nodes.iter().map(Node::store_changed_at));
        let profiler = self.options.keep.as_ref().filter(|_| self.options.profile);
        let profiler = profiler.map(|folder| self.start_profile(folder)).transpose()?;
        let meter = self.follow(precise, end)?;
        let work = meter.so_far();
        if let Some(Process(perf)) = &profiler {
            kill_process(Pid::from_child(perf), Signal::INT)?;
        }
        let has_changed = |(node, before): &(&Node, _)| {
            node.store_changed_at().is_some_and(|it| Some(it) != *before)
        };
        let checkpointed = nodes.iter().zip(stores).filter(has_changed).map(|(node, _)| node.pid);
        let (checkpointed, memory_bytes) =
            (BTreeSet::from_iter(checkpointed), self.memory_bytes()?);

        self.pilot.say("waiting for the last answers");
        self.pilot.steer(precise, |pilot| Ok(pilot.now() >= end + TRANSITION))?;
        self.steer_to(
            Phase::ReadingBack,
            Course { tolerance: FAIR, most_for_loss: 0.0, ..precise },
        )?;
        profiler.map(|mut perf| perf.0.wait()).transpose()?;
        Ok(Measured {
            work,
            peaks: meter.peaks,
            nodes,
            hosts,
            limped: self.beds[0].cluster.nodes_that_limped(),
            generator: self.beds[0].generator.pid(),
            canary: self.beds.get(1).map(|bed| bed.pids().collect()),
            checkpointed,
            slowed,
            lost_nodes: load.loss.map_or(0, |_| load.nodes_per_site as usize + 1),
            memory_bytes,
        })
    }

    fn read_back(&mut self) -> Result<()> {
        self.pilot.say("reading the objects back");
        self.pilot.world.handicap.lift();
        self.pilot.world.hosts.lift();
        self.pilot.charge = 0.0;
        let burst = self.untimed(self.beds[0].load, FAIR);
        self.pilot.set_pace(burst.least_slowdown * BURST);
        self.steer_to(Phase::Checking, burst)
    }

    fn untimed(&self, load: &Load, tolerance: Nanos) -> Course {
        let idle = f64::from(load.nodes()) / IDLE_NODES_PER_CORE / self.machine.cores as f64;
        Course { tolerance, least_slowdown: idle.max(1.0), most_for_loss: 0.0 }
    }

    fn steer_to(&mut self, phase: Phase, course: Course) -> Result<()> {
        self.pilot.steer(course, |_| have_reached(&mut self.beds, phase))
    }

    /// Meters the load until `time`, and corrects K meanwhile if it is being fitted.
    fn follow(&mut self, course: Course, time: Nanos) -> Result<Meter> {
        let mut meter = Meter::start(self.pilot.world);
        self.pilot.approach(course, time, |pilot| {
            have_reached(&mut self.beds, Phase::ReadingBack)?;
            let slice = meter.poll(pilot.now());
            if let (Some(slice), Some(fit), Some(canary)) = (slice, &mut self.fit, self.beds.get(1))
            {
                let micros =
                    slice.load(slice.of(canary.pids())) / f64::from(canary.load.rate) * 1e6;
                pilot.charge = fit.correct(pilot.charge, micros);
            }
            Ok(())
        })?;
        self.pilot.sleep_until(time);
        Ok(meter)
    }

    fn slow_busiest(&self, work: &Work, ailment: Ailment) -> Option<String> {
        let node =
            self.beds[0].cluster.nodes.iter().max_by_key(|node| work.of([node.pid]).charged)?;
        let slowness = match ailment {
            Ailment::Starved => Slowness::STARVED,
            Ailment::Paused => Slowness::PAUSED,
        };
        self.pilot.world.handicap.impose(node.pid, slowness);
        Some(node.name.clone())
    }

    /// It follows cores, since following thousands of threads would slow every switch between them.
    fn start_profile(&self, folder: &Path) -> Result<Process> {
        let cores = rustix::thread::sched_getaffinity(None)?;
        let cores = (0..rustix::thread::CpuSet::MAX_CPU).filter(|&core| cores.is_set(core));
        let cores = Vec::from_iter(cores.map(|core| core.to_string())).join(",");
        let mut perf = Command::new("perf");
        perf.args([
            "record",
            "--quiet",
            "--event=cpu-clock",
            "-g",
            "--freq=199",
            "--cpu",
            &cores,
            "--output",
        ]);
        perf.arg(folder.join("perf.data")).stdin(Stdio::null()).stdout(std::io::stderr());
        self.isolation.spawn(&mut perf, Priority::Urgent)
    }

    fn memory_bytes(&self) -> Result<u64> {
        let pids = self.beds.iter().flat_map(|bed| bed.pids().chain([bed.generator.pid()]));
        let own_kib =
            |pid: u32| procfs::process::Process::new(pid as i32).ok()?.status().ok()?.rssanon;
        Ok(pids.filter_map(own_kib).sum::<u64>() * 1024 + self.isolation.scratch_bytes()?)
    }
}

/// Fails if a node or a generator has ended before its time.
fn have_reached(beds: &mut [Bed<'_>], phase: Phase) -> Result<bool> {
    beds.iter_mut().try_fold(true, |all, Bed { load, generator, cluster }| {
        let killed = if load.loss == Some(Loss::Killed) { load.nodes_per_site + 1 } else { 0 };
        cluster.check_running(killed as usize)?;
        Ok(generator.has_reached(phase)? && all)
    })
}

impl Bed<'_> {
    fn pids(&self) -> impl Iterator<Item = u32> {
        self.cluster.nodes.iter().map(|node| node.pid)
    }
}
