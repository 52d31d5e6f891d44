//! Shares a queue's room for large requests by their bytes. Small requests have room of their own,
//! so no number of large ones gets them refused.

use std::hash::Hash;

use roost_types::collections::Map;
use roost_types::ids::ObjectKey;
use roost_types::request::{Flow, Request};

use super::fair_queue::Excess;

/// A request is large if its arguments have more bytes than this.
const SMALL_BYTES: usize = 4 << 10;

/// `ROOM` is in bytes. One flow may have half, and one object three quarters. The last request to
/// enter may reach past a limit, so that one of any size can.
#[derive(Default, Debug, PartialEq, Eq)]
pub struct LargeBodies<const ROOM: usize> {
    bytes: usize,
    /// No entry of these is zero.
    by_flow: Map<(String, Flow), usize>,
    by_object: Map<ObjectKey, usize>,
}

pub fn is_large(request: &Request) -> bool {
    request.operation.payload_bytes() > SMALL_BYTES
}

impl<const ROOM: usize> LargeBodies<ROOM> {
    pub fn bytes(&self) -> usize {
        self.bytes
    }

    /// Why a large request finds no room.
    pub fn excess(&self, request: &Request) -> Option<Excess> {
        let has =
            |bytes: Option<&usize>, quarters| bytes.is_some_and(|&it| it >= ROOM / 4 * quarters);
        if has(self.by_flow.get(&flow_of(request)), 2) {
            return Some(Excess::OfFlow);
        }
        (has(self.by_object.get(&request.object), 3) || self.bytes >= ROOM).then_some(Excess::OfAll)
    }

    pub fn add(&mut self, request: &Request) {
        let bytes = request.operation.payload_bytes();
        self.bytes += bytes;
        *self.by_flow.entry(flow_of(request)).or_default() += bytes;
        *self.by_object.entry(request.object.clone()).or_default() += bytes;
    }

    pub fn remove(&mut self, request: &Request) {
        let bytes = request.operation.payload_bytes();
        self.bytes -= bytes;
        subtract(&mut self.by_flow, &flow_of(request), bytes);
        subtract(&mut self.by_object, &request.object, bytes);
    }
}

/// With its tenant, since two tenants' callers may have one name.
fn flow_of(request: &Request) -> (String, Flow) {
    (request.object.tenant().to_owned(), request.flow())
}

fn subtract<K: Eq + Hash>(held: &mut Map<K, usize>, key: &K, bytes: usize) {
    let left = held.get_mut(key).expect("it was counted as it entered");
    *left -= bytes;
    if *left == 0 {
        held.remove(key);
    }
}

#[cfg(test)]
mod tests {
    use roost_api::runtime::{Call, Caller};
    use roost_types::request::Operation;

    use super::*;

    const MIB: usize = 1 << 20;

    fn request(user: &str, id: &str) -> Request {
        let call = Call { method: String::new(), args: vec![0; MIB].into() };
        let object = ObjectKey::new("t", "hall", id).unwrap();
        Request::new(object, Operation::Write(call), Caller::User(user.to_owned()))
    }

    #[test]
    fn a_flow_has_half_on_however_many_objects_and_an_object_three_quarters() {
        let (mut bodies, mut held) = (LargeBodies::<{ 16 * MIB }>::default(), Vec::new());
        let mut fill = |next: fn(&str) -> Request| {
            (0..).find_map(|nth| {
                let request = next(&nth.to_string());
                let excess = bodies.excess(&request);
                if excess.is_none() {
                    bodies.add(&request);
                    held.push(request);
                }
                Some((nth, excess?))
            })
        };
        assert_eq!(fill(|nth| request(nth, "hot")), Some((12, Excess::OfAll)));
        assert_eq!(fill(|nth| request(nth, nth)), Some((4, Excess::OfAll)));
        held.iter().for_each(|request| bodies.remove(request));
        assert_eq!(bodies, LargeBodies::default());

        (0..8).for_each(|nth| bodies.add(&request("greedy", &nth.to_string())));
        assert_eq!(bodies.excess(&request("greedy", "new")), Some(Excess::OfFlow));
        assert_eq!(bodies.excess(&request("polite", "0")), None);
    }

    #[test]
    fn callers_of_one_name_in_two_tenants_have_a_half_each() {
        let mut bodies = LargeBodies::<{ 16 * MIB }>::default();
        (0..8).for_each(|_| bodies.add(&request("ann", "h")));
        let object = ObjectKey::new("other", "hall", "h").unwrap();
        assert_eq!(bodies.excess(&request("ann", "h")), Some(Excess::OfFlow));
        assert_eq!(bodies.excess(&Request { object, ..request("ann", "h") }), None);
    }
}
