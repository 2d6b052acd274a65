//! No two runs of a node share a serial number, and the clock keeps IDs rising when every record is lost.

use keybraid_core::{MILLISECOND, MachineId, SECOND, Side};
use keybraid_sim::mover::Mover;
use keybraid_sim::world::{Cut, Delivery, DiskFate, Fault, Request, Which};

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

/// The first machine hears how high its disk got, and is cut off before it can ask for the next lease. The second asks
/// for the same one. The checker would see an ID go back, or come twice.
#[test]
fn two_machines_that_start_from_one_disk_take_different_leases() {
    for cut_after in (0..3000).step_by(200) {
        let (mut net, pair) = (Net::warm(), Pair::new(0, A, A));
        net.world().add_standby(A);
        net.wait(5 * SECOND);
        let down = net.kill(A, DiskFate::Kept);
        net.begin(Fault::Cut(A, Cut::Partner));
        net.end(down);
        net.wait(SECOND);
        let [first, second] = [Side::First, Side::Second].map(|side| MachineId { node: A, side });
        net.world().take_over(first);
        net.wait(cut_after);
        let cut = net.begin(Fault::Cut(A, Cut::Everyone).at(Which::Side(first.side)));
        net.world().take_over(second);
        let rekey_at = |net: &mut Net, machine| {
            net.wait(SECOND);
            let call =
                net.world().call_machine(machine, Request::Issue(pair.request.clone()), Delivery::Whole);
            net.finish_asking(&pair, call).expect("it is running").expect("it has a lease").keys[0].0
        };
        let last = rekey_at(&mut net, second);
        net.begin(Fault::Kill(A, Default::default()).at(Which::Side(second.side)));
        net.end(cut);
        net.wait(SECOND);
        net.world().take_over(first);
        assert!(rekey_at(&mut net, first) > last);
    }
}

/// Its new home would take the same lease again, if the first had begun beyond the clock's bound.
#[test]
fn a_moved_masters_ids_rise_when_every_disk_goes_back_just_after_the_move() {
    let (mut net, mut mover, pair) = (Net::warm(), Mover::default(), Pair::new(0, B, B));
    let backup = net.back_up();
    crash_loop(&mut net, 30);
    net.within(3 * SECOND, |net| net.status(A).ready);
    let tell = |net: &mut Net, mover: &Mover| {
        EVERY_NODE.into_iter().for_each(|node| mover.tell(net.world(), node.into()));
        net.wait(MILLISECOND);
    };
    mover.relocate(&pair.request.master, A, B);
    tell(&mut net, &mover);
    mover.settle(net.world(), &pair.request.master, false, |_| true).unwrap();
    tell(&mut net, &mover);
    let rekey = |net: &mut Net| {
        net.within(3 * SECOND, |net| net.try_rekey(&pair).is_ok());
        net.rekey(&pair).keys[0].0
    };
    let last = rekey(&mut net);
    net.restart(&EVERY_NODE, backup);
    assert!(rekey(&mut net) > last);
}
