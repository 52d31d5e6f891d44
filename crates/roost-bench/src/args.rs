//! The command line of `roost bench`.

use anyhow::{Result, ensure};
use clap::{Args, Subcommand};
use roost_client::Target;

use crate::options::{MintToken, Options};
use crate::plan::Workload;
use crate::workloads::{
    Aimed, Chaos, Crush, Demand, Drift, FarReads, HotObject, Idle, KeyExpiry, LargeObject, Limp,
    MassDelete, MassLapse, OnSale, Register, SiteLoss, SlowMachine, Stadium, Surge, Watchers,
};

/// Load a cluster, check every answer and report the figures
#[derive(Args)]
#[command(subcommand_value_name = "WORKLOAD", subcommand_help_heading = "Workloads")]
pub struct BenchArgs {
    #[command(subcommand)]
    workload: Choice,
}

#[derive(Subcommand)]
enum Choice {
    /// The main job: buyers queue, watch seat maps, hold and buy seats, keep carts and chat
    OnSale(With<OnSale>),
    /// Puts and linearizable gets of registers, by a Zipf law
    Register(With<Register>),
    /// Joins of one queue from many sites, 100,000 a second by default, beside other objects
    HotObject(With<HotObject>),
    /// Buyers on every continent rush one queue, watch, hold and buy, and its site is lost midway
    Stadium(With<Stadium>),
    /// The on-sale under kills, pauses, partitions, bad disks and moves
    Chaos(With<Chaos>),
    /// The on-sale while a site and one more machine are destroyed
    SiteLoss(With<SiteLoss>),
    /// The on-sale while a site keeps pausing, restarting or losing its links
    Limp(With<Limp>),
    /// The on-sale while one busy machine is starved of CPU, or pauses briefly and often
    SlowMachine(With<SlowMachine>),
    /// Registers whose users shift, swing or spread, each at 100 requests/s by default
    Demand(With<Demand>),
    /// Many lukewarm registers whose users drift round the world
    Drift(With<Drift>),
    /// One object that moves while it takes, by default, 2,000 requests/s
    LargeObject(With<LargeObject>),
    /// The on-sale with slow links aimed at an object's neighbours, and at another's client
    Aimed(With<Aimed>),
    /// Snapshot reads of one register from far away, by default 200 a second from each site
    FarReads(With<FarReads>),
    /// The on-sale with a surge of overload
    Surge(With<Surge>),
    /// A crowd that never holds back rushes one sale, while buyers who hold seats check out
    Crowd(With<Crush>),
    /// Watchers of one seat map, which by default changes twice a second
    Watchers(With<Watchers>),
    /// A million holds that lapse together, on one hall or on many, beside other objects
    MassLapse(With<MassLapse>),
    /// A long log that is deleted while it takes, by default, 20,000 appends a second
    MassDelete(With<MassDelete>),
    /// Appends with fresh keys, 90,000 a second by default, and then the wait until those expire
    KeyExpiry(With<KeyExpiry>),
    /// No load: what a node costs at rest
    Idle(With<Idle>),
}

impl BenchArgs {
    /// The cluster to load, for a caller that knows more of it than the command line said.
    pub fn target_mut(&mut self) -> &mut Target {
        &mut self.parts().2.target
    }

    /// Whether the caller must see to it that the TypeScript on-sale is deployed.
    pub fn must_deploy(&mut self) -> Result<bool> {
        const ABLE: [&str; 8] = [
            "on-sale",
            "chaos",
            "site-loss",
            "limp",
            "slow-machine",
            "aimed",
            "surge",
            "hot-object",
        ];
        let (name, _, options) = self.parts();
        ensure!(
            !options.typescript || ABLE.contains(&name),
            "--typescript is only for these workloads: {}",
            ABLE.join(", ")
        );
        // Its leader does that.
        Ok(options.typescript && options.fleet.follow.is_none())
    }

    /// Gives each of the `--browsers` a token of its own.
    pub fn mint_tokens_by(&mut self, mint: MintToken) {
        self.parts().2.mint_token = Some(mint);
    }

    pub(crate) fn parts(&mut self) -> (&'static str, &dyn Workload, &mut Options) {
        match &mut self.workload {
            Choice::OnSale(it) => it.named("on-sale"),
            Choice::Register(it) => it.named("register"),
            Choice::HotObject(it) => it.named("hot-object"),
            Choice::Stadium(it) => it.named("stadium"),
            Choice::Chaos(it) => it.named("chaos"),
            Choice::SiteLoss(it) => it.named("site-loss"),
            Choice::Limp(it) => it.named("limp"),
            Choice::SlowMachine(it) => it.named("slow-machine"),
            Choice::Demand(it) => it.named("demand"),
            Choice::Drift(it) => it.named("drift"),
            Choice::LargeObject(it) => it.named("large-object"),
            Choice::Aimed(it) => it.named("aimed"),
            Choice::FarReads(it) => it.named("far-reads"),
            Choice::Surge(it) => it.named("surge"),
            Choice::Crowd(it) => it.named("crowd"),
            Choice::Watchers(it) => it.named("watchers"),
            Choice::MassLapse(it) => it.named("mass-lapse"),
            Choice::MassDelete(it) => it.named("mass-delete"),
            Choice::KeyExpiry(it) => it.named("key-expiry"),
            Choice::Idle(it) => it.named("idle"),
        }
    }
}

#[derive(Args)]
struct With<W: Args> {
    #[command(flatten)]
    workload: W,
    #[command(flatten)]
    options: Options,
}

impl<W: Args + Workload> With<W> {
    fn named(&mut self, name: &'static str) -> (&'static str, &dyn Workload, &mut Options) {
        (name, &self.workload, &mut self.options)
    }
}
