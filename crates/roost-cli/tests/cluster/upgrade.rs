//! A tenant rolls out a new schema, one node at a time, while its objects are written.

use std::path::Path;
use std::process::{Command, Stdio};
use std::sync::atomic::{AtomicBool, Ordering};

use roost_node::config::NodeFolder;
use roost_sdk::App;
use rustix::process::Signal;
use serde_json::json;

use crate::harness::{Cluster, NYC};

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
#[ignore = "stands in for a tenant's binary in the test below"]
fn tenant_node() {
    let app = match std::env::var("BUILD").unwrap().as_str() {
        "old" => App::new().with_class::<old::Wallet>(),
        _ => App::new().with_class::<new::Wallet>(),
    };
    let folder = NodeFolder::open(Path::new(&std::env::var("FOLDER").unwrap())).unwrap();
    roost_node::run(folder, app).unwrap();
}

fn start(cluster: &mut Cluster, name: &str, build: &str) {
    let mut node = Command::new(std::env::current_exe().unwrap());
    node.args(["--ignored", "--exact", "--nocapture", "upgrade::tenant_node"])
        .stdout(Stdio::null());
    cluster.start_as(name, node.env("BUILD", build).env("FOLDER", cluster.dir().join(name)));
}

#[tokio::test]
async fn busy_and_idle_objects_migrate_once_through_a_rolling_upgrade() {
    let mut cluster = Cluster::empty();
    cluster.init().await;
    NYC.iter().for_each(|name| start(&mut cluster, name, "old"));
    cluster.renew_token().await;
    cluster.until_healthy(&NYC).await;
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
        for name in NYC {
            cluster.roost(&["drain", name]).await.ok();
            cluster.end(&[name], Signal::TERM).await;
            start(&mut cluster, name, "new");
            cluster.until_healthy(&NYC).await;
        }
        done.store(true, Ordering::Relaxed);
    };
    tokio::join!(deposits, upgrade);

    let idle = client.object("wallet", "idle");
    assert_eq!(idle.snapshot::<u64>("cents", &()).await.unwrap().result, 100);
    assert_eq!(idle.read::<u64>("cents", &()).await.unwrap().result, 100);
    assert_eq!([deposit("idle").await, deposit("idle").await], [200, 300]);
}
