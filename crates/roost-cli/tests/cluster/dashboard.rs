//! Every query of the Grafana dashboard finds figures in a real Prometheus that scrapes a real cluster.

use std::process::Stdio;

use serde_json::{Value, json};
use tokio::process::{Child, Command};

use crate::harness::{Cluster, call, until};

const DASHBOARD: &str = include_str!("../../../../deploy/dashboard.json");

struct Prometheus {
    url: String,
    _process: Child,
}

impl Prometheus {
    fn start(cluster: &mut Cluster) -> Self {
        let targets = Vec::from_iter(cluster.nodes.iter().map(|it| it.url.replace("http://", "")));
        let job = json!({"job_name": "roost", "static_configs": [{"targets": targets}]});
        let config = json!({"global": {"scrape_interval": "1s"}, "scrape_configs": [job]});
        std::fs::write(cluster.dir().join("prometheus.yml"), config.to_string()).unwrap();
        let address = cluster.free_address();
        let mut command = Command::new("prometheus");
        command.args(["--config.file=prometheus.yml", "--storage.tsdb.path=prometheus"]);
        command.arg(format!("--web.listen-address={address}")).current_dir(cluster.dir());
        let process = command.stderr(Stdio::null()).kill_on_drop(true).spawn().unwrap();
        Self { url: format!("http://{address}"), _process: process }
    }

    /// The labels and values that a query finds, with the dashboard's variables as it opens.
    async fn find(&self, query: &str) -> Vec<(Value, f64)> {
        let variables = [("$__rate_interval", "5m"), ("$node", ".*"), ("$class", ".*")];
        let query = variables.iter().fold(query.to_owned(), |it, (name, to)| it.replace(name, to));
        let asking = ["query", "instant", "--format", "json", &self.url, &query];
        let answer = Command::new("promtool").args(asking).output().await.unwrap();
        let complaint = String::from_utf8_lossy(&answer.stderr);
        assert!(!complaint.contains("bad_data"), "{query}: {complaint}");
        let series: Vec<Value> = serde_json::from_slice(&answer.stdout).unwrap_or_default();
        let value = |it: &Value| it["value"][1].as_str().unwrap().parse().unwrap();
        series.iter().map(|it| (it["metric"].clone(), value(it))).collect()
    }
}

#[tokio::test]
#[ignore = "needs Prometheus"]
async fn every_query_finds_figures_with_the_labels_that_its_legend_names() {
    let mut cluster = Cluster::dev().await;
    let (prometheus, client) = (Prometheus::start(&mut cluster), cluster.client("nyc1-0"));
    call(&client, "seatmap", "gig", "create", json!({"seats": 10})).await;
    let hall = client.object("seatmap", "gig");
    let find = async |query: &str| {
        call(&client, "cart", "ann", "add", json!({"item": "hat", "qty": 1})).await;
        hall.call::<()>("create", &json!({"seats": 10})).await.unwrap_err();
        prometheus.find(query).await
    };

    let dashboard: Value = serde_json::from_str(DASHBOARD).unwrap();
    let panels = dashboard["panels"].as_array().unwrap();
    for target in panels.iter().filter(|it| it["type"] != "row").flat_map(targets_of) {
        let [query, legend] = ["expr", "legendFormat"].map(|it| target[it].as_str().unwrap());
        let named = || legend.split("{{").skip(1).map(|it| it.split_once("}}").unwrap().0);
        let fits = |(labels, value): &(Value, f64)| {
            value.is_finite() && named().all(|name| labels[name].is_string())
        };
        until(query, async || find(query).await.into_iter().find(fits)).await;
    }
    for variable in dashboard["templating"]["list"].as_array().unwrap() {
        let Some(asked) = variable["query"].as_str().unwrap().strip_prefix("label_values(") else {
            continue;
        };
        let (series, label) = asked.trim_end_matches(')').rsplit_once(", ").unwrap();
        assert!(find(series).await.iter().any(|(labels, _)| labels[label].is_string()), "{asked}");
    }

    let methods_in = async |title: &str| {
        let panel = panels.iter().find(|it| it["title"] == title).unwrap();
        let mut found = find(targets_of(panel)[0]["expr"].as_str().unwrap()).await;
        found.retain(|(_, value)| *value > 0.0);
        Vec::from_iter(found.into_iter().map(|(labels, _)| labels["method"].clone()))
    };
    assert!(methods_in("Rate").await.contains(&json!("add")));
    assert_eq!(methods_in("Refusals").await, ["create"]);
}

fn targets_of(panel: &Value) -> &[Value] {
    panel["targets"].as_array().unwrap()
}
