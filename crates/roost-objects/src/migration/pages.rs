//! Reads a moving object's pages on a thread that no request waits for.

use std::collections::VecDeque;

use bytes::Bytes;
use roost_storage::copier::Page;
use roost_storage::{PendingRead, ReadTask, SpaceView};

/// So many take longer to send than a read takes to come back, and keep changes waiting only briefly.
const PAGES_PER_READ: usize = 4;

#[derive(Default)]
pub struct Pages {
    /// The object as it was at its first page. It keeps all changes that were in memory then, and
    /// freeing those takes tens of milliseconds. So it goes with each read, and the last drops it.
    outline: Option<SpaceView>,
    reading: Option<PendingRead<(VecDeque<Page>, Option<SpaceView>)>>,
    ready: VecDeque<Page>,
}

impl Pages {
    /// Reads here and now, since most objects have no second page.
    pub fn read_first(&mut self, rows: &SpaceView, start: &[u8], page_bytes: usize) -> Page {
        let page = Page::read(rows, start, page_bytes);
        self.outline = page.next.is_some().then(|| rows.clone());
        page.skipping_newer_than(rows)
    }

    /// Whether the first page has been read, and others are left.
    pub fn has_begun(&self) -> bool {
        self.outline.is_some()
    }

    /// The last read's pages must all have been taken.
    pub fn read_more(&mut self, rows: SpaceView, start: Bytes, page_bytes: usize) -> ReadTask {
        let outline = self.outline.take().expect("the first page was not the last");
        let (reading, task) = PendingRead::of(move || {
            let (mut pages, mut next, mut cost) = (VecDeque::new(), Some(start), 0);
            while let Some(start) = next.take_if(|_| cost < PAGES_PER_READ * page_bytes) {
                let page = Page::read(&rows, &start, page_bytes).skipping_newer_than(&outline);
                (next, cost) = (page.next.clone(), cost + page.cost);
                pages.push_back(page);
            }
            (pages, next.map(|_| outline))
        });
        self.reading = Some(reading);
        task
    }

    /// Takes in the result of a read that has ended.
    pub fn is_reading(&mut self) -> bool {
        if let Some(read) = self.reading.as_ref().and_then(PendingRead::take) {
            (self.reading, (self.ready, self.outline)) = (None, read);
        }
        self.reading.is_some()
    }

    pub fn pop(&mut self) -> Option<Page> {
        self.ready.pop_front()
    }

    pub fn has_ready(&self) -> bool {
        !self.ready.is_empty()
    }
}
