//! This process's part in the run.

use std::fs::File;
use std::hash::{DefaultHasher, Hash, Hasher};
use std::sync::OnceLock;

use roost_dilation::{Account, FREE_VARIABLE, Nanos, WORLD_VARIABLE, World};

use crate::kernel;

static PROCESS: OnceLock<Process> = OnceLock::new();

pub struct Process {
    pub world: &'static World,
    pub pid: u32,
    /// If not, its work, its wake-ups and its syncs take no emulated time.
    pub is_charged: bool,
}

impl Process {
    /// Called once, before `main`.
    pub fn join_world() {
        let Some(path) = std::env::var_os(WORLD_VARIABLE) else { return };
        let file = File::options().read(true).write(true).open(&path);
        let world = file.and_then(|file| World::open(&file)).unwrap_or_else(|error| {
            kernel::refuse(&format!("the world in {}: {error}", path.display()))
        });
        let is_charged = std::env::var_os(FREE_VARIABLE).is_none();
        PROCESS.get_or_init(|| Self { world, pid: std::process::id(), is_charged });
    }

    /// `None` if it runs in real time.
    pub fn get() -> Option<&'static Self> {
        PROCESS.get()
    }

    pub fn shared_time(&self) -> Nanos {
        self.world.clock.time_at(kernel::now())
    }

    /// What must be added to the monotonic clock to give this one.
    pub fn offset_of(&self, clock: libc::clockid_t) -> Nanos {
        match clock {
            libc::CLOCK_REALTIME | libc::CLOCK_REALTIME_COARSE => self.world.clock.wall_offset(),
            _ => 0,
        }
    }

    /// Tells one of its threads from the others, and is the same in each run, as an id is not.
    /// It must not allocate, since the allocator reads clocks.
    pub fn mark_of(&self, thread: &Account) -> u64 {
        let earlier = self.world.accounts().iter().take_while(|it| !std::ptr::eq(*it, thread));
        let namesakes =
            earlier.filter(|it| it.pid() == self.pid && it.raw_name() == thread.raw_name());
        let mut hasher = DefaultHasher::new();
        (thread.raw_name(), namesakes.count()).hash(&mut hasher);
        hasher.finish()
    }

    pub fn charged(&self) -> Nanos {
        let own = self.world.accounts().iter().filter(|account| account.pid() == self.pid);
        own.map(|account| account.charged.get()).sum()
    }
}
