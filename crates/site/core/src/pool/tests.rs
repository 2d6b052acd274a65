use super::*;
use crate::{LinkEnds, MAX_MESSAGE_BYTES, NodeId, encoding};

/// A device that gives one key at a time makes pieces of 28 bytes.
#[test]
fn a_reserve_of_the_smallest_pieces_can_be_listed_in_one_message() {
    const LIMIT: u64 = 16 << 20;
    let mut env = Env::for_tests();
    let id = ChannelId::Link(LinkEnds::new(NodeId(0), NodeId(1)));
    let (mut channel, mut pool) = (Channel::new(&mut env, id), Pool::<()>::new(id));
    let (span, count) = (|block| Span { block, offset: 4, len: 28 }, LIMIT / 28);
    for block in 0..count {
        let piece = Shelved { bytes: Secret::copy_of(&[0; 28]), shelved_unix_ms: block, label: Some(()) };
        pool.load_piece(span(block), Arc::new(encoding::encode_secret(&piece))).unwrap();
    }
    pool.thaw(&mut env, &mut channel, (count / 2..count).map(span).collect());
    pool.trim(&mut env, &mut channel, LIMIT);
    let listed = PoolMessage::Holdings(pool.reserve.pieces().map(|(span, _)| *span).collect());
    let bytes = encoding::encode_secret(&listed).len();
    assert!(
        bytes < MAX_MESSAGE_BYTES / 4 * 3,
        "it takes {bytes} bytes, and may not have a segment to itself"
    );
    assert!(pool.holds(count - 1) && pool.holds(count / 2 - 1), "the newest of each kind stay");
}
