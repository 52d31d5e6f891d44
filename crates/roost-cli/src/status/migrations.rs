//! The objects whose schema migration is under way, or has failed.

use roost_core::owner::{ConversionProgress, ConversionReport};

use super::Survey;
use crate::output::printable;

const MAX_NAMED: usize = 10;

fn reports(survey: &Survey) -> impl Iterator<Item = &ConversionReport> {
    survey.answers().flat_map(|(_, report)| &report.migrations)
}

pub fn failures(survey: &Survey) -> Option<String> {
    let lines = listed(reports(survey).filter_map(|it| match &it.progress {
        ConversionProgress::Failed(why) => Some((&it.object, why.lines().next()?.to_owned())),
        _ => None,
    }))?;
    Some(format!(
        "A migration has failed, so these objects answer no call:\n{lines}Their rows are as they \
         were. Mend the migration, keep its schema, and deploy again."
    ))
}

pub fn under_way(survey: &Survey) -> Option<String> {
    let lines = listed(reports(survey).filter_map(|it| {
        let progress = match it.progress {
            ConversionProgress::Waiting => "waits for others".into(),
            ConversionProgress::Running(rows) => format!("part 1 of 3, {rows} rows changed"),
            ConversionProgress::Copying(rows) => format!("part 2 of 3, {rows} old rows passed"),
            ConversionProgress::Placing(rows) => format!("part 3 of 3, {rows} new rows in place"),
            ConversionProgress::Failed(_) => return None,
        };
        Some((&it.object, progress))
    }))?;
    Some(format!("These objects are migrating:\n{lines}Their calls are retried until that ends."))
}

fn listed<'a>(mut all: impl Iterator<Item = (&'a String, String)>) -> Option<String> {
    let line = |(object, text)| format!("  {}\n", printable(&format!("{object}: {text}")));
    let mut lines: String = all.by_ref().take(MAX_NAMED).map(line).collect();
    lines.extend(all.next().map(|_| "  and more\n"));
    (!lines.is_empty()).then_some(lines)
}
