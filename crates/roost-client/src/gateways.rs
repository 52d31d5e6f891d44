//! The gateways of one client, best first, and which of them is in use.

use std::sync::Mutex;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::{Duration, Instant};

use http::Uri;

use crate::Error;
use crate::allowance::Allowance;
use crate::socket::SocketSlot;

/// How often a client that has failed over asks whether its first gateway is back.
const PROBE_PERIOD: Duration = Duration::from_secs(2);

pub(crate) struct Gateway {
    /// Scheme and authority, with no slash at the end.
    pub url: String,
    pub socket: SocketSlot,
    pub allowance: Allowance,
}

pub(crate) struct Gateways {
    /// Never empty.
    all: Vec<Gateway>,
    current: AtomicUsize,
    probed: Mutex<Instant>,
}

impl Gateways {
    pub fn new(urls: &[String]) -> Result<Self, Error> {
        let gateway = |url| {
            let (socket, allowance) = Default::default();
            Ok(Gateway { url: base_url(url)?, socket, allowance })
        };
        let all = urls.iter().map(String::as_str).map(gateway).collect::<Result<_, Error>>()?;
        Ok(Self { all, current: AtomicUsize::new(0), probed: Mutex::new(Instant::now()) })
    }

    pub fn count(&self) -> usize {
        self.all.len()
    }

    pub fn get(&self, index: usize) -> &Gateway {
        &self.all[index]
    }

    pub fn current(&self) -> usize {
        self.current.load(Relaxed)
    }

    pub fn after(&self, index: usize) -> usize {
        (index + 1) % self.all.len()
    }

    /// Sends later calls past a gateway that gave no answer, unless another call has done so.
    pub fn abandon(&self, index: usize) {
        let _ = self.current.compare_exchange(index, self.after(index), Relaxed, Relaxed);
    }

    /// True once in each period while the first gateway is out of use.
    pub fn should_probe_first(&self) -> bool {
        if self.current() == 0 {
            return false;
        }
        let mut probed = self.probed.lock().expect("nothing panics under this lock");
        let due = probed.elapsed() >= PROBE_PERIOD;
        if due {
            *probed = Instant::now();
        }
        due
    }

    pub fn return_to_first(&self) {
        self.current.store(0, Relaxed);
    }
}

fn base_url(text: &str) -> Result<String, Error> {
    let url = text.trim().trim_end_matches('/');
    match url.parse::<Uri>() {
        Ok(uri) if matches!(uri.scheme_str(), Some("http" | "https")) && uri.query().is_none() => {
            Ok(url.to_owned())
        }
        _ => Err(Error::Invalid(format!("{text:?} is not a URL like https://host:7100"))),
    }
}
