//! `roost tail`: the lines that a tenant's app logs, from every node.

use std::time::{Duration, UNIX_EPOCH};

use anyhow::{Result, ensure};
use futures_util::future::try_join_all;
use roost_client::{Client, Method, Target};
use roost_core::ids::NodeId;
use roost_node::admin::{addressed_to, apps};
use roost_node::exec::releases::console::{LINES_PER_SECOND, LogLine, LogPage, LogQuery};
use roost_sdk::console::Level;
use serde::Serialize;
use tokio::time::sleep;

use super::Tenant;
use crate::output::{self, printable};
use crate::remote::Remote;

const PATIENCE: Duration = Duration::from_secs(4);
/// So that a busy app's lines come in batches.
const BETWEEN_PAGES: Duration = Duration::from_millis(50);
const BETWEEN_TRIES: Duration = Duration::from_secs(1);

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    target: Target,
    #[command(flatten)]
    tenant: Tenant,
    /// Begin this long ago, as far as the nodes still have the lines
    #[arg(long, default_value = "1m", value_parser = humantime::parse_duration)]
    since: Duration,
    /// Print the lines so far, and do not wait for more
    #[arg(long)]
    no_follow: bool,
    /// Print JSON, an object on each line
    #[arg(long)]
    json: bool,
}

/// Reads one node's lines, through its restarts.
struct Reader<'a> {
    node: &'a str,
    client: Client,
    path: String,
    query: LogQuery,
    is_down: bool,
}

#[derive(Serialize)]
struct Line<'a> {
    node: &'a str,
    #[serde(flatten)]
    logged: LogLine,
}

pub async fn run(Args { target, tenant, since, no_follow, json }: Args) -> Result<()> {
    let remote = Remote::connect_for_app(target).await?;
    let tenant = tenant.name_in(&remote.config)?;
    let readers = remote.config.nodes().map(|node| Reader::of(&remote, node, &tenant, since));
    let mut readers = readers.collect::<Result<Vec<_>>>()?;

    let pages = try_join_all(readers.iter_mut().map(Reader::next)).await?;
    let mut lines = Vec::from_iter(pages.into_iter().flatten());
    lines.sort_by_key(|it| it.logged.time);
    print(&lines, json)?;
    if no_follow {
        return Ok(());
    }
    eprintln!("Following the app of `{tenant}` on {} nodes. Ctrl-C ends this.", readers.len());
    try_join_all(readers.into_iter().map(|reader| reader.follow(json))).await.map(drop)
}

impl<'a> Reader<'a> {
    fn of(remote: &'a Remote, node: NodeId, tenant: &str, since: Duration) -> Result<Self> {
        Ok(Self {
            node: remote.name(node),
            client: remote.client_of(node).patience(PATIENCE).without_retries().build()?,
            path: addressed_to(node, &apps::path(tenant, "log")),
            query: LogQuery { after: None, since },
            is_down: false,
        })
    }

    async fn follow(mut self, json: bool) -> Result<()> {
        loop {
            print(&self.next().await?, json)?;
            sleep(if self.is_down { BETWEEN_TRIES } else { BETWEEN_PAGES }).await;
        }
    }

    /// It fails only once the token is no longer good.
    async fn next(&mut self) -> Result<Vec<Line<'a>>> {
        let (node, page) =
            (self.node, self.client.request(Method::PUT, &self.path, &self.query).await);
        let was_down = std::mem::replace(&mut self.is_down, page.is_err());
        match page {
            Ok(LogPage { lines, missed, next }) => {
                if missed > 0 {
                    eprintln!(
                        "{node}: {missed} lines are left out. A node keeps {LINES_PER_SECOND} a second."
                    );
                }
                self.query.after = Some(next);
                Ok(lines.into_iter().map(|logged| Line { node, logged }).collect())
            }
            Err(why) => {
                ensure!(why.problem().is_none_or(|it| !matches!(it.status, 401 | 403)), why);
                if !was_down {
                    eprintln!("{node} does not answer: {why}");
                }
                Ok(Vec::new())
            }
        }
    }
}

fn print(lines: &[Line<'_>], json: bool) -> Result<()> {
    let mut all = String::new();
    for line in lines {
        all += &if json { serde_json::to_string(line)? } else { line.text() };
        all.push('\n');
    }
    output::print(&all)
}

impl Line<'_> {
    /// A text's further lines are indented, so that none can pass for another entry.
    fn text(&self) -> String {
        let LogLine { time, level, source, text, .. } = &self.logged;
        let time = humantime::format_rfc3339_millis(UNIX_EPOCH + Duration::from_millis(time.0));
        let level = match level {
            Level::Debug => "DEBUG",
            Level::Info => "INFO ",
            Level::Warn => "WARN ",
            Level::Error => "ERROR",
        };
        let text = Vec::from_iter(text.lines().map(printable)).join("\n    ");
        format!("{time} {level} {} {}: {text}", self.node, printable(source))
    }
}
