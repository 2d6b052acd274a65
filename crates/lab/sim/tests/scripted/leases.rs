//! No two runs of a node share a serial number, and the clock keeps IDs rising when every record is lost.

use keybraid_core::{MILLISECOND, MachineId, SECOND, Side};
use keybraid_sim::world::{Cut, Delivery, DiskFate, Fault, Request};

use crate::net::*;

fn crash_loop(net: &mut Net, starts: u32) {
    for _ in 0..starts {
        net.restart(&[A], DiskFate::Kept);
        net.wait(100 * MILLISECOND);
    }
}

#[test]
fn ids_rise_when_every_disk_goes_back_just_after_a_crash_loop() {
    for is_emptied in [false, true] {
        let (mut net, pair) = (Net::warm(), Pair::a_to_b());
        let backup = net.back_up();
        crash_loop(&mut net, 100);
        net.wait(3 * SECOND);
        let last = net.rekey(&pair).keys[0].0;
        net.restart(&EVERY_NODE, if is_emptied { DiskFate::Empty } else { backup });
        net.wait(5 * SECOND);
        assert!(net.rekey(&pair).keys[0].0 > last);
    }
}

#[test]
fn two_restores_of_one_backup_share_no_serial_number() {
    let (mut net, pair) = (Net::warm(), Pair::a_to_b());
    crash_loop(&mut net, 30);
    let backup = net.back_up();
    let ids = [0, 1].map(|number| {
        net.restart(&EVERY_NODE, backup);
        net.wait(3 * SECOND);
        net.rekey(&Pair { number, ..pair.clone() }).keys[0].0.untagged()
    });
    assert!(ids[0] < ids[1]);
}

#[test]
fn a_start_does_not_wait_for_a_clock_that_has_been_set_back() {
    let (mut net, pair) = (Net::warm(), Pair::new(0, A, A));
    net.begin(Fault::ClockJump { node: A, by_ms: -86_400_000 });
    net.restart(&[A], DiskFate::Kept);
    net.rekey(&pair);
}

/// Both machines are told at one instant that the other has stopped. Each is heard by the witnesses for a moment.
#[test]
fn two_machines_that_start_from_one_disk_take_different_leases() {
    for (witnesses, gap) in
        [&[R1, R2, R3][..], &[R1, R2]].into_iter().flat_map(|it| [0, 100, 500].map(|gap| (it, gap)))
    {
        let mut net = Net::warm();
        net.world().reconfigure(A, |config| config.witnesses = witnesses.into());
        net.world().add_standby(A);
        net.wait(5 * SECOND);
        let down = net.kill(A, DiskFate::Kept);
        net.begin(Fault::Cut(A, Cut::Partner));
        net.end(down);
        net.wait(SECOND);
        let machines = [Side::First, Side::Second].map(|side| MachineId { node: A, side });
        for machine in machines {
            net.world().take_over(machine);
            net.wait(gap);
        }
        // Under a number of its own, a call is held to no earlier ID. The checker would see a serial used twice.
        let calls = [0, 1].map(|number| {
            let pair = Pair::new(number, A, A);
            let request = Request::Issue(pair.request.clone());
            (net.world().call_machine(machines[number as usize], request, Delivery::Whole), pair)
        });
        let served =
            calls.into_iter().filter(|(call, pair)| matches!(net.finish_asking(pair, *call), Some(Ok(_))));
        assert!(served.count() > 0);
    }
}
