//! The thread that runs watched methods. It commits nothing, so no number of watches delays a write.

use std::io;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use parking_lot::MutexGuard;
use roost_core::watch::WatchInput;

use super::{PULSE_EVERY, Watches};
use crate::clock;
use crate::exec::Exec;
use crate::exec::turns::{Ran, Seat};

/// How long methods run before their answers go out, and newer versions come in.
const TURNS_PER_ROUND: Duration = Duration::from_millis(1);

pub fn start(node: &Exec, watches: Arc<Watches>) -> io::Result<()> {
    let own = node.clone();
    node.turns.start_thread("watches", move |seat| run(&own, &watches, seat))
}

/// Returns once another thread has taken its place.
fn run(node: &Exec, watches: &Watches, seat: Seat) {
    let turns = &node.turns;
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

        let mut now = clock::now();
        let ends = now.instant + TURNS_PER_ROUND;
        while now.instant < ends
            && let Some(turn) = core.next_turn(now)
        {
            let ran = MutexGuard::unlocked(&mut core, || turns.run(node, seat, turn, now.instant));
            now = clock::now();
            match ran {
                Ran::Here(turn) => core.finish_turn(now.instant, turn),
                Ran::Aside => {}
                Ran::Replaced => return,
            }
        }

        core.flush(now.instant, &mut outputs);
        outputs.drain(..).for_each(|output| watches.act_on(output));
        watches.pulse.pass_on(round);
        watches.runs.store(core.runs(), Relaxed);
        drop(core);
        if now.instant < ends {
            watches.mailbox.wait(PULSE_EVERY);
        }
    }
}
