//! Every size and rate that bounds a copy.

use std::time::Duration;

#[derive(Clone, Copy, Debug)]
pub struct Limits {
    /// For all the pages that one node sends, while it has no other background work.
    pub bytes_per_second: usize,
    /// Small enough that reading or storing a page holds no request up for long.
    pub page_bytes: usize,
    /// In flight in one stream: enough to use the pace across an ocean.
    pub window_bytes: usize,
    /// The most changes that are kept for a receiver. Beyond that, its copy begins again.
    pub backlog_bytes: usize,
    /// What writers may still write while they are slowed, however little the receiver takes.
    pub least_bytes_per_second: usize,
    /// The memory of all the snapshot copies that one node holds.
    pub snapshot_bytes: usize,
    /// The changed rows that those may take each second. One thread applies them, and their number
    /// grows with the whole cluster's writes.
    pub snapshot_rows_per_second: u32,
}

impl Default for Limits {
    fn default() -> Self {
        Self {
            bytes_per_second: 32 << 20,
            page_bytes: 32 << 10,
            window_bytes: 4 << 20,
            backlog_bytes: 64 << 20,
            least_bytes_per_second: 1 << 20,
            snapshot_bytes: 256 << 20,
            snapshot_rows_per_second: 100_000,
        }
    }
}

impl Limits {
    /// Lets a test or the simulator reach every limit with little data.
    #[must_use]
    pub fn scaled_down(self, divisor: usize) -> Self {
        Self {
            bytes_per_second: self.bytes_per_second / divisor,
            page_bytes: self.page_bytes / divisor,
            window_bytes: self.window_bytes / divisor,
            backlog_bytes: self.backlog_bytes / divisor,
            least_bytes_per_second: self.least_bytes_per_second / divisor,
            snapshot_bytes: self.snapshot_bytes / divisor,
            ..self
        }
    }

    /// How much of the budget it takes to send this much.
    pub fn time_for(self, bytes: usize) -> Duration {
        Duration::from_secs_f64(bytes as f64 / self.bytes_per_second as f64)
    }

    /// How much the pace allows in this time.
    pub fn bytes_in(self, span: Duration) -> usize {
        (self.bytes_per_second as f64 * span.as_secs_f64()) as usize
    }

    /// A snapshot copy up to this size is sent again rather than mended, and pages up to it ride on
    /// a batch that is sent anyway.
    pub fn small_copy_bytes(self) -> usize {
        self.page_bytes / 8
    }

    /// A piece takes no more changes once it has this many bytes of them.
    pub fn change_bytes_per_piece(self) -> usize {
        self.window_bytes / 8
    }

    /// A shard's copy takes a new view once the keys that were written since its last come to this.
    pub fn noted_bytes(self) -> usize {
        self.backlog_bytes / 8
    }

    /// How far writers may run ahead before they are slowed. The rest of the backlog is for a
    /// receiver's silences, during which nobody is slowed.
    pub fn debt_bytes(self) -> usize {
        self.backlog_bytes / 2
    }
}
