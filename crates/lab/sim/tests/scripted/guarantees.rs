//! A guaranteed rate: its rank, its limit and its alarm.

use std::sync::Arc;

use keybraid_bugs::open_bug;
use keybraid_core::{
    AlarmKind, AlarmSubject, Guarantee, Guarantees, Lanes, MILLISECOND, NodeId, Priority, SECOND, Served,
    book,
};
use keybraid_model::LinkFault;
use keybraid_sim::mover::Mover;
use keybraid_sim::world::{Delivery, DiskFate};

use crate::moves::relocate;
use crate::net::*;

/// Returns whether it survives the loss of a link.
fn guarantee(net: &mut Net, pair: &Pair, bits_per_s: u32) -> bool {
    guarantee_each(net, std::slice::from_ref(pair), bits_per_s, [None; 2])
}

fn guarantee_each(net: &mut Net, pairs: &[Pair], bits_per_s: u32, recovery: [Option<NodeId>; 2]) -> bool {
    let mut all = Vec::from_iter(pairs.iter().map(|pair| {
        let names = [&pair.request.master, &pair.request.slave].map(ToString::to_string);
        Guarantee::new(names, [pair.node, pair.request.slave_node], Lanes::One, bits_per_s)
            .with_recovery(recovery)
    }));
    book(net.world().topology(), &mut all);
    for node in EVERY_NODE {
        let guarantees = Guarantees::new(&all);
        net.world().reconfigure(node, |config| Arc::make_mut(&mut config.topology).guarantees = guarantees);
    }
    net.wait(SECOND);
    all.iter().all(Guarantee::is_protected)
}

fn is_guaranteed(served: &Served) -> bool {
    served.keys[0].0.origin().unwrap().1.priority == Priority::Guaranteed
}

fn of_class(number: u32, priority: Priority, key_bytes: u32) -> Pair {
    Pair::new(number, A, B)
        .with(|request| (request.grade.priority, request.key_bytes) = (priority, key_bytes))
}

/// The links make 75 keys of 100 bytes a second. The critical pair asks for 100, and the bulk one for 20, of which 10 are guaranteed.
#[test]
fn a_pair_outranks_the_critical_class_for_its_rate_and_no_more() {
    let mut net = Net::warm();
    let (bulk, critical) = (of_class(0, Priority::Bulk, 100), of_class(1, Priority::Critical, 500));
    assert!(guarantee(&mut net, &bulk, 8000));
    net.break_link(A, R1, LinkFault::Cut);
    let mut served = [0; 2];
    for round in 0..1600 {
        let next = net.now() + 50 * MILLISECOND;
        for (pair, served) in [&critical, &bulk].into_iter().zip(&mut served) {
            *served += u32::from(net.try_rekey(pair).is_ok() && round >= 1200);
        }
        net.wait(next.saturating_sub(net.now()));
    }
    assert!((100..200).contains(&served[0]) && (199..=201).contains(&served[1]), "{served:?} in 20 s");
}

#[test]
fn a_large_batch_is_not_covered_and_costs_the_pair_none_of_its_rate() {
    let (mut net, pair) = (Net::warm(), Pair::a_to_b());
    guarantee(&mut net, &pair, 256);
    assert!(!is_guaranteed(&net.rekey(&pair.clone().with(|request| request.count = 4))));
    assert_eq!([(); 4].map(|()| is_guaranteed(&net.rekey(&pair))), [true, true, true, false]);
}

#[test]
fn refused_calls_and_retries_use_up_none_of_the_rate() {
    let (mut net, pair) = (Net::warm(), Pair::a_to_b());
    guarantee(&mut net, &pair, 32);
    let down = net.kill(B, DiskFate::Kept);
    net.wait(2 * SECOND);
    (0..5).for_each(|_| assert!(net.ask(&pair).is_err()));
    net.end(down);
    net.wait(2 * SECOND);
    let retrying = pair.with(|request| request.retry = Some([7; 16]));
    let first = net.ask(&retrying).unwrap();
    assert!(is_guaranteed(&first));
    // This attempt is over the rate, and so in another class.
    assert_eq!(net.ask(&retrying).unwrap().keys, first.keys);
}

#[test]
fn an_alarm_lasts_while_a_booked_link_is_cut_or_too_slow() {
    let mut net = Net::warm();
    guarantee(&mut net, &Pair::a_to_b(), 20_000);
    let at_risk = |net: &Net| {
        let alarms =
            net.status(A).alarms.into_iter().filter(|alarm| alarm.kind == AlarmKind::GuaranteeAtRisk);
        Vec::from_iter(alarms.map(|alarm| alarm.about))
    };
    for (fault, is_risk) in
        [(LinkFault::Slow(0.8), false), (LinkFault::Cut, true), (LinkFault::Slow(0.3), true)]
    {
        let fault = net.break_link(A, R1, fault);
        net.wait(50 * SECOND);
        assert_eq!(at_risk(&net), Vec::from_iter(is_risk.then(|| about_link(A, R1))));
        net.end(fault);
        net.within(50 * SECOND, |net| at_risk(net).is_empty());
    }
    assert!(!guarantee(&mut net, &Pair::a_to_b(), 35_000));
    assert_eq!(at_risk(&net), [AlarmSubject::Node(A)]);
}

/// W763.
#[test]
fn it_stays_in_force_with_an_alarm_while_either_application_is_at_its_recovery_node() {
    for (name, lost, [told, slaves]) in [("slave-0", B, [A, R4]), ("master-0", A, [R4, B])] {
        let (mut net, mut mover) = (Net::warm(), Mover::default());
        let is_raised = |net: &Net| {
            let alarms = net.status(told).alarms;
            alarms
                .iter()
                .any(|it| (it.kind, it.about) == (AlarmKind::GuaranteeAtRisk, AlarmSubject::Node(told)))
        };
        let recovery = [A, B].map(|home| (home == lost).then_some(R4));
        assert!(guarantee_each(&mut net, &[Pair::a_to_b()], 1000, recovery));
        mover.give_refuge(&name.into(), lost, Some(R4));
        mover.tell_all(net.world());
        net.wait(5 * SECOND);
        assert!(!is_raised(&net));
        net.kill(lost, DiskFate::Kept);
        net.within(10 * SECOND, |net| is_raised(net));
        net.wait(3 * SECOND);
        assert!(is_guaranteed(&net.rekey(&Pair::new(0, told, slaves))), "the guarantee has lapsed");
    }
}

#[test]
fn a_critical_slaves_backlog_follows_it_without_taking_a_guarantees_key() {
    let (mut net, pair) = (Net::warm(), of_class(0, Priority::Normal, 32));
    assert!(guarantee(&mut net, &pair, 5120));
    let mut batch = of_class(1, Priority::Critical, 1024).with(|it| it.slave_node = R1);
    let mut backlog = Vec::new();
    while backlog.len() < 300 {
        backlog.extend(net.ask(&batch).ok());
        net.wait(100 * MILLISECOND);
    }
    net.rekey_for(5 * SECOND, &pair);
    relocate(&mut net, &mut Mover::default(), "slave-1", R1, B);
    batch.request.slave_node = B;
    let mut refused = 0;
    for _ in 0..300 {
        let next = net.now() + 100 * MILLISECOND;
        for keys in backlog.iter().take(4) {
            net.world().call(B, batch.collection(keys), Delivery::Whole);
        }
        backlog.rotate_left(4);
        refused += u32::from(net.try_rekey(&pair).is_err());
        net.wait(next.saturating_sub(net.now()));
    }
    assert_eq!(refused, 0);
}

/// P761. Every 20 s, twelve pairs take one of the largest keys each. A critical pair asks for more than the links make.
/// Returns how many were refused in the first round, which depends on what the flood has just left in the links.
fn ask_at_one_moment(flood_s: u32) -> usize {
    let (mut net, critical) = (Net::warm(), of_class(99, Priority::Critical, 1000));
    let pairs = Vec::from_iter((0..12).map(|number| of_class(number, Priority::Normal, 1024)));
    let flood = |net: &mut Net, seconds| {
        for _ in 0..10 * seconds {
            _ = net.try_rekey(&critical);
            net.wait(100 * MILLISECOND);
        }
    };
    flood(&mut net, flood_s);
    assert!(guarantee_each(&mut net, &pairs, 512, [None; 2]));
    let [first, later @ ..] = [1, 22, 20, 20, 20].map(|seconds| {
        flood(&mut net, seconds);
        let calls = Vec::from_iter(pairs.iter().map(|pair| (pair, net.begin_asking(pair))));
        calls.into_iter().filter(|(pair, call)| net.finish_asking(pair, *call).unwrap().is_err()).count()
    });
    assert_eq!(later, [0; 4]);
    first
}

#[test]
fn pairs_that_ask_at_one_moment_are_all_served_in_a_shortage() {
    let refused = (90..110).map(ask_at_one_moment).find(|refused| *refused > 0);
    open_bug("P761", "yet to save", || assert_eq!(refused, None, "the links have yet to save their keys"));
}
