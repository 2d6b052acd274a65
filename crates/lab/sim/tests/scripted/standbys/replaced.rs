//! W3301. A machine that has been taken over from is asked for keys under a new token, and later leads again.

use keybraid_core::{MILLISECOND, MachineId, SECOND, Side};
use keybraid_model::{Conditions, Place, Target};
use keybraid_sim::world::{Crash, Delivery, DiskFate, Fault, Request, Which};

use crate::net::*;

/// The standby's last word comes 100 ms late, so the old machine takes the call. If it `steps_down`, it hears of its heir
/// before it is killed. The heir's disk is then lost, and the call is made again.
fn retry_after_heirs_disk_is_lost(steps_down: bool, calls_ahead: usize) {
    let (mut net, pair, old) = (Net::warm(), Pair::a_to_b(), MachineId::first(A));
    let ask = |net: &mut Net, machine, pair: &Pair| {
        net.world().call_machine(machine, Request::Issue(pair.request.clone()), Delivery::Whole)
    };
    net.world().add_standby(A);
    net.rekey_for(5 * SECOND, &pair);
    net.rekey(&pair);
    ask(&mut net, old, &pair);
    net.wait(400);
    let slow = Conditions { round_trip_ms: 200.0, ..Conditions::default() };
    let (line, began) = (net.begin(Fault::Line(slow.at(Place::Interface(A, Target::Active)))), net.now());
    net.wait(85 * MILLISECOND);
    let call = ask(&mut net, old.partner(), &pair);
    let heirs = net.finish_asking(&pair, call).unwrap().unwrap();
    net.wait(began + 103 * MILLISECOND - net.now());

    let retried = pair.clone().with(|it| it.retry = Some([1; 16]));
    (0..calls_ahead).for_each(|_| _ = ask(&mut net, old, &pair));
    net.wait(MILLISECOND);
    ask(&mut net, old, &retried);
    net.wait(10 * MILLISECOND);
    let heir = net.begin(
        Fault::Kill(A, Crash { disk: DiskFate::Empty, ..Crash::default() }).at(Which::Side(Side::Second)),
    );
    net.wait(if steps_down { SECOND } else { 0 });
    let kill = net.begin(Fault::Kill(A, Crash::default()).at(Which::Side(Side::First)));
    [line, heir, kill].into_iter().for_each(|fault| net.end(fault));
    net.within(10 * SECOND, |net| {
        let keys = net.try_ask(&retried).and_then(Result::ok);
        keys.inspect(|it| assert!(it.keys[0].0 > heirs.keys[0].0, "the ID has fallen")).is_some()
    });
}

#[test]
fn its_disk_has_no_low_id_for_that_token() {
    for (steps_down, calls_ahead) in [(false, 0), (true, 0), (true, 1)] {
        retry_after_heirs_disk_is_lost(steps_down, calls_ahead);
    }
}

#[cfg(debug_assertions)]
#[test]
#[should_panic(expected = "the ID has fallen")]
fn storing_a_token_ahead_of_the_standby_is_caught() {
    keybraid_core::planted::plant(Some(keybraid_core::planted::Bug::StoreTokenUnreceived));
    retry_after_heirs_disk_is_lost(false, 0);
}
