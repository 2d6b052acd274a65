//! Scripted traffic, right and wrong, to show that each check of the wire can fail.

use std::collections::BTreeMap;

use ViolationKind::*;
use keybraid_check::report::LinkBitsSource;
use keybraid_check::{Checker, Digest, Options, Outcome, Rekey, Report, ViolationKind};
use keybraid_core::hybrid::Mixer;
use keybraid_core::wire::*;
use keybraid_core::{Grade, KeyId, LinkEnds, NodeId};
use keybraid_model::{Link, Network, Node, Scenario, Traffic};
use uuid::Uuid;

const BLOCK_BYTES: u32 = 400;
const PAD_BYTES: u32 = BLOCK_BYTES - DIGEST_BYTES;
const CHECK_BYTES: usize = 4;
const UPPER: &[u16] = &[0, 1, 3];
const LOWER: &[u16] = &[0, 2, 3];

/// Five nodes, all linked. Pair 0 runs from node 0 to node 3. Each link has one block, numbered 1.
struct Script {
    checker: Checker,
    stock: StockId,
    /// The one that keys are cut from.
    block: BlockId,
    next_pad: BTreeMap<LinkEnds, u32>,
    at_s: f64,
}

fn ends(a: u16, b: u16) -> LinkEnds {
    LinkEnds::new(NodeId(a), NodeId(b))
}

fn noise(seed: u64, len: usize) -> Vec<u8> {
    (0..len as u64).map(|at| Digest::of(&(seed << 32 | at).to_le_bytes()).0 as u8).collect()
}

fn link_block(link: LinkEnds) -> Vec<u8> {
    noise(u64::from(link.leader.0 * 100 + link.follower.0), BLOCK_BYTES as usize)
}

fn id(number: u128) -> KeyId {
    KeyId(Uuid::from_u128(number << 64))
}

fn offer(block: BlockId, device_key: u128) -> Message {
    let device_ids = vec![Uuid::from_u128(device_key).to_string().into()];
    Message::Link(LinkMessage::Offer(Offer {
        block,
        device_ids,
        hidden_digest: [0; _],
        has_secret: false,
        device: 0,
    }))
}

impl Script {
    fn new(shielded: bool) -> Self {
        let nodes = (0..5).map(|n| Node { name: format!("n{n}"), ..Node::default() }).collect();
        let all = || (0..5).flat_map(|a| (a + 1..5).map(move |b| (a, b)));
        let links = all().map(|(a, b)| Link::simulated(NodeId(a), NodeId(b), 10.0, 0.0)).collect();
        let mut scenario =
            Scenario::new(Network { name: "five".into(), nodes, links, ..Network::default() }, 10.0);
        scenario.traffic.push(Traffic { shielded, ..Traffic::new(NodeId(0), NodeId(3), 1) });
        let stock = StockId {
            source: NodeId(0),
            destination: NodeId(3),
            grade: Grade { shielded, ..Grade::default() },
        };
        let checker = Checker::new(&scenario, Options { wire: true, solve: true });
        let mut script = Self { checker, stock, block: 7, next_pad: BTreeMap::new(), at_s: 0.0 };
        for (a, b) in all() {
            script.checker.link_generated(0.0, ends(a, b), u64::from(BLOCK_BYTES) + 50);
            script.checker.link_key(ends(a, b), Uuid::from_u128(1), &link_block(ends(a, b)), false);
            script.on_link(a, b, offer(1, 1));
        }
        script
    }

    fn send(&mut self, from: u16, to: u16, channel: ChannelId, message: Message) {
        let segment = Segment {
            count: 0,
            received: 0,
            probe: false,
            beat: None,
            position: 0,
            messages: vec![message],
            echo: Default::default(),
        };
        let body = Body::Stream(segment);
        let envelope = Envelope { channel, from_leader: from < to, secret: 0, from_run: 1, to_run: 1, body };
        let sealed = [Packet::Sealed(envelope).encode(), vec![0; TAG_BYTES]].concat();
        self.checker.packet(self.at_s, NodeId(from), NodeId(to), &sealed);
    }

    fn on_link(&mut self, from: u16, to: u16, message: Message) {
        self.send(from, to, ChannelId::Link(ends(from, to)), message);
    }

    fn manifest(&self) -> Manifest {
        Manifest { stock: self.stock, run: 1, lanes: 2, check_bytes: CHECK_BYTES as u8, has_secret: false }
    }

    /// `bytes` under the link's next pad.
    fn frame(&mut self, (block, lane): (BlockId, u8), path: &[u16], hop: usize, bytes: &[u8]) -> Frame {
        let link = ends(path[hop], path[hop + 1]);
        let next = self.next_pad.entry(link).or_insert(DIGEST_BYTES);
        let pad = Span { block: 1, offset: *next, len: bytes.len() as u32 };
        *next += pad.len;
        Frame {
            generations: Vec::new(),
            ticket: Ticket { block, lane },
            path: path.iter().copied().map(NodeId).collect(),
            manifest: self.manifest(),
            pad: vec![pad],
            ciphertext: bytes
                .iter()
                .zip(&link_block(link)[pad.offset as usize..])
                .map(|(a, b)| a ^ b)
                .collect(),
        }
    }

    fn send_frame(&mut self, from: u16, to: u16, frame: &Frame) {
        self.on_link(from, to, Message::Relay(RelayMessage::Frame(frame.clone())));
    }

    fn relay(&mut self, ticket: (BlockId, u8), path: &[u16], bytes: &[u8]) {
        for hop in 0..path.len() - 1 {
            let frame = self.frame(ticket, path, hop, bytes);
            self.send_frame(path[hop], path[hop + 1], &frame);
        }
    }

    /// Ships a block in two lanes of 36 bytes, and returns it.
    fn ship(&mut self, first: &[u16], second: &[u16]) -> Vec<u8> {
        let paths = [first, second].map(|path| path.iter().copied().map(NodeId).collect()).into();
        let waybill = Waybill { manifest: self.manifest(), paths, mixer: Mixer(Box::new([7; _])) };
        let packet = Packet::Hybrid(HybridMessage::Waybill(waybill.clone()));
        self.checker.packet(self.at_s, NodeId(0), NodeId(3), &packet.encode());
        self.block = waybill.block();
        let lanes = [noise(7, 36), noise(8, 36)];
        self.relay((self.block, 0), first, &lanes[0]);
        self.relay((self.block, 1), second, &lanes[1]);
        let mut block: Vec<u8> = match self.stock.grade.shielded {
            true => lanes[0].iter().zip(&lanes[1]).map(|(a, b)| a ^ b).collect(),
            false => lanes.concat(),
        };
        waybill.mix(self.block, &mut block[waybill.manifest.check_value_bytes()..]);
        block
    }

    /// Binds these ranges of the block as key `number`.
    fn bind(&mut self, number: u128, ranges: &[(u32, u32)]) {
        let spans = ranges.iter().map(|&(offset, len)| Span { block: self.block, offset, len }).collect();
        let keys = vec![KeySpans { id: id(number), spans, single_path: false, paths: None }];
        let binding = Binding { secret: 0, hidden_tag_key: [0; 16], keys, mixing: Mixing::Mixed };
        self.send(0, 3, ChannelId::Stock(self.stock), Message::Binding(BindingMessage::Bind(binding)));
    }

    fn rekey(&mut self, number: u128, key: &[u8], single_path: bool) {
        let (key_id, digest) = (Some(id(number)), Some(Digest::of(key)));
        let (outcome, master, slave) = (Outcome::Served, digest, digest);
        self.checker.rekey(Rekey {
            outcome,
            wait_ms: 1.0,
            key_id,
            master,
            slave,
            single_path,
            ..Rekey::begun(0, 1.0)
        });
    }

    fn serve(&mut self, number: u128, block: &[u8], ranges: &[(u32, u32)], single_path: bool) {
        self.bind(number, ranges);
        let key: Vec<u8> =
            ranges.iter().flat_map(|&(at, len)| &block[at as usize..][..len as usize]).copied().collect();
        self.rekey(number, &key, single_path);
    }

    fn report(self) -> Report {
        self.checker.finish(10.0).unwrap()
    }

    fn kinds(self) -> Vec<ViolationKind> {
        self.report().violation_counts.into_keys().collect()
    }
}

const BOTH_LANES: &[(u32, u32)] = &[(4, 16), (36, 16)];

#[test]
fn a_sound_run_passes_and_every_link_bit_is_accounted_for() {
    let mut script = Script::new(false);
    let block = script.ship(UPPER, &[0, 2, 4, 3]);
    script.serve(1, &block, BOTH_LANES, false);
    let paths = script.checker.sample_key().unwrap().paths;
    assert_eq!(paths, [([0, 1, 3].map(NodeId).to_vec(), 16), ([0, 2, 4, 3].map(NodeId).to_vec(), 16)]);
    script.relay((9, 0), UPPER, &noise(9, 10));
    script.on_link(1, 2, Message::Pool(PoolMessage::Discard(vec![Span { block: 1, offset: 8, len: 30 }])));
    script.on_link(
        1,
        4,
        Message::Pool(PoolMessage::Holdings(vec![Span { block: 1, offset: 100, len: 300 }])),
    );
    script.checker.link_dropped(0.0, ends(0, 1), 5);

    let report = script.report();
    assert!(report.passed(), "{report}");
    let (bits, bytes) = (report.link_bits, |bytes: u64| Some(8 * bytes));
    assert_eq!(bits.source, LinkBitsSource::Wire);
    assert_eq!(bits.payload, bytes(32 * 2 + 36 * 3));
    assert_eq!(bits.payload_in_keys, bytes(16 * 2 + 16 * 3));
    assert_eq!(bits.payload_in_stock, bytes(16 * 2 + 20 * 3));
    assert_eq!(bits.tags, bytes(10 * u64::from(DIGEST_BYTES) + 4 * 2));
    assert_eq!(
        (bits.burnt_for_nothing, bits.dropped_by_nodes),
        (bytes(10 * 2), bytes(30 + 100 - u64::from(DIGEST_BYTES)))
    );
    assert_eq!(bits.in_devices, bytes(10 * 50 - 5));
    let parts = [bits.payload, bits.tags, bits.wasted, bits.in_pools, bits.in_devices];
    assert_eq!(parts.into_iter().sum::<Option<u64>>(), bits.generated);
    // Node 0's four links could have carried 450 bytes each.
    assert!((report.bound_share.unwrap() - 32.0 / 1800.0).abs() < 1e-5);
}

#[test]
fn a_key_bound_ahead_is_stock_until_it_is_issued_or_dropped() {
    let mut script = Script::new(false);
    script.ship(UPPER, LOWER);
    script.bind(1, BOTH_LANES);
    script.bind(2, &[(20, 16), (52, 20)]);
    script.send(0, 3, ChannelId::Stock(script.stock), Message::Ledger(LedgerMessage::Finished(vec![id(2)])));
    let bits = script.report().link_bits;
    let parts = [bits.payload_in_keys, bits.payload_in_stock, bits.payload_lost];
    assert_eq!(parts, [0, 32, 36].map(|bytes| Some(8 * 2 * bytes)));
}

#[test]
fn resends_are_free_even_long_after_their_block_is_used_up() {
    let mut script = Script::new(false);
    let frame = script.frame((7, 0), UPPER, 0, &noise(1, PAD_BYTES as usize));
    script.send_frame(0, 1, &frame);
    script.at_s = 500.0;
    script.send_frame(0, 1, &frame);
    script.on_link(0, 1, offer(1, 1));
    let report = script.report();
    assert_eq!(report.violations, []);
    assert_eq!(report.link_bits.burnt_for_nothing, Some(8 * u64::from(PAD_BYTES)));

    let mut script = Script::new(false);
    let block = script.ship(UPPER, LOWER);
    script.serve(1, &block, &[(4, 68)], false);
    script.bind(1, &[(4, 68)]);
    assert_eq!(script.kinds(), []);
}

/// As across a one-way partition, which loses every acknowledgement.
#[test]
fn a_resend_is_free_however_many_messages_have_followed_it() {
    let mut script = Script::new(false);
    let first = script.frame((7, 0), UPPER, 0, &noise(1, 1));
    script.send_frame(0, 1, &first);
    for block in 8..108 {
        script.at_s += 1.0;
        let later = script.frame((block, 0), UPPER, 0, &noise(1, 1));
        script.send_frame(0, 1, &later);
    }
    script.send_frame(0, 1, &first);
    assert_eq!(script.kinds(), []);
}

#[test]
fn a_bind_may_be_resent_much_later_but_its_key_is_issued_once() {
    for is_issued_again in [false, true] {
        let mut script = Script::new(false);
        let block = script.ship(UPPER, LOWER);
        script.serve(1, &block, &[(4, 68)], false);
        script.at_s = 500.0;
        script.bind(1, &[(4, 68)]);
        if is_issued_again {
            script.rekey(1, &block[4..], false);
        }
        assert_eq!(script.kinds().is_empty(), !is_issued_again);
    }
}

#[test]
fn pad_under_two_frames_is_caught() {
    for (len, overlap, from, to) in [(20, 20, 0, 1), (20, 1, 1, 0), (PAD_BYTES as usize, PAD_BYTES, 0, 1)] {
        let mut script = Script::new(false);
        let first = script.frame((7, 0), UPPER, 0, &noise(1, len));
        script.send_frame(0, 1, &first);
        *script.next_pad.get_mut(&ends(0, 1)).unwrap() -= overlap;
        let second = script.frame((7, 0), &[from, to], 0, &noise(2, len));
        script.send_frame(from, to, &second);
        assert_eq!(script.kinds(), [PadReused]);
    }
}

#[test]
fn link_key_used_for_two_purposes_is_caught() {
    let mut script = Script::new(false);
    script.next_pad.insert(ends(0, 1), DIGEST_BYTES - 1);
    script.relay((7, 0), &[0, 1], &noise(1, 20));
    assert_eq!(script.kinds(), [PadReused]);

    let mut script = Script::new(false);
    script.on_link(0, 1, offer(2, 1));
    assert_eq!(script.kinds(), [PadReused]);
}

#[test]
fn invented_and_diverged_link_key_are_caught() {
    let mut script = Script::new(false);
    script.on_link(0, 1, offer(2, 99));
    assert_eq!(script.kinds(), [UnknownPad]);

    let mut script = Script::new(false);
    script.checker.link_key(ends(0, 1), Uuid::from_u128(2), &noise(2, 64), true);
    script.on_link(0, 1, offer(2, 2));
    let mut frame = script.frame((7, 0), UPPER, 0, &noise(1, 20));
    frame.pad[0].block = 2;
    script.send_frame(0, 1, &frame);
    assert_eq!(script.kinds(), [DivergedPad]);
}

#[test]
fn a_relay_that_changes_or_misroutes_a_lane_is_caught() {
    for (path, bytes) in [(UPPER, noise(2, 20)), (&[0, 1, 4, 3], noise(1, 20))] {
        let mut script = Script::new(false);
        let first = script.frame((7, 0), UPPER, 0, &noise(1, 20));
        script.send_frame(0, 1, &first);
        let second = script.frame((7, 0), path, 1, &bytes);
        script.send_frame(1, path[2], &second);
        assert_eq!(script.kinds(), [AlteredInTransit]);
    }
}

#[test]
fn a_byte_in_two_keys_is_caught() {
    for second in [[(19, 16), (52, 16)], [(20, 16), (3, 1)]] {
        let mut script = Script::new(false);
        let block = script.ship(UPPER, LOWER);
        script.serve(1, &block, BOTH_LANES, false);
        script.bind(2, &second);
        assert_eq!(script.kinds(), [KeyBytesReused]);
    }
}

#[test]
fn one_id_bound_to_two_keys_is_caught() {
    let mut script = Script::new(false);
    script.ship(UPPER, LOWER);
    script.bind(1, BOTH_LANES);
    script.bind(1, &[(20, 16), (52, 16)]);
    assert_eq!(script.kinds(), [RepeatedId]);
}

#[test]
fn a_key_that_is_not_the_one_relayed_is_caught() {
    let mut script = Script::new(false);
    script.ship(UPPER, LOWER);
    script.bind(1, BOTH_LANES);
    script.rekey(1, &noise(1, 32), false);
    assert_eq!(script.kinds(), [KeyMismatch]);

    let mut script = Script::new(false);
    script.rekey(1, &noise(1, 32), false);
    assert_eq!(script.kinds(), [NotOnWire]);

    let mut script = Script::new(false);
    script.ship(UPPER, &[0, 2]);
    script.bind(1, BOTH_LANES);
    assert_eq!(script.kinds(), [NotOnWire]);
}

#[test]
fn a_key_without_two_link_disjoint_paths_must_be_marked() {
    let shares_a_link: &[u16] = &[0, 1, 4, 3];
    for (second, ranges) in [(LOWER, &[(4, 32)][..]), (shares_a_link, BOTH_LANES)] {
        for (marked, expected) in [(false, vec![UnmarkedSinglePath]), (true, vec![])] {
            let mut script = Script::new(false);
            let block = script.ship(UPPER, second);
            script.serve(1, &block, ranges, marked);
            assert_eq!(script.kinds(), expected);
        }
    }
}

#[test]
fn no_relay_may_see_both_shares_of_a_shielded_key() {
    let meets_at_a_relay: &[u16] = &[0, 2, 1, 4, 3];
    for (second, broken) in [(LOWER, false), (meets_at_a_relay, true)] {
        let mut script = Script::new(true);
        let block = script.ship(UPPER, second);
        script.serve(1, &block, &[(4, 32)], false);
        let kinds = script.kinds();
        assert_eq!((kinds.contains(&ShieldBroken), kinds.is_empty()), (broken, !broken));
    }
}

#[test]
fn a_shielded_pair_must_not_get_plain_key() {
    let mut script = Script::new(true);
    script.stock.grade.shielded = false;
    let block = script.ship(UPPER, LOWER);
    script.serve(1, &block, BOTH_LANES, false);
    assert_eq!(script.kinds(), [ShieldBroken]);
}

#[test]
fn an_unreadable_packet_is_caught() {
    let mut script = Script::new(false);
    script.checker.packet(0.0, NodeId(0), NodeId(1), &[0xff; 3]);
    assert_eq!(script.kinds(), [BadPacket]);
}

#[test]
fn a_key_within_one_node_needs_a_keeper_or_a_standby() {
    let kinds = |standby| {
        let nodes = (0..2).map(|n| Node { name: format!("n{n}"), standby, ..Node::default() }).collect();
        let links = vec![Link::simulated(NodeId(0), NodeId(1), 10.0, 0.0)];
        let mut scenario =
            Scenario::new(Network { name: "two".into(), nodes, links, ..Network::default() }, 10.0);
        scenario.traffic.push(Traffic::new(NodeId(0), NodeId(0), 1));
        let checker = Checker::new(&scenario, Options { wire: true, solve: false });
        let mut script = Script { checker, ..Script::new(false) };
        script.rekey(1, &noise(1, 32), false);
        script.kinds()
    };
    assert_eq!([kinds(false), kinds(true)], [vec![NotOnWire], vec![]]);
}
