//! A watch runs again only when a row that it has read changes, and then always.

use roost_check::Outcome;
use roost_core::bugs::Bug;
use roost_core::ids::NodeId;
use roost_core::io::ClientId;
use roost_sim::{Ask, Call, Class, Object, Reply, Seed, Sim, ms, secs};

/// One way across the ocean, and the 250 ms that are promised beyond it.
const PROMPTLY: std::time::Duration = ms(38 + 250);

struct Crowd {
    sim: Sim,
    object: Object,
    gateway: NodeId,
    watches: Vec<(ClientId, Call)>,
}

impl Crowd {
    /// Watches from London, once the calls of `setup` have been made in New York.
    fn of(
        class: Class,
        setup: impl IntoIterator<Item = Call>,
        reads: impl IntoIterator<Item = Call>,
    ) -> Self {
        let (mut sim, object) = (Sim::new(Seed(7)), Object::new(class, "sale@nyc1"));
        for call in setup {
            sim.call(sim.node("nyc1"), &object, call).unwrap();
        }
        let gateway = sim.node("lon3");
        let mut watches = Vec::new();
        for call in reads {
            watches.push((sim.watch(gateway, &object, call.clone()), call));
            // The others find the copy there, and so are never answered by the owner.
            sim.run_for(if watches.len() == 1 { secs(1) } else { ms(0) });
        }
        sim.run_for(secs(1));
        Self { sim, object, gateway, watches }
    }

    /// How many runs the call causes. Each watch must then be at the version of a fresh read, and
    /// show what that does.
    #[track_caller]
    fn runs_after(&mut self, call: Call) -> u64 {
        let Self { sim, object, gateway, watches } = self;
        let (before, writer) = (sim.watch_runs(*gateway), sim.node("nyc1"));
        sim.call(writer, object, call).unwrap();
        sim.run_for(PROMPTLY);
        let shown = watches.iter().map(|(it, _)| (sim.watched(*it), sim.watched_version(*it)));
        for ((_, call), shown) in watches.iter().zip(Vec::from_iter(shown)) {
            let ask = Ask::new(object, call.clone());
            let read = sim.begin(writer, ask.clone());
            let answer = sim.wait_for(read).unwrap().answer.unwrap();
            let Outcome::Answered { reply, .. } = ask.outcome_of(&answer) else { unreachable!() };
            let fresh = (Some(reply), Some(answer.version));
            assert_eq!(shown, fresh, "a watch of {call:?} missed a change");
        }
        sim.watch_runs(*gateway) - before
    }
}

/// Those who have joined, of whom the first has been admitted.
const JOINED: u64 = 200;

/// Also watches the places of 20 who have yet to join.
fn queue_with_a_watch_of_each_place() -> Crowd {
    let joins = (0..JOINED).map(|buyer| Call::Join { buyer });
    let places = (0..JOINED + 20).map(|buyer| Call::Position { buyer });
    let mut crowd = Crowd::of(Class::Queue, joins, places);
    crowd.runs_after(Call::Admit { count: 1 });
    crowd
}

#[test]
fn a_write_runs_only_the_watches_that_read_its_rows_or_found_them_absent() {
    let mut crowd = queue_with_a_watch_of_each_place();
    assert_eq!(crowd.runs_after(Call::Join { buyer: 5000 }), 0);
    assert_eq!(crowd.runs_after(Call::Join { buyer: JOINED + 7 }), 1);
    assert_eq!(crowd.runs_after(Call::Admit { count: 1 }), 64, "those of one block");
    let before = crowd.sim.watch_runs(crowd.gateway);
    crowd.sim.run_for(secs(20));
    assert_eq!(crowd.sim.watch_runs(crowd.gateway), before);
    crowd.sim.finish();
}

#[test]
fn a_watch_of_a_range_runs_until_that_is_full() {
    let append = |value| Call::Append { value };
    let mut crowd = Crowd::of(Class::Log, [append(0)], [Call::Read { from: 2, limit: 3 }]);
    let runs = Vec::from_iter((1..12).map(|value| crowd.runs_after(append(value))));
    assert!(runs[1..4] == [1; 3] && runs[6..] == [0; 5], "{runs:?}");
    crowd.sim.finish();
}

#[test]
fn a_move_and_a_delete_run_every_watch() {
    let mut crowd = queue_with_a_watch_of_each_place();
    let (before, Crowd { sim, object, .. }) = (crowd.sim.watch_runs(crowd.gateway), &mut crowd);
    sim.begin_move(sim.node("nyc1"), &object.key, sim.site("nyc4"));
    sim.run_for(secs(2));
    assert!(crowd.sim.watch_runs(crowd.gateway) >= before + JOINED);
    crowd.runs_after(Call::Admit { count: 1 });

    let Crowd { sim, object, watches, .. } = &mut crowd;
    sim.call(sim.node("nyc1"), object, Call::Delete).unwrap();
    sim.call(sim.node("nyc1"), object, Call::Join { buyer: 5000 }).unwrap();
    let is_gone = |sim: &Sim| watches.iter().all(|it| sim.watched(it.0) == Some(Reply::Null));
    assert!(sim.run_until(secs(2), is_gone));
    crowd.runs_after(Call::Join { buyer: 7 });
    crowd.sim.finish();
}

#[test]
fn a_copy_that_is_filled_again_runs_every_watch() {
    let mut crowd = queue_with_a_watch_of_each_place();
    let Crowd { sim, object, gateway, .. } = &mut crowd;
    sim.isolate(&[*gateway]);
    sim.call(sim.node("nyc1"), object, Call::Admit { count: 100 }).unwrap();
    sim.run_for(secs(5));
    sim.call(sim.node("nyc1"), object, Call::Join { buyer: 5000 }).unwrap();
    sim.heal();
    sim.run_for(secs(5));
    crowd.runs_after(Call::Join { buyer: 5001 });
    assert_eq!(crowd.runs_after(Call::Join { buyer: 5002 }), 0);
    crowd.sim.finish();
}

/// The item is added again before the story ends, so only the history shows the miss.
#[cfg(debug_assertions)]
#[test]
fn the_history_shows_a_watch_that_missed_a_removal() {
    let story = || {
        let add = |item| Call::Add { item, qty: 1 };
        let mut crowd = Crowd::of(Class::Cart, [add(1)], [Call::Items]);
        for call in [add(2), Call::Remove { item: 2 }, add(2)] {
            crowd.sim.call(crowd.sim.node("nyc1"), &crowd.object, call).unwrap();
            crowd.sim.run_for(PROMPTLY);
        }
        crowd.sim.finish();
    };
    story();
    crate::bugs::assert_caught(Bug::UnwatchedRemoval, "broken", story);
}
