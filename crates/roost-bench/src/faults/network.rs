//! Speaks to every node at once, to change the emulated links or to ask how each is.

use std::time::Duration;

use anyhow::{Context, Result};
use futures_util::{StreamExt, TryStreamExt, stream};
use roost_client::{Client, Error, Method, Node};
use roost_core::cluster::Noise;
use serde_json::{Value, json};

use crate::run::Stage;
use crate::world::{Site, World};

const CALLS_AT_ONCE: usize = 64;
/// A node that takes longer is taken to be paused or gone.
const PATIENCE: Duration = Duration::from_secs(1);

pub struct Network<'a> {
    world: &'a World,
    nodes: Vec<Client>,
}

impl<'a> Network<'a> {
    pub fn new(world: &'a World) -> Result<Self> {
        Ok(Self { world, nodes: world.client_of_each_node(PATIENCE)? })
    }

    /// Replaces the set of slow links.
    pub async fn slow(&self, links: &[[Site; 2]], rtt_ms: f64) -> Result<()> {
        let links: Vec<_> = links.iter().map(|link| self.names(link)).collect();
        self.tell_all(json!({"slow": {"links": links, "rtt_ms": rtt_ms}})).await
    }

    /// Makes every link noisy from now to the end of the run.
    pub async fn impose_noise(stage: &Stage<'_>, noise: Noise) -> Result<()> {
        let network = Network::new(stage.world())?;
        network.tell_all(json!({ "noise": noise })).await?;
        stage.reach(stage.window.seconds()).await;
        network.tell_all(json!({ "noise": Noise::default() })).await
    }

    /// Replaces the partition. Empty sides end it.
    pub async fn partition(&self, from: &[Site], to: &[Site], one_way: bool) -> Result<()> {
        let (from, to) = (self.names(from), self.names(to));
        self.tell_all(json!({"partition": {"from": from, "to": to, "one_way": one_way}})).await
    }

    /// The names of the nodes that do not answer.
    pub async fn unreachable(&self) -> Vec<String> {
        self.failing_health_check(|error| error.problem().is_none()).await
    }

    /// The names of the nodes that are not confirmed in all their shards.
    pub async fn unhealthy(&self) -> Vec<String> {
        self.failing_health_check(|_| true).await
    }

    async fn failing_health_check(&self, counts: impl Fn(&Error) -> bool) -> Vec<String> {
        let ask = async |(client, node): (&Client, &Node)| {
            let error = client.request_bytes(Method::GET, "/healthz", &()).await.err();
            error.filter(&counts).map(|_| node.name.clone())
        };
        let nodes = stream::iter(self.nodes.iter().zip(&self.world.cluster.nodes));
        nodes.map(ask).buffered(CALLS_AT_ONCE).filter_map(std::future::ready).collect().await
    }

    fn names(&self, sites: &[Site]) -> Vec<&str> {
        sites.iter().map(|site| self.world.map.name(*site)).collect()
    }

    async fn tell_all(&self, faults: Value) -> Result<()> {
        let tell = async |node: &Client| match node
            .request_bytes(Method::PUT, "/v1/admin/faults", &faults)
            .await
        {
            Ok(_) | Err(Error::Unreachable { .. }) => Ok(()),
            Err(error) => Err(error),
        };
        let calls = stream::iter(&self.nodes).map(tell).buffer_unordered(CALLS_AT_ONCE);
        let advice = "cannot change the links. Only `roost dev` and a test bed allow that; \
                      elsewhere use --slow-links 0";
        calls.try_collect().await.context(advice)
    }
}
