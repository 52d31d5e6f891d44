//! A table behaves as an ordered map.

use std::collections::BTreeMap;

use proptest::prelude::*;
use proptest::test_runner::RngSeed;
use roost_sdk::testing::World;
use roost_sdk::{App, Class, State, Table, class};

type Key = (String, i16);
type Edit = (Key, Option<u8>);
type Entries = Vec<(Key, u8)>;

/// One name begins the other, so a row that leaked between fields would show.
#[derive(State)]
struct Shelf {
    book: Table<Key, u8>,
    books: Table<Key, u8>,
}

#[class]
impl Shelf {
    /// Makes the edits, then walks the range, taking from the back wherever `ends` says so.
    pub fn edit(
        &mut self,
        edits: Vec<Edit>,
        range: Option<(Key, Key)>,
        ends: Vec<bool>,
    ) -> Entries {
        for (key, value) in edits {
            self.books.insert(&key, &0);
            match value {
                Some(value) => self.book.insert(&key, &value),
                None => self.book.remove(&key),
            }
        }
        match range {
            Some((from, to)) => walk(self.book.range(from..to), &ends),
            None => walk(self.book.iter(), &ends),
        }
    }
}

fn walk(mut entries: impl DoubleEndedIterator<Item = (Key, u8)>, ends: &[bool]) -> Entries {
    let take = |&back: &bool| if back { entries.next_back() } else { entries.next() };
    ends.iter().cycle().map_while(take).collect()
}

fn key() -> impl Strategy<Value = Key> {
    ("[\\x00a\u{10FFFF}]{0,2}", -2i16..2)
}

proptest! {
    #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(1), ..Default::default() })]

    #[test]
    fn table_behaves_as_an_ordered_map_within_and_across_turns(
        turns in prop::collection::vec((
            prop::collection::vec((key(), any::<Option<u8>>()), 0..40),
            prop::option::of((key(), key())),
            prop::collection::vec(any::<bool>(), 1..4),
        ), 1..8)
    ) {
        let world = World::new(App::new().with_class::<Shelf>());
        let mut model = BTreeMap::new();
        for (edits, range, ends) in turns {
            model.extend(edits.clone());
            let within = |key: &Key| range.as_ref().is_none_or(|(from, to)| from <= key && key < to);
            let entries = model.iter().filter(|(key, _)| within(key));
            let expected = walk(entries.filter_map(|(key, value)| Some((key.clone(), (*value)?))), &ends);
            prop_assert_eq!(world.call("a", Shelf::CALL.edit(edits, range, ends)), Ok(expected));
        }
    }
}
