//! What a fault costs the nodes that are far from it.

use keybraid_core::wire::{LinkMessage, LinkReport, Message};
use keybraid_core::{MILLISECOND, NodeId, SECOND};
use keybraid_sim::world::{Crash, Fault, Which};

use crate::net::*;

const FAR: NodeId = NodeId(12);

/// The packets in which [`FAR`] soon passes on that a link of [`A`]'s has gone down or come up.
fn packets_after(fault: Fault) -> Vec<Vec<LinkReport>> {
    let (mut net, _) = Net::across_ring(60);
    net.world().add_standby(A);
    net.wait(5 * SECOND);
    net.sent.clear();
    net.begin(fault);
    net.wait(300 * MILLISECOND);
    let onward = net.sent.iter().filter(|sent| sent.from == FAR && sent.to > FAR);
    let reports = onward.flat_map(|sent| sent.packet.messages()).filter_map(|message| match message {
        Message::Link(LinkMessage::Gossip(reports, ..)) => Some(reports.iter().copied()),
        _ => None,
    });
    let about_a = |report: &LinkReport| [report.reporter, report.peer].contains(&A);
    reports.map(|all| Vec::from_iter(all.filter(about_a))).filter(|kept| !kept.is_empty()).collect()
}

#[test]
fn a_takeover_wakes_far_nodes_a_few_times_and_never_looks_like_an_outage() {
    let packets = packets_after(Fault::Kill(A, Crash::default()).at(Which::Active));
    assert!((1..=3).contains(&packets.len()), "{packets:?}");
    for reports in &packets {
        let is_mended = |down: &LinkReport| {
            let is_later = |up: &LinkReport| up.version > down.version && up.level.is_some();
            reports.iter().any(|up| (up.reporter, up.peer) == (down.reporter, down.peer) && is_later(up))
        };
        assert!(reports.iter().all(|report| report.level.is_some() || is_mended(report)), "{reports:?}");
    }
}

#[test]
fn far_nodes_soon_hear_of_a_real_outage() {
    let packets = packets_after(Fault::Kill(NodeId(59), Crash::default()));
    assert!(packets.iter().flatten().any(|report| report.level.is_none()));
}
