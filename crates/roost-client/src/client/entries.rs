//! Follows a list: watches its end, and reads whatever lies between that and the last entry given.

use std::collections::VecDeque;

use roost_sdk::{ListEntry, ListPage};
use serde::de::DeserializeOwned;
use serde_json::value::RawValue;

use super::StatusReceiver;
use crate::{Error, Outcome, Problem, Watch};

/// The entries of a list, each once and in order.
pub struct Entries<T> {
    end: Watch<ListPage<T>>,
    /// The position after those in `ready`. It counts from the end while it is negative.
    next: i64,
    /// That of the entry before `next`, once it has been seen.
    mark: Option<u32>,
    ready: VecDeque<ListEntry<T>>,
    source: PageSource,
}

#[derive(Clone, Copy, PartialEq)]
enum PageSource {
    End,
    Copy,
    /// A list that is too short may only be stale.
    Owner,
}

impl<T: DeserializeOwned> Entries<T> {
    pub(super) fn new(end: Watch<ListPage<T>>, from: i64) -> Self {
        Self { end, next: from, mark: None, ready: VecDeque::new(), source: PageSource::End }
    }

    /// Waits for the next entry. After an error, calling this again goes on, unless its code is
    /// `list_replaced`. Nothing is lost if the future is dropped.
    pub async fn next(&mut self) -> Result<ListEntry<T>, Error> {
        loop {
            if let Some(entry) = self.ready.pop_front() {
                return Ok(entry);
            }
            let page = match self.source {
                PageSource::End => self.end.next().await?.result,
                PageSource::Copy | PageSource::Owner => self.read().await?,
            };
            self.take(page)?;
        }
    }

    /// As [`Watch::status`].
    pub fn status(&self) -> StatusReceiver {
        self.end.status()
    }

    async fn read(&mut self) -> Result<ListPage<T>, Error> {
        let (object, method, args) = self.end.subject();
        let rest = args.and_then(|it| it.get().strip_prefix('{')).unwrap_or("}").trim_start();
        let comma = if rest == "}" { "" } else { "," };
        let args = format!(r#"{{"from":{}{comma}{rest}"#, self.next);
        let args = RawValue::from_string(args).expect("the watch's arguments are an object");
        Ok(match self.source {
            PageSource::Owner => object.read(method, &args).await?.result,
            _ => object.snapshot(method, &args).await?.result,
        })
    }

    fn take(&mut self, ListPage { length, previous, entries }: ListPage<T>) -> Result<(), Error> {
        let next = u64::try_from(self.next).unwrap_or(length.saturating_add_signed(self.next));
        self.next = next as i64;
        let start = entries.first().map_or(length, |entry| entry.position);
        let end = start + entries.len() as u64;
        if !(start..=end).contains(&next) {
            self.source = match (self.source, length < next) {
                (PageSource::Owner, true) => return Err(replaced()),
                (_, true) => PageSource::Owner,
                (PageSource::End, false) => PageSource::Copy,
                (_, false) => {
                    return Err(Error::BadReply("the page is not the one at `from`".into()));
                }
            };
            return Ok(());
        }
        let mut entries = entries.into_iter();
        let seen = entries.by_ref().take((next - start) as usize).last();
        let before = seen.map_or(previous, |entry| entry.mark);
        if self.mark.is_some_and(|mark| mark != before) {
            self.source = PageSource::Owner;
            return Err(replaced());
        }
        self.ready.extend(entries);
        self.mark = Some(self.ready.back().map_or(before, |entry| entry.mark));
        self.next = end as i64;
        self.source = if next < end && end < length { PageSource::Copy } else { PageSource::End };
        Ok(())
    }
}

fn replaced() -> Error {
    Error::from(Problem {
        status: 0,
        code: "list_replaced".into(),
        detail: "the list lacks what came before this position, as after a delete or a restore"
            .into(),
        retryable: false,
        outcome: Outcome::NotApplied,
        version: None,
        retry_after: None,
        elsewhere: None,
    })
}
