//! Used key leaves the records that a node keeps. The store's own tests cover the files.

use keybraid_core::wire::{LinkMessage, Message, Span};
use keybraid_core::{Limits, SECOND};
use keybraid_model::LinkFault;
use keybraid_sim::world::DiskFate;

use crate::net::*;

/// The bytes of link key that `span` names, from the device's own record.
pub fn pad(net: &Net, span: Span) -> Vec<u8> {
    let mut messages = net.sent.iter().flat_map(|sent| sent.packet.messages());
    let offer = messages.find_map(|message| match message {
        Message::Link(LinkMessage::Offer(offer)) if offer.block == span.block => Some(offer),
        _ => None,
    });
    let block =
        offer.unwrap().device_ids.iter().flat_map(|id| net.device_keys[&id.parse().unwrap()].expose());
    block.skip(span.offset as usize).take(span.len as usize).copied().collect()
}

#[test]
fn a_collected_key_leaves_both_disks_within_five_seconds() {
    let (mut net, pair) = (Net::warm(), Pair::a_to_b().with(|request| request.retry = Some([1; 16])));
    let keys = net.ask(&pair).unwrap();
    let key = keys.keys[0].1.expose();
    let holders =
        |net: &Net| EVERY_NODE.into_iter().filter(|node| net.disk_holds(*node, key)).collect::<Vec<_>>();
    assert_eq!(holders(&net), [A, B], "both ends hold it, and no relay does");

    net.collect(&Pair::a_to_b(), &keys).unwrap();
    net.within(4 * SECOND, |net| holders(net).is_empty());
}

#[test]
fn a_node_that_was_down_erases_a_collected_key_once_it_has_caught_up() {
    let (mut net, pair) = (Net::warm(), Pair::a_to_b());
    let keys = net.ask(&pair).unwrap();
    let down = net.kill(A, DiskFate::Kept);
    net.collect(&pair, &keys).unwrap();
    net.wait(10 * SECOND);
    assert!(net.disk_holds(A, keys.keys[0].1.expose()));

    net.end(down);
    net.within(4 * SECOND, |net| !net.disk_holds(A, keys.keys[0].1.expose()));
}

#[test]
fn pad_has_left_both_disks_before_it_is_used() {
    let (mut net, pair) = (Net::warm(), Pair::a_to_b().with(|request| request.key_bytes = 1024));
    THREE_PATHS.iter().for_each(|&(a, b)| _ = net.break_link(a, b, LinkFault::Cut));
    net.wait(3 * SECOND);
    let reserve = net.link(A, R1).reserve_bytes;
    for _ in 0..30 {
        let start = net.sent.len();
        net.rekey(&pair);
        for (link, frame) in net.frames_since(start) {
            let used: Vec<_> = frame.pad.iter().flat_map(|span| pad(&net, *span)).collect();
            assert!(!net.disk_holds(link.leader, &used) && !net.disk_holds(link.follower, &used));
        }
        net.wait(SECOND / 2);
    }
    assert!(net.link(A, R1).reserve_bytes < reserve, "some of that pad came from the disk");
}

#[test]
fn reserve_key_past_its_age_limit_is_erased() {
    let mut net = Net::warm_with(THREE_PATHS, Limits { reserve_age_s: 30, ..Limits::default() });
    net.break_link(A, R1, LinkFault::Cut);
    assert!(net.link(A, R1).reserve_bytes > 0);
    net.wait(35 * SECOND);
    assert_eq!((net.link(A, R1).reserve_bytes, net.link(R1, A).reserve_bytes), (0, 0));
}
