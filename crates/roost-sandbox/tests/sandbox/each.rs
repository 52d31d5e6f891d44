//! `roost each` calls every object once, however often it is stopped.

use std::process::Stdio;

use futures_util::future::join_all;
use rustix::process::Signal;
use serde_json::json;
use tokio::io::{AsyncBufReadExt, BufReader};
use tokio::process::Child;

use crate::deployment::{Cluster, roost, signal, until};

const APP: &str = r#"
    import { app, cell, read, Refusal, t, write } from "roost-sdk";
    class Fan {
      points = cell(t.int(), 0);
      join = write({}, () => this.points.set(0));
      award = write({ args: { points: t.int() } }, ({ points }, turn) => {
        if (turn.id === "fan 7") throw new Refusal("banned");
        if (turn.id === "BROKEN") throw new Error("a bug");
        this.points.update((it) => it + points);
      });
      total = read({}, () => this.points.get());
    }
    export default app({ classes: { fan: Fan } });
"#;
const FANS: usize = 120;
const AWARD: [&str; 5] = ["each", "fan", "award", "--args", r#"{"points": 1}"#];

async fn with_fans(app: &str) -> Cluster {
    let cluster = Cluster::start(&[]).await;
    cluster.deploy(app, &[]).await.unwrap();
    let join = async |nth| {
        cluster
            .client
            .object("fan", &format!("fan {nth}"))
            .call::<()>("join", &json!({}))
            .await
            .unwrap();
    };
    join_all((0..FANS).map(join)).await;
    cluster
}

async fn points(cluster: &Cluster) -> Vec<u64> {
    let read = async |nth| {
        cluster.client.object("fan", &format!("fan {nth}")).read("total", &()).await.unwrap().result
    };
    join_all((0..FANS).map(read)).await
}

fn all_but(points: u64, others: &[usize]) -> Vec<u64> {
    (0..FANS).map(|nth| if others.contains(&nth) { 0 } else { points }).collect()
}

/// Stops a slow run once it has called one more object.
async fn stop_midway(cluster: &Cluster, how: Signal) {
    let (before, mut command) = (points(cluster).await, roost());
    command.args(AWARD).args(["--rate", "10", "--dir"]).arg(cluster.path(""));
    let mut run = command.stderr(Stdio::null()).kill_on_drop(true).spawn().unwrap();
    until("it has begun", async || points(cluster).await != before).await;
    signal(run.id().unwrap(), how);
    assert!(!run.wait().await.unwrap().success());
}

#[tokio::test]
async fn a_run_that_is_stopped_or_killed_goes_on_and_calls_no_object_twice() {
    let cluster = with_fans(APP).await;
    for how in [Signal::KILL, Signal::INT, Signal::KILL] {
        stop_midway(&cluster, how).await;
    }
    cluster.kill(4);
    for _ in 0..2 {
        cluster.run(&AWARD).await.unwrap();
        assert_eq!(points(&cluster).await, all_but(1, &[7]));
    }
    let refusals = cluster.run(&[&AWARD[..], &["--again"]].concat()).await.unwrap();
    assert!(refusals.starts_with("fan 7: ") && refusals.lines().count() == 1, "{refusals}");
    assert_eq!(points(&cluster).await, all_but(2, &[7]));
}

#[tokio::test]
async fn a_failure_is_tried_again_by_the_next_run_and_nothing_else_is() {
    let cluster = with_fans(&APP.replace("BROKEN", "fan 3")).await;
    let slip = cluster.run(&["each", "fan", "awrad"]).await.unwrap_err();
    assert!(slip.contains("no class \"fan\" with a method"), "{slip}");
    let failure = cluster.run(&AWARD).await.unwrap_err();
    assert!(failure.contains("failed on 1 objects") && failure.contains("fan 3: "), "{failure}");
    assert_eq!(points(&cluster).await, all_but(1, &[3, 7]));
    cluster.deploy(APP, &[]).await.unwrap();
    cluster.run(&AWARD).await.unwrap();
    assert_eq!(points(&cluster).await, all_but(1, &[7]));
}

#[tokio::test]
async fn a_named_run_is_neither_repeated_nor_taken_for_another() {
    let cluster = with_fans(&APP.replace("BROKEN", "fan 3")).await;
    let run = async |options: &[&str]| cluster.run(&[&AWARD[..], options].concat()).await;
    run(&["--again"]).await.unwrap_err();
    cluster.deploy(APP, &[]).await.unwrap();
    assert!(run(&["--again"]).await.unwrap_err().contains("has not finished"));
    assert_eq!(points(&cluster).await, all_but(1, &[3, 7]));
    run(&[]).await.unwrap();
    for week in ["2", "2", "3", "2"] {
        run(&["--run", week]).await.unwrap();
    }
    let other = ["each", "fan", "award", "--args", r#"{"points": 2}"#, "--run", "2"];
    assert!(cluster.run(&other).await.unwrap_err().contains("began with other arguments"));
    assert_eq!(points(&cluster).await, all_but(3, &[7]));
}

/// A run that takes two minutes, whose call to the first fan is in doubt since the method is blocked.
async fn with_a_call_in_doubt() -> (Cluster, Child) {
    let (cluster, mut command) = (with_fans(&APP.replace("fan 7", "nobody")).await, roost());
    cluster.run(&["block", "fan.award"]).await.unwrap();
    command.args(AWARD).args(["--rate", "1", "--dir"]).arg(cluster.path(""));
    command.stdout(Stdio::piped()).stderr(Stdio::null()).kill_on_drop(true);
    let (mut run, mut line) = (command.spawn().unwrap(), String::new());
    BufReader::new(run.stdout.as_mut().unwrap()).read_line(&mut line).await.unwrap();
    assert!(line.starts_with("fan 0: "), "{line}");
    (cluster, run)
}

#[tokio::test]
async fn a_long_run_asks_its_silent_objects_again() {
    let (cluster, _run) = with_a_call_in_doubt().await;
    cluster.run(&["unblock", "fan.award"]).await.unwrap();
    cluster.skip_minutes(1).await;
    until("it is asked again", async || points(&cluster).await[0] == 1).await;
}

#[tokio::test]
async fn a_run_stops_while_the_keys_of_its_silent_objects_are_good() {
    let (cluster, mut run) = with_a_call_in_doubt().await;
    run.kill().await.unwrap();
    cluster.skip_minutes(5).await;
    let failure = cluster.run(&AWARD).await.unwrap_err();
    assert!(failure.contains("have given no answer"), "{failure}");
    cluster.run(&["unblock", "fan.award"]).await.unwrap();
    cluster.run(&AWARD).await.unwrap();
    assert_eq!(points(&cluster).await, all_but(1, &[]));
}

#[tokio::test]
async fn objects_that_always_fail_hold_up_no_others() {
    // These are the first hundred ids.
    let mut ids = Vec::from_iter(0..FANS);
    ids.sort_by_key(usize::to_string);
    let (broken, last) = (&ids[..100], ids[99]);
    let is_broken = format!(r#"turn.id <= "fan {last}""#);
    let app = APP.replace(r#"turn.id === "BROKEN""#, &is_broken).replace("fan 7", "nobody");
    let cluster = with_fans(&app).await;
    let in_batches = [&AWARD[..], &["--rate", "50"]].concat();
    assert!(cluster.run(&in_batches).await.unwrap_err().contains("most calls have failed"));
    assert!(cluster.run(&AWARD).await.unwrap_err().contains("failed on 100 objects"));
    assert_eq!(points(&cluster).await, all_but(1, broken));
}

#[tokio::test]
async fn a_run_that_was_killed_is_in_doubt_once_its_keys_are_of_no_use() {
    let cluster = with_fans(APP).await;
    stop_midway(&cluster, Signal::KILL).await;
    let server = cluster.run(&["token", "server", "another"]).await.unwrap();
    let as_another = [&AWARD[..], &["--token", server.trim()]].concat();
    assert!(cluster.run(&as_another).await.unwrap_err().contains("--accept repeats"));
    cluster.skip_two_hours().await;
    assert!(cluster.run(&AWARD).await.unwrap_err().contains("--accept repeats"));
    assert!(points(&cluster).await.iter().all(|&it| it <= 1));

    cluster.run(&[&AWARD[..], &["--accept", "repeats"]].concat()).await.unwrap();
    let called = Vec::from_iter(points(&cluster).await.into_iter().map(|it| it.min(1)));
    assert_eq!(called, all_but(1, &[7]));
}
