//! `A` is guarded, and has two witnesses, of which the first breaks a tie.

use keybraid_core::SECOND;
use keybraid_sim::mover::Mover;
use keybraid_sim::world::DiskFate;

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
