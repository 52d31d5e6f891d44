//! Idempotency keys from before there were generations are honoured, and expire.
//!
//! That takes a quarter of an hour, so the test drives five cores by hand, on real disks.

use std::path::Path;
use std::sync::{Arc, mpsc};
use std::time::Duration;

use roost_core::cluster::{ClusterMap, Topology};
use roost_core::ids::{Incarnation, NodeId, ObjectKey};
use roost_core::io::{ClientId, Input, Output};
use roost_core::request::{IdempotencyKey, Operation, Request, Response};
use roost_core::storage::{DiskEvent, DiskTask};
use roost_core::time::{Instant, Now, Timestamp};
use roost_core::{Node, Start};
use roost_disk::Disks;
use roost_sdk::runtime::{Call, Caller};

use crate::harness::{adopt_old_data, copy_folder};

/// The data folders of a cluster on `one-room.json`. Its log `sales` took 40 appends under each
/// build in turn, with the keys `059df00-0` and up in disk format 1 and `e6eafbd-0` and up in 2.
const DISKS: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/keys-before-generations");
const WRITTEN_AT: Timestamp = Timestamp(1_799_172_497_000);

struct Cores {
    members: Vec<(Node, Disks, mpsc::Receiver<DiskEvent>)>,
    elapsed: Duration,
    inputs: Vec<(NodeId, Input)>,
    response: Option<Response>,
}

impl Cores {
    fn open(folder: &Path) -> Self {
        let topology = Topology::parse(include_str!("../../../../topologies/one-room.json"));
        let map = Arc::new(ClusterMap::found(&topology.unwrap(), 1));
        let open = |me: NodeId| {
            let (sender, events) = mpsc::channel();
            let path = folder.join(&map.node(me).name);
            let (claim, on_event) = (adopt_old_data(&path, me), move |it| drop(sender.send(it)));
            let (disks, disk) = roost_disk::open(&path, &claim, on_event, Ok).unwrap();
            let (incarnation, classes) = (Incarnation(me.0.into()), Arc::new(larkspur::app()));
            let now = Now { instant: Instant::default(), wall: WRITTEN_AT };
            let start = Start {
                cluster: Default::default(),
                me,
                incarnation,
                map: map.clone(),
                classes,
                disk,
                now,
            };
            let mut node = Node::start(start).unwrap();
            node.trust_own_clock();
            (node, disks, events)
        };
        let members = map.node_ids().map(open).collect();
        Self { members, elapsed: Duration::ZERO, inputs: Vec::new(), response: None }
    }

    /// Lets time pass until a node has work, and gives each a round. Writes take no time.
    fn step(&mut self) {
        let due = self.members.iter().map(|(node, ..)| node.wake_at()).min().unwrap();
        let due = if self.inputs.is_empty() { due - Instant::default() } else { Duration::ZERO };
        self.elapsed = due.max(self.elapsed + Duration::from_micros(100));
        let now =
            Now { instant: Instant::default() + self.elapsed, wall: WRITTEN_AT + self.elapsed };
        for (to, input) in self.inputs.drain(..) {
            self.members[to.0 as usize].0.handle(now, input);
        }
        for (node, disks, events) in &mut self.members {
            let (me, classes, mut outputs) =
                (node.context().me, node.context().classes.clone(), Vec::new());
            while let Some(turn) = node.next_turn(now) {
                node.finish_turn(now, turn.run(&*classes));
            }
            node.flush(now, &mut outputs);
            for output in outputs {
                match output {
                    Output::Send(to, message) => self.inputs.push((to, Input::Peer(me, message))),
                    Output::Respond(_, response) => self.response = Some(response),
                    Output::Disk(task @ (DiskTask::Append(_) | DiskTask::Checkpoint(_))) => {
                        disks.submit(task);
                        let is_end = |it: &DiskEvent| {
                            matches!(it, DiskEvent::Synced | DiskEvent::Checkpointed(_))
                        };
                        self.inputs.push((me, Input::Disk(events.iter().find(is_end).unwrap())));
                    }
                    _ => {}
                }
            }
        }
    }

    fn run_until(&mut self, minute: u64) {
        while self.elapsed < Duration::from_mins(minute) {
            self.step();
        }
    }

    /// The position that the log gives the append.
    fn append(&mut self, key: &str) -> u64 {
        let request = Request {
            claims: None,
            object: ObjectKey::new("default", "log", "sales").unwrap(),
            operation: Operation::Write(Call {
                method: "append".into(),
                args: r#"{"value":1}"#.into(),
            }),
            caller: Caller::Server(String::new()),
            key: Some(IdempotencyKey { text: key.to_owned(), sequence: 0 }),
            birth_site: None,
            trace: None,
            sent: None,
            client_stamp: None,
            rank: roost_core::request::Rank::New,
            route: None,
        };
        self.inputs.push((NodeId(0), Input::Request(ClientId(0), request)));
        loop {
            self.step();
            if let Some(response) = self.response.take() {
                return serde_json::from_slice(&response.answer.unwrap().result.unwrap()).unwrap();
            }
        }
    }
}

#[test]
fn keys_of_disk_formats_1_and_2_are_honoured_for_their_lifetime_and_then_expire() {
    let scratch = tempfile::tempdir().unwrap();
    let folder = scratch.path().join("disks");
    copy_folder(Path::new(DISKS), &folder);
    let mut cores = Cores::open(&folder);
    let keys = ["059df00-0", "059df00-39", "e6eafbd-0", "e6eafbd-39", "new"];
    cores.run_until(14);
    assert_eq!(keys.map(|key| cores.append(key)), [0, 39, 40, 79, 80]);
    cores.run_until(25);
    assert_eq!(keys.map(|key| cores.append(key)), [81, 82, 83, 84, 80]);
}
