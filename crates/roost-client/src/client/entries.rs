//! Follows a list: watches its end, and reads whatever lies between that and the last entry given.

use std::collections::VecDeque;
use std::pin::pin;

use roost_sdk::{ListEntry, ListPage};
use serde::de::DeserializeOwned;
use serde_json::value::RawValue;
use tokio::time::{Instant, timeout_at};

use super::StatusReceiver;
use super::follower::STALLED_AFTER;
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
    /// Since when a page has been asked for, through failed and dropped reads.
    wanted_since: Option<Instant>,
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
        Self {
            end,
            next: from,
            mark: None,
            ready: VecDeque::new(),
            source: PageSource::End,
            wanted_since: None,
        }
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
                PageSource::Copy | PageSource::Owner => self.read_or_stall().await?,
            };
            self.take(page)?;
        }
    }

    /// As [`Watch::status`]. It is also stalled while it cannot read entries that it knows of.
    pub fn status(&self) -> StatusReceiver {
        self.end.status()
    }

    async fn read_or_stall(&mut self) -> Result<ListPage<T>, Error> {
        let stalls_at = *self.wanted_since.get_or_insert_with(Instant::now) + STALLED_AFTER;
        let mailbox = self.end.mailbox().clone();
        let page = {
            let mut read = pin!(self.read());
            match timeout_at(stalls_at, &mut read).await {
                Ok(page) => page,
                Err(_) => {
                    mailbox.set_lacks_page(true);
                    read.await
                }
            }
        };
        mailbox.set_lacks_page(page.is_err());
        self.wanted_since.take_if(|_| page.is_ok());
        page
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

#[cfg(test)]
mod tests {
    use tokio::net::TcpListener;
    use tokio::time::timeout;

    use super::*;
    use crate::moment::Moment;
    use crate::{Client, WatchStatus};

    #[tokio::test(start_paused = true)]
    async fn a_follower_whose_page_does_not_come_is_stalled_though_its_watch_is_fed() {
        let silent = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let url = format!("http://{}", silent.local_addr().unwrap());
        let client = Client::builder([url]).build().unwrap();
        let mut entries = client.object("room", "r").follow::<()>("log", &(), 0).unwrap();
        entries.take(ListPage { length: 100, previous: 1, entries: Vec::new() }).unwrap();
        let mailbox = entries.end.mailbox().clone();
        mailbox.on_fed(1, Err(replaced()), false);
        for status in [WatchStatus::Current, WatchStatus::Stalled] {
            assert!(timeout(STALLED_AFTER * 3 / 4, entries.next()).await.is_err());
            mailbox.set_proof(Some(Moment::now()));
            assert_eq!(*entries.status().borrow(), status);
        }
    }
}
