//! `A` is guarded, and has two witnesses, of which the first breaks a tie.

use keybraid_core::SECOND;
use keybraid_sim::mover::Mover;
use keybraid_sim::world::{DiskFate, Fault};

use crate::net::*;

#[test]
fn its_slaves_collect_while_either_is_down_in_turn() {
    for witnesses in [[R1, R2], [R2, R1], [R4, R1]] {
        let (mut net, mut mover, pair) = (Net::warm(), Mover::default(), Pair::new(0, B, A));
        net.world().reconfigure(A, |config| config.witnesses = witnesses.into());
        mover.give_refuge(&"slave-0".into(), A, Some(R3));
        mover.tell_all(net.world());
        for lost in witnesses.into_iter().cycle().take(4) {
            net.wait(5 * SECOND);
            net.rekey_for(5 * SECOND, &pair);
            let keys = net.ask(&pair).unwrap();
            let down = net.kill(lost, DiskFate::Kept);
            net.collect_within(SECOND, &pair, &keys);
            net.end(down);
        }
    }
}

/// The second is paused for a second, and the first is killed this long after.
fn collects_after_both_have_failed(apart: keybraid_core::Micros) -> bool {
    let (mut net, mut mover, pair) = (Net::warm(), Mover::default(), Pair::new(0, B, A));
    net.world().reconfigure(A, |config| config.witnesses = vec![R1, R2]);
    mover.give_refuge(&"slave-0".into(), A, Some(R3));
    mover.tell_all(net.world());
    net.wait(5 * SECOND);
    net.rekey_for(5 * SECOND, &pair);
    let [first, second] = [(); 2].map(|()| net.ask(&pair).unwrap());
    let pause = net.begin(Fault::Pause(R2));
    net.collect_within(SECOND, &pair, &first);
    net.wait(SECOND);
    net.end(pause);
    net.wait(apart);
    net.kill(R1, DiskFate::Kept);
    (0..10).any(|_| net.collect(&pair, &second).is_ok())
}

/// P930.
#[test]
fn and_while_the_first_is_down_soon_after_the_second_was_silent() {
    assert!(collects_after_both_have_failed(5 * SECOND));
    let collects = collects_after_both_have_failed(SECOND / 10);
    keybraid_bugs::open_bug("P930", "refused", || assert!(collects, "every call was refused"));
}
