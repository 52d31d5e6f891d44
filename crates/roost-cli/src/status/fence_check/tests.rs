use roost_core::cluster::{MapChange, Topology};
use roost_core::ids::{SiteId, Term};
use serde_json::json;

use super::*;
use crate::status::survey::landmarks_of;

const FOUNDERS: [u32; 5] = [0, 1, 2, 3, 4];

fn world() -> ClusterMap {
    let topology = Topology::parse(include_str!("../../../../../topologies/world-10.json"));
    ClusterMap::found(&topology.unwrap(), 1)
}

fn ids(nodes: &[u32]) -> Vec<NodeId> {
    nodes.iter().copied().map(NodeId).collect()
}

/// A member that has restarted, with a whole disk.
fn restarted(sides: &[[u32; 5]], commit: u64) -> ShardStatus {
    let status = json!({
        "shard": 0, "role": "waiting", "term": 1, "serving": false, "confirmed": false,
        "holding": "whole", "commit": commit, "last": commit, "waits_for": [], "members": [],
        "voters": sides, "electorate": sides,
    });
    serde_json::from_value(status).unwrap()
}

/// What the nodes say of one shard. Those that are not silent all answer.
struct Case {
    map: ClusterMap,
    shard: ShardId,
    answers: BTreeMap<u32, Vec<ShardStatus>>,
}

impl Case {
    fn new(sides: &[[u32; 5]], silent: &[u32]) -> Self {
        let is_voter = |node| sides.iter().any(|side| side.contains(&node));
        let answer = |node| (node, Vec::from_iter(is_voter(node).then(|| restarted(sides, 9))));
        let answers = (0..10).filter(|node| !silent.contains(node)).map(answer).collect();
        Self { map: world(), shard: ShardId(0), answers }
    }

    fn status(&mut self, node: u32) -> &mut ShardStatus {
        &mut self.answers.get_mut(&node).unwrap()[0]
    }

    fn objection(&self, nodes: &[u32]) -> Option<Objection> {
        let answers = self.answers.iter().map(|(&node, statuses)| (NodeId(node), &statuses[..]));
        let landmarks = landmarks_of(self.answers.values().flatten());
        FenceCheck::new(&self.map, answers, landmarks).objection_of(self.shard, &ids(nodes))
    }
}

fn too_many(nodes: &[u32]) -> Option<Objection> {
    Some(Objection::TooManyLost(ids(nodes)))
}

#[test]
fn two_members_may_be_fenced_and_a_third_may_not() {
    let mut case = Case::new(&[FOUNDERS], &[3, 4]);
    assert_eq!(case.objection(&[3, 4]), None);
    assert_eq!(case.objection(&[2, 3, 4]), too_many(&[2, 3, 4]));
    case.map.fence(NodeId(0));
    assert_eq!(case.objection(&[3, 4]), too_many(&[0, 3, 4]));
}

#[test]
fn an_emptied_disk_counts_as_lost_whatever_it_holds_now() {
    let spoilers: [fn(&mut Case); 3] = [
        |case| case.status(2).holding = Holding::Blank,
        |case| case.status(2).was_emptied = true,
        |case| case.answers.get_mut(&2).unwrap().clear(),
    ];
    for spoil in spoilers {
        let mut case = Case::new(&[FOUNDERS], &[3, 4]);
        spoil(&mut case);
        assert_eq!(case.objection(&[3, 4]), too_many(&[2, 3, 4]));
    }
}

#[test]
fn neither_side_of_a_partition_may_fence_without_three_members() {
    assert_eq!(Case::new(&[FOUNDERS], &[3, 4]).objection(&[3, 4]), None);
    let lacks = Objection::SilentVoters(ids(&[2]));
    assert_eq!(Case::new(&[FOUNDERS], &[0, 1, 2]).objection(&[0, 1]), Some(lacks));
}

#[test]
fn a_shard_with_no_member_that_answers_forbids_any_fence() {
    assert_eq!(Case::new(&[FOUNDERS], &FOUNDERS).objection(&[9]), Some(Objection::Unheard));
}

#[test]
fn a_replaced_member_does_not_speak_for_the_shard() {
    let mut case = Case::new(&[[0, 1, 2, 3, 5]], &[0, 1]);
    case.answers.insert(4, vec![restarted(&[FOUNDERS], 3)]);
    assert_eq!(case.objection(&[0, 1, 5]), too_many(&[0, 1, 5]));
    assert_eq!(case.objection(&[0, 1, 4]), None);
}

#[test]
fn a_change_of_voters_counts_though_only_one_log_has_it() {
    let mut case = Case::new(&[FOUNDERS], &[0, 1, 5]);
    (case.status(2).last, case.status(2).commit) = (LogIndex(10), LogIndex(8));
    case.status(2).voters.insert(0, ids(&[0, 1, 2, 3, 5]));
    assert_eq!(case.objection(&[0, 1, 5]), too_many(&[0, 1, 5]));
}

#[test]
fn two_lost_sites_are_two_losses_although_a_sibling_replaced_one() {
    let after = [0, 2, 3, 4, 5];
    assert_eq!(Case::new(&[after], &[0, 1, 5]).objection(&[0, 1, 5]), None);
    assert_eq!(Case::new(&[after, FOUNDERS], &[0, 1, 5]).objection(&[0, 1, 5]), None);
}

#[test]
fn three_losses_on_either_side_of_a_change_of_voters_are_three() {
    for lost in [[0, 1, 2], [0, 2, 5]] {
        let case = Case::new(&[[0, 2, 3, 4, 5], FOUNDERS], &lost);
        assert_eq!(case.objection(&lost), too_many(&lost));
    }
}

#[test]
fn the_last_whole_copies_may_not_be_fenced() {
    let mut case = Case::new(&[FOUNDERS], &[3, 4]);
    (0..3).for_each(|node| case.status(node).holding = Holding::Partial);
    assert_eq!(case.objection(&[3, 4]), Some(Objection::NoRowsLeft));
}

#[test]
fn restarted_members_are_not_believed_while_a_later_quorum_could_be_silent() {
    let mut case = Case::new(&[FOUNDERS], &[3, 4, 5, 6, 7]);
    assert_eq!(case.objection(&[3, 4]), Some(Objection::MayHaveMoved(ids(&[5, 6, 7]))));
    (0..3).for_each(|node| case.status(node).confirmed = true);
    assert_eq!(case.objection(&[3, 4]), None);
    assert_eq!(Case::new(&[FOUNDERS], &[3, 4, 5, 6]).objection(&[3, 4]), None);
}

#[test]
fn the_only_logs_that_reach_a_landmark_may_not_be_fenced_whoever_knows_of_it() {
    let tellers: [fn(&mut Case); 4] = [
        |case| case.map.raise_landmarks(&[(ShardId(0), (Term(1), LogIndex(12)))].into()),
        |case| case.status(1).landmark = (Term(1), LogIndex(12)),
        |case| case.status(1).landmark = (Term(2), LogIndex(5)),
        |case| {
            *case.status(3) = restarted(&[FOUNDERS], 12);
            case.status(3).commit_term = Term(1);
        },
    ];
    for tell in tellers {
        let mut case = Case::new(&[FOUNDERS], &[4]);
        (0..3).for_each(|node| case.status(node).last_term = Some(Term(1)));
        tell(&mut case);
        assert_eq!(case.objection(&[3, 4]), Some(Objection::OnlyOldLogsLeft));
        (case.status(2).last_term, case.status(2).last) = (Some(Term(2)), LogIndex(12));
        assert_eq!(case.objection(&[3, 4]), None);
        case.status(2).holding = Holding::Partial;
        assert_eq!(case.objection(&[3, 4]), Some(Objection::OnlyOldLogsLeft));
    }
}

#[test]
fn three_confirmed_members_may_trail_a_commit_that_was_reported_later() {
    let mut case = Case::new(&[FOUNDERS], &[4]);
    *case.status(3) = restarted(&[FOUNDERS], 12);
    (0..3).for_each(|node| case.status(node).confirmed = true);
    assert_eq!(case.objection(&[3, 4]), None);
}

/// The shard of node 10, which has been added.
fn unfounded() -> Case {
    let mut map = world();
    map.apply(&MapChange::AddNode { site: SiteId(0), absent: Vec::new() }).unwrap();
    let shard = map.shard_ids().last().unwrap();
    let mut case = Case { map, shard, ..Case::new(&[[10, 1, 2, 3, 4]], &[]) };
    for status in case.answers.values_mut().flatten() {
        (status.shard, status.commit, status.last) = (shard, LogIndex(0), LogIndex(0));
    }
    case
}

#[test]
fn the_shards_of_a_node_that_has_yet_to_start_count_too() {
    let case = unfounded();
    assert_eq!(case.objection(&[1, 2]), None);
    assert_eq!(case.objection(&[1, 2, 3]), too_many(&[1, 2, 3]));
}

#[test]
fn emptied_founders_are_no_loss_while_an_intact_one_shows_that_nothing_was_logged() {
    let mut case = unfounded();
    (1..3).for_each(|node| case.status(node).holding = Holding::Blank);
    assert_eq!(case.objection(&[3]), None);
    assert_eq!(case.objection(&[3, 4]), Some(Objection::NoRowsLeft));
    assert_eq!(case.objection(&[10]), too_many(&[10, 1, 2]));
    case.status(4).last = LogIndex(1);
    assert_eq!(case.objection(&[3]), too_many(&[1, 2, 3]));
}

#[test]
#[should_panic(expected = "KNOWN BUG")]
fn known_bug_a_lost_metros_shard_does_not_hold_up_the_fence_of_a_dead_node_elsewhere() {
    let is_unconcerned = |silent: &[u32]| {
        let Case { map, shard, answers } = Case::new(&[FOUNDERS], silent);
        let landmarks = landmarks_of(answers.values().flatten());
        let answers = answers.iter().map(|(&node, statuses)| (NodeId(node), &statuses[..]));
        FenceCheck::new(&map, answers, landmarks).stopped_without(&ids(&[9])).contains(&shard)
    };
    assert!(is_unconcerned(&FOUNDERS));
    assert!(is_unconcerned(&[0, 1, 2, 3, 4, 9]), "KNOWN BUG: it may have been a member");
}
