//! Names who asked for some work by a digest, whose top two bits say what kind of caller that is.
//!
//! Those bits alone name the caller's *crowd*: all users, or all visitors. Servers have none.

use std::net::IpAddr;

use roost_sdk::edge::TRUSTED_CALLER;
use roost_sdk::runtime::Caller;
use xxhash_rust::xxh3::xxh3_64;

const SERVERS: u64 = 0;
const USERS: u64 = 1 << 62;
const VISITORS: u64 = 1 << 63;

/// `None` for the names that stand for many callers: those of watches, copies and trusted calls.
pub fn digest_of_caller(caller: &Caller) -> Option<u64> {
    match caller {
        Caller::User(subject) => Some(digest(USERS, subject.as_bytes())),
        Caller::Server(subject) if !subject.is_empty() && subject != TRUSTED_CALLER => {
            Some(digest(SERVERS, subject.as_bytes()))
        }
        _ => None,
    }
}

pub fn digest_of_visitor(address: IpAddr) -> u64 {
    match address {
        IpAddr::V4(address) => digest(VISITORS, &address.octets()),
        IpAddr::V6(address) => digest(VISITORS, &address.octets()),
    }
}

/// It is odd, so that no caller has the name of a crowd.
fn digest(kind: u64, name: &[u8]) -> u64 {
    kind | (xxh3_64(name) >> 2) | 1
}

pub(super) fn crowd_of(asker: u64) -> Option<u64> {
    Some(asker & (USERS | VISITORS)).filter(|&kind| kind != SERVERS)
}

/// Whether `asker` is the caller that is `named`, or is in that crowd.
pub(super) fn is_among(asker: Option<u64>, named: u64) -> bool {
    asker == Some(named) || asker.and_then(crowd_of) == Some(named)
}

pub(super) fn describe(named: u64) -> &'static str {
    match named {
        USERS => "any user",
        VISITORS => "any visitor",
        _ => "one caller",
    }
}
