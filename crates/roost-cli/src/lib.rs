//! The `roost` command. A tenant's binary is the same command with the tenant's classes:
//!
//! ```no_run
//! fn main() -> std::process::ExitCode {
//!     roost_cli::main(roost_sdk::App::new())
//! }
//! ```

mod accept_time;
mod allocator;
mod apps;
mod backup;
mod block;
mod demo;
mod dev;
mod doubts;
mod each;
mod each_place;
mod fault;
mod finish_upgrade;
mod founding;
mod listing;
mod membership;
mod new;
mod node;
mod node_log;
mod objects;
mod operator;
mod output;
mod overflow;
mod remote;
mod replay;
mod retire;
mod security;
mod settings;
mod signals;
mod status;
mod top;
mod upgrade_folder;

use std::process::ExitCode;

use anyhow::Result;
use clap::Parser;
use roost_process::startup::Barred;
use roost_sdk::App;

use crate::doubts::Doubts;
use crate::remote::Targeted;
#[doc(hidden)]
pub use crate::upgrade_folder::consequences_of_upgrading;

/// Live, single-writer objects that sit near their users and are durable in three sites.
#[derive(Parser)]
#[command(name = "roost", version)]
struct CommandLine {
    #[command(subcommand)]
    command: Command,
    #[command(flatten)]
    doubts: Doubts,
}

#[derive(clap::Subcommand)]
enum Command {
    /// Run an on-sale on a local cluster, kill a site midway, and check every answer
    Demo,
    /// Run a cluster on this machine: real processes and disks, emulated distances
    Dev(dev::Args),
    /// Make an app: in TypeScript, or a crate whose binary is this command with your own classes
    New(new::Args),
    /// Put a TypeScript app on a running cluster
    Deploy(apps::deploy::DeployArgs),
    /// Go back to an earlier release of the app, or end a trial
    Rollback(apps::deploy::RollbackArgs),
    /// List the app's releases, and compare those in use by errors and CPU time
    Releases(apps::releases::Args),
    /// Set, list or remove the secrets that effects and routes read
    Secret(Targeted<apps::secrets::Action>),
    /// Show what the app logs, on every node
    Tail(apps::tail::Args),
    /// Serve the tests of a TypeScript app, on standard input and output
    #[cfg(feature = "typescript")]
    #[command(hide = true)]
    World,
    /// Found a real cluster: write a folder for each node, and the operator's keys
    Init(founding::init::Args),
    /// Run one node
    Node(node::Args),
    /// Show what serves, what waits for what, and what to do
    Status(status::Args),
    /// Show the hottest objects, the busiest sites and the slow links
    Top(top::Args),
    /// Show an object's owner, copies, size, timers, demand and moves
    Inspect(objects::inspect::Args),
    /// Print an object's data as JSON, as it is or as it was
    Get(backup::continuous::get::Args),
    /// List objects, by class
    List(objects::list::Args),
    /// Call a method once on every object of a class. Run it again to resume
    Each(each::Args),
    /// List, retry or discard the messages, timers, callbacks and effects that have failed
    Failed(Targeted<objects::failed::Action>),
    /// Stop a method, an effect or a route from running, and free the objects that it hangs on
    Block(block::BlockArgs),
    /// Let what was blocked run again, and retry its failed work
    Unblock(block::UnblockArgs),
    /// Put load on a cluster, check every answer, and report the latencies
    Bench(roost_bench::BenchArgs),
    /// Cut or slow the links of a dev cluster or a test bed
    Fault(Targeted<fault::Fault>),
    /// Move, pin or confine an object
    Move(objects::placement::Args),
    /// Hand over all that a node leads, so that it can be stopped
    Drain(membership::drain::Args),
    /// Use the new release's wire version once every node runs it. There is no way back
    FinishUpgrade(finish_upgrade::Args),
    /// Upgrade the folder of a stopped node whose cluster is too old for a rolling upgrade
    UpgradeFolder(upgrade_folder::Args),
    /// Give the cluster the time after a power cut, or accept a jump of its wall clocks
    AcceptTime(accept_time::Args),
    /// Add a node, in an old or a new site, and print its join token
    Add(membership::add::Args),
    /// Turn a join token into a node's folder
    Join(membership::join::Args),
    /// Move everything off nodes or sites, then shut them out
    Remove(membership::remove::RemoveArgs),
    /// Let shards recover without nodes that are away, which rejoin by themselves
    Recover(membership::recover::Args),
    /// Fence nodes that will never return, so that their shards can recover without them
    DeclareLost(membership::remove::DeclareLostArgs),
    /// Let builds of the app leave out a class, a field or a method
    Retire(retire::Args),
    /// Copy objects to a file, from the cluster or from its continuous backup
    Export(backup::export::Args),
    /// Restore an export into a fresh cluster, or one object's data into a live one
    Import(backup::import::Args),
    /// Say that the old cluster has stopped for good, reconcile a restored tenant, and open it
    Resume(backup::resume::Args),
    /// Start, watch or stop the continuous backup
    Backup(Targeted<backup::continuous::control::Action>),
    /// List an object's past versions, from the continuous backup
    History(backup::continuous::history::Args),
    /// Give an object the data that it had at some time, as a new write
    Restore(backup::continuous::restore::Args),
    /// Print every change to the objects' data as JSON, or keep it in PostgreSQL for SQL
    Changes(backup::changes::Args),
    /// Print a token for an admin, a server or a user
    Token(security::token::Args),
    /// List, rotate, add or remove the keys that sign tokens
    Key(Targeted<security::keys::Action>),
    /// List, add or remove tenants, and set their quotas and rights
    Tenant(Targeted<security::tenants::Action>),
    /// Set cors_origins, trusted_proxies or a tenant's private_hosts for every node, with no restart
    Set(settings::SetArgs),
    /// Show those settings
    Settings(settings::ShowArgs),
    /// Renew the nodes' certificates, or replace their authority
    Certs(Targeted<security::certificates::Action>),
}

/// Runs the command line of this process, with `app` as what its nodes serve.
pub fn main(app: App) -> ExitCode {
    let ran = match CommandLine::try_parse() {
        Ok(CommandLine { command, doubts }) => {
            run(command, app, &doubts).and_then(|code| doubts.settle().map(|()| code))
        }
        Err(version) if version.kind() == clap::error::ErrorKind::DisplayVersion => {
            let build = roost_node::describe_build(&app);
            output::print(&format_args!("{version}app {build}\n")).map(|()| ExitCode::SUCCESS)
        }
        Err(usage) => usage.exit(),
    };
    ran.unwrap_or_else(|error| {
        eprintln!("error: {error:#}");
        if error.is::<Barred>() { Barred::EXIT_CODE.into() } else { ExitCode::FAILURE }
    })
}

fn run(command: Command, app: App, doubts: &Doubts) -> Result<ExitCode> {
    raise_file_limit();
    if matches!(command, Command::Node(_) | Command::Bench(_)) {
        roost_process::descriptors::make_room_for_files();
    }
    if matches!(command, Command::Node(_)) {
        roost_process::startup::handle_early_signals()?;
    }
    overflow::require_checks(&app)?;
    allocator::purge_in_background()?;
    match command {
        Command::Demo => return block_on(demo::run()),
        Command::Dev(args) => block_on(dev::run(args)),
        Command::New(args) => new::run(args),
        Command::Deploy(args) => block_on(apps::deploy::deploy(args)),
        Command::Rollback(args) => block_on(apps::deploy::rollback(args)),
        Command::Secret(args) => block_on(apps::secrets::run(args)),
        Command::Tail(args) => block_on(apps::tail::run(args)),
        Command::Releases(args) => block_on(apps::releases::run(args)),
        #[cfg(feature = "typescript")]
        Command::World => apps::serve_worlds(),
        Command::Init(args) => block_on(founding::init::run(args)),
        Command::Node(args) => node::run(args, app),
        Command::Status(args) => block_on(status::run(args)),
        Command::Bench(mut args) => {
            remote::complete(args.target_mut())?;
            if let Some(mint) = remote::minter_of_server_tokens(args.target_mut())? {
                args.mint_tokens_by(mint);
            }
            if args.must_deploy()? {
                block_on(apps::on_sale::provide(args.target_mut().clone()))?;
            }
            return roost_bench::run(args);
        }
        Command::Fault(args) => block_on(fault::run(args)),
        Command::Move(args) => block_on(objects::placement::run(args, doubts)),
        Command::Drain(args) => block_on(membership::drain::run(args)),
        Command::FinishUpgrade(args) => block_on(finish_upgrade::run(args)),
        Command::UpgradeFolder(args) => upgrade_folder::run(args, app),
        Command::AcceptTime(args) => block_on(accept_time::run(args)),
        Command::Add(args) => block_on(membership::add::run(args)),
        Command::Join(args) => block_on(membership::join::run(args)),
        Command::Remove(args) => block_on(membership::remove::remove(args, doubts)),
        Command::Recover(args) => block_on(membership::recover::run(args)),
        Command::DeclareLost(args) => block_on(membership::remove::declare_lost(args, doubts)),
        Command::Retire(args) => block_on(retire::run(args)),
        Command::Top(args) => block_on(top::run(args)),
        Command::Inspect(args) => block_on(objects::inspect::run(args)),
        Command::Each(args) => block_on(each::run(args, doubts)),
        Command::List(args) => block_on(objects::list::run(args)),
        Command::Failed(args) => block_on(objects::failed::run(args)),
        Command::Block(args) => block_on(block::block(args, doubts)),
        Command::Unblock(args) => block_on(block::unblock(args, doubts)),
        Command::Export(args) => block_on(backup::export::run(args, doubts)),
        Command::Import(args) => block_on(backup::import::run(args, doubts)),
        Command::Resume(args) => block_on(backup::resume::run(args, doubts)),
        Command::Backup(args) => block_on(backup::continuous::control::run(args, doubts)),
        Command::Get(args) => block_on(backup::continuous::get::run(args, doubts)),
        Command::History(args) => block_on(backup::continuous::history::run(args, doubts)),
        Command::Restore(args) => block_on(backup::continuous::restore::run(args, doubts)),
        Command::Changes(args) => block_on(backup::changes::run(args, doubts)),
        Command::Token(args) => security::token::run(args),
        Command::Key(args) => block_on(security::keys::run(args, doubts)),
        Command::Tenant(args) => block_on(security::tenants::run(args)),
        Command::Set(args) => block_on(settings::set(args)),
        Command::Settings(args) => block_on(settings::show(args)),
        Command::Certs(args) => block_on(security::certificates::run(args)),
    }?;
    Ok(ExitCode::SUCCESS)
}

fn block_on<T>(command: impl Future<Output = Result<T>>) -> Result<T> {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    let result = runtime.block_on(command);
    // An interrupted command does not wait for its blocking work.
    runtime.shutdown_background();
    result
}

/// The usual soft limit of 1024 is too few sockets for a node, or for a command that calls many.
fn raise_file_limit() {
    use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};

    let Rlimit { maximum, .. } = getrlimit(Resource::Nofile);
    // If this fails the old limit stays, and whatever runs into it says so.
    let _ = setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum });
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_cluster_may_be_named_before_an_action_or_after_it() {
        for line in ["roost fault --dir bed heal", "roost fault heal --dir bed"] {
            let parsed = CommandLine::try_parse_from(line.split(' ')).unwrap();
            let Command::Fault(args) = parsed.command else {
                panic!("that is another command");
            };
            assert_eq!(args.target.dir, Some("bed".into()));
        }
    }

    #[test]
    fn any_command_takes_a_doubt_by_name_and_fails_on_one_that_is_not_named() {
        let parse = |line: &str| CommandLine::try_parse_from(line.split(' '));
        let settle = |line| {
            let doubts = parse(line).unwrap().doubts;
            doubts.raise(doubts::Doubt::UnreadErasures, "the store is away");
            doubts.settle()
        };
        settle("roost status --accept unread-erasures").unwrap();
        settle("roost backup --accept unread-erasures stop").unwrap();
        settle("roost backup stop --accept unread-erasures").unwrap();
        let error = settle("roost backup stop").unwrap_err().to_string();
        assert!(error.contains("is away") && error.contains("--accept unread-erasures"), "{error}");
        assert!(parse("roost status --accept all").is_err());
    }
}
