//! No record, chunk or acknowledgement that a shard sent before a recovery is heeded once its audit
//! has been answered.
//!
//! A message from a lost entry may still be on its way then, and the audit has not counted it. So the
//! answer comes with a new random password, which all later ones must bear. Terms could not do this,
//! since a shard that has gone back uses them again.
//!
//! A shard that sends a wrong password is told the right one, and uses it once it has committed it. So
//! a leader that was left out of a recovery never can.

use roost_types::ids::ShardId;
use roost_types::wire::objects::Password;

use super::numbers::peer_row;
use crate::messages::OwnerPayload;
use crate::rows::{CHANNELS, RowsExt};
use crate::txn::Txn;

/// Followed by a shard: what its messages must bear.
const EXPECTED: &[u8] = b"e";

/// Followed by a shard: what messages to it must bear.
const GIVEN: &[u8] = b"g";

pub fn attach(txn: &Txn<'_>, to: ShardId, body: OwnerPayload) -> OwnerPayload {
    let password = txn.log().committed_space(&CHANNELS).read(&peer_row(GIVEN, to));
    body.bearing(password.unwrap_or_default())
}

pub fn expected_from(txn: &Txn<'_>, peer: ShardId) -> Password {
    txn.read(&CHANNELS, &peer_row(EXPECTED, peer)).unwrap_or_default()
}

pub fn renew(txn: &mut Txn<'_>, peer: ShardId) {
    let password = Password(txn.cx.random.u64(1..));
    txn.put(&CHANNELS, peer_row(EXPECTED, peer), &password);
}

pub fn learn(txn: &mut Txn<'_>, peer: ShardId, password: Password) {
    if txn.read(&CHANNELS, &peer_row(GIVEN, peer)) != Some(password) {
        txn.put(&CHANNELS, peer_row(GIVEN, peer), &password);
    }
}
