//! A site that has two machines, and hears too few of its witnesses.

use keybraid_bugs::open_bug;
use keybraid_core::{SECOND, Side};
use keybraid_sim::world::{Fault, Partition, Which};

use crate::net::*;

#[test]
fn a_site_in_a_minority_serves_again_once_its_restarted_standby_is_back() {
    let refusal_after_restart = |is_in_minority: bool| {
        let (mut net, pair) = (Net::warm(), Pair::a_to_b());
        net.world().add_standby(A);
        net.rekey_for(5 * SECOND, &pair);
        if is_in_minority {
            net.begin(Fault::Partition(Partition::of(vec![A, R1, B])));
        }
        net.wait(4 * SECOND);
        net.rekey(&pair);
        let down = net.begin(Fault::Kill(A, Default::default()).at(Which::Side(Side::Second)));
        net.wait(2 * SECOND);
        net.end(down);
        net.wait(20 * SECOND);
        refusal(&net.ask(&pair))
    };
    assert_eq!(refusal_after_restart(false), None);
    let refused = refusal_after_restart(true);
    open_bug("S90", "Some(CatchingUp)", || assert_eq!(refused, None, "its active machine never stopped"));
}
