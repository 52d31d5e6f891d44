//! A letter for each seat, kept in pages so that drawing a hall reads few rows.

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

pub fn draw(pages: &Pages, seats: Range<u64>) -> String {
    let numbers = seats.start / PAGE_SEATS..seats.end.div_ceil(PAGE_SEATS);
    let letters: String = numbers.map(|number| page(pages, number)).collect();
    let first = (seats.start % PAGE_SEATS) as usize;
    letters[first..][..(seats.end - seats.start) as usize].into()
}

fn page(pages: &Pages, number: u64) -> String {
    pages.get(&number).unwrap_or_else(|| FREE.repeat(PAGE_SEATS as usize))
}
