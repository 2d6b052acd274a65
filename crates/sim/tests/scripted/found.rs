//! Bugs that the fault search found, each cut down to its cause.

use keybraid_core::{Limits, MILLISECOND, SECOND};
use keybraid_model::LinkFault;
use keybraid_sim::world::{DiskFate, Fault, Partition};

use crate::net::*;

#[test]
fn a_link_without_a_secret_gets_past_diverged_key_in_its_device() {
    let mut net = Net::warm();
    let diverging = net.break_link(A, R1, LinkFault::Diverge);
    net.wait(3 * SECOND);
    net.restart(&[R1], DiskFate::Empty);
    net.wait(60 * SECOND);
    net.end(diverging);
    net.within(10 * SECOND, |net| net.link(A, R1).usable);
}

#[test]
fn a_key_issued_just_after_the_slaves_node_restarted_gets_its_whole_lifetime() {
    let mut net = Net::warm_with(THREE_PATHS, Limits { key_lifetime_s: 20, ..Limits::default() });
    let pair = Pair::a_to_b();
    net.rekey_for(5 * SECOND, &pair);
    net.begin(Fault::Partition(Partition::of(vec![A])));
    net.restart(&[B], DiskFate::Kept);
    net.wait(SECOND);
    let keys = net.ask(&pair).unwrap();
    net.wait(20 * SECOND - 100 * MILLISECOND);
    assert!(net.collect(&pair, &keys).is_ok());
}
