//! What release 0.1.0 stored for a slave's retry.

use std::sync::Arc;

use keybraid_core::*;
use rand::SeedableRng;

/// Written by that release at node 5, for one key and the token `[1; 16]`.
const RECORD: (&[u8], &[u8]) = (
    b"\x07\x01\x01\x01\x01\x01\x01\x01\x01\x01\x01\x01\x01\x01\x01\x01\x01",
    b"\x01\x10\x19\xdc\xfa\xb4\x00\x00\x80\x00\x80\x00\x11\xfd\x6d\xb3\x09\xd2\x20\
      \x89\x39\x20\x08\xd7\xc5\x74\x12\xa8\xb9\x4d\xd7\x35\x70\xf7\xc9\x2b\x8c\
      \x06\x83\xbe\xa6\x6b\x89\x1d\x0d\x6f\xce\x48\x1a\xc1\x9f\x00\x00",
);

#[test]
fn a_stored_reply_answers_its_retry_and_is_then_erased() {
    let mut topology = Topology::default();
    topology.retired.insert(NodeId(0));
    let config = Config {
        id: NodeId(5),
        topology: Arc::new(topology),
        moves: Arc::default(),
        revocations: Default::default(),
        witnesses: vec![],
        limits: Limits::default(),
    };
    let (rng, at) =
        (Box::new(rand_chacha::ChaCha8Rng::seed_from_u64(0)), |micros| Now { micros, unix_ms: 0 });
    let mut node =
        Node::new(config, vec![(RECORD.0.to_vec(), Secret::copy_of(RECORD.1))], rng, at(0)).unwrap();
    let (id, key) = (KeyId(uuid::Uuid::from_slice(&RECORD.1[2..18]).unwrap()), &RECORD.1[19..51]);

    let (mut replies, mut is_erased, mut outputs) = (Vec::new(), false, Vec::new());
    for tenth in 0..40 {
        let now = at(tenth * SECOND / 10);
        if let Some(token) =
            [(0, 2), (29, 1), (35, 1)].iter().find_map(|&(due, token)| (due == tenth).then_some(token))
        {
            let (master, slave, retry) = ("master-0".into(), "slave-0".into(), Some([token; 16]));
            node.handle(
                now,
                Input::Collect(
                    RequestId(tenth),
                    CollectRequest { master, slave, ids: vec![id], retry, ..Default::default() },
                ),
            );
        }
        node.poll(now, &mut outputs);
        for output in outputs.drain(..) {
            match output {
                Output::Reply(_, reply) => replies.push(reply),
                Output::Commit(batch) => {
                    is_erased |= batch.writes.contains(&(RECORD.0.to_vec(), None));
                    node.handle(now, Input::Synced);
                }
                _ => {}
            }
        }
    }
    let [Err(Denied::NotFound), Ok(served), Err(Denied::NotFound)] = &replies[..] else {
        panic!("{replies:?}")
    };
    assert!(served.keys[0].1.expose() == key && served.possible_repeat && is_erased);
}
