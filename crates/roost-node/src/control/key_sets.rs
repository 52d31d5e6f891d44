//! Follows the keys that tenants' sign-in services publish.
//!
//! A node has them in memory, so no token with a known key waits for anything. It asks [their
//! object](super::kept_key_set) now and then, and when a token names a key that it lacks. The last keys that were fetched
//! stay good for as long as the service is down. A node that cannot reach the object fetches by itself, and
//! if it reaches neither, it soon takes none of the set's tokens.

use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use anyhow::{Context, ensure};
use bytes::Bytes;
use foldhash::HashMap;
use parking_lot::Mutex;
use quick_cache::unsync::Cache;
use roost_config::{KeySet, PublishedKeys, SYSTEM_TENANT, TokenKey};
use roost_core::ids::ObjectKey;
use roost_core::request::Operation;
use roost_core::time::{Now, Timestamp};
use roost_sdk::{Class, limits};
use serde::de::DeserializeOwned;
use serde_json::{Value, json};
use tokio::sync::watch;
use tokio::task::AbortHandle;
use tokio::time::{sleep, timeout};

use super::kept_key_set::{FETCH_WITHIN, FETCHES_APART, Fetched, KeptKeySet, Standing};
use super::key_age::KeyAge;
use crate::clock;
use crate::control::Control;
use crate::exec::releases::fetch::GuardedFetch;
use crate::reply::Problem;

/// So a dropped key goes within 90 s, even if the first turn to fetch fails.
const ASK_EVERY: Duration = Duration::from_secs(8);
/// However many tokens name keys that the node lacks.
const ASKS_APART: Duration = Duration::from_secs(1);
const AWAIT_OTHERS_FETCH_EVERY: Duration = Duration::from_millis(100);
/// A gateway answers within 5 s.
const TOKEN_WAITS_FOR: Duration = Duration::from_secs(3);
const MAX_FAILURE_BYTES: usize = 500;
/// A service may show a key this long after it has signed with it, as through a cache.
const PUBLISHED_WITHIN: Duration = Duration::from_secs(10);
const REMEMBERED_STRAYS: usize = 10_000;

pub struct KeySets {
    sets: Mutex<HashMap<KeySet, Followed>>,
    /// When the node first met each token that no key verifies, by its hash.
    strays: Mutex<Cache<u64, Timestamp>>,
}

impl Default for KeySets {
    fn default() -> Self {
        Self { sets: Mutex::default(), strays: Cache::new(REMEMBERED_STRAYS).into() }
    }
}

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
    is_in_doubt: AtomicBool,
}

impl PublishedKey {
    /// Once true, it stays so. If the service publishes the key again, that is another of these.
    pub fn is_dropped(&self) -> bool {
        self.is_dropped.load(Relaxed)
    }

    /// It may have been dropped, and the node would not have heard.
    pub fn is_in_doubt(&self) -> bool {
        self.is_in_doubt.load(Relaxed)
    }
}

impl KeySets {
    /// The set's keys of that id, and when they were fetched. `None` if the node has yet to get the set.
    pub fn keys_named(
        &self,
        set: &KeySet,
        id: &str,
    ) -> Option<(Vec<Arc<PublishedKey>>, Timestamp)> {
        let all = self.sets.lock();
        let known = all.get(set)?.borrow();
        Some((known.keys.iter().filter(|it| it.key.id == id).cloned().collect(), known.fetched?))
    }

    /// Whether a token's key may yet be published, though a fetch of that date lacks it. What the token
    /// says of its own age is no guide, since issuers set that back.
    pub fn may_yet_show_key_of(&self, token: &str, fetched: Timestamp) -> bool {
        let (hash, mut strays) = (xxhash_rust::xxh3::xxh3_64(token.as_bytes()), self.strays.lock());
        let first_met = strays.get(&hash).copied().unwrap_or_else(clock::wall);
        strays.insert(hash, first_met);
        fetched < first_met + PUBLISHED_WITHIN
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

    /// The URL of each set whose last fetch failed or gave unusable keys, and what was wrong.
    pub fn failures(&self) -> Vec<(String, String)> {
        let failure = |(set, known): (&KeySet, &Followed)| {
            Some((set.url.clone(), known.borrow().failure.clone()?))
        };
        self.sets.lock().iter().filter_map(failure).collect()
    }

    fn followed(&self, set: &KeySet) -> Followed {
        self.sets.lock().entry(set.clone()).or_default().clone()
    }
}

impl Known {
    fn take(&mut self, set: &KeySet, Fetched { at, keys }: Fetched) {
        let mut earlier = std::mem::take(&mut self.keys);
        for key in keys.iter().filter_map(|jwk| Some(set.key(serde_json::from_str(jwk).ok()?))) {
            let same = earlier.iter().position(|it| it.key == key).map(|it| earlier.remove(it));
            let (is_dropped, is_in_doubt) = Default::default();
            let new = || PublishedKey { key, set: set.clone(), is_dropped, is_in_doubt }.into();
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
        for (_, known) in node.key_sets.sets.lock().extract_if(|set, _| !sets.contains(set)) {
            known.borrow().keys.iter().for_each(|it| it.is_dropped.store(true, Relaxed));
        }
        for set in sets {
            tasks.entry(set).or_insert_with_key(|set| {
                let (node, known) = (node.clone(), node.key_sets.followed(set));
                let follower = Follower { node, set: set.clone(), known, age: KeyAge::default() };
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
    age: KeyAge,
}

enum Look {
    Done,
    WastedTurn,
}

/// What a fetch gave: keys, if it succeeded, and what the operator should know.
type Yield = (Option<Vec<String>>, Option<String>);

impl Follower {
    async fn run(mut self) {
        let mut changes = self.known.subscribe();
        loop {
            let is_wanted = self.known.borrow().phase == Phase::Wanted;
            let rest = match self.look(is_wanted).await {
                // Every other node asks meanwhile, so one that cannot fetch does not take each turn.
                Look::WastedTurn => Some(FETCHES_APART + ASK_EVERY),
                Look::Done => is_wanted.then_some(ASKS_APART),
            };
            let is_in_doubt = self.age.is_in_doubt(clock::instant());
            self.known
                .borrow()
                .keys
                .iter()
                .for_each(|it| it.is_in_doubt.store(is_in_doubt, Relaxed));
            if let Some(rest) = rest {
                self.known.send_modify(|it| it.phase = Phase::Resting);
                sleep(rest).await;
                self.known.send_modify(|it| it.phase = Phase::Calm);
                if rest > ASK_EVERY {
                    continue;
                }
            }
            let wanted = async { drop(changes.wait_for(|it| it.phase == Phase::Wanted).await) };
            let _ = timeout(ASK_EVERY.mul_f64(0.5 + fastrand::f64() / 2.0), wanted).await;
        }
    }

    async fn look(&mut self, is_wanted: bool) -> Look {
        let args = json!({"is_wanted": is_wanted});
        while let Ok(standing) = call(&self.node, &self.set, "ask", args.clone()).await {
            let Standing { latest, failure, own_turn, is_being_fetched } = standing;
            let is_latest = self.age.on_answer(now(), latest.as_ref().map(|it| it.at));
            self.note(latest.filter(|_| is_latest), failure);
            if let Some(began) = own_turn {
                let fetched = self.fetch(Now { wall: began, ..now() }).await;
                let has_keys = fetched.0.is_some();
                let is_reported = report(&self.node, &self.set, began, fetched).await.is_ok();
                return if has_keys && is_reported { Look::Done } else { Look::WastedTurn };
            } else if !(is_wanted && is_being_fetched) {
                return Look::Done;
            }
            sleep(AWAIT_OTHERS_FETCH_EVERY).await;
        }
        if self.age.on_silence(clock::instant(), is_wanted) {
            self.fetch(now()).await;
        }
        Look::Done
    }

    async fn fetch(&mut self, began: Now) -> Yield {
        let (keys, failure) = match fetch(&self.node, &self.set).await {
            Ok((keys, flaw)) => (Some(keys), flaw),
            Err(why) => {
                (None, Some(format!("it cannot be fetched, so its last keys stay in use: {why}")))
            }
        };
        if keys.is_some() {
            self.age.on_own_fetch(began);
        }
        if let Some(why) =
            failure.as_ref().filter(|&it| self.known.borrow().failure.as_ref() != Some(it))
        {
            tracing::warn!(url = self.set.url, why, "a key set needs attention");
        }
        self.note(keys.clone().map(|keys| Fetched { at: began.wall, keys }), failure.clone());
        (keys, failure)
    }

    fn note(&self, latest: Option<Fetched>, failure: Option<String>) {
        self.known.send_modify(|known| {
            latest.into_iter().for_each(|latest| known.take(&self.set, latest));
            known.failure = failure;
        });
    }
}

/// By the cluster's clock, which the set's object dates its fetches by.
fn now() -> Now {
    Now { instant: clock::instant(), wall: clock::wall() }
}

/// Fetches a set that is about to be added, so that a wrong URL is told at once.
pub async fn fetch_first(node: &Control, set: &KeySet) -> Result<(), Problem> {
    let began = clock::wall();
    let why = match fetch(node, set).await {
        Ok((keys, Some(flaw))) if keys.is_empty() => flaw,
        Ok((keys, flaw)) => return report(node, set, began, (Some(keys), flaw)).await,
        Err(why) => why,
    };
    Err(Problem::new(422, "bad_key", format!("the key set at {} cannot be used: {why}", set.url)))
}

async fn fetch(node: &Control, set: &KeySet) -> Result<(Vec<String>, Option<String>), String> {
    let fetching = async {
        let request = http::Request::get(&set.url).header("accept", "application/json, */*");
        let request = request.header("accept-encoding", "identity").body(Bytes::new())?;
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
        let PublishedKeys { usable, flaw } = set.read_keys(answer.body())?;
        let flaw = flaw.map(|it| limits::shorten(it, MAX_FAILURE_BYTES));
        Ok((usable.iter().map(Value::to_string).collect(), flaw))
    };
    fetching.await.map_err(|why| limits::shorten(format!("{why:#}"), MAX_FAILURE_BYTES))
}

async fn report(
    node: &Control,
    set: &KeySet,
    began: Timestamp,
    (keys, failure): Yield,
) -> Result<(), Problem> {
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
