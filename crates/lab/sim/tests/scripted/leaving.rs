//! A node that an operator is about to remove comes to hold nothing new.

use keybraid_core::{Event, Input, MachineId, SECOND};

use crate::net::*;

fn shares_at_r1(net: &mut Net) -> u64 {
    let node = net.world().machine(MachineId::first(R1)).unwrap().node().unwrap();
    node.holdings().iter().map(|it| it.shares).sum()
}

#[test]
fn a_keeper_that_is_leaving_keeps_no_new_share_until_the_order_lapses() {
    let (mut net, pair) = (Net::warm(), Pair::new(0, A, A));
    net.rekey_for(SECOND, &pair);
    net.world().command(MachineId::first(R1), Event::Node(Input::Leaving(5 * SECOND)));
    net.wait(SECOND);
    net.ask(&pair).unwrap();
    assert_eq!(shares_at_r1(&mut net), 0);

    net.wait(5 * SECOND);
    net.ask(&pair).unwrap();
    assert_eq!(shares_at_r1(&mut net), 1);
}
