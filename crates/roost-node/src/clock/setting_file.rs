//! Leaves the [`ClockSetting`] in the data folder, for the next process under the same boot.
//!
//! The file names its cluster, boot and time namespace, and counts nowhere else. So a folder may be
//! copied to another machine. An older copy under the same boot does no harm either: it makes the
//! node like one that was frozen since, which its log and its peers put right. Nothing is synced,
//! since only a reboot loses what the kernel holds.

use std::fs::{self, File};
use std::io;
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::sync::mpsc::{self, Sender};

use roost_core::time::ClockSetting;
use roost_process::side_thread;
use rustix::time::ClockId;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use super::{NANOS_PER_MILLI, boot_id, instant, nanos};

/// Earlier releases pass over this name.
const FILE: &str = "clock";

/// Each write covers the last, so it takes no new room on a full disk.
const FILE_BYTES: usize = 512;

/// NTP corrects a crystal by one part in this many at most. A faster slew follows a time server.
const FASTEST_DRIFT: i64 = 2000;

/// In milliseconds.
#[derive(Clone, Copy, Serialize, Deserialize)]
struct Uptime {
    /// By the clock that the core is given.
    unslewed: i64,
    /// By `CLOCK_BOOTTIME`, which NTP keeps true.
    slewed: i64,
}

impl Uptime {
    fn now() -> Self {
        let millis = |nanos: u64| (nanos / NANOS_PER_MILLI).cast_signed();
        Self { unslewed: millis(instant().0), slewed: millis(nanos(ClockId::Boottime)) }
    }
}

pub struct SettingFile {
    saved: Option<ClockSetting>,
    to_save: Sender<Option<ClockSetting>>,
}

impl SettingFile {
    /// The caller must hold the lock of the data folder.
    pub fn open(data_dir: &Path, cluster: &str) -> io::Result<Self> {
        let (path, cluster) = (data_dir.join(FILE), cluster.to_owned());
        let saved = load(&path, &cluster);
        let (to_save, settings) = mpsc::channel();
        // A disk that hangs must not hold up the driver.
        side_thread::spawn("roost-clock", move || {
            while let Ok(setting) = settings.recv() {
                save_or_remove(&path, &cluster, settings.try_iter().last().unwrap_or(setting));
            }
        })?;
        Ok(Self { saved, to_save })
    }

    /// Otherwise the start counts as a reboot.
    pub fn is_of_this_boot(data_dir: &Path, cluster: &str) -> bool {
        load(&data_dir.join(FILE), cluster).is_some()
    }

    pub fn saved(&self) -> Option<ClockSetting> {
        self.saved
    }

    pub fn follow(&mut self, current: Option<ClockSetting>) {
        if ClockSetting::is_outdated(self.saved, current) {
            self.saved = current;
            self.to_save.send(current).expect("the thread lasts as long as its sender");
        }
    }
}

fn load(path: &Path, cluster: &str) -> Option<ClockSetting> {
    decode(&fs::read_to_string(path).ok()?, &scope(cluster).ok()?, Uptime::now())
}

fn save_or_remove(path: &Path, cluster: &str, setting: Option<ClockSetting>) {
    let save = |setting| {
        let text = encode(setting, &scope(cluster)?, Uptime::now());
        let file = File::options().write(true).create(true).truncate(false).open(path)?;
        file.write_all_at(text.as_bytes(), 0)
    };
    match setting.map(save) {
        Some(Ok(())) => return,
        Some(Err(error)) => {
            tracing::warn!(%error, ?path, "cannot note the time, so a restart counts as a reboot");
        }
        None => {}
    }
    // There may be none. One that cannot be removed is no worse than an older copy.
    let _ = fs::remove_file(path);
}

/// Where a setting holds.
fn scope(cluster: &str) -> io::Result<String> {
    let boot = boot_id()?;
    // A time namespace shifts the monotonic clocks. Kernels that have none lack the file.
    let shifts = fs::read_to_string("/proc/self/timens_offsets").unwrap_or_default();
    Ok(format!("{cluster} {boot} {shifts}"))
}

/// A line of JSON, and a checksum that covers the scope too.
fn encode(setting: ClockSetting, scope: &str, now: Uptime) -> String {
    let json = serde_json::to_string(&(setting, now)).expect("it holds only numbers");
    let checksum = xxh3_64(format!("{scope}{json}").as_bytes());
    format!("{:FILE_BYTES$}", format!("{json}\n{checksum:016x}\n"))
}

/// Adds the drift that the node would have steered away, had it been running.
fn decode(text: &str, scope: &str, now: Uptime) -> Option<ClockSetting> {
    let (mut setting, then): (ClockSetting, Uptime) =
        serde_json::from_str(text.lines().next()?).ok()?;
    if encode(setting, scope, then) != text || now.unslewed < then.unslewed {
        return None;
    }
    let passed = now.unslewed - then.unslewed;
    let most = passed / FASTEST_DRIFT;
    setting.offset_ms += (now.slewed - then.slewed - passed).clamp(-most, most);
    Some(setting)
}

#[cfg(test)]
mod tests {
    use super::*;

    const THEN: Uptime = Uptime { unslewed: 7000, slewed: 7100 };
    const WEEK_MS: i64 = 7 * 24 * 3_600_000;

    fn a_week_later(slew_ms: i64) -> Uptime {
        Uptime { unslewed: THEN.unslewed + WEEK_MS, slewed: THEN.slewed + WEEK_MS + slew_ms }
    }

    #[test]
    fn a_setting_counts_only_where_it_was_made_and_only_if_it_is_whole() {
        let text = encode(ClockSetting::default(), "here", THEN);
        assert_eq!(decode(&text, "here", a_week_later(0)), Some(ClockSetting::default()));
        assert_eq!(decode(&text, "elsewhere", a_week_later(0)), None);
        assert_eq!(decode(&text, "here", Uptime { unslewed: 6000, slewed: 6100 }), None);
        for damaged in [&text.replace(r#""offset_ms":0"#, r#""offset_ms":8"#), &text[..40], ""] {
            assert_eq!(decode(damaged, "here", a_week_later(0)), None);
        }
    }

    #[test]
    fn an_outage_is_corrected_for_drift_but_not_for_a_time_servers_slew() {
        let text = encode(ClockSetting::default(), "here", THEN);
        for (slew_ms, gained_ms) in [(30_000, 30_000), (-30_000, -30_000), (WEEK_MS / 12, 302_400)]
        {
            assert_eq!(decode(&text, "here", a_week_later(slew_ms)).unwrap().offset_ms, gained_ms);
        }
    }
}
