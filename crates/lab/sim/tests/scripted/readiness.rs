//! What a machine says that it can do is what it can do.

use keybraid_core::{MachineId, NodeStatus, SECOND};
use keybraid_sim::world::{DiskFate, Fault, Partition, Which};

use crate::net::*;

/// Whether it has a lease, has a loan and answers calls.
fn claims(status: NodeStatus) -> (bool, bool, bool) {
    (status.ready, status.has_loan, status.machine.is_serving)
}

#[test]
fn a_machine_whose_disk_hangs_is_neither_ready_nor_serving() {
    let (mut net, pair) = (Net::warm(), Pair::a_to_b());
    net.rekey(&pair);
    let hang = net.begin(Fault::HungDisk(A));
    let _ = net.ask(&pair);
    net.wait(3 * SECOND);
    let status = net.status(A);
    assert!(status.machine.writes.1 < status.machine.writes.0);
    assert_eq!(claims(status), (false, false, false));
    net.end(hang);
    net.wait(SECOND);
    assert_eq!(claims(net.status(A)), (true, false, true));
}

/// With no voters, neither machine can go on without the other's disk.
#[test]
fn nor_is_its_partner_while_commits_wait_for_it() {
    for which in [Which::Standby, Which::Active] {
        let (mut net, pair, first) = (Net::warm(), Pair::a_to_b(), MachineId::first(A));
        net.world().reconfigure(A, |config| config.witnesses = vec![R3, R4, B]);
        net.world().add_standby(A);
        net.rekey_for(3 * SECOND, &pair);
        [R3, R4].into_iter().for_each(|voter| _ = net.kill(voter, DiskFate::Kept));
        net.wait(6 * SECOND);
        let hang = net.begin(Fault::HungDisk(A).at(which));
        assert!(net.ask(&pair).is_err());
        net.wait(SECOND);
        for _ in 0..16 {
            assert!(net.ask(&pair).is_err());
            for machine in [first, first.partner()] {
                let said = claims(net.world().machine(machine).unwrap().status());
                assert_eq!(said, (false, false, false), "{machine:?}, with {which:?} hung");
            }
            net.wait(SECOND / 4);
        }
        net.end(hang);
        net.within(5 * SECOND, |net| net.ask(&pair).is_ok());
        net.wait(SECOND / 10);
        assert!(
            [first, first.partner()].iter().all(|it| claims(net.world().machine(*it).unwrap().status()).2)
        );
    }
}

#[test]
fn a_node_with_no_lease_serves_and_says_whether_it_has_a_loan() {
    for (together, has_loan) in [(vec![A, R1, B], true), (vec![A], false)] {
        let mut net = Net::warm();
        net.rekey(&Pair::a_to_b());
        net.begin(Fault::Partition(Partition::of(together)));
        net.restart(&[A], DiskFate::Kept);
        net.wait(4 * SECOND);
        assert_eq!(claims(net.status(A)), (false, has_loan, true));
        assert_eq!(net.ask(&Pair::a_to_b()).is_ok(), has_loan);
    }
}

#[test]
fn both_machines_know_of_a_loan() {
    let (mut net, pair, first) = (Net::warm(), Pair::a_to_b(), MachineId::first(A));
    net.world().add_standby(A);
    net.rekey_for(2 * SECOND, &pair);
    net.begin(Fault::Partition(Partition::of(vec![A, B])));
    net.begin(Fault::HandOver(A));
    net.wait(4 * SECOND);
    net.ask(&pair).unwrap();
    for machine in [first, first.partner()] {
        assert_eq!(claims(net.world().machine(machine).unwrap().status()), (false, true, true));
    }
}
