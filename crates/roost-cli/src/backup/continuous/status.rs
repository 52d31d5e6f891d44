//! `roost backup status`: what the nodes say of their shipping, and what the store really has.

use std::collections::BTreeMap;
use std::fmt;
use std::time::Duration;

use anyhow::Result;
use roost_backup::{Moment, Repeated, Window};
use roost_config::{BackupPlan, OtherStore};
use serde::Serialize;

use super::source::Keys;
use crate::output::{print, print_json, write_facts};
use crate::remote::Remote;
use crate::remote::shipping::{Shipping, cluster_time};
use crate::status::Survey;

const TROUBLES_SHOWN: usize = 5;

#[derive(clap::Args)]
#[group(id = "status")]
pub struct Args {
    /// How far back to look in the store
    #[arg(long, default_value = "1d", value_parser = humantime::parse_duration)]
    since: Duration,
    /// Print JSON
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    keys: Keys,
}

#[derive(Default, Serialize)]
struct Status {
    /// `None` if no backup runs.
    store: Option<String>,
    /// Each with the sites whose shards send to it.
    other_stores: BTreeMap<String, Vec<String>>,
    keep_seconds: u64,
    /// Of the shard that is furthest behind, among those whose leaders answer.
    behind_ms: u64,
    restorable: Vec<Window>,
    /// Between those. Their own ends can be restored.
    gaps: Vec<Window>,
    /// From before the cluster's time was set back.
    repeated: Vec<Repeated>,
    troubles: Vec<String>,
}

pub async fn show(mut remote: Remote, args: Args) -> Result<()> {
    // First, since it needs an admin's token. No other sees the plan.
    let now = cluster_time(&remote).await?;
    Survey::take_afresh(&mut remote).await;
    let mut status = Status::default();
    if let Some(BackupPlan { store, keep, others, .. }) = remote.config.backup().plan {
        (status.store, status.keep_seconds) = (Some(store.to_string()), keep.as_secs());
        let describe = |it: &OtherStore| (it.store.to_string(), sites_of(&remote, it));
        status.other_stores = others.iter().map(describe).collect();
        let Shipping { behind, troubles } = Shipping::ask(&remote, remote.config.nodes()).await;
        (status.behind_ms, status.troubles) = (behind.as_millis() as u64, troubles);
        let within = Window { from: now.minus(args.since), to: Moment::END };
        let look = async {
            let (reader, _) = args.keys.whole_reader(&store, remote.dir()).await?;
            reader.heed_damage().await?;
            anyhow::Ok((reader.coverage(within).await?.windows, reader.repeated(within).await?))
        };
        match look.await {
            Ok(found) => (status.restorable, status.repeated) = found,
            Err(why) => status.troubles.insert(0, format!("{why:#}")),
        }
        let between = |pair: &[Window]| Window { from: pair[0].to, to: pair[1].from };
        status.gaps = status.restorable.windows(2).map(between).collect();
    }
    if args.json { print_json(&status) } else { print(&status) }
}

pub fn sites_of(remote: &Remote, other: &OtherStore) -> Vec<String> {
    other.sites.iter().map(|&site| remote.config.map.site(site).name.clone()).collect()
}

impl fmt::Display for Status {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Some(store) = &self.store else {
            return writeln!(f, "No backup is running. `roost backup start STORE` begins one.");
        };
        let span = |Window { from, to }: &Window| format!("{from} to {to}");
        let mut facts = vec![
            ("Store", store.clone()),
            (
                "Keeps",
                humantime::format_duration(Duration::from_secs(self.keep_seconds)).to_string(),
            ),
            ("Behind", format!("{:.1} s", self.behind_ms as f64 / 1e3)),
        ];
        let also = |(store, sites): (_, &Vec<_>)| ("Also", format!("{}={store}", sites.join(",")));
        facts.splice(1..1, self.other_stores.iter().map(also));
        for (position, window) in self.restorable.iter().enumerate() {
            facts.push(("Restorable", span(window)));
            facts.extend(self.gaps.get(position).map(|gap| ("Gap", span(gap))));
        }
        let repeated =
            |Repeated { from, to }: &_| format!("{from} to {to}, before it was set back");
        facts.extend(self.repeated.iter().map(|it| ("Earlier time", repeated(it))));
        facts.extend(self.restorable.is_empty().then(|| ("Restorable", "no time is known".into())));
        facts.extend(self.troubles.iter().take(TROUBLES_SHOWN).map(|why| ("Trouble", why.clone())));
        let more = self.troubles.len().saturating_sub(TROUBLES_SHOWN);
        facts.extend((more > 0).then(|| ("Trouble", format!("{more} more, which --json lists"))));
        write_facts(f, facts)
    }
}
