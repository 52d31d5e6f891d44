//! A letter for each seat, kept in pages so that drawing a hall reads few rows.

use std::collections::BTreeSet;
use std::ops::Range;

use roost_sdk::Table;

pub const FREE: &str = ".";
pub const HELD: &str = "h";
pub const SOLD: &str = "s";

/// Each change of a seat writes its whole page.
const PAGE_SEATS: u64 = 64;

/// By page number. A page that was never written is all free.
pub type Pages = Table<u64, String>;

pub fn mark(pages: &mut Pages, seat: u64, letter: &str) {
    let (number, column) = (seat / PAGE_SEATS, (seat % PAGE_SEATS) as usize);
    let mut letters = page(pages, number);
    letters.replace_range(column..=column, letter);
    pages.insert(&number, &letters);
}

pub fn pages_of(seats: &BTreeSet<u64>) -> usize {
    seats.iter().map(|seat| seat / PAGE_SEATS).collect::<BTreeSet<_>>().len()
}

pub fn draw(pages: &Pages, seats: Range<u64>) -> String {
    let numbers = seats.start / PAGE_SEATS..seats.end.div_ceil(PAGE_SEATS);
    let letters: String = numbers.map(|number| page(pages, number)).collect();
    let first = (seats.start % PAGE_SEATS) as usize;
    letters[first..][..(seats.end - seats.start) as usize].into()
}

/// The letters of the seats from `first` on, with every hold but those of `held` shown as free.
pub fn with_holds(letters: &str, first: u64, held: &BTreeSet<u64>) -> String {
    let letter = |column: usize| match &letters[column..=column] {
        HELD if !held.contains(&(first + column as u64)) => FREE,
        letter => letter,
    };
    (0..letters.len()).map(letter).collect()
}

fn page(pages: &Pages, number: u64) -> String {
    pages.get(&number).unwrap_or_else(|| FREE.repeat(PAGE_SEATS as usize))
}
