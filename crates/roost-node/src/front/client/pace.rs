//! Tells a client that is slow from one that has stopped reading or sending.
//!
//! Buffers on the way turn a steady pace into bursts, so each step of bytes earns time, and that adds up.
//! A full socket may take no write for many seconds while its client reads on, so then the kernel is asked.

use std::os::fd::RawFd;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use roost_core::time::Instant;

use crate::clock;
use crate::tcp_info::tcp_info;

const STEP_BYTES: u64 = 16 << 10;
pub const TIME_PER_STEP: Duration = Duration::from_secs(1);
/// A burst excuses no longer pause than this.
const MAX_EARNED: Duration = Duration::from_secs(10);

#[derive(Default)]
pub struct Pace {
    /// Both ways.
    carried_bytes: AtomicU64,
    /// As of when the kernel was last asked.
    delivered_bytes: AtomicU64,
    /// The [`Instant`] from which it has stalled.
    stalls: AtomicU64,
}

impl Pace {
    pub fn note_traffic(&self, bytes: usize) {
        let before = self.carried_bytes.fetch_add(bytes as u64, Relaxed);
        self.earn(before, before + bytes as u64, clock::instant);
    }

    pub fn is_stalled(&self, now: Instant, full_socket: Option<RawFd>) -> bool {
        let is_out_of_time = || Instant(self.stalls.load(Relaxed)) <= now;
        if is_out_of_time()
            && let Some(info) = full_socket.and_then(tcp_info)
        {
            let before = self.delivered_bytes.swap(info.tcpi_bytes_acked, Relaxed);
            let quiet_for = Duration::from_millis(info.tcpi_last_data_sent.into());
            let last_sent = Instant(now.0.saturating_sub(quiet_for.as_nanos() as u64));
            self.earn(before, info.tcpi_bytes_acked, || last_sent);
        }
        is_out_of_time()
    }

    fn earn(&self, bytes_before: u64, bytes_after: u64, when: impl FnOnce() -> Instant) {
        let steps = (bytes_after / STEP_BYTES).saturating_sub(bytes_before / STEP_BYTES);
        if steps > 0 {
            let (when, earned) = (when(), (TIME_PER_STEP * steps as u32).min(MAX_EARNED));
            let stalls = Instant(self.stalls.load(Relaxed)).max(when) + earned;
            self.stalls.fetch_max(stalls.min(when + MAX_EARNED).0, Relaxed);
        }
    }
}
