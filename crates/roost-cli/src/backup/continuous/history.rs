//! `roost history`: the versions that an object has had, each with the time that brings it back.

use std::time::Duration;

use anyhow::{Result, ensure};
use roost_backup::{History, Moment, RunMoment, Window};
use roost_client::Target;
use roost_core::ids::Version;
use serde::Serialize;

use super::past::{ObjectArgs, doubt_torn_cut, print_remarks, wait_if_recent};
use super::source::{When, config_of, mention_repeats};
use crate::doubts::{Doubt, Doubts};
use crate::output::{Table, print, print_json};

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    target: Target,
    #[command(flatten)]
    object: ObjectArgs,
    /// How far to look back, from now or from --until
    #[arg(long, default_value = "1h", value_parser = span)]
    since: Duration,
    /// Look no later than this: such as 2027-01-05T09:30:00Z, 10m-ago or latest
    #[arg(long, value_name = "TIME")]
    until: Option<When>,
    /// Show only the last so many versions
    #[arg(long, default_value = "100")]
    limit: std::num::NonZeroUsize,
    /// Print JSON
    #[arg(long)]
    json: bool,
}

fn span(text: &str) -> Result<Duration, humantime::DurationError> {
    humantime::parse_duration(text.strip_suffix("-ago").unwrap_or(text))
}

#[derive(Serialize)]
struct Line<'a> {
    time: RunMoment,
    version: Version,
    site: &'a str,
    has_data: bool,
    /// False for the state in which a covered span found the object.
    is_new: bool,
}

pub async fn run(
    Args { target, object, since, until, limit, json }: Args,
    doubts: &Doubts,
) -> Result<()> {
    let (key, (reader, now)) = (object.key()?, object.reader_of(target).await?);
    let (reader, to) = until.unwrap_or(When::NOW).resolve(reader, now).await?;
    let within = Window { from: to.minus(since), to };
    // Without `--until`, the versions that are asked for may have times that are yet to come again.
    mention_repeats(&reader, within.from, until.map_or(Moment::END, |_| to)).await?;
    if object.from.is_none() {
        wait_if_recent(&reader, to, now).await?;
    }
    let map = config_of(&reader.newest_charter().await?)?.map;
    let History { windows, versions, has_earlier } =
        reader.history(&key, within, &map, limit.get()).await?;
    ensure!(!windows.is_empty(), "the backup covers no time from {} to {to}", within.from);
    doubt_torn_cut(&reader, doubts);
    let gaps = windows.windows(2).map(|pair| (pair[0].to, pair[1].from));
    // Without the cluster, nothing tells whether it has lived on since the store's end.
    let end = Some((windows[windows.len() - 1].to, to.min(now)));
    for (from, to) in gaps.chain(end.filter(|(from, to)| from < to && object.from.is_none())) {
        let reason = format!("the backup lacks any versions from {from} to {to}");
        doubts.raise(Doubt::MissingWrites, reason);
    }
    doubts.settle()?;
    let lines = versions.into_iter().map(|past| Line {
        time: reader.name_of(past.at),
        version: past.version,
        site: &map.site(map.shard_site(past.shard)).name,
        has_data: past.has_data,
        is_new: past.is_new,
    });
    if json {
        let lines = Vec::from_iter(lines);
        print_json(
            &serde_json::json!({"versions": lines, "covered": windows, "has_earlier": has_earlier}),
        )?;
    } else {
        let mut table = Table::new(["time", "version", "site", "change"]);
        lines.for_each(|it| table.row([&it.time, &it.version, &it.site, &it.change()]));
        print(&table)?;
    }
    print_remarks(&reader);
    eprintln!("This covers {} to {}.", windows[0].from, windows[windows.len() - 1].to);
    if has_earlier {
        eprintln!("Only the last {limit} versions are shown. Use --limit or --until for others.");
    }
    Ok(())
}

impl Line<'_> {
    fn change(&self) -> &str {
        match (self.has_data, self.is_new) {
            (false, _) => "has no data",
            (true, false) => "as it already was",
            (true, true) => "written",
        }
    }
}
