//! How a generator keeps up, and what the figures say of one that cannot.

use std::cell::RefCell;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Instant;

use roost_check::{Call, Class};
use roost_client::Client;

use super::caller::Caller;
use super::schedule::{busiest_second, draw_ahead};
use crate::analysis::Analysis;
use crate::faults::SlowLinks;
use crate::job::{Job, Object, Sample};
use crate::run::{Clock, Run, SampleLog, Window};
use crate::world::World;

/// The generator has too many requests in flight, and gives one up without sending it.
#[tokio::test]
async fn a_request_that_was_never_sent_does_not_count_as_unanswered() {
    let (clock, sample_log) = (Clock::showing(0, Instant::now()), SampleLog::new().unwrap());
    let run = Arc::new(Run::new(World::without_nodes(), "test".into(), clock, 0, &[0]));
    let caller = Caller {
        run: Arc::clone(&run),
        client: Client::builder(["http://127.0.0.1:1"]).build().unwrap(),
        session: 0,
        fresh_keys: false,
        recorder: Rc::new(RefCell::new(sample_log.recorder())),
    };
    caller.recorder.borrow_mut().record(&Sample::put(0, 0, 0.0));
    let register = Object::new(Class::Register, 'r', 1, 0);
    caller.give_up(&Job::new(0, register, Call::Put { value: 1 }), 0);
    drop(caller);

    let analysis = Analysis {
        map: &run.world.map,
        run: &run.name,
        window: Window { start: 0, end: 1_000_000 },
        slow_links: &SlowLinks::default(),
        clock_error: 0,
        usage: None,
    };
    let figures = analysis.of(sample_log.finish().unwrap(), None, None).unwrap().figures;
    assert!(figures.unanswered == 0, "the cluster is blamed for it");
    assert_eq!((figures.requests, figures.unsent), (2, 1));
    assert_eq!(figures.requests_under_10_ms_share, 0.5, "it still counts as late");
}

#[test]
fn a_generator_for_some_sites_draws_their_requests_beforehand_and_knows_their_rush() {
    let world = || {
        let register = Object::new(Class::Register, 'r', 1, 0);
        let arrivals = [(-0.5, 1), (0.1, 0), (0.2, 1), (0.3, 0), (0.9, 1), (1.0, 1)];
        arrivals.into_iter().map(move |(at, site)| (at, Job::new(site, register, Call::Get)))
    };
    let drawn = draw_ahead(&mut world(), &[None, Some(0)]);
    assert_eq!(Vec::from_iter(drawn.iter().map(|it| it.0)), [-0.5, 0.2, 0.9, 1.0]);
    assert_eq!(busiest_second(&drawn), 2);

    let mut all = world();
    assert!(draw_ahead(&mut all, &[Some(0), Some(1)]).is_empty());
    assert_eq!(all.count(), 6, "a generator on its own draws as it sends");
}
