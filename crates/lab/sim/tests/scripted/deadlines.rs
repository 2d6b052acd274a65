//! Each machine of a site answers every call within 200 ms, and is not taken for dead while it does.

use keybraid_core::{MILLISECOND, Micros, SECOND, Side};
use keybraid_sim::world::{Cut, Delivery, DiskFate, Fault, Request, Which};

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

#[test]
fn the_second_machines_refusal_gives_the_first_no_more_time() {
    let (mut net, request) = (Net::warm(), Request::Issue(Pair::a_to_b().request));
    net.world().add_standby(A);
    net.wait(3 * SECOND);
    net.begin(at(Side::Second, Fault::Cut(A, Cut::Everyone)));
    net.wait(SECOND);
    net.begin(at(Side::First, Fault::Pause(A)));
    net.world().steer(&request, Side::First);
    let call = net.world().call(A, request, Delivery::Whole);
    net.wait(DEADLINE - 1);
    assert!(net.world().awaits_other_machine(call), "the second has not refused");
    net.wait(1);
    assert!(!net.answers.contains_key(&call) && !net.world().awaits_other_machine(call));
}

/// How long the slowest call takes, while a site that has issued so many batches gets their deeds back from its recorder.
fn slowest_answer_after_a_restart(batches: u8) -> Micros {
    let mut net = Net::cold_on(&Vec::from_iter(THREE_PATHS.iter().map(|&(a, b)| (a, b, 1000.0))));
    net.world().add_standby(A);
    net.wait(3 * SECOND);
    for batch in 0..batches {
        let pair = Pair::new(u32::from(batch % 4), A, B);
        let pair = pair.with(|it| (it.count, it.key_bytes, it.retry) = (128, 8, Some([batch; 16])));
        net.within(5 * SECOND, |net| net.ask(&pair).is_ok());
    }
    net.wait(SECOND);
    let kill = net.kill(A, DiskFate::Empty);
    // So the first calls have waited for nearly all their time when the node starts.
    let cut = net.begin(Fault::Cut(A, Cut::Everyone));
    net.end(kill);
    let (mut open, mut slowest, request) = (Vec::new(), 0, Request::Issue(Pair::new(9, A, B).request));
    for ms in 0..600 {
        if ms == 50 {
            net.end(cut);
        }
        open.push((net.now(), net.world().call_machine(A.into(), request.clone(), Delivery::Whole)));
        net.wait(MILLISECOND);
        open.retain(|(_, call)| !net.answers.contains_key(call));
        slowest = slowest.max(open.first().map_or(0, |(made_at, _)| net.now() - made_at));
    }
    assert!(net.world().node(A).is_some_and(|it| it.node().is_some()), "the node has not started");
    slowest
}

/// P1265.
#[test]
fn a_restarted_node_with_many_deeds_refuses_in_time() {
    assert!(slowest_answer_after_a_restart(1) <= DEADLINE);
    let slowest = slowest_answer_after_a_restart(200);
    assert!(slowest <= DEADLINE, "it took {slowest} µs to answer");
}

/// A site's two machines share a core, which each has in turn.
#[test]
fn two_machines_that_are_equally_short_of_cpu_keep_their_roles() {
    let takeovers = |slice: Micros, pulsing: &[Side]| {
        let mut net = Net::warm();
        net.world().add_standby(A);
        net.wait(3 * SECOND);
        pulsing.iter().for_each(|&side| net.world().keep_pulse(keybraid_core::MachineId { node: A, side }));
        let mut runs = vec![net.status(A).run];
        for side in [Side::Second, Side::First].into_iter().cycle().take(40) {
            let wait = net.begin(at(side, Fault::Pause(A)));
            net.wait(slice);
            net.end(wait);
            net.wait(MILLISECOND);
            runs.push(net.status(A).run);
        }
        runs.dedup();
        runs.len() - 1
    };
    assert_eq!(takeovers(30 * MILLISECOND, &[]), 0);
    assert_eq!(
        takeovers(120 * MILLISECOND, &[Side::First, Side::Second]),
        0,
        "there was a needless takeover"
    );
}
