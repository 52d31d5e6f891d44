use std::sync::atomic::{AtomicU8, Ordering::SeqCst};

use super::*;

const FOREVER: Duration = Duration::MAX;

/// Answers 127.0.0.`last`, or fails if that is 0. Each lookup waits while `silence` is locked.
struct NameServer {
    last: AtomicU8,
    asked: AtomicU8,
    silence: tokio::sync::Mutex<()>,
}

impl NameServer {
    const fn new() -> Self {
        let silence = tokio::sync::Mutex::const_new(());
        Self { last: AtomicU8::new(1), asked: AtomicU8::new(0), silence }
    }

    fn ask(&self, host: &str) -> io::Result<Vec<SocketAddr>> {
        if host != "prompt" {
            self.asked.fetch_add(1, SeqCst);
            drop(self.silence.blocking_lock());
        }
        match self.last.load(SeqCst) {
            0 => Err(io::Error::other("no answer")),
            last => Ok(vec![([127, 0, 0, last], 0).into()]),
        }
    }
}

fn at(last: u8) -> Vec<SocketAddr> {
    vec![([127, 0, 0, last], 7).into()]
}

async fn until_idle(resolver: &Resolver) {
    while resolver.names().values().any(|name| name.under_way.is_some()) {
        tokio::time::sleep(Duration::from_millis(1)).await;
    }
}

#[tokio::test]
async fn a_silent_name_has_one_lookup_and_delays_no_other() {
    static SERVER: NameServer = NameServer::new();
    static NAMES: Resolver = Resolver::new(|host| SERVER.ask(host), FOREVER);
    let silence = SERVER.silence.lock().await;
    for _ in 0..50 {
        assert!(timeout(Duration::ZERO, NAMES.resolve("silent:7")).await.is_err());
    }
    assert_eq!(NAMES.resolve("prompt:7").await.unwrap(), at(1));
    drop(silence);
    until_idle(&NAMES).await;
    assert_eq!(SERVER.asked.load(SeqCst), 1);
}

#[tokio::test]
async fn an_answer_that_nobody_waited_for_stands_in_until_there_is_a_newer() {
    static SERVER: NameServer = NameServer::new();
    static NAMES: Resolver = Resolver::new(|host| SERVER.ask(host), FOREVER);
    NAMES.join("slow").unwrap();
    until_idle(&NAMES).await;

    let silence = SERVER.silence.lock().await;
    SERVER.last.store(2, SeqCst);
    assert_eq!(NAMES.resolve("slow:7").await.unwrap(), at(1));
    drop(silence);
    until_idle(&NAMES).await;

    SERVER.last.store(0, SeqCst);
    assert_eq!(NAMES.resolve("slow:7").await.unwrap(), at(2));
}

#[tokio::test]
async fn an_answer_that_is_too_old_is_not_used() {
    static SERVER: NameServer = NameServer::new();
    static NAMES: Resolver = Resolver::new(|host| SERVER.ask(host), Duration::ZERO);
    assert_eq!(NAMES.resolve("gone:7").await.unwrap(), at(1));
    SERVER.last.store(0, SeqCst);
    assert_eq!(NAMES.resolve("gone:7").await.unwrap_err().to_string(), "no answer");
}

#[tokio::test]
async fn addresses_and_names_that_have_failed_are_not_prepared() {
    static SERVER: NameServer = NameServer::new();
    static NAMES: Resolver = Resolver::new(|host| SERVER.ask(host), FOREVER);
    SERVER.last.store(0, SeqCst);
    for address in ["gone:7", "gone:7", "127.0.0.1:7", "[::1]:7"] {
        NAMES.prepare(address).await;
    }
    assert_eq!(NAMES.resolve("[::1]:7").await.unwrap(), ["[::1]:7".parse().unwrap()]);
    assert_eq!(SERVER.asked.load(SeqCst), 1);
}
