use std::time::Duration;

use futures_util::FutureExt;
use roost_core::ids::ObjectKey;
use roost_core::io::ClientId;
use roost_core::proof::{CopyProof, VersionProver};
use roost_core::request::Answer;
use roost_core::watch::WatchOutput::{self, Advanced, CurrentUntil, Proved, Settled};
use roost_sdk::runtime::{Call, Caller, Failure};

use super::*;
use crate::hub::client_threads::ClientThreads;

/// That of the first thing to be watched.
const ID: ClientId = ClientId(1);

fn hall() -> ObjectKey {
    ObjectKey::new("t", "hall", "h").unwrap()
}

fn answer(result: &str, version: u64) -> WatchOutput {
    let result = Ok(result.to_owned().into());
    WatchOutput::Update(ID, Answer { result, version: Version(version) })
}

fn in_an_hour() -> roost_core::time::Instant {
    clock::instant() + Duration::from_hours(1)
}

fn proved() -> WatchOutput {
    let mut of_copy = CopyProof::default();
    of_copy.extend(in_an_hour());
    Proved(hall(), VersionProver::new(Version(1)).follow(&of_copy).clone())
}

fn watcher_of(watches: &Arc<Watches>) -> Watcher {
    let call = Call { method: "counts".to_owned(), args: "{}".into() };
    Watcher::new(watches, 0, Watch { object: hall(), call, caller: Caller::Itself })
}

/// With a watcher that has been shown `result` at version 1, and is settled.
fn watches_showing(result: &str) -> (Arc<Watches>, Watcher) {
    let threads = Arc::new(ClientThreads::start(0).unwrap());
    let watches = Arc::new(Watches::new(Arc::default(), Arc::default(), threads));
    let mut watcher = watcher_of(&watches);
    watches.pulse.pass_on(in_an_hour());
    tell(&watches, [Advanced(hall(), Version(1)), proved(), answer(result, 1), Settled(ID, true)]);
    tell(&watches, [CurrentUntil(ID, in_an_hour())]);
    assert_eq!(ready(&mut watcher), Some(1));
    (watches, watcher)
}

fn tell(watches: &Watches, outputs: impl IntoIterator<Item = WatchOutput>) {
    outputs.into_iter().for_each(|output| watches.act_on(output));
}

fn version_of(news: News) -> u64 {
    let News::Update(update) = news else { panic!("it is no update") };
    update.version.0
}

fn ready(watcher: &mut Watcher) -> Option<u64> {
    watcher.next().now_or_never().map(version_of)
}

#[tokio::test]
async fn the_same_answer_waits_for_a_report_and_another_does_not() {
    let (watches, mut watcher) = watches_showing("7");
    assert!(watcher.report().is_none());
    tell(&watches, [Advanced(hall(), Version(2))]);
    tell(&watches, [Settled(ID, false), Advanced(hall(), Version(3)), answer("7", 3)]);
    assert_eq!(ready(&mut watcher), None);
    assert_eq!(watcher.report().map(version_of), Some(3));
    assert!(watcher.report().is_none());
    tell(&watches, [answer("8", 4)]);
    assert_eq!(ready(&mut watcher), Some(4));
}

#[tokio::test]
async fn an_answer_that_waits_to_be_run_again_reports_only_the_version_that_it_held_at() {
    let (watches, mut watcher) = watches_showing("7");
    tell(
        &watches,
        [Advanced(hall(), Version(2)), Settled(ID, false), Advanced(hall(), Version(3))],
    );
    assert_eq!(watcher.report().map(version_of), Some(2));
    assert_eq!(ready(&mut watcher_of(&watches)), Some(2));
}

#[tokio::test]
async fn a_newcomer_and_the_end_of_a_stall_get_the_latest_version_at_once() {
    let (watches, mut watcher) = watches_showing("7");
    tell(&watches, [Advanced(hall(), Version(2))]);
    assert_eq!(ready(&mut watcher_of(&watches)), Some(2));
    tell(&watches, [CurrentUntil(ID, clock::instant()), Settled(ID, false)]);
    assert!(matches!(watcher.next().now_or_never(), Some(News::Stalled)));
    tell(&watches, [CurrentUntil(ID, in_an_hour())]);
    assert_eq!(ready(&mut watcher), Some(2));
}

#[tokio::test]
async fn a_watch_stalls_when_its_proof_ends_though_no_word_of_that_comes() {
    let (watches, mut watcher) = watches_showing("7");
    let soon = clock::instant() + Duration::from_millis(50);
    tell(&watches, [CurrentUntil(ID, soon), Settled(ID, false)]);
    let news = async {
        loop {
            if let Some(news) = poll_fn(|cx| watcher.poll_look(cx)).await.news {
                return news;
            }
        }
    };
    let news = tokio::time::timeout(Duration::from_secs(60), news).await.unwrap();
    assert!(matches!(news, News::Stalled));
    assert!(matches!(watcher_of(&watches).catch_up(), Some(News::Stalled)));
}

#[tokio::test]
async fn one_who_waits_for_a_version_is_woken_though_the_answer_stays_the_same() {
    let passed = vec![Advanced(hall(), Version(2))];
    let run_again = vec![Settled(ID, false), answer("7", 2)];
    for outputs in [passed, run_again] {
        let (watches, mut watcher) = watches_showing("7");
        watcher.start_after(Some(Version(1)));
        assert_eq!(ready(&mut watcher), None);
        let waiting = tokio::spawn(async move { version_of(watcher.next().await) });
        tokio::task::yield_now().await;
        tell(&watches, outputs);
        assert_eq!(
            tokio::time::timeout(Duration::from_secs(60), waiting).await.unwrap().unwrap(),
            2
        );
    }
}

#[tokio::test]
async fn one_who_asks_gets_the_edits_that_it_missed_while_they_are_shorter_than_the_result() {
    let chart = |held: usize| format!("\"{}{}\"", "h".repeat(held), ".".repeat(200 - held));
    let (watches, mut watcher) = watches_showing(&chart(0));
    let mut plain = watcher_of(&watches);
    assert_eq!(ready(&mut plain), Some(1));
    watcher.ask_for_differences();
    let mut edits_after = |outputs: Vec<WatchOutput>| {
        tell(&watches, outputs);
        match watcher.report().unwrap() {
            News::Difference(it) => String::from_utf8(it.rest_of_body).ok(),
            _ => None,
        }
    };
    let edits = edits_after(vec![Advanced(hall(), Version(2))]);
    assert_eq!(edits.unwrap(), r#""edits":[],"version":2}"#);
    let edits = edits_after(vec![answer(&chart(1), 3), answer(&chart(2), 4)]);
    assert_eq!(edits.unwrap(), r#""edits":[[1,-1,"h"],[2,-1,"h"]],"version":4}"#);
    assert_eq!(edits_after((5..20).map(|it| answer(&chart(it), it as u64)).collect()), None);
    assert!(edits_after(vec![answer(&chart(20), 20)]).is_some());

    let refusal = Answer { result: Err(Failure::refused("no", "no")), version: Version(21) };
    assert_eq!(edits_after(vec![WatchOutput::Update(ID, refusal)]), None);
    assert_eq!(edits_after(vec![answer(&chart(21), 22)]), None);
    tell(&watches, [answer(&chart(22), 23)]);
    assert_eq!(ready(&mut plain), Some(23));
}
