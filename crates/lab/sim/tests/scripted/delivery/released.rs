//! What release 0.1.0 stored for a slave's retry.

use std::hash::BuildHasher;

use keybraid_core::*;
use keybraid_sim::world::{Delivery, DiskFate, Request};
use keybraid_store::convert::Conversion;

use crate::net::*;

/// Written by that release at node 5, for one key and the token `[1; 16]`.
const RECORD: (&[u8], &[u8]) = (
    b"\x07\x01\x01\x01\x01\x01\x01\x01\x01\x01\x01\x01\x01\x01\x01\x01\x01",
    b"\x01\x10\x19\xdc\xfa\xb4\x00\x00\x80\x00\x80\x00\x11\xfd\x6d\xb3\x09\xd2\x20\
      \x89\x39\x20\x08\xd7\xc5\x74\x12\xa8\xb9\x4d\xd7\x35\x70\xf7\xc9\x2b\x8c\
      \x06\x83\xbe\xa6\x6b\x89\x1d\x0d\x6f\xce\x48\x1a\xc1\x9f\x00\x00",
);

pub fn convert(
    records: &mut std::collections::HashMap<RecordKey, Secret, impl BuildHasher>,
    node: NodeId,
    last_holders: Revocations,
) {
    // The rest of the disk is of today's format.
    const NOTE_AND_POSITION: [u8; 2] = [1, 9];
    let old = records.iter().filter(|(name, _)| !NOTE_AND_POSITION.contains(&name[0]));
    for (name, value) in (Conversion { node, last_holders }).changes(old).unwrap() {
        _ = if let Some(value) = value { records.insert(name, value) } else { records.remove(&name) };
    }
}

#[test]
fn a_stored_reply_answers_its_retry_and_is_then_erased() {
    let mut net = Net::warm_with(THREE_PATHS, Limits { key_lifetime_s: 30, ..Limits::default() });
    let (id, key) = (KeyId(uuid::Uuid::from_slice(&RECORD.1[2..18]).unwrap()), &RECORD.1[19..51]);
    let [source, destination] = [A, B].map(|node| net.kill(node, DiskFate::Kept));
    let records = net.world().records_mut(B.into()).unwrap();
    records.insert(RECORD.0.to_vec(), Secret::copy_of(RECORD.1));
    convert(records, B, Revocations::default());
    net.end(destination);
    net.wait(5 * SECOND);

    let mut collect = |retry, revoked| {
        let (master, slave, ids) = ("master-0".into(), "slave-0".into(), vec![id]);
        let request = CollectRequest { master, slave, ids, retry, revoked, ..Default::default() };
        net.call(B, Request::Collect(request), Delivery::Whole).unwrap()
    };
    for (retry, revoked) in [(None, [0, 0]), (Some([2; 16]), [0, 0]), (Some([1; 16]), [0, 1])] {
        assert_eq!(collect(retry, revoked).unwrap_err(), Denied::NotFound);
    }
    let served = collect(Some([1; 16]), [0, 0]).unwrap();
    assert!(served.keys[0].1.expose() == key && served.possible_repeat);
    net.end(source);
    net.wait(30 * SECOND);
    assert!(!net.disk_holds(B, key) && !net.disk_holds(A, key));
}
