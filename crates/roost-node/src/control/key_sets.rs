//! Follows the keys that tenants' sign-in services publish.
//!
//! A node has them in memory, so no token with a known key waits for anything. It asks [their
//! object](super::kept_key_set) now and then, and when a token names a key that it lacks. The last keys that were fetched
//! stay good for as long as the service is down. A node that cannot reach the object fetches by itself.

use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use anyhow::{Context, ensure};
use bytes::Bytes;
use foldhash::HashMap;
use parking_lot::Mutex;
use roost_config::{ClusterConfig, KeySet, SYSTEM_TENANT, TokenKey};
use roost_core::ids::ObjectKey;
use roost_core::request::Operation;
use roost_core::time::{Instant, Timestamp};
use roost_sdk::{Class, limits};
use serde::de::DeserializeOwned;
use serde_json::{Value, json};
use tokio::sync::watch;
use tokio::task::AbortHandle;
use tokio::time::{sleep, timeout};

use super::kept_key_set::{FETCH_EVERY, FETCH_WITHIN, Fetched, KeptKeySet, Standing};
use crate::clock;
use crate::control::Control;
use crate::exec::releases::fetch::GuardedFetch;
use crate::reply::Problem;

const ASK_EVERY: Duration = Duration::from_secs(15);
/// However many tokens name keys that the node lacks.
const ASKS_APART: Duration = Duration::from_secs(1);
const AWAIT_OTHERS_FETCH_EVERY: Duration = Duration::from_millis(100);
/// A gateway answers within 5 s.
const TOKEN_WAITS_FOR: Duration = Duration::from_secs(3);
const MAX_FAILURE_BYTES: usize = 500;

#[derive(Default)]
pub struct KeySets(Mutex<HashMap<KeySet, Followed>>);

type Followed = watch::Sender<Known>;

#[derive(Default)]
struct Known {
    keys: Vec<Arc<PublishedKey>>,
    /// When the fetch that gave those began.
    fetched: Option<Timestamp>,
    failure: Option<String>,
    phase: Phase,
}

#[derive(Clone, Copy, Default, PartialEq)]
enum Phase {
    #[default]
    Calm,
    /// Tokens wait for the next look at the set.
    Wanted,
    /// That has ended, and it is too soon for another.
    Resting,
}

#[derive(Debug)]
pub struct PublishedKey {
    pub key: TokenKey,
    pub set: KeySet,
    is_dropped: AtomicBool,
}

impl PublishedKey {
    /// Once true, it stays so. If the service publishes the key again, that is another of these.
    pub fn is_dropped(&self) -> bool {
        self.is_dropped.load(Relaxed)
    }
}

impl KeySets {
    pub fn keys_named(&self, config: &ClusterConfig, id: &str) -> Vec<Arc<PublishedKey>> {
        let (all, mut keys) = (self.0.lock(), Vec::new());
        for known in config.key_sets.iter().filter_map(|set| all.get(set)) {
            keys.extend(known.borrow().keys.iter().filter(|it| it.key.id == id).cloned());
        }
        keys
    }

    /// When the node's keys of this set were fetched, if it has any.
    pub fn fetched(&self, set: &KeySet) -> Option<Timestamp> {
        self.0.lock().get(set)?.borrow().fetched
    }

    /// Waits for a fresh look at the set, unless the node has just taken one.
    pub async fn look_again(&self, set: &KeySet) {
        let followed = self.followed(set);
        followed.send_if_modified(|known| {
            let was_calm = known.phase == Phase::Calm;
            known.phase = if was_calm { Phase::Wanted } else { known.phase };
            was_calm
        });
        let mut known = followed.subscribe();
        let looked = async { drop(known.wait_for(|it| it.phase != Phase::Wanted).await) };
        let _ = timeout(TOKEN_WAITS_FOR, looked).await;
    }

    /// The URL of each set whose last fetch failed, and why.
    pub fn failures(&self) -> Vec<(String, String)> {
        let failure = |(set, known): (&KeySet, &Followed)| {
            Some((set.url.clone(), known.borrow().failure.clone()?))
        };
        self.0.lock().iter().filter_map(failure).collect()
    }

    fn followed(&self, set: &KeySet) -> Followed {
        self.0.lock().entry(set.clone()).or_default().clone()
    }
}

impl Known {
    fn take(&mut self, set: &KeySet, Fetched { at, keys }: Fetched) {
        if Some(at) < self.fetched {
            return;
        }
        let mut earlier = std::mem::take(&mut self.keys);
        for key in keys.iter().filter_map(|jwk| Some(set.key(serde_json::from_str(jwk).ok()?))) {
            let same = earlier.iter().position(|it| it.key == key).map(|it| earlier.remove(it));
            let new = || PublishedKey { key, set: set.clone(), is_dropped: false.into() }.into();
            self.keys.push(same.unwrap_or_else(new));
        }
        earlier.iter().for_each(|it| it.is_dropped.store(true, Relaxed));
        self.fetched = Some(at);
    }
}

/// Keeps a task for each set in the configuration.
pub(super) async fn follow_all(node: Control) {
    let (mut configs, mut tasks) = (node.folder().configs(), HashMap::<_, AbortHandle>::default());
    loop {
        let sets = configs.borrow_and_update().key_sets.clone();
        tasks.extract_if(|set, _| !sets.contains(set)).for_each(|(_, task)| task.abort());
        for (_, known) in node.key_sets.0.lock().extract_if(|set, _| !sets.contains(set)) {
            known.borrow().keys.iter().for_each(|it| it.is_dropped.store(true, Relaxed));
        }
        for set in sets {
            tasks.entry(set).or_insert_with_key(|set| {
                let (node, known) = (node.clone(), node.key_sets.followed(set));
                let follower = Follower { node, set: set.clone(), known, fetched_alone: None };
                tokio::spawn(follower.run()).abort_handle()
            });
        }
        if configs.changed().await.is_err() {
            return;
        }
    }
}

struct Follower {
    node: Control,
    set: KeySet,
    known: Followed,
    fetched_alone: Option<Instant>,
}

impl Follower {
    async fn run(mut self) {
        let mut changes = self.known.subscribe();
        loop {
            let is_wanted = self.known.borrow().phase == Phase::Wanted;
            self.look(is_wanted).await;
            if is_wanted {
                self.known.send_modify(|it| it.phase = Phase::Resting);
                sleep(ASKS_APART).await;
                self.known.send_modify(|it| it.phase = Phase::Calm);
            }
            let wanted = async { drop(changes.wait_for(|it| it.phase == Phase::Wanted).await) };
            let _ = timeout(ASK_EVERY.mul_f64(0.5 + fastrand::f64() / 2.0), wanted).await;
        }
    }

    async fn look(&mut self, is_wanted: bool) {
        let ask =
            || call::<Standing>(&self.node, &self.set, "ask", json!({"is_wanted": is_wanted}));
        while let Ok(Standing { latest, failure, own_turn, is_being_fetched }) = ask().await {
            self.note(latest, failure);
            if let Some(began) = own_turn {
                let fetched = self.fetch(began).await;
                // If this is lost, another node fetches in its turn.
                return drop(report(&self.node, &self.set, began, fetched).await);
            } else if !(is_wanted && is_being_fetched) {
                return;
            }
            sleep(AWAIT_OTHERS_FETCH_EVERY).await;
        }
        let now = clock::now();
        let is_fresh = self.known.borrow().fetched.is_some_and(|it| now.wall < it + FETCH_EVERY);
        if (is_wanted || !is_fresh)
            && self.fetched_alone.is_none_or(|it| it + FETCH_EVERY <= now.instant)
        {
            self.fetched_alone = Some(now.instant);
            let _ = self.fetch(now.wall).await;
        }
    }

    async fn fetch(&self, began: Timestamp) -> Result<Vec<String>, String> {
        let fetched = fetch(&self.node, &self.set).await;
        let latest = fetched.clone().ok().map(|keys| Fetched { at: began, keys });
        self.note(latest, fetched.clone().err());
        fetched.inspect_err(|why| tracing::warn!(url = self.set.url, why, "keys cannot be fetched"))
    }

    fn note(&self, latest: Option<Fetched>, failure: Option<String>) {
        self.known.send_modify(|known| {
            latest.into_iter().for_each(|latest| known.take(&self.set, latest));
            known.failure = failure;
        });
    }
}

/// Fetches a set that is about to be added, so that a wrong URL is told at once.
pub async fn fetch_first(node: &Control, set: &KeySet) -> Result<(), Problem> {
    let began = clock::wall();
    let why = match fetch(node, set).await {
        Ok(keys) if keys.is_empty() => "it has no public key for EdDSA, ES256 or RS256".into(),
        Ok(keys) => return report(node, set, began, Ok(keys)).await,
        Err(why) => why,
    };
    Err(Problem::new(422, "bad_key", format!("the key set at {} cannot be used: {why}", set.url)))
}

async fn fetch(node: &Control, set: &KeySet) -> Result<Vec<String>, String> {
    let fetching = async {
        let request = http::Request::get(&set.url).header("accept", "application/json, */*");
        let request = request.body(Bytes::new())?;
        let (url, fetcher) = (request.uri(), GuardedFetch::of(node.folder()));
        ensure!(
            url.scheme_str() == Some("https")
                || fetcher.is_private(&set.tenant, url.host().unwrap_or_default()),
            "keys could be forged on their way: use https://, or list the host in the tenant's `private_hosts`"
        );
        let answer = timeout(FETCH_WITHIN, fetcher.send(set.tenant.clone(), request)).await;
        let answer =
            answer.ok().with_context(|| format!("it gave no answer in {FETCH_WITHIN:?}"))??;
        ensure!(answer.status() == 200, "it answered {}", answer.status());
        Ok(set.usable_keys(answer.body())?.iter().map(Value::to_string).collect())
    };
    fetching.await.map_err(|why| limits::shorten(format!("{why:#}"), MAX_FAILURE_BYTES))
}

async fn report(
    node: &Control,
    set: &KeySet,
    began: Timestamp,
    fetched: Result<Vec<String>, String>,
) -> Result<(), Problem> {
    let (keys, failure) = (fetched.as_ref().ok(), fetched.as_ref().err());
    call(node, set, "report", json!({"began": began, "keys": keys, "failure": failure})).await
}

/// A tenant's audiences at one URL share an object.
async fn call<R: DeserializeOwned>(
    node: &Control,
    KeySet { tenant, url, .. }: &KeySet,
    method: &str,
    args: Value,
) -> Result<R, Problem> {
    let id = format!("{tenant}.{:032x}", xxhash_rust::xxh3::xxh3_128(url.as_bytes()));
    let object = ObjectKey::new(SYSTEM_TENANT, KeptKeySet::NAME, &id).expect("a plain name");
    super::call_own_object(node, object, Operation::Write, method, args).await
}
