//! Clients' idempotency keys. Each is a row of its object, so it travels, and costs no memory.
//!
//! A key is in one of its object's [`Generations`], and is kept until all of that has expired.
//! Dropping a generation is one edit, however many keys it has.

use std::cmp::Ordering;
use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;
use roost_api::fingerprint::{fingerprint, fingerprint_with_repeats_in_order, is_fingerprint_of};
use roost_api::limits::KEY_LIFETIME;
use roost_api::runtime::{Caller, Rows};
use roost_storage::{Patch, SpaceView};
use roost_types::codec;
use roost_types::ids::{LogIndex, Version};
use roost_types::request::{Answer, Operation, Problem, Request, RouteCall};
use roost_types::time::Timestamp;
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use xxhash_rust::xxh3::xxh3_64;

use super::log_ages::LogAges;
use crate::object::Object;
use crate::rows::{
    AnswerPromise, GenerationId, Generations, KEY, MARGIN, MIN_LIFETIME, OLD_THROUGH, PROMISE,
    PatchExt, PromiseId, RowsExt, decode,
};
use crate::txn::{RowWriter, Txn};

/// Room for a caller and a UUID.
const USUAL_NAME_BYTES: usize = 96;

const LEGACY_KEYS_PER_STEP: usize = 32;

/// An object with as many open promises keeps all its keys until it has fewer.
const PROMISES_CHECKED: usize = 1024;

/// In a generation it has no expiry of its own. A legacy key has one, and so has an exported one.
#[derive(Serialize, Deserialize)]
pub struct KeyRecord<Expiry = (), A = Answer> {
    /// First, so that a session's next write need decode no more.
    sequence: u64,
    fingerprint: u64,
    expires: Expiry,
    answer: A,
    route: Trailing,
}

impl<Expiry> KeyRecord<Expiry> {
    fn expiring<E>(self, expires: E) -> KeyRecord<E> {
        let Self { sequence, fingerprint, answer, route, .. } = self;
        KeyRecord { sequence, fingerprint, expires, answer, route }
    }
}

impl KeyRecord {
    fn of(id: GenerationId, stored: &[u8]) -> Self {
        match id {
            GenerationId::LEGACY => decode::<KeyRecord<Timestamp>>(stored).expiring(()),
            _ => decode(stored),
        }
    }

    fn route_beside<'a>(&'a self, request: &'a Request) -> Option<(&'a RouteCall, &'a RouteCall)> {
        self.route.0.as_deref().zip(request.route.as_deref())
    }
}

/// It takes no bytes if there is none, so other records are as they are before wire version 9.
struct Trailing(Option<Box<RouteCall>>);

impl Serialize for Trailing {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        match &self.0 {
            Some(route) => route.serialize(serializer),
            None => serializer.serialize_unit(),
        }
    }
}

impl<'de> Deserialize<'de> for Trailing {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        Ok(Self(Box::deserialize(deserializer).ok()))
    }
}

/// The row under which a write's answer is kept.
#[derive(Clone)]
pub struct KeyRow {
    name: Vec<u8>,
    /// What a release before 0.2.0 named it, if it came in quotes or with padding.
    other_names: Vec<Vec<u8>>,
    /// Its name if a route had made the call with other rights, as it may have in an earlier copy.
    with_other_rights: Option<Box<[u8]>>,
    sequence: u64,
    /// Of the session's write before this one, once it has been looked for.
    earlier: Option<Replaced>,
}

/// A record that a later one takes the place of. It is all that refuses the session's earlier
/// writes, so the later one must last as long.
#[derive(Clone, Copy)]
struct Replaced {
    id: GenerationId,
    /// Only a legacy key has an expiry of its own.
    expires: Option<Timestamp>,
}

impl Replaced {
    fn of(id: GenerationId, stored: &[u8]) -> Self {
        let expiry = || decode::<KeyRecord<Timestamp>>(stored).expires;
        Self { id, expires: (id == GenerationId::LEGACY).then(expiry) }
    }
}

impl KeyRow {
    /// A key belongs to its caller, so nobody can guess their way to another's answer.
    pub fn of(request: &Request) -> Option<Self> {
        let (mut row, key) = (Self::of_caller(request, &request.caller)?, request.key.as_ref()?);
        let other = request.caller_with_other_rights();
        row.with_other_rights = other.map(|it| name_of(&it, &key.trimmed_name()).into());
        Some(row)
    }

    pub fn names(&self) -> impl Iterator<Item = &[u8]> {
        let own = std::iter::once(&self.name).chain(&self.other_names).map(Vec::as_slice);
        own.chain(self.with_other_rights.as_deref())
    }

    pub fn promise(&self, txn: &Txn<'_>, object: &Object, request: &Request) -> AnswerPromise {
        AnswerPromise::Key { name: self.name.clone(), lifetime: lifetime_of(txn, object, request) }
    }

    fn of_caller(request: &Request, caller: &Caller) -> Option<Self> {
        let key = request.key.as_ref()?;
        let trimmed = key.trimmed_name();
        let padded = Some(key.text.as_str()).filter(|text| *text != trimmed);
        let other_names = padded.into_iter().map(|text| name_of(caller, text)).collect();
        let name = name_of(caller, &trimmed);
        Some(Self { other_names, ..Self::named(name, key.sequence, None) })
    }

    fn named(name: Vec<u8>, sequence: u64, earlier: Option<Replaced>) -> Self {
        Self { name, other_names: Vec::new(), with_other_rights: None, sequence, earlier }
    }
}

fn name_of(caller: &Caller, text: &str) -> Vec<u8> {
    let mut name = Vec::with_capacity(USUAL_NAME_BYTES);
    codec::encode_into(&(caller, text), &mut name);
    name
}

fn fingerprint_of(request: &Request) -> u64 {
    match &request.operation {
        Operation::Place(placement) => xxh3_64(&codec::encode(placement)),
        operation => operation.call().map_or(0, fingerprint),
    }
}

/// The answer in a key's record, or `None` if the record is of an earlier write.
fn recall(
    id: GenerationId,
    stored: &[u8],
    request: &Request,
    sequence: u64,
) -> Result<Option<Answer>, Problem> {
    match decode::<u64>(stored).cmp(&sequence) {
        Ordering::Less => Ok(None),
        Ordering::Greater => Err(Problem::KeySuperseded),
        Ordering::Equal => {
            let record = KeyRecord::of(id, stored);
            let is_same_call = match request.operation.named_call() {
                Some(call) => is_fingerprint_of(record.fingerprint, call),
                None => record.fingerprint == fingerprint_of(request),
            };
            let is_repeat = is_same_call
                || record.route_beside(request).is_some_and(|(first, this)| this.repeats(first));
            is_repeat.then_some(Some(record.answer)).ok_or(Problem::KeyReused)
        }
    }
}

/// A backup knows nothing of generations: it has each key with an expiry. Other rows are unchanged.
pub fn export_key(generations: &Generations, (row, value): (Bytes, Bytes)) -> (Bytes, Bytes) {
    let Some((id, name)) = GenerationId::of_row(&row) else { return (row, value) };
    let expires = generations.expiry_of(id).expect("a generation's rows go when it does");
    let record = decode::<KeyRecord>(&value).expiring(expires);
    (GenerationId::LEGACY.row(name), codec::encode(&record))
}

/// The version that the record's answer names.
pub fn version_of_exported_key(value: &[u8]) -> Version {
    decode::<KeyRecord<Timestamp>>(value).answer.version
}

/// The first answer under this key, or `None` if the write is new.
pub fn recall_key(
    rows: &SpaceView,
    object: &Object,
    request: &Request,
    key: &mut KeyRow,
) -> Result<Option<Answer>, Problem> {
    if request.has_shared_key() {
        // Every gateway gives such a key a scope. Without one, its first answer could not be found.
        return Err(Problem::Unavailable);
    }
    let own = recall_row(rows, object, request, key)?;
    if own.as_ref().is_some_and(|it| !it.is_unfinished()) {
        return Ok(own);
    }
    if let Some(answer) = recall_with_other_rights(rows, object, request, key)?.or(own) {
        return Ok(Some(answer));
    }
    // A record in the shared scope may be of this write, or hold another user's answer.
    let shared = request.unscoped_caller().and_then(|caller| KeyRow::of_caller(request, &caller));
    let Some(mut shared) = shared else { return Ok(None) };
    recall_row(rows, object, request, &mut shared)?.map_or(Ok(None), |_| Err(Problem::KeyAmbiguous))
}

/// Only a deploy changes a call's rights. Any other record is of another call, however like this one.
fn recall_with_other_rights(
    rows: &SpaceView,
    object: &Object,
    request: &Request,
    key: &KeyRow,
) -> Result<Option<Answer>, Problem> {
    let found = key.with_other_rights.as_ref().and_then(|name| find_key(rows, object, name));
    let Some((id, stored)) = found else { return Ok(None) };
    let record = KeyRecord::of(id, &stored);
    match record.route_beside(request) {
        Some((first, this)) if this.is_of_same_request_and_other_code(first) => {
            recall(id, &stored, request, key.sequence)
        }
        _ => Ok(None),
    }
}

/// So that the waits for memory of several keys' searches overlap.
pub fn prefetch_key(rows: &SpaceView, object: &Object, key: &KeyRow) {
    object.header.keys.ids().for_each(|id| id.with_row(&key.name, |row| rows.prefetch(row)));
}

fn recall_row(
    rows: &SpaceView,
    object: &Object,
    request: &Request,
    key: &mut KeyRow,
) -> Result<Option<Answer>, Problem> {
    for name in &key.other_names {
        if let Some((id, stored)) = find_key(rows, object, name)
            && let Some(answer) = recall(id, &stored, request, key.sequence)?
        {
            return Ok(Some(answer));
        }
    }
    let Some((id, stored)) = find_key(rows, object, &key.name) else { return Ok(None) };
    key.earlier = Some(Replaced::of(id, &stored));
    recall(id, &stored, request, key.sequence)
}

fn find_key(rows: &SpaceView, object: &Object, name: &[u8]) -> Option<(GenerationId, Bytes)> {
    object.header.keys.ids().find_map(|id| Some((id, id.with_row(name, |row| rows.get(row))?)))
}

/// A key that its object's header has a place for, and whose record must be saved with that header.
#[must_use]
pub struct FiledKey<'a> {
    key: &'a KeyRow,
    id: GenerationId,
    fingerprint: u64,
    route: Trailing,
}

impl FiledKey<'_> {
    #[inline]
    pub fn write(self, rows: &mut RowWriter<'_, '_>, answer: &Answer) {
        let Self { key, id, fingerprint, route } = self;
        if let Some(earlier) = key.earlier.filter(|earlier| earlier.id != id) {
            earlier.id.with_row(&key.name, |row| rows.set(row, None));
        }
        let record = KeyRecord { sequence: key.sequence, fingerprint, expires: (), answer, route };
        id.with_row(&key.name, |row| rows.put(row, &record));
    }
}

pub fn file_key<'a>(
    txn: &Txn<'_>,
    object: &mut Object,
    request: &Request,
    key: &'a KeyRow,
) -> FiledKey<'a> {
    let lifetime = lifetime_of(txn, object, request);
    let id = file(txn, object, object.header.time, lifetime, key.earlier);
    let call = request.operation.call();
    let fingerprint =
        call.map_or_else(|| fingerprint_of(request), fingerprint_with_repeats_in_order);
    FiledKey { key, id, fingerprint, route: Trailing(request.route.clone()) }
}

#[inline]
fn lifetime_of(txn: &Txn<'_>, object: &Object, request: &Request) -> Duration {
    let classes = object.code.release().map_or(&*txn.cx.classes, |it| &*it.classes);
    let class = classes.class(object.key.class());
    let method =
        class.zip(request.operation.call()).and_then(|(class, call)| class.method(&call.method));
    method.map_or(MIN_LIFETIME, |method| method.key_lifetime.max(MIN_LIFETIME)) + MARGIN
}

/// Puts the answer in place of the promise's placeholder, unless the session has gone on to a later
/// write. The key's lifetime begins again.
pub fn answer_key(
    txn: &mut Txn<'_>,
    object: &mut Object,
    (name, lifetime): (&[u8], Duration),
    promise: PromiseId,
    answer: &Answer,
) {
    let found = find_key(&txn.space(&object.space), object, name);
    let Some((earlier, stored)) = found.filter(|it| it.0 != GenerationId::LEGACY) else { return };
    let KeyRecord::<()> { sequence, fingerprint, answer: first, route, .. } = decode(&stored);
    if PromiseId::of_placeholder(&first.result) == Some(promise) {
        let earlier = Some(Replaced::of(earlier, &stored));
        let key = KeyRow::named(name.to_vec(), sequence, earlier);
        // A file can be edited to hold any lifetime.
        let lifetime = lifetime.min(KEY_LIFETIME + MARGIN);
        let id = file(txn, object, object.header.time, lifetime, earlier);
        let filed = FiledKey { key: &key, id, fingerprint, route };
        txn.write_with(&object.space, |rows| filed.write(rows, answer));
    }
}

/// Whether a call under one of the generation's keys may still be waiting for its callback.
fn has_open_promise(txn: &Txn<'_>, object: &Object, id: GenerationId) -> bool {
    let rows = txn.space(&object.space);
    let is_of_generation = |(_, promise): &(Bytes, Bytes)| matches!(decode(promise), AnswerPromise::Key { name, .. } if rows.get(&id.row(&name)).is_some());
    let promises = rows.under(PROMISE, None, PROMISES_CHECKED);
    promises.len() == PROMISES_CHECKED || promises.iter().any(is_of_generation)
}

/// The generation for a record that must last for `lifetime`, and as long as any that it replaces.
fn file(
    txn: &Txn<'_>,
    object: &mut Object,
    now: Timestamp,
    lifetime: Duration,
    replaced: Option<Replaced>,
) -> GenerationId {
    let (keys, committed) = (&mut object.header.keys, txn.log().committed());
    match replaced {
        Some(Replaced { expires: Some(at), .. }) => {
            keys.admit(now, lifetime.max(at.since(now)), committed)
        }
        Some(Replaced { id, .. }) if keys.expiry_of(id) >= Some(now + lifetime) => {
            keys.readmit(id, committed);
            id
        }
        _ => keys.admit(now, lifetime, committed),
    }
}

/// Takes in a row that [`export_key`] made. It stands before any key of that name that is not of a
/// later write. The id's own keys, in closed generations, stay in case the import is given up.
pub fn import_key(
    txn: &Txn<'_>,
    object: &mut Object,
    row: &[u8],
    value: &[u8],
    patch: Patch,
) -> Patch {
    let (name, now) = (&row[KEY.len()..], txn.cx.now.wall);
    let record: KeyRecord<Timestamp> = decode(value);
    let found = find_key(&txn.space(&object.space), object, name);
    if found.as_ref().is_some_and(|(_, stored)| decode::<u64>(stored) > record.sequence) {
        return patch;
    }
    let imported = found.filter(|(id, _)| object.header.keys.open_ids().any(|open| open == *id));
    let earlier = imported.map(|(id, stored)| Replaced::of(id, &stored));
    let lifetime = record.expires.since(now).max(MIN_LIFETIME);
    let id = file(txn, object, now, lifetime, earlier);
    let earlier = earlier.map(|it| it.id.row(name));
    earlier.into_iter().fold(patch, Patch::remove).with(id.row(name), &record.expiring(()))
}

/// Stores what this node knows of the log's age, for later leaders that have only just started.
pub fn record_log_age(txn: &mut Txn<'_>, log_ages: &Mutex<LogAges>) {
    let old = log_ages.lock().old_through(txn.shard, txn.cx.now.instant);
    if let Some(old) = old.filter(|_| old > txn.read::<LogIndex>(&OLD_THROUGH, b"")) {
        txn.put(&OLD_THROUGH, Bytes::new(), &old);
    }
}

/// How old some entry after `index` is known to be, up to a key's least lifetime.
fn age_after(txn: &Txn<'_>, log_ages: &Mutex<LogAges>, index: LogIndex) -> Duration {
    if txn.read(&OLD_THROUGH, b"") > Some(index) {
        return MIN_LIFETIME;
    }
    MIN_LIFETIME.saturating_sub(log_ages.lock().wait(txn.shard, index, txn.cx.now.instant))
}

/// For an object that is about to leave. Otherwise one that keeps moving would never drop a key.
pub fn note_ages_of_keys(txn: &Txn<'_>, log_ages: &Mutex<LogAges>, object: &mut Object) {
    object.header.keys.on_departure(|index| age_after(txn, log_ages, index));
}

/// Drops the generation that has expired, or takes a step towards that.
pub fn expire_keys(txn: &mut Txn<'_>, log_ages: &Mutex<LogAges>, object: &mut Object) {
    let now = txn.cx.now;
    let (id, expires) = object.header.keys.first_to_expire().expect("it has keys");
    assert!(expires <= now.wall, "the keys of {:?} were to be dropped early", object.key);
    // The time of day may have jumped since the keys were stamped.
    let committed = object.header.keys.committed_before(id).expect("it was just found");
    let age = object.header.keys.age_at_arrival(id) + age_after(txn, log_ages, committed);
    let unsure = MIN_LIFETIME.saturating_sub(age);
    if !unsure.is_zero() {
        object.legacy_keys_read = None;
        return object.header.keys.postpone(id, now.wall + unsure + MARGIN);
    }
    if object.header.awaited > 0 && has_open_promise(txn, object, id) {
        return object.header.keys.postpone(id, now.wall + MARGIN);
    }
    if id != GenerationId::LEGACY || have_legacy_keys_expired(txn, object) {
        object.header.keys.remove(id);
        txn.write(&object.space, Patch::default().clear(id.row(b"")));
    }
}

/// Reads a few more of them. If one is still needed, they are all read again when it is not.
fn have_legacy_keys_expired(txn: &Txn<'_>, object: &mut Object) -> bool {
    let (now, after) = (txn.cx.now.wall, object.legacy_keys_read.take());
    let rows = txn.space(&object.space).under(KEY, after.as_deref(), LEGACY_KEYS_PER_STEP);
    let expiries = rows.iter().map(|(_, it)| decode::<KeyRecord<Timestamp>>(it).expires);
    if let Some(latest) = expiries.max().filter(|&latest| latest > now) {
        let again = latest.max(now + MIN_LIFETIME / 2);
        object.header.keys.postpone(GenerationId::LEGACY, again);
        return false;
    }
    object.legacy_keys_read = rows.get(LEGACY_KEYS_PER_STEP - 1).map(|(row, _)| row.clone());
    object.legacy_keys_read.is_none()
}
