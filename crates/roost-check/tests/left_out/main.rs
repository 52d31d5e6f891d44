//! Checks exhaustively, within small bounds, that `roost recover --without` is no less safe than
//! `roost declare-lost`, even if the nodes that it leaves out were only cut off and still run.
//!
//! With all its rules that holds. Without any one of them it does not.

mod shard;

use stateright::{Checker, HasDiscoveries, Model, Property};

use crate::shard::{Shard, Step};

const SOUND: &str =
    "no leader lacks a write that is owed, and no member counts with another history";
const RECOVERS: &str = "the shard recovers while a node that was left out is still confirmed";
const REJOINS: &str = "a node that was left out counts again";
const SETS_ASIDE: &str = "a node that was left out finds that the shard lacks its writes";

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Command {
    DeclareLost,
    Recover,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Rule {
    /// The shard's terms leap to a new generation.
    NewGeneration,
    /// Each node keeps the generation outside its data.
    KeepGeneration,
    /// A member that hears of a new generation is no longer confirmed.
    Unconfirm,
    /// It also forgets the clean stops that it has attested.
    ForgetStops,
    /// Only the incarnations that the command saw may recover without the others.
    SameIncarnations,
    /// A member sets its data aside if the leader lacks an entry that it has applied.
    SetAside,
}

#[derive(Clone, Copy, Debug)]
struct Protocol {
    command: Command,
    /// How many nodes the command names.
    left_out: u8,
    /// How many of the restores may be of a whole folder, and not only of its data.
    old_folders: u8,
    broken: Option<Rule>,
}

impl Protocol {
    /// With as many old folders as the command can stand beside two nodes that run on.
    fn of(command: Command, left_out: u8) -> Self {
        let old_folders = u8::from(command == Command::Recover);
        Self { command, left_out, old_folders, broken: None }
    }

    fn keeps(self, rule: Rule) -> bool {
        self.broken != Some(rule)
    }

    fn shortest_failure(self) -> Option<Vec<Step>> {
        let checker = self.checker().finish_when(HasDiscoveries::AnyOf([SOUND].into()));
        checker.spawn_bfs().join().discovery(SOUND).map(|path| path.into_actions())
    }
}

impl Model for Protocol {
    type State = Shard;
    type Action = Step;

    fn init_states(&self) -> Vec<Shard> {
        vec![Shard::after_clean_stop()]
    }

    fn actions(&self, shard: &Shard, steps: &mut Vec<Step>) {
        shard.steps(steps);
    }

    fn next_state(&self, shard: &Shard, step: Step) -> Option<Shard> {
        let mut next = *shard;
        next.take(step, *self)?;
        Some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        let mut properties = vec![
            Property::always(SOUND, |_, shard: &Shard| !shard.is_broken),
            Property::sometimes(RECOVERS, |_, shard: &Shard| shard.serves_beside_stale_member()),
        ];
        if self.command == Command::Recover {
            properties.extend([
                Property::sometimes(REJOINS, |_, shard: &Shard| shard.has_taken_back_member()),
                Property::sometimes(SETS_ASIDE, |_, shard: &Shard| shard.has_set_data_aside),
            ]);
        }
        properties
    }
}

fn assert_safe(command: Command) {
    let cores = std::thread::available_parallelism().map_or(1, usize::from);
    for protocol in [1, 2].map(|left_out| Protocol::of(command, left_out)) {
        let checker = protocol.checker().threads(cores).spawn_dfs().join();
        println!("{protocol:?}: {} states", checker.unique_state_count());
        checker.assert_properties();
    }
}

#[test]
fn declaring_nodes_lost_loses_nothing_while_they_and_the_old_disks_are_two_at_most() {
    assert_safe(Command::DeclareLost);
}

#[test]
fn leaving_nodes_out_risks_the_same_in_one_recovery_and_nothing_afterwards() {
    assert_safe(Command::Recover);
}

#[test]
fn beside_two_nodes_that_run_on_one_old_folder_undoes_a_fence_and_two_undo_a_waiver() {
    for (command, old_folders) in [(Command::DeclareLost, 1), (Command::Recover, 2)] {
        let failure = Protocol { old_folders, ..Protocol::of(command, 2) }.shortest_failure();
        println!("{command:?}: {:?}", failure.expect("they are the shard as it once was"));
    }
}

#[test]
fn every_rule_is_needed() {
    for rule in [
        Rule::NewGeneration,
        Rule::KeepGeneration,
        Rule::Unconfirm,
        Rule::ForgetStops,
        Rule::SameIncarnations,
        Rule::SetAside,
    ] {
        let protocol = Protocol { broken: Some(rule), ..Protocol::of(Command::Recover, 2) };
        let path = protocol.shortest_failure().unwrap_or_else(|| panic!("{rule:?} is not needed"));
        println!("without {rule:?}: {path:?}");
    }
}
