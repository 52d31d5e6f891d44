//! How long requests took, and on which part of their way the slowest lost their time.

use std::collections::BTreeMap;
use std::time::Duration;

use roost_check::Mode;
use roost_core::cluster::MEMBERS;
use roost_core::ids::SiteId;
use roost_core::request::Response;
use roost_sim::{Ask, Sim};

use crate::buyers::is_near;
use crate::spells::{Condition, Spells};

/// A request, and what the network was like when it was sent.
pub struct Question {
    sent: Duration,
    is_write: bool,
    needs_owner: bool,
    is_near: bool,
    to_owner: Leg,
    commit: Leg,
}

#[derive(Clone, Copy)]
struct Leg {
    best: Duration,
    /// Of its worst link.
    condition: Condition,
}

struct Wait {
    total: Duration,
    beyond_path: Duration,
    /// The leg that lost most.
    cause: (&'static str, Condition),
}

#[derive(Default)]
pub struct Waits {
    pub writes: u64,
    near_writes: Vec<Wait>,
    far: Vec<Wait>,
}

impl Question {
    pub fn new(sim: &Sim, spells: &Spells, client: SiteId, owner: SiteId, ask: &Ask) -> Self {
        let leg = |site| Leg {
            best: spells.best_rtt(sim.map(), site, owner),
            condition: spells.condition(sim, site, owner),
        };
        let mut followers: [_; MEMBERS - 1] =
            std::array::from_fn(|rank| leg(sim.map().site(owner).nearest[rank]));
        let condition = followers.iter().map(|it| it.condition).fold(Condition::Well, Ord::max);
        followers.sort_by_key(|it| it.best);
        let is_write = !ask.call.is_read_only();
        Self {
            sent: sim.now(),
            is_write,
            needs_owner: ask.mode == Mode::Linearizable,
            is_near: is_near(sim.map(), client, owner),
            to_owner: leg(client),
            commit: Leg { best: followers[1].best * u32::from(is_write), condition },
        }
    }
}

impl Waits {
    pub fn add(&mut self, now: Duration, question: Question, response: &Response) {
        let Question { sent, to_owner, commit, .. } = question;
        assert!(response.answer.is_ok(), "{:?}", response.answer);
        let total = now - sent;
        let beyond_path = total.saturating_sub(to_owner.best + commit.best);
        let cause = match response.timing.commit.saturating_sub(commit.best) > beyond_path / 2 {
            true => ("in the commit", commit.condition),
            false => ("on the way", to_owner.condition),
        };
        let wait = Wait { total, beyond_path, cause };
        self.writes += u64::from(question.is_write);
        if question.is_near && question.is_write {
            self.near_writes.push(wait);
        } else if !question.is_near && question.needs_owner {
            self.far.push(wait);
        }
    }

    pub fn print(mut self) {
        println!("{:<28} {:>8} {:>8} {:>8} {:>8}", "ms", "p50", "p99", "p99.9", "max");
        print_quantiles("near writes", &mut self.near_writes, |it| it.total);
        print_quantiles("near writes beyond path", &mut self.near_writes, |it| it.beyond_path);
        print_quantiles("far requests beyond path", &mut self.far, |it| it.beyond_path);
        print_causes("1% of near writes", slowest(&self.near_writes, 100));
        print_causes("0.1% of near writes", slowest(&self.near_writes, 1000));
        print_causes("1% of far requests", slowest(&self.far, 100));
    }
}

/// Leaves them sorted.
fn print_quantiles(name: &str, waits: &mut [Wait], time: fn(&Wait) -> Duration) {
    waits.sort_by_key(time);
    let [p50, p99, p999, max] = [2, 100, 1000, usize::MAX]
        .map(|nth| slowest(waits, nth).first().map_or(0.0, |it| millis(time(it))));
    println!("{name:<28} {p50:>8.2} {p99:>8.2} {p999:>8.2} {max:>8.2}");
}

fn print_causes(name: &str, waits: &[Wait]) {
    println!(
        "\n{:<44} {:>6} {:>8} {:>8}",
        format!("furthest beyond path, {name}"),
        "share",
        "median",
        "max"
    );
    let mut causes = BTreeMap::<_, Vec<_>>::new();
    waits.iter().for_each(|it| causes.entry(it.cause).or_default().push(millis(it.beyond_path)));
    for ((leg, condition), times) in causes {
        let share = 100.0 * times.len() as f64 / waits.len() as f64;
        let (median, max) = (times[times.len() / 2], times[times.len() - 1]);
        println!(
            "  {:<42} {share:>5.1}% {median:>8.2} {max:>8.2}",
            format!("{leg}, link {condition:?}")
        );
    }
}

/// The last `nth` part of the waits.
fn slowest(waits: &[Wait], nth: usize) -> &[Wait] {
    &waits[waits.len() - waits.len().div_ceil(nth)..]
}

fn millis(span: Duration) -> f64 {
    span.as_secs_f64() * 1e3
}
