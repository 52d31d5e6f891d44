//! The marks of a list's entries through a restore, and beside nodes of the last release.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use roost_sdk::runtime::{Call, Classes, Direction, Invocation, KeyRange, Rows};
use roost_sdk::{App, Caller, List, ListPage, State, Timestamp, class};

#[derive(State)]
struct Wall {
    likes: List<bool>,
}

#[class]
impl Wall {
    pub fn like(&mut self) -> ListPage<bool> {
        self.likes.push(&true);
        self.likes.page(Some(0))
    }
}

#[derive(Clone, Default)]
struct StoredWall {
    rows: BTreeMap<Bytes, Bytes>,
    restored_from: Option<u64>,
    recoveries: u64,
}

impl Rows for StoredWall {
    fn get(&self, key: &[u8]) -> Option<Bytes> {
        self.rows.get(key).cloned()
    }

    fn scan(&self, range: KeyRange<'_>, direction: Direction, limit: usize) -> Vec<(Bytes, Bytes)> {
        Rows::scan(&self.rows, range, direction, limit)
    }

    fn recoveries(&self) -> u64 {
        self.recoveries
    }

    fn restored_from(&self) -> Option<u64> {
        self.restored_from
    }
}

impl StoredWall {
    /// Returns the marks of all entries.
    fn like_at(&mut self, version: u64) -> Vec<u32> {
        let (call, caller) = (&Call { method: "like".into(), args: "{}".into() }, &Caller::Itself);
        let (time, rows) = (Timestamp(1), Arc::new(self.clone()));
        let turn = Invocation {
            class: "wall",
            id: "w",
            call,
            caller,
            claims: None,
            time,
            version,
            schema: None,
            rows,
        };
        let done = App::new().with_class::<Wall>().invoke(turn).unwrap();
        self.rows.extend(done.changes.rows.into_iter().map(|(key, json)| (key, json.unwrap())));
        let page: ListPage<bool> = serde_json::from_slice(&done.result).unwrap();
        page.entries.iter().map(|entry| entry.mark).collect()
    }
}

#[test]
fn a_restore_keeps_the_marks_of_its_entries_and_gives_equal_later_ones_others() {
    let mut wall = StoredWall::default();
    wall.like_at(0);
    let mut restored = StoredWall { restored_from: Some(7), ..wall.clone() };
    let (lost, new) = (wall.like_at(1), restored.like_at(100));
    assert!(lost[0] == new[0] && lost[1] != new[1]);
    assert_eq!(restored.like_at(101)[..2], new);
}

#[test]
fn an_entry_of_0_3_keeps_the_mark_that_it_had_there() {
    let released = xxhash_rust::xxh3::xxh3_64(b"true") as u32;
    let mut wall = StoredWall::default();
    wall.like_at(0);
    wall.rows.retain(|key, _| !key.starts_with(roost_sdk::guest::BRANCHES_FIELD.as_bytes()));
    assert_eq!(wall.like_at(1)[0], released);
}

// Such a recovery leaves the rows and the version from before the lost write.
#[test]
fn an_entry_has_another_mark_than_an_equal_one_that_a_recovery_lost() {
    let mut wall = StoredWall::default();
    for position in 0..3 {
        let lost = wall.clone().like_at(position as u64);
        wall.recoveries += 1;
        let new = wall.like_at(position as u64);
        assert!(lost[..position] == new[..position] && lost[position] != new[position]);
    }
}
