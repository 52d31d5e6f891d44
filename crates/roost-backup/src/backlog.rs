//! Finds the charter that each entry was made under, however long it has waited to be shipped.
//!
//! A leader notes its charter's number in the log every few seconds, and as soon as that changes. An entry
//! takes the number of a note that follows it, since an earlier charter might not describe its data.

use std::time::Duration;

use crate::moment::Moment;

/// A node may act on a change before its note of that is in the log.
const NOTE_DELAY: Duration = Duration::from_secs(1);
/// A shard that made no entry for this long was stopped.
const STOP: Duration = Duration::from_secs(6);

/// Each entry comes with any number that it notes. `present` is the node's number after the last of them.
pub(crate) fn charters_of(entries: &[(Moment, Option<u64>)], present: u64) -> Vec<u64> {
    let (mut charters, mut charter) = (vec![present; entries.len()], present);
    let mut later = entries.iter().rev().peekable();
    for (position, &(time, _)) in entries.iter().enumerate().rev() {
        let earlier = &entries[..position];
        // The times of a stop are in the file of the entry that ends it, and have only what came before.
        if let Some(&(last, _)) = earlier.last().filter(|&&(last, _)| time.since(last) > STOP)
            && let Some(noted) = recent_note(earlier, last)
        {
            (charter, later) = (noted, earlier.iter().rev().peekable());
        }
        while let Some((_, note)) = later.next_if(|(noted, _)| noted.since(time) >= NOTE_DELAY) {
            charter = note.unwrap_or(charter);
        }
        charters[position] = charter.min(present);
    }
    charters
}

/// An older note says nothing of the charter that the last entries were made under.
fn recent_note(entries: &[(Moment, Option<u64>)], last: Moment) -> Option<u64> {
    let mut recent = entries.iter().rev().take_while(|&&(time, _)| last.since(time) <= STOP);
    recent.find_map(|&(_, note)| note)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn charters<const N: usize>(entries: [(u64, Option<u64>); N], present: u64) -> Vec<u64> {
        charters_of(&entries.map(|(millis, note)| (Moment(millis * 1000), note)), present)
    }

    #[test]
    fn an_entry_takes_the_charter_of_a_note_that_is_safely_after_it() {
        let entries = [
            (0, None),
            (4000, Some(5)),
            (7900, None),
            (8000, Some(5)),
            (8010, Some(6)),
            (12_000, Some(6)),
        ];
        assert_eq!(charters(entries, 7), [5, 5, 6, 6, 6, 7]);
    }

    #[test]
    fn a_shard_that_was_stopped_brings_no_later_charter_into_its_stop() {
        let entries =
            [(0, Some(5)), (1000, None), (60_000, Some(9)), (60_001, None), (64_000, Some(9))];
        assert_eq!(charters(entries, 9), [5, 5, 5, 9, 9]);
    }

    #[test]
    fn a_write_between_two_stops_takes_no_charter_from_before_the_first() {
        let entries = [(0, Some(5)), (60_000, None), (60_001, None), (120_000, Some(9))];
        assert_eq!(charters(entries, 9), [5, 5, 9, 9]);
    }
}
