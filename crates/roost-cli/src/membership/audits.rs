//! Lets shards that have recovered serve without some answers to their audits.

use std::collections::BTreeSet;
use std::time::{Duration, Instant};

use anyhow::{Result, bail};
use futures_util::{StreamExt, stream};
use roost_client::Method;
use roost_core::ids::ShardId;

use crate::remote::{CALLS_AT_ONCE, Remote};
use crate::status::Survey;
use crate::status::audits::{RISK, waits};

/// Enough for a question and its repeats to cross the world and be answered.
const TIME_TO_ANSWER: Duration = Duration::from_secs(2);
const PATIENCE: Duration = Duration::from_secs(10);
const PAUSE: Duration = Duration::from_millis(250);

/// Ends the waits that do not end by themselves. One that begins meanwhile is left, since it may be
/// for a shard that has just been found to have gone back.
pub async fn go_without_answers(remote: &mut Remote) -> Result<()> {
    let first = Survey::take_afresh(remote).await;
    let (lasting, silent) = (waits(&first), first.silent_nodes());
    if lasting.is_empty() {
        println!("No shard waits for its audit, so nothing was changed.");
        return Ok(());
    }
    tokio::time::sleep(TIME_TO_ANSWER).await;
    let began = Instant::now();
    loop {
        let survey = Survey::take_afresh_without(remote, &silent).await;
        let serves = |shard| survey.shards.get(shard).is_none_or(|view| view.serving);
        if lasting.iter().all(|(shard, _)| serves(shard)) {
            println!("The shards serve, and compare their records when they can.\n{RISK}.");
            return Ok(());
        }
        if began.elapsed() > PATIENCE {
            bail!("some of the shards do not serve yet, and `roost status` says why");
        }
        end_waits(remote, &survey, |shard, peer| lasting.contains(&(shard, peer))).await;
        tokio::time::sleep(PAUSE).await;
    }
}

/// Ends the waits for shards of which most members are silent, since no command can make those answer.
pub async fn go_without_lost_shards(remote: &Remote, survey: &Survey) {
    let heard = BTreeSet::from_iter(survey.answers().map(|(node, _)| node));
    let is_lost = |_, peer| {
        survey.shards.get(&peer).is_some_and(|view| {
            let present = view.members.iter().filter(|it| heard.contains(it)).count();
            !view.serving && 2 * present < view.members.len()
        })
    };
    end_waits(remote, survey, is_lost).await;
}

/// The next survey shows whom an order did not reach.
async fn end_waits(remote: &Remote, survey: &Survey, may_end: impl Fn(ShardId, ShardId) -> bool) {
    let orders = Vec::from_iter(survey.shards.iter().filter_map(|(&shard, view)| {
        let peers = view.awaited_shards().iter().filter(|&&peer| may_end(shard, peer));
        let peers = Vec::from_iter(peers);
        view.leader.filter(|_| !peers.is_empty()).map(|leader| (leader, (shard, peers)))
    }));
    let sent = stream::iter(&orders).for_each_concurrent(CALLS_AT_ONCE, async |(leader, order)| {
        let _ = remote.call::<()>(*leader, Method::PUT, "/v1/admin/audit", order).await;
    });
    sent.await;
}
