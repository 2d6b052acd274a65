//! `A` can serve nobody, but is not silent or has no recorder left.

use keybraid_bugs::open_bug;
use keybraid_core::{NodeId, SECOND};
use keybraid_sim::mover::Mover;
use keybraid_sim::world::{DiskFate, Fault};

use crate::net::*;

const HEIR: NodeId = R4;

fn is_recovered_after(strike: impl FnOnce(&mut Net)) -> bool {
    let (mut net, mut mover) = (Net::warm(), Mover::default());
    net.world().reconfigure(A, |config| config.witnesses = vec![R1, R2, R3]);
    mover.give_refuge(&"master-0".into(), A, Some(HEIR));
    mover.tell_all(net.world());
    net.wait(5 * SECOND);
    net.rekey(&Pair::a_to_b());
    strike(&mut net);
    net.wait(25 * SECOND);
    !net.status(HEIR).recoveries.is_empty()
}

#[test]
fn a_site_whose_disk_has_hung_is_recovered() {
    assert!(!is_recovered_after(|_| {}));
    assert!(is_recovered_after(|net| _ = net.begin(Fault::HungDisk(A))));
}

#[test]
fn a_site_that_is_lost_with_its_recorder_would_be_recovered() {
    let is_recovered = is_recovered_after(|net| {
        for node in [net.recorder(A).unwrap(), A] {
            net.kill(node, DiskFate::Kept);
        }
    });
    open_bug("S798", "not recovered", || assert!(is_recovered, "not recovered"));
}
