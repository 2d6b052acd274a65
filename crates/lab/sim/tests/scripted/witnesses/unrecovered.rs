//! `A` can serve nobody, but is not silent or has no recorder left.

use keybraid_bugs::open_bug;
use keybraid_core::{NodeId, SECOND};
use keybraid_model::{Conditions, Place};
use keybraid_sim::mover::Mover;
use keybraid_sim::world::{DiskFate, Fault, Partition};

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

fn is_recovered_at(loss: f64, lossy: fn(&Net) -> NodeId, after_s: u64) -> bool {
    is_recovered_after(|net| {
        net.world().add_standby(A);
        net.wait(after_s * SECOND);
        let (line, place) = (Conditions { loss, round_trip_ms: 2.0, ..Conditions::default() }, lossy(net));
        net.begin(Fault::Line(line.at(Place::Sites(vec![place]))));
    })
}

#[test]
fn a_site_whose_line_is_too_lossy_to_serve_over_is_recovered() {
    let unrecovered = Vec::from_iter((5..15).filter(|after_s| !is_recovered_at(0.4, |_| A, *after_s)));
    assert_eq!(unrecovered, [0; 0]);
}

#[test]
fn neither_slight_loss_nor_a_lossy_recorder_has_a_site_recovered() {
    for after_s in 5..10 {
        assert!(!is_recovered_at(0.1, |_| A, after_s));
        assert!(!is_recovered_at(0.4, |net| net.recorder(A).unwrap(), after_s));
    }
}

#[test]
fn hails_that_were_missed_while_every_site_was_cut_off_do_not_count_afterwards() {
    assert!(!is_recovered_after(|net| {
        let cuts = EVERY_NODE.map(|node| net.begin(Fault::Partition(Partition::of(vec![node]))));
        net.wait(20 * SECOND);
        // The site is heard before the witnesses hear each other.
        let apart = [(R1, R2), (R2, R3), (R3, R1)].map(|(near, far)| {
            let line = Conditions { loss: 1.0, ..Conditions::default() };
            net.begin(Fault::Line(line.at(Place::Between(vec![near], vec![far]))))
        });
        cuts.into_iter().for_each(|cut| net.end(cut));
        net.wait(2 * SECOND);
        apart.into_iter().for_each(|cut| net.end(cut));
    }));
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
