//! A tenant replaces its build, one node at a time, while its objects are written.

mod box_office;
mod crashes;
mod deploys;
mod failed_work;
mod last_release;
mod next_release;
mod older_exports;
mod queued_sale;
mod released_data;
mod retirements;
mod shop;
mod skipped_members;
mod unsaved_news;

use std::path::Path;
use std::process::{Command, Stdio};
use std::sync::atomic::{AtomicBool, Ordering};

use roost_config::NodeFolder;
use roost_sdk::App;
use rustix::process::Signal;
use serde_json::json;

use crate::harness::{Cluster, NYC, read, until};

mod old {
    use roost_sdk::{Cell, State, class};

    #[derive(State)]
    pub struct Wallet {
        dollars: Cell<u64>,
    }

    #[class]
    impl Wallet {
        /// Returns the balance in cents.
        pub fn deposit(&mut self, dollars: u64) -> u64 {
            self.dollars.set(&(self.dollars.get() + dollars));
            self.dollars.get() * 100
        }
    }
}

mod new {
    use roost_sdk::{Cell, State, class};

    #[derive(State)]
    pub struct Wallet {
        dollars: Cell<u64>,
        cents: Cell<u64>,
    }

    #[class(schema = 2)]
    impl Wallet {
        /// Running this twice would empty the wallet.
        #[roost(migrate)]
        fn migrate(&mut self, _from: u32) {
            self.cents.set(&(self.dollars.take() * 100));
        }

        pub fn deposit(&mut self, dollars: u64) -> u64 {
            self.cents.set(&(self.cents() + dollars * 100));
            self.cents()
        }

        pub fn cents(&self) -> u64 {
            self.cents.get()
        }
    }
}

#[test]
#[ignore = "stands in for a tenant's binary in these tests"]
fn tenant_node() {
    let app = match std::env::var("BUILD").unwrap().as_str() {
        "old" => App::new().with_class::<old::Wallet>(),
        "new" => App::new().with_class::<new::Wallet>(),
        "first" => shop::first::app(),
        "second" => shop::second::app(),
        "wider keys" => shop::wider_keys::app(),
        "plain office" => box_office::plain::app(),
        "office with tips" => box_office::with_tips::app(),
        "office with gratuities" => box_office::with_gratuities::app(),
        "counter with notes" => older_exports::with_notes::app(),
        "counter with tags" => older_exports::with_tags::app(),
        "bare till" => retirements::bare::app(),
        "till with notes" => retirements::noted::app(),
        "till with hidden notes" => retirements::opaque::app(),
        "desk that writes notes" => skipped_members::writing::app(),
        "desk that skips notes" => skipped_members::skipping::app(),
        "faulty" => failed_work::faulty(),
        "mended" => failed_work::mended(),
        "crashing" | "sound" => crashes::app(),
        "stock" => larkspur::app(),
        other => panic!("there is no build {other:?}"),
    };
    tracing_subscriber::fmt().with_writer(std::io::stderr).init();
    let folder = NodeFolder::open(Path::new(&std::env::var("FOLDER").unwrap())).unwrap();
    if let Err(error) = roost_node::run(folder, app) {
        eprintln!("error: {error:#}");
        std::process::exit(if error.is::<roost_process::startup::Barred>() { 78 } else { 1 });
    }
}

fn start(cluster: &mut Cluster, name: &str, build: &str) {
    start_from(&std::env::current_exe().unwrap(), cluster, name, build);
}

fn start_from(program: &Path, cluster: &mut Cluster, name: &str, build: &str) {
    let mut node = Command::new(program);
    node.args(["--ignored", "--exact", "--nocapture", "upgrade::tenant_node"])
        .stdout(Stdio::null());
    cluster.start_as(name, node.env("BUILD", build).env("FOLDER", cluster.dir().join(name)));
}

async fn founded_with(build: &str) -> Cluster {
    let mut cluster = Cluster::empty();
    cluster.init().await;
    NYC.iter().for_each(|name| start(&mut cluster, name, build));
    cluster.renew_token().await;
    cluster.until_healthy(&NYC).await;
    cluster
}

/// As the manual says to.
async fn replace(cluster: &mut Cluster, name: &str, build: &str) {
    cluster.roost(&["drain", name]).await.ok();
    cluster.end(&[name], Signal::TERM).await;
    start(cluster, name, build);
    cluster.until_healthy(&NYC).await;
}

async fn roll_out(cluster: &mut Cluster, build: &str) {
    for name in NYC {
        replace(cluster, name, build).await;
    }
}

async fn restart_with(cluster: &mut Cluster, build: &str) {
    cluster.end(&NYC, Signal::TERM).await;
    NYC.iter().for_each(|name| start(cluster, name, build));
    cluster.until_healthy(&NYC).await;
}

/// Starts a node that must end by itself, and returns what it logged.
async fn refusal_of(cluster: &mut Cluster, name: &str, build: &str) -> String {
    let earlier = cluster.log(name).len();
    start(cluster, name, build);
    assert_eq!(cluster.exit_code(name).await, Some(78));
    cluster.log(name).split_off(earlier)
}

#[tokio::test]
async fn a_schema_never_goes_back_and_a_node_that_is_only_behind_says_so() {
    let mut cluster = founded_with("old").await;
    replace(&mut cluster, "nyc1-0", "new").await;
    let (client, dollar) = (cluster.client("nyc2-0"), json!({"dollars": 1}));
    let deposit_at_new_node = async || {
        let reply = client.object("wallet", "ann@nyc1").call::<u64>("deposit", &dollar).await;
        reply.ok().filter(|reply| reply.owner.as_deref() == Some("nyc1")).map(|it| it.result)
    };
    let cents = until("the new build has migrated a wallet", deposit_at_new_node).await;
    replace(&mut cluster, "nyc2-0", "old").await;

    cluster.end(&["nyc1-0"], Signal::TERM).await;
    let log = refusal_of(&mut cluster, "nyc1-0", "old").await;
    assert!(log.contains("`wallet` has schema 1, and objects may have migrated to 2"), "{log}");
    let strict = cluster.strict_client("nyc2-0");
    until("the migrated wallet waits, and the reply says why", async || {
        let reply = strict.object("wallet", "ann@nyc1").call::<u64>("deposit", &dollar).await;
        reply.unwrap_err().problem().filter(|problem| problem.code == "old_build").map(drop)
    })
    .await;
    assert!(cluster.roost(&["status"]).await.ok().contains("It lacks schema 2 of wallet"));

    start(&mut cluster, "nyc1-0", "new");
    assert_eq!(read::<u64>(&cluster.client("nyc1-0"), "wallet", "ann@nyc1", "cents").await, cents);
}

#[tokio::test]
async fn busy_and_idle_objects_migrate_once_through_a_rolling_upgrade() {
    let mut cluster = founded_with("old").await;
    let (client, done) = (cluster.roaming_client("nyc1-0"), AtomicBool::new(false));
    let deposit = async |id: &str| {
        let wallet = client.object("wallet", id);
        wallet.call::<u64>("deposit", &json!({"dollars": 1})).await.unwrap().result
    };
    assert_eq!(deposit("idle").await, 100);

    let deposits = async {
        for dollars in (1..).take_while(|_| !done.load(Ordering::Relaxed)) {
            for site in 1..=5 {
                assert_eq!(deposit(&format!("busy@nyc{site}")).await, dollars * 100);
            }
        }
    };
    let upgrade = async {
        roll_out(&mut cluster, "new").await;
        done.store(true, Ordering::Relaxed);
    };
    tokio::join!(deposits, upgrade);

    let idle = client.object("wallet", "idle");
    assert_eq!(idle.snapshot::<u64>("cents", &()).await.unwrap().result, 100);
    assert_eq!(idle.read::<u64>("cents", &()).await.unwrap().result, 100);
    assert_eq!([deposit("idle").await, deposit("idle").await], [200, 300]);
}
