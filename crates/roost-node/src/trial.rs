//! Switches for a trial.
macro_rules! knob {
    ($name:literal) => {{
        static IT: std::sync::LazyLock<Option<u64>> =
            std::sync::LazyLock::new(|| std::env::var($name).ok()?.parse().ok());
        *IT
    }};
}
pub(crate) use knob;

pub fn nap(until: roost_core::time::Instant) {
    let span = until - crate::clock::instant();
    if span > std::time::Duration::from_micros(30) {
        std::thread::sleep(span);
    }
}

#[expect(unsafe_code, reason = "a trial")]
pub fn idle_class() {
    unsafe {
        libc::sched_setscheduler(0, libc::SCHED_IDLE, &libc::sched_param { sched_priority: 0 })
    };
}
