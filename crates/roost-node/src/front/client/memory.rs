//! Shares the node's memory for large bodies among its callers, so that none can shut out the rest.
//!
//! A byte counts against its caller and each group that the caller is in, and is refused if any of
//! them is full. Members who hold little may go a little past a full group's limit, so that a few
//! greedy ones cannot shut them out either.
//!
//! The answer to a write is different, since the write has happened. It may overdraw, from room that
//! serves nothing else, and the caller's next writes are refused on entry instead. Callers with no
//! token are strangers to each other, so one's overdraft stops only its own connection's writes.
//! When their shares are full, one who [hoards](super::hoards) makes way for one who does not.

use std::net::IpAddr;
use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

use bytes::Bytes;
use foldhash::HashMap;
use parking_lot::Mutex;
use roost_core::request::Outcome;
use roost_sdk::Caller;

use super::connections::Origin;
use super::hoards::{Hoard, Hoards, Visitor};
use super::token::Identity;
use crate::clock;
use crate::hub::budget::attach;
use crate::reply::Problem;

/// A body up to this size is bounded well enough by the number of requests.
pub const SMALL_BODY_BYTES: usize = 2048;

const NODE_BYTES: usize = 256 << 20;
const TENANT_BYTES: usize = 192 << 20;
/// For one server, and for all of a tenant's users together.
const SERVER_BYTES: usize = 128 << 20;
/// For one user, and each way for all callers with no token together. It holds the largest result.
const USER_BYTES: usize = 16 << 20;
/// Writes that were in flight together may take a caller to this many times its share.
const MAX_OVERDRAFT: usize = 2;
/// For all overdrafts, for a tenant's, and for those of all its users.
const NODE_OVERDRAFT_BYTES: usize = 384 << 20;
const TENANT_OVERDRAFT_BYTES: usize = 320 << 20;
const USERS_OVERDRAFT_BYTES: usize = 192 << 20;
/// Beyond the node's limit, for the tenants and visitors who hold little.
const NODE_RESERVE_BYTES: usize = 64 << 20;
/// Beyond the share of all answers to the anonymous: for a light connection, and again for a light address.
const VISITOR_RESERVE_BYTES: usize = 16 << 20;
/// The same once more for one that holds very little, so that large answers cannot shut out small ones.
const VISITOR_LAST_RESERVE_BYTES: usize = 8 << 20;
/// For the overdrafts of one address with no token, and of all. One answer may go past either.
const ADDRESS_OVERDRAFT_BYTES: usize = 16 << 20;
const VISITORS_OVERDRAFT_BYTES: usize = 32 << 20;
/// What is little, with the bytes that are asked for. A visitor's first answer always is.
const LITTLE_FOR_TENANT: usize = 16 << 20;
const LITTLE_FOR_ADDRESS: usize = 4 << 20;
const LITTLE_FOR_CONNECTION: usize = 1 << 20;
const VERY_LITTLE: usize = 128 << 10;

/// A node has one, which lasts as long as it does. So a request's [`Account`] counts no reference.
#[derive(Clone)]
pub struct Memory(&'static Usage);

impl Default for Memory {
    fn default() -> Self {
        Self(Box::leak(Box::default()))
    }
}

#[derive(Default)]
struct Usage {
    held: Mutex<Held>,
    /// All that is held, which spares most writes the lock.
    total: AtomicUsize,
}

#[derive(Default)]
struct Held {
    /// No entry is zero.
    by_holder: HashMap<Holder, usize>,
    hoards: Hoards<Holder>,
}

impl Usage {
    fn uncount(&self, held: &mut Held, holders: impl IntoIterator<Item = Holder>, bytes: usize) {
        for holder in holders {
            let of_holder = held.by_holder.get_mut(&holder).expect("counted when it grew");
            *of_holder -= bytes;
            if *of_holder == 0 {
                held.by_holder.remove(&holder);
            }
        }
        self.total.fetch_sub(bytes, Relaxed);
    }
}

#[derive(Clone, PartialEq, Eq, Hash)]
enum Holder {
    Node,
    Tenant(String),
    UsersOf(String),
    Caller(Arc<Identity>),
    /// Apart from the answers, so that one stranger's uploads stop no visitor's page.
    AnonymousUploads,
    AnonymousAnswers,
    /// Of the answers to the anonymous.
    Address(IpAddr),
    Connection(u64),
    OutsizeOf(Option<Arc<Identity>>),
    OverdraftOf(Option<Arc<Identity>>),
    OverdraftOfAddress(IpAddr),
    OverdraftOfConnection(u64),
    Overdrafts,
    OverdraftsOfTenant(String),
    OverdraftsOfUsers(String),
}

/// What a charge is for, which decides the shares that it counts against.
#[derive(Clone, Copy)]
enum Purpose {
    Upload,
    Answer,
    /// An answer of this size, which the caller's own share could never hold. It may have one.
    Outsize(usize),
    /// The answer to a write, of this size, for which some share had no room.
    Overdraft(usize),
}

/// One caller's use of the memory.
#[derive(Clone)]
pub struct Account {
    memory: Memory,
    /// `None` for a caller with no token.
    identity: Option<Arc<Identity>>,
    /// All that tells one such caller from another.
    origin: Option<Origin>,
    visitor: Option<Box<Visitor>>,
}

/// Bytes that count against an account until this is dropped.
pub struct Charge {
    account: Account,
    purpose: Purpose,
    bytes: usize,
    /// Its id while it waits for a visitor. If that one has made way, the bytes no longer count.
    hoard: Option<u64>,
}

impl Memory {
    pub fn account(&self, identity: Option<&Arc<Identity>>) -> Account {
        Account { memory: self.clone(), identity: identity.cloned(), origin: None, visitor: None }
    }
}

impl Account {
    pub fn of_visitor(self, visitor: Visitor) -> Self {
        let origin = visitor.origin;
        Self { visitor: Some(visitor.into()), ..self.coming_from(origin) }
    }

    fn coming_from(self, origin: Origin) -> Self {
        Self { origin: self.identity.is_none().then_some(origin), ..self }
    }

    /// An empty charge, to grow as bytes arrive.
    pub fn open_charge(&self) -> Charge {
        Charge { account: self.clone(), purpose: Purpose::Upload, bytes: 0, hoard: None }
    }

    /// Counts a large request while it lasts, or refuses it.
    pub fn hold(&self, body: impl Into<Bytes>) -> Result<Bytes, Problem> {
        let body = body.into();
        if body.len() <= SMALL_BODY_BYTES {
            return Ok(body);
        }
        let charge = self.charge(body.len(), Purpose::Upload, false)?;
        Ok(attach(body, charge))
    }

    /// Like [`hold`](Self::hold), but the answer to a write is dropped only when its own caller is
    /// far past its share, or a crowd is. The caller then hears that the outcome is unknown, as if it had been lost.
    pub fn hold_answer(&self, body: impl Into<Bytes>, wrote: bool) -> Result<Bytes, Problem> {
        let body = body.into();
        let bytes = body.len();
        if bytes <= SMALL_BODY_BYTES {
            return Ok(body);
        }
        let is_outsize = bytes > self.ordinary_shares()[0].1;
        let purpose = if is_outsize { Purpose::Outsize(bytes) } else { Purpose::Answer };
        // Nobody makes way for the answer to a write while that can still overdraw.
        let charge = match self.charge(bytes, purpose, !wrote) {
            Err(_) if wrote => self
                .charge(bytes, Purpose::Overdraft(bytes), true)
                .map_err(|it| it.with_outcome(Outcome::Unknown)),
            charge => charge,
        };
        Ok(attach(body, charge?))
    }

    /// Refuses a caller who has an overdraft, or a visitor whose answer might find no room.
    pub fn admit_write(&self) -> Result<(), Problem> {
        let usage = &self.memory.0;
        if usage.total.load(Relaxed) <= USER_BYTES {
            return Ok(());
        }
        let own = match &self.origin {
            Some(origin) => Holder::OverdraftOfConnection(origin.connection),
            None => Holder::OverdraftOf(self.identity.clone()),
        };
        let mut held = usage.held.lock();
        if held.by_holder.contains_key(&own) {
            return Err(no_room());
        }
        for (group, limit) in self.visitors_overdrafts() {
            while held.by_holder.get(&group).is_some_and(|&bytes| bytes >= limit) {
                self.make_room(&mut held, &group, (0, SMALL_BODY_BYTES))?;
            }
        }
        Ok(())
    }

    /// Has another visitor make way. Its bodies are freed as soon as its connection's task runs.
    fn make_room(
        &self,
        held: &mut Held,
        full: &Holder,
        body: (usize, usize),
    ) -> Result<(), Problem> {
        // Tenants fill these, and no visitor should pay for that.
        let asker =
            self.visitor.as_ref().filter(|_| !matches!(full, Holder::Node | Holder::Overdrafts));
        let closed = asker.and_then(|it| held.hoards.close_one(full, it, body, clock::instant()));
        for Hoard { shares, bytes, .. } in closed.ok_or_else(no_room)? {
            self.memory.0.uncount(held, shares, bytes);
        }
        Ok(())
    }

    /// The groups that a visitor's overdraft counts against, with their limits.
    fn visitors_overdrafts(&self) -> impl Iterator<Item = (Holder, usize)> {
        self.origin.iter().flat_map(|origin| {
            [
                (Holder::OverdraftOfAddress(origin.address), ADDRESS_OVERDRAFT_BYTES),
                (Holder::OverdraftOf(None), VISITORS_OVERDRAFT_BYTES),
            ]
        })
    }

    fn charge(&self, bytes: usize, purpose: Purpose, may_close: bool) -> Result<Charge, Problem> {
        let mut charge = Charge { account: self.clone(), purpose, bytes: 0, hoard: None };
        charge.add(bytes, may_close.then_some(bytes))?;
        Ok(charge)
    }

    /// Those whom a byte counts against, with their limits.
    fn shares(&self, purpose: Purpose) -> Vec<(Holder, usize)> {
        let mut shares = self.ordinary_shares();
        match purpose {
            Purpose::Upload if self.identity.is_none() => shares[0].0 = Holder::AnonymousUploads,
            Purpose::Upload => {}
            Purpose::Answer => {
                let origins = self.origin.iter().flat_map(|origin| {
                    [Holder::Address(origin.address), Holder::Connection(origin.connection)]
                });
                shares.extend(origins.map(|holder| (holder, usize::MAX)));
            }
            Purpose::Outsize(bytes) => {
                shares[0] = (Holder::OutsizeOf(self.identity.clone()), bytes)
            }
            Purpose::Overdraft(bytes) if let Some(origin) = &self.origin => {
                // Whatever its size, it fits in a group that is not yet full.
                let groups = self.visitors_overdrafts();
                shares = groups.map(|(group, limit)| (group, limit - 1 + bytes)).collect();
                shares.push((Holder::OverdraftOfConnection(origin.connection), usize::MAX));
                shares.push((Holder::Overdrafts, NODE_OVERDRAFT_BYTES));
            }
            Purpose::Overdraft(_) => {
                shares.truncate(1);
                shares[0].1 *= MAX_OVERDRAFT;
                shares.push((Holder::OverdraftOf(self.identity.clone()), usize::MAX));
                shares.push((Holder::Overdrafts, NODE_OVERDRAFT_BYTES));
                if let Some(Identity { tenant, caller, .. }) = self.identity.as_deref() {
                    shares
                        .push((Holder::OverdraftsOfTenant(tenant.clone()), TENANT_OVERDRAFT_BYTES));
                    if matches!(caller, Caller::User(_)) {
                        shares.push((
                            Holder::OverdraftsOfUsers(tenant.clone()),
                            USERS_OVERDRAFT_BYTES,
                        ));
                    }
                }
            }
        }
        shares
    }

    /// The caller's own is first.
    fn ordinary_shares(&self) -> Vec<(Holder, usize)> {
        let node = (Holder::Node, NODE_BYTES);
        let Some(identity) = &self.identity else {
            return vec![(Holder::AnonymousAnswers, USER_BYTES), node];
        };
        let own = |limit| (Holder::Caller(Arc::clone(identity)), limit);
        let tenant = (Holder::Tenant(identity.tenant.clone()), TENANT_BYTES);
        match identity.caller {
            // An operator who imports, and everyone where tokens are off.
            _ if identity.is_admin => vec![own(NODE_BYTES), node],
            Caller::User(_) => {
                let users = (Holder::UsersOf(identity.tenant.clone()), SERVER_BYTES);
                vec![own(USER_BYTES), users, tenant, node]
            }
            _ => vec![own(SERVER_BYTES), tenant, node],
        }
    }
}

/// The last of the shares that has no room for so many more bytes.
fn full_share<'a>(
    shares: &'a [(Holder, usize)],
    used: &HashMap<Holder, usize>,
    bytes: usize,
) -> Option<&'a Holder> {
    let held = |holder: &Holder| used.get(holder).copied().unwrap_or(0);
    let is_light = |member: &Holder| match (member, held(member)) {
        (Holder::Tenant(_), held) => held + bytes <= LITTLE_FOR_TENANT,
        (Holder::Address(_), held) => held == 0 || held + bytes <= LITTLE_FOR_ADDRESS,
        (Holder::Connection(_), held) => held == 0 || held + bytes <= LITTLE_FOR_CONNECTION,
        _ => false,
    };
    let light = shares.iter().filter(|(member, _)| is_light(member)).count();
    let is_very_light = |member: &Holder| {
        matches!(member, Holder::Address(_) | Holder::Connection(_))
            && held(member) + bytes <= VERY_LITTLE
    };
    let very_light = shares.iter().filter(|(member, _)| is_very_light(member)).count();
    let reserve = |group: &Holder| match group {
        Holder::Node if light > 0 => NODE_RESERVE_BYTES,
        Holder::AnonymousAnswers => {
            light * VISITOR_RESERVE_BYTES + very_light * VISITOR_LAST_RESERVE_BYTES
        }
        _ => 0,
    };
    let full =
        shares.iter().rfind(|(holder, limit)| held(holder) + bytes > limit + reserve(holder));
    full.map(|(holder, _)| holder)
}

impl Charge {
    pub fn grow(&mut self, bytes: usize) -> Result<(), Problem> {
        self.add(bytes, None)
    }

    /// For part of a body of `size` bytes, for which a visitor who hoards makes way.
    pub fn grow_towards(&mut self, bytes: usize, size: usize) -> Result<(), Problem> {
        self.add(bytes, Some(size))
    }

    /// With no `size`, nobody makes way.
    fn add(&mut self, bytes: usize, size: Option<usize>) -> Result<(), Problem> {
        let (usage, shares) = (&self.account.memory.0, self.account.shares(self.purpose));
        let mut held = usage.held.lock();
        if self.hoard.is_some_and(|id| !held.hoards.has(id)) {
            return Err(no_room());
        }
        while let Some(full) = full_share(&shares, &held.by_holder, bytes) {
            self.account.make_room(&mut held, full, (self.bytes, size.ok_or_else(no_room)?))?;
        }
        if bytes == 0 {
            return Ok(());
        }
        usage.total.fetch_add(bytes, Relaxed);
        self.bytes += bytes;
        if let Some(visitor) = self.account.visitor.as_deref().cloned() {
            self.hoard.and_then(|id| held.hoards.remove(id));
            let shares = shares.iter().map(|(holder, _)| holder.clone()).collect();
            let is_upload = matches!(self.purpose, Purpose::Upload);
            self.hoard = Some(held.hoards.add(Hoard::new(visitor, shares, self.bytes, is_upload)));
        }
        shares.into_iter().for_each(|(it, _)| *held.by_holder.entry(it).or_default() += bytes);
        Ok(())
    }

    /// A whole request waits for the node and not for its visitor, so it makes way for nobody.
    pub fn arrived(mut self) -> Self {
        self.stop_hoarding();
        self
    }

    fn stop_hoarding(&mut self) {
        let held = &self.account.memory.0.held;
        if self.hoard.take().is_some_and(|id| held.lock().hoards.remove(id).is_none()) {
            self.bytes = 0;
        }
    }

    pub fn release(&mut self) {
        self.stop_hoarding();
        let bytes = std::mem::take(&mut self.bytes);
        if bytes > 0 {
            let (usage, shares) = (&self.account.memory.0, self.account.shares(self.purpose));
            usage.uncount(&mut usage.held.lock(), shares.into_iter().map(|it| it.0), bytes);
        }
    }
}

impl Drop for Charge {
    fn drop(&mut self) {
        self.release();
    }
}

fn no_room() -> Problem {
    let detail = "the node has no room for more of this caller's large requests and answers";
    Problem::new(429, "overloaded", detail)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::front::client::token::Grant;

    const MIB: usize = 1 << 20;

    fn account(memory: &Memory, tenant: &str, caller: Caller) -> Account {
        memory.account(Some(&Arc::new(Identity {
            address: None,
            tenant: tenant.into(),
            caller,
            is_admin: false,
            is_deployer: false,
        })))
    }

    fn user(memory: &Memory, name: usize) -> Account {
        account(memory, "shop", Caller::User(name.to_string()))
    }

    fn server(memory: &Memory, tenant: &str, name: &str) -> Account {
        account(memory, tenant, Caller::Server(name.into()))
    }

    fn all_it_can_take(account: &Account) -> Charge {
        let mut charge = account.open_charge();
        while charge.grow(MIB).is_ok() {}
        charge
    }

    #[test]
    fn no_caller_or_group_can_take_what_the_others_need() {
        let memory = Memory::default();
        let mut greedy = vec![memory.account(None), memory.account(None)];
        greedy.extend((0..9).map(|name| user(&memory, name)));
        greedy.extend([server(&memory, "shop", "a"), server(&memory, "shop", "b")]);
        greedy.push(server(&memory, "rival", "a"));
        let charges = Vec::from_iter(greedy.iter().map(all_it_can_take));
        let taken = Vec::from_iter(charges.iter().map(|charge| charge.bytes / MIB));
        assert_eq!(taken, [16, 0, 16, 16, 16, 16, 16, 16, 16, 16, 0, 64, 0, 48]);

        drop(charges);
        assert!(memory.0.held.lock().by_holder.is_empty());
        assert_eq!(all_it_can_take(&server(&memory, "shop", "a")).bytes, 128 * MIB);
    }

    #[test]
    fn greedy_tenants_together_leave_room_for_one_that_holds_little() {
        let memory = Memory::default();
        let take = |tenant| all_it_can_take(&server(&memory, tenant, "a"));
        let charges = ["a", "b", "c", "d", "e", "f", "g"].map(take);
        assert_eq!(charges.each_ref().map(|it| it.bytes / MIB), [128, 128, 16, 16, 16, 16, 0]);
    }

    #[test]
    fn a_visitor_with_many_connections_leaves_room_for_other_addresses() {
        let (memory, page) = (Memory::default(), Bytes::from(vec![0; MIB]));
        let answer = |host: u8, connection| {
            let origin = Origin { address: [192, 0, 2, host].into(), connection };
            memory.account(None).coming_from(origin).hold_answer(page.clone(), false).ok()
        };
        let of_one_connection = Vec::from_iter((0..).map_while(|_| answer(0, 0)));
        let of_one_address = Vec::from_iter((1..).map_while(|nth| answer(0, nth)));
        let of_others = Vec::from_iter((1..).map_while(|host| answer(host, 100 + u64::from(host))));
        assert_eq!([&of_one_connection, &of_one_address, &of_others].map(Vec::len), [16; 3]);
    }

    #[test]
    fn readers_of_large_pages_shut_out_no_small_answer_even_at_their_own_address() {
        let (memory, mut connection) = (Memory::default(), 0);
        let mut answer = |host: u8, bytes| {
            connection += 1;
            let origin = Origin { address: [192, 0, 2, host].into(), connection };
            memory.account(None).coming_from(origin).hold_answer(vec![0; bytes], false).ok()
        };
        let mut unread = Vec::from_iter((0..=255).filter_map(|host| answer(host, MIB)));
        assert_eq!(unread.len(), 48);
        assert!(answer(0, 100_000).is_some() && answer(200, 100_000).is_some());

        // Nor can a few addresses shut out another with small answers.
        for host in 100..150 {
            unread.extend(std::iter::from_fn(|| answer(host, 64 << 10)));
        }
        assert!(answer(200, 100_000).is_some());
    }

    #[test]
    fn the_overdrafts_of_a_crowd_of_users_leave_room_for_their_servers_and_for_other_tenants() {
        let (memory, answer) = (Memory::default(), Bytes::from(vec![0; 8 * MIB]));
        let mut unread = Vec::new();
        let mut hoard = |account: Account| {
            let answers = std::iter::from_fn(|| account.hold_answer(answer.clone(), true).ok());
            let before = unread.len();
            unread.extend(answers);
            8 * (unread.len() - before)
        };
        assert_eq!((0..100).map(|name| hoard(user(&memory, name))).sum::<usize>(), 128 + 192);
        assert_eq!(hoard(server(&memory, "shop", "a")), 64 + 128);
        assert_eq!(hoard(server(&memory, "rival", "a")), 64 + 64);
    }

    #[test]
    fn the_one_caller_of_a_test_bed_has_the_whole_node() {
        let account = Memory::default().account(Some(&Grant::open().identity));
        assert_eq!(all_it_can_take(&account).bytes, NODE_BYTES);
    }

    #[test]
    fn the_answers_to_writes_overdraw_and_stop_only_their_callers_next_writes() {
        let (memory, answer) = (Memory::default(), Bytes::from(vec![0; MIB]));
        let (ann, bob) = (user(&memory, 0), user(&memory, 1));
        let _full = Vec::from_iter((0..9).map(|name| all_it_can_take(&user(&memory, name + 1))));
        assert_eq!(ann.hold_answer(answer.clone(), false).unwrap_err().outcome, "not_applied");
        assert!(ann.admit_write().is_ok() && bob.admit_write().is_ok());

        let unread =
            Vec::from_iter((0..32).map(|_| ann.hold_answer(answer.clone(), true).unwrap()));
        assert_eq!(ann.hold_answer(answer, true).unwrap_err().outcome, "unknown");
        assert_eq!(ann.admit_write().unwrap_err().outcome, "not_applied");
        assert!(user(&memory, 100).admit_write().is_ok());
        drop(unread);
        assert!(ann.admit_write().is_ok());
    }

    #[test]
    fn one_tenants_overdrafts_take_nothing_from_another() {
        let (memory, answer) = (Memory::default(), Bytes::from(vec![0; 4 * MIB]));
        let mut unread = Vec::new();
        for rival in [server(&memory, "rival", "a"), server(&memory, "rival", "b")] {
            unread.extend((0..60).map(|_| rival.hold_answer(answer.clone(), true).unwrap()));
            assert!(rival.admit_write().is_err());
        }
        assert_eq!(all_it_can_take(&server(&memory, "shop", "a")).bytes, 64 * MIB);
    }

    #[test]
    fn the_overdrafts_of_a_crowd_stay_within_twice_the_nodes_memory() {
        let (memory, answer) = (Memory::default(), Bytes::from(vec![0; 8 * MIB]));
        let answers = (0..100).map(|name| user(&memory, name).hold_answer(answer.clone(), true));
        let _unread = Vec::from_iter(answers);
        let held = memory.0.total.load(Relaxed);
        assert!(held <= MAX_OVERDRAFT * NODE_BYTES, "only each caller's are bounded");
    }

    #[test]
    fn unread_pages_leave_a_whole_share_for_the_answers_to_visitors_writes() {
        let (memory, page) = (Memory::default(), Bytes::from(vec![0; MIB]));
        let visitor = |host: u8, connection| {
            let origin = Origin { address: [192, 0, 2, host].into(), connection };
            memory.account(None).coming_from(origin)
        };
        let read = |nth: u8| visitor(nth, nth.into()).hold_answer(page.clone(), false).ok();
        let _unread = Vec::from_iter((0..).map_while(read));
        let buy = |host, connection| {
            visitor(host, connection).admit_write().ok()?;
            Some(visitor(host, connection).hold_answer(page.clone(), true).unwrap())
        };
        let answers = Vec::from_iter((1000..).map_while(|connection| buy(0, connection)));
        assert_eq!(answers.len() * MIB, USER_BYTES);
        assert_eq!(visitor(0, 1000).admit_write().unwrap_err().outcome, "not_applied");
        assert_eq!(
            visitor(0, 1000).hold_answer(page.clone(), true).unwrap_err().outcome,
            "unknown"
        );
        let of_others = Vec::from_iter((1..).map_while(|host| buy(host, 2000 + u64::from(host))));
        assert_eq!(of_others.len(), 16, "one address leaves room for others, and all have a limit");
    }
}
