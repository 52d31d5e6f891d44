//! Output for people and for scripts. A reader that has gone, as `head` does, is no error.

use std::fmt::{self, Display};
use std::io::{self, ErrorKind, Write};
use std::time::{Duration, SystemTime};

use anyhow::Result;
use roost_core::time::Timestamp;
use serde::Serialize;

/// Columns as wide as their widest cell looks in a terminal.
pub struct Table<const COLUMNS: usize>(comfy_table::Table);

impl<const COLUMNS: usize> Table<COLUMNS> {
    pub fn new(headings: [&str; COLUMNS]) -> Self {
        let mut table = comfy_table::Table::new();
        table.load_style(comfy_table::presets::NOTHING).set_header(headings);
        table.column_iter_mut().for_each(|column| _ = column.set_padding((0, 2)));
        Self(table)
    }

    pub fn row(&mut self, cells: [&dyn Display; COLUMNS]) {
        self.0.add_row(cells.map(|cell| printable(&cell.to_string())));
    }

    /// Writes it after a blank line, if it has any rows.
    pub fn write_unless_empty(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        if self.0.is_empty() { Ok(()) } else { write!(f, "\n{self}") }
    }
}

impl<const COLUMNS: usize> Display for Table<COLUMNS> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(f, "{}", self.0.trim_fmt())
    }
}

/// One to a line, after its label. Empty ones are left out.
pub fn write_facts<'a>(
    f: &mut fmt::Formatter<'_>,
    facts: impl IntoIterator<Item = (&'a str, String)>,
) -> fmt::Result {
    let mut known = facts.into_iter().filter(|(_, fact)| !fact.is_empty());
    known.try_for_each(|(label, fact)| writeln!(f, "{label:<12} {}", printable(&fact)))
}

pub fn date(time: Timestamp) -> impl Display {
    /// The last time that RFC 3339 can write. A timer may be set for later.
    const LAST: u64 = 253_402_300_799_000;

    humantime::format_rfc3339_seconds(
        SystemTime::UNIX_EPOCH + Duration::from_millis(time.0.min(LAST)),
    )
}

/// Users choose ids and timer names, which must not get to steer an operator's terminal.
pub fn printable(text: &str) -> String {
    text.replace(char::is_control, "\u{fffd}")
}

pub fn cannot_use_temp_dir() -> String {
    format!("cannot write a temporary file in {}; set TMPDIR", std::env::temp_dir().display())
}

pub fn print(text: &impl Display) -> Result<()> {
    match write!(io::stdout(), "{text}") {
        Err(error) if error.kind() == ErrorKind::BrokenPipe => std::process::exit(0),
        written => Ok(written?),
    }
}

pub fn print_json(value: &impl Serialize) -> Result<()> {
    print(&(serde_json::to_string_pretty(value)? + "\n"))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn columns_line_up_after_wide_letters_and_a_cell_stays_on_its_line() {
        let mut table = Table::new(["id", "seats"]);
        table.row([&"東京", &1]);
        table.row([&"a\nb", &22]);
        assert_eq!(table.to_string(), "id    seats\n東京  1\na\u{fffd}b   22\n");
    }
}
