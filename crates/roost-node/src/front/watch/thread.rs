//! The threads that run watched methods. They commit nothing, so no number of watches delays a write.
//!
//! The first takes the mail. While it has more turns than it can run, helpers share those.

use std::io;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use parking_lot::{Condvar, Mutex, MutexGuard};
use roost_core::request::Problem;
use roost_core::time::Instant;
use roost_core::turn::{FinishedTurn, Turn};
use roost_core::watch::{WatchInput, WatchOutput};

use super::{PULSE_EVERY, Watches};
use crate::clock;
use crate::exec::Exec;
use crate::exec::turns::{Ran, Seat};

/// How long methods run before their answers go out, and newer versions come in.
const TURNS_PER_ROUND: Duration = Duration::from_millis(1);

type Core<'a> = MutexGuard<'a, roost_core::watch::Watches>;

/// There is at most one thread for each client thread, and each starts when it is first needed.
#[derive(Default)]
pub struct Helpers {
    started: Mutex<usize>,
    called: Condvar,
}

pub fn start(node: &Exec, watches: Arc<Watches>) -> io::Result<()> {
    let own = node.clone();
    node.turns.start_thread("watches", move |seat| _ = run(&own, &watches, seat))
}

/// Like the others here, it gives `None` once another thread has taken its place.
fn run(node: &Exec, watches: &Arc<Watches>, seat: Seat) -> Option<()> {
    let (mut inputs, mut outputs) = (Vec::new(), Vec::new());
    loop {
        let mut core = watches.core.lock();
        let round = watches.pulse.last_driver_round();
        watches.mailbox.take(&mut inputs);
        // What this build lacks of the others decides which members an answer has.
        let gaps = node.gaps();
        if !Arc::ptr_eq(&std::mem::replace(&mut *watches.gaps.lock(), Arc::clone(&gaps)), &gaps) {
            inputs.push(WatchInput::Deployed);
        }
        let began = clock::instant();
        inputs.drain(..).for_each(|input| core.handle(began, &*node.releases, input));

        let (now, is_busy) = run_round(node, watches, seat, &mut core)?;
        let needs_help = core.has_turns();
        pass_on_outputs(watches, core, now, &mut outputs);
        watches.pulse.pass_on(round);
        if needs_help {
            call_helper(node, watches);
        } else if !is_busy {
            watches.mailbox.wait(PULSE_EVERY);
        }
    }
}

fn call_helper(node: &Exec, watches: &Arc<Watches>) {
    let mut started = watches.helpers.started.lock();
    if !watches.helpers.called.notify_one() && *started + 1 < watches.threads.count() {
        let (own, watches) = (node.clone(), Arc::clone(watches));
        // If no thread can be had, the others do its work.
        _ = node.turns.start_thread("watches", move |seat| _ = help(&own, &watches, seat));
        *started += 1;
    }
}

fn help(node: &Exec, watches: &Watches, seat: Seat) -> Option<()> {
    let mut outputs = Vec::new();
    loop {
        let mut core = watches.core.lock();
        let (now, is_busy) = run_round(node, watches, seat, &mut core)?;
        pass_on_outputs(watches, core, now, &mut outputs);
        if !is_busy {
            watches.helpers.called.wait(&mut watches.helpers.started.lock());
        }
    }
}

/// Gives the time afterwards, and whether it ran out.
fn run_round(
    node: &Exec,
    watches: &Watches,
    seat: Seat,
    core: &mut Core<'_>,
) -> Option<(Instant, bool)> {
    let mut now = clock::now();
    let ends = now.instant + TURNS_PER_ROUND;
    while now.instant < ends {
        let batch = core.next_batch(now);
        if batch.is_empty() {
            break;
        }
        let finished = MutexGuard::unlocked(core, || {
            let finished = run_batch(node, watches, seat, batch);
            now = clock::now();
            finished
        });
        finished?.into_iter().for_each(|turn| core.finish_turn(now.instant, turn));
    }
    Some((now.instant, now.instant >= ends))
}

fn run_batch(
    node: &Exec,
    watches: &Watches,
    seat: Seat,
    batch: Vec<Turn>,
) -> Option<Vec<FinishedTurn>> {
    let (mut finished, mut batch) = (Vec::with_capacity(batch.len()), batch.into_iter());
    while let Some(turn) = batch.next() {
        match node.turns.run(node, seat, turn, clock::instant()) {
            Ran::Here(turn) => finished.push(turn),
            Ran::Aside => {}
            Ran::Replaced => {
                let all = finished.into_iter().chain(batch.map(|it| it.skip(Problem::Unavailable)));
                all.for_each(|turn| watches.mailbox.push(WatchInput::Finished(turn.into())));
                return None;
            }
        }
    }
    Some(finished)
}

/// In the core's order, while another thread has the core.
fn pass_on_outputs(
    watches: &Watches,
    mut core: Core<'_>,
    now: Instant,
    outputs: &mut Vec<WatchOutput>,
) {
    core.flush(now, outputs);
    watches.runs.store(core.runs(), Relaxed);
    let _in_order = watches.acting.lock();
    drop(core);
    outputs.drain(..).for_each(|output| watches.act_on(output));
}
