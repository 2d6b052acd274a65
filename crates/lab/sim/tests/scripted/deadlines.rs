//! Each machine of a site answers every call within 200 ms.

use keybraid_core::{MILLISECOND, SECOND, Side};
use keybraid_sim::world::{Cut, Delivery, Fault, Request, Which};

use crate::net::*;

fn at(side: Side, fault: Fault) -> Fault {
    Fault::At(Which::Side(side), Box::new(fault))
}

/// T560. The search's excuse for such a call.
#[test]
fn a_client_may_wait_for_a_second_machine_only_after_a_refusal_and_until_that_ones_deadline() {
    for refuses in [true, false] {
        let (mut net, request) = (Net::warm(), Request::Issue(Pair::a_to_b().request));
        net.world().add_standby(A);
        net.wait(3 * SECOND);
        net.begin(at(Side::Second, if refuses { Fault::Cut(A, Cut::Everyone) } else { Fault::Pause(A) }));
        net.wait(SECOND);
        net.begin(at(Side::First, Fault::Pause(A)));
        net.world().steer(&request, Side::Second);
        let call = net.world().call(A, request, Delivery::Whole);
        net.wait(DEADLINE);
        assert_eq!(net.world().awaits_other_machine(call), refuses);
        net.wait(51 * MILLISECOND);
        assert!(!net.answers.contains_key(&call) && !net.world().awaits_other_machine(call));
    }
}
