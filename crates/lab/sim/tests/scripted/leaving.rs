//! A keeper's pads are counted for an operator who would remove it, and replaced if it goes all the same.

use keybraid_core::{MachineId, SECOND};
use keybraid_sim::world::DiskFate;

use crate::moves::retire;
use crate::net::*;

fn pads_at_r1(net: &mut Net) -> u64 {
    let node = net.world().machine(MachineId::first(A)).unwrap().node().unwrap();
    node.holdings().iter().filter(|it| it.destination == R1).map(|it| it.pads).sum()
}

#[test]
fn a_key_is_wrapped_anew_once_its_keeper_has_retired() {
    let (mut net, pair) = (Net::warm(), Pair::new(0, A, A));
    net.rekey_for(SECOND, &pair);
    let keys = net.ask(&pair).unwrap();
    assert_eq!(pads_at_r1(&mut net), 1);
    net.kill(R1, DiskFate::Empty);
    retire(&mut net, R1);
    net.within(2 * SECOND, |net| pads_at_r1(net) == 0);
    net.wait(SECOND);
    net.restart(&[A], DiskFate::Empty);
    assert!(!net.collect_within(10 * SECOND, &pair, &keys).single_path);
}
