//! `roost demo`: an on-sale in which buyers in every site race for one hall, and the site that
//! owns the hall is destroyed midway.

use std::fmt;
use std::path::Path;
use std::time::Duration;

use anyhow::{Context, Result};
use futures_util::future::LocalBoxFuture;
use roost_check::{Call, Class, Counts, Outcome, Reply};
use roost_client::{Client, Protocol, Target};

use crate::analysis::{Evidence, Figures, Findings, History, Kind, Study};
use crate::engine::{self};
use crate::faults::Processes;
use crate::job::{Job, Object};
use crate::options::{FleetOptions, Options};
use crate::plan::{Brief, Plan, Workload};
use crate::report::Report;
use crate::run::{Script, Stage};
use crate::workloads::{Audience, OnSale};
use crate::world::Site;

const SECONDS: u32 = 14;
const RATE_PER_CORE: u32 = 250;
const MAX_RATE: u32 = 5_000;
const SEATS: u32 = 600;
const BUYERS_PER_SEAT: u64 = 3;
/// The hall should be sold out with time to spare.
const SELLING_SECONDS: f64 = 11.0;
const LOSS_SECOND: f64 = 6.0;
const BAR_WIDTH: usize = 24;
const SOLD: &str = "seats sold";

/// Runs the demo on the `roost dev` cluster in `dir`, one of whose sites does not survive it.
/// True if the hall sold out and every answer was right.
pub fn demo(dir: &Path) -> Result<bool> {
    let cores = std::thread::available_parallelism()?.get() as u32;
    let options = Options {
        browsers: None,
        mint_token: None,
        line: false,
        trace: false,
        trace_warmup: false,
        connections: None,
        target: Target::dev(dir),
        rate: Some(MAX_RATE.min(RATE_PER_CORE * cores)),
        seconds: SECONDS,
        warmup: 1.0,
        seed: None,
        json: false,
        save: None,
        history: None,
        protocol: Protocol::default(),
        by_lane: None,
        start_at: None,
        ask_start: false,
        threads: None,
        typescript: false,
        quiet: true,
        fleet: FleetOptions::default(),
    };
    println!("Setting up the sales and the carts...");
    let report = engine::run("demo", &Demo, &options)?.context("the demo has no followers")?;
    let sold = report.findings[SOLD] as u32;
    print!("{}", fmt::from_fn(|f| summarize(&report, sold, f)));
    Ok(report.passed && sold == SEATS && report.figures.unanswered + report.figures.unsent == 0)
}

fn summarize(report: &Report, sold: u32, f: &mut fmt::Formatter<'_>) -> fmt::Result {
    let Figures { latency, seconds, unanswered, .. } = &report.figures;
    let calm = &seconds[..LOSS_SECOND as usize - 1];
    let calm_p99 = calm.iter().map(|second| second.near_writes_p99_ms).fold(0.0, f64::max);
    let (p50, longest) = (latency[&Kind::NearWrites].p50_ms, latency[&Kind::All].max_ms);
    writeln!(f, "\n{sold} of {SEATS} seats sold, with {BUYERS_PER_SEAT} buyers racing for each")?;
    writeln!(
        f,
        "near durable writes: p50 {p50:.1} ms; p99 {calm_p99:.1} ms in the worst second before the loss"
    )?;
    writeln!(
        f,
        "longest wait through the loss: {longest:.0} ms; {unanswered} requests unanswered"
    )?;
    report.write_verdict(f)
}

#[derive(Debug)]
struct Demo;

impl Workload for Demo {
    fn plan(&self, brief: &mut Brief<'_>) -> Result<Plan> {
        let (plan, busy) = OnSale::smooth(None, 0.0).plan_with_busy_sites(brief);
        let (hall, sites) = (Object::new(Class::SeatMap, 'h', 0, busy[0]), brief.world.map.sites());
        let create = Job::new(hall.home, hall, Call::Create { seats: SEATS });
        let mut buyer = 0;
        let rate = f64::from(SEATS) * BUYERS_PER_SEAT as f64 / SELLING_SECONDS;
        let rush = Audience::new([create], rate, move |at, _, rng| {
            let seat = u32::try_from(buyer / BUYERS_PER_SEAT)
                .ok()
                .filter(|seat| *seat < SEATS && at >= 0.0)?;
            buyer += 1;
            let hold = Call::Hold { buyer, seats: vec![seat], ttl_ms: 60_000 };
            let then = Some(Call::Buy { buyer, seats: vec![seat] });
            Some(Job { then, ..Job::new(rng.usize(sites.clone()), hall, hold) })
        });
        let show = Show { hall, processes: Processes::of(brief.world)? };
        Ok(plan.with_stream(rush).with_script(show).with_study(Sold { hall, seats: 0 }))
    }
}

/// Prints a line each second, and destroys the hall's site.
struct Show {
    hall: Object,
    processes: Processes,
}

impl Script for Show {
    fn run<'a>(&'a mut self, stage: &'a Stage<'a>) -> LocalBoxFuture<'a, Result<()>> {
        Box::pin(async move {
            let (world, id) = (stage.world(), stage.id_of(self.hall));
            let client =
                world.client_in(self.hall.home, 0).patience(Duration::from_millis(700)).build()?;
            stage.reach(0.0).await;
            stage.live().take_progress();
            println!(
                "Buyers in {} sites race for a hall of {SEATS} seats.\n",
                world.map.sites().len()
            );
            let mut view = View { sold: 0, owner: self.hall.home };
            for second in (1..=SECONDS).map(f64::from) {
                if !stage.reach(second).await {
                    break;
                }
                view.print(stage, &client, &id).await;
                if second == LOSS_SECOND {
                    self.processes.destroy(&world.node_numbers_in(view.owner)).await?;
                    let site = world.map.name(view.owner);
                    println!("      >>> {site}, which owned the hall, is gone with its disks <<<");
                }
            }
            Ok(())
        })
    }
}

/// The hall as it was last seen.
struct View {
    sold: u32,
    owner: Site,
}

impl View {
    async fn print(&mut self, stage: &Stage<'_>, client: &Client, id: &str) {
        let (map, second) = (&stage.world().map, stage.second());
        let (answers, slowest_ms) = stage.live().take_progress();
        let owner = match client.object("seatmap", id).read::<Counts>("counts", &()).await {
            Ok(reply) => {
                self.sold = reply.result.sold;
                self.owner = reply.owner.and_then(|name| map.site(&name)).unwrap_or(self.owner);
                map.name(self.owner)
            }
            Err(_) => "(failing over)",
        };
        let bar = "#".repeat(self.sold as usize * BAR_WIDTH / SEATS as usize);
        println!(
            "{second:3.0} s [{bar:.<BAR_WIDTH$}] {:3} sold {answers:6} answers/s, slowest \
             {slowest_ms:4.0} ms, hall in {owner}",
            self.sold
        );
    }
}

/// Finds the hall's last count of seats sold.
struct Sold {
    hall: Object,
    seats: u32,
}

impl Study for Sold {
    fn observe(&mut self, history: &History<'_>) -> Option<String> {
        for sample in history.samples.iter().filter(|sample| sample.object == self.hall) {
            if let Outcome::Answered { reply: Reply::Counts(counts), .. } = sample.operation.outcome
            {
                self.seats = counts.sold;
            }
        }
        None
    }

    fn conclude(&self, _: &Evidence<'_>) -> Findings {
        Findings::from([(SOLD.to_owned(), self.seats.into())])
    }
}
