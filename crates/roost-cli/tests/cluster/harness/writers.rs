//! Load whose every answer can be checked: writers that append numbered values to logs.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};
use std::time::Duration;

use roost_client::Client;
use serde_json::{Value, json};
use tokio::task::JoinHandle;

use super::{Cluster, until};

/// Leaves time for the cluster, and for other tests, on a small machine.
const PAUSE: Duration = Duration::from_millis(5);

/// Each writes to one log of its own site's, and to one that all share.
pub struct Writers {
    tasks: Vec<JoinHandle<Vec<Acknowledged>>>,
    counts: Vec<Arc<AtomicUsize>>,
    stop: Arc<AtomicBool>,
}

struct Acknowledged {
    log: String,
    position: usize,
    value: Value,
}

impl Writers {
    /// One writer entering at each of these nodes. A write that fails in spite of the client's
    /// retries fails the test.
    pub fn start(cluster: &Cluster, gateways: &[&str]) -> Self {
        Self::start_sharing(cluster, gateways, "shared")
    }

    /// The same, but they need no shard outside their own metro.
    pub fn start_local(cluster: &Cluster, gateways: &[&str]) -> Self {
        Self::start_sharing(
            cluster,
            gateways,
            &format!("shared@{}", cluster.node(gateways[0]).site),
        )
    }

    fn start_sharing(cluster: &Cluster, gateways: &[&str], shared: &str) -> Self {
        let mut writers = Self { tasks: Vec::new(), counts: Vec::new(), stop: Arc::default() };
        for &gateway in gateways {
            let (client, count) = (cluster.roaming_client(gateway), Arc::<AtomicUsize>::default());
            let logs = [shared.to_owned(), format!("own@{}", cluster.node(gateway).site)];
            let writer =
                write(client, gateway.to_owned(), logs, count.clone(), writers.stop.clone());
            writers.tasks.push(tokio::spawn(writer));
            writers.counts.push(count);
        }
        writers
    }

    /// Waits until each writer has had this many more writes acknowledged.
    pub async fn make_progress(&self, writes: usize) {
        let count = |count: &Arc<AtomicUsize>| count.load(Ordering::Relaxed);
        let goals: Vec<_> = self.counts.iter().map(|it| count(it) + writes).collect();
        until("every writer makes progress", async || {
            assert!(!self.tasks.iter().any(JoinHandle::is_finished), "a write failed");
            self.counts.iter().zip(&goals).all(|(it, &goal)| count(it) >= goal).then_some(())
        })
        .await;
    }

    /// Stops, and checks that the logs hold each acknowledged write where it was said to be, in
    /// each writer's order, and nothing else.
    pub async fn verify(self, reader: &Client) {
        self.stop.store(true, Ordering::Relaxed);
        let mut logs = std::collections::BTreeMap::<_, Vec<_>>::new();
        for task in self.tasks {
            let mut last = std::collections::BTreeMap::new();
            for Acknowledged { log, position, value } in task.await.expect("no write failed") {
                assert!(last.insert(log.clone(), position) < Some(position), "{value} went back");
                logs.entry(log).or_default().push((position, value));
            }
        }
        for (log, mut acknowledged) in logs {
            acknowledged.sort_by_key(|&(position, _)| position);
            let everything = json!({"limit": acknowledged.len() + 1});
            let stored = reader.object("log", &log).read::<Vec<Value>>("read", &everything).await;
            let stored: Vec<_> = stored.unwrap().result.into_iter().enumerate().collect();
            assert_eq!(stored, acknowledged, "in {log}");
        }
    }
}

async fn write(
    client: Client,
    writer: String,
    logs: [String; 2],
    count: Arc<AtomicUsize>,
    stop: Arc<AtomicBool>,
) -> Vec<Acknowledged> {
    let mut acknowledged = Vec::new();
    for log in logs.iter().cycle().take_while(|_| !stop.load(Ordering::Relaxed)) {
        let value = json!([writer, acknowledged.len()]);
        let reply = client.object("log", log).call("append", &json!({"value": value})).await;
        acknowledged.push(Acknowledged {
            log: log.clone(),
            position: reply.unwrap().result,
            value,
        });
        count.fetch_add(1, Ordering::Relaxed);
        tokio::time::sleep(PAUSE).await;
    }
    acknowledged
}
