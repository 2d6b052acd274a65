//! A standby that has fallen silent, and that the view names as its heir.

use std::sync::Arc;

use keybraid_bugs::open_bug;
use keybraid_core::wire::AFTER_0_5;
use keybraid_core::{Machines, Served, Side};

use super::*;

const MS: Micros = MILLISECOND;

fn has_heir(net: &mut Net, id: MachineId) -> bool {
    net.world().machine(id).expect("it is running").has_heir()
}

/// Returns the active machine, once it no longer waits for its partner.
fn cut_partner(net: &mut Net, node: NodeId, pair: &Pair) -> MachineId {
    let active = net.world().resolve(node, Which::Active);
    net.begin(Fault::Cut(node, Cut::Partner));
    net.rekey_for(150 * MS, pair);
    active
}

/// Whether the standby takes over if the other lines of the active machine fail after the one between them.
fn takes_over_after_a_cut(net: &mut Net, node: NodeId, pair: &Pair) -> bool {
    let active = cut_partner(net, node, pair);
    net.begin(Fault::Cut(node, Cut::Everyone).at(Which::Side(active.side)));
    net.wait(200 * MS);
    machine(net, active.partner()).role == Role::Active
}

/// S2418.
#[test]
fn a_cut_that_reaches_the_partner_first_does_not_stop_the_site() {
    for node in [A, B] {
        let (mut net, pair) = covered();
        assert!(takes_over_after_a_cut(&mut net, node, &pair), "the site has stopped");
        net.rekey_for(SECOND, &pair);
    }
}

#[test]
fn no_view_has_an_heir_while_release_0_5_may_have_to_read_it() {
    let (mut net, pair) = covered();
    net.world().reconfigure(A, |it| Arc::make_mut(&mut it.topology).protocol = Some(AFTER_0_5 - 1));
    net.wait(SECOND);
    assert!(!takes_over_after_a_cut(&mut net, A, &pair));
}

#[test]
fn a_gateways_site_would_outlast_such_a_cut_too() {
    let (mut net, pair) = covered();
    for side in [Side::First, Side::Second] {
        let machines = Machines {
            side,
            paired: Arc::new([A, B, R1].into()),
            keeps_a_register: true,
            ..Machines::default()
        };
        net.world().command(MachineId { node: A, side }, Event::Rearrange(machines));
    }
    net.wait(SECOND);
    let takes_over = takes_over_after_a_cut(&mut net, A, &pair);
    open_bug("S3621", "the site has stopped", || assert!(takes_over, "the site has stopped"));
}

#[test]
fn an_heir_does_not_depose_a_machine_that_is_well_and_is_given_up_after_a_second() {
    let (mut net, pair) = covered();
    let active = cut_partner(&mut net, A, &pair);
    net.wait(700 * MS);
    assert!(has_heir(&mut net, active));
    net.wait(400 * MS);
    assert!(machine(&mut net, active).is_alone);
    net.rekey_for(SECOND, &pair);
}

#[test]
fn a_machine_whose_disk_has_hung_does_not_give_up_its_heir_for_the_calls_that_wait() {
    let (mut net, pair) = covered();
    let (active, cut) = (net.world().resolve(A, Which::Active), net.begin(Fault::Cut(A, Cut::Partner)));
    net.rekey_for(300 * MS, &pair);
    net.begin(Fault::HungDisk(A).at(Which::Side(active.side)));
    net.begin_asking(&pair);
    net.wait(100 * MS);
    net.end(cut);
    net.wait(SECOND);
    assert_eq!(machine(&mut net, active.partner()).role, Role::Active);
}

/// S3820.
#[test]
fn a_site_that_loses_its_witnesses_beside_an_heir_serves_again_once_that_is_back() {
    for (node, stall) in [(A, 100 * MS), (B, 100 * MS), (A, 3 * SECOND), (B, 3 * SECOND)] {
        let (mut net, pair) = covered();
        let (active, cut) =
            (net.world().resolve(node, Which::Active), net.begin(Fault::Cut(node, Cut::Partner)));
        net.rekey_for(300 * MS, &pair);
        assert!(has_heir(&mut net, active));
        let served = net.ask(&pair).unwrap();
        for witness in [R1, R2, R3, R4] {
            net.begin(Fault::Pause(witness));
        }
        let other = (node == B).then(|| net.begin(Fault::Pause(A)));
        net.wait(stall);
        net.end(cut);
        net.wait(SECOND);
        assert_eq!(net.collect(&pair, &served).unwrap().keys, served.keys);
        if other.is_none() {
            net.ask(&pair).unwrap();
        }
    }
}

#[test]
fn a_call_that_needs_new_keys_does_not_wait_for_an_heir_at_either_end() {
    for node in [A, B] {
        let (mut net, pair) = covered();
        let active = cut_partner(&mut net, node, &pair);
        assert!(has_heir(&mut net, active));
        let began = net.now();
        net.ask(&pair.with(|it| it.key_bytes = 100)).unwrap();
        assert!(net.now() < began + 60 * MS, "it took {} us", net.now() - began);
        assert!(machine(&mut net, active).is_alone);
    }
}

#[test]
fn an_heir_gives_the_keys_and_retries_that_only_its_recorder_and_its_lost_partner_knew_of() {
    let (mut net, pair) = covered();
    let local = Pair::new(9, A, A);
    net.rekey_for(3 * SECOND, &local);
    net.rekey_for(SECOND, &pair);
    let active = cut_partner(&mut net, A, &pair);
    let calls =
        [(&pair, 1), (&local, 2)].map(|(it, token)| it.clone().with(|it| it.retry = Some([token; 16])));
    let given: [Served; 2] = calls.each_ref().map(|call| net.ask(call).unwrap());
    assert!(has_heir(&mut net, active));
    net.begin(kill(A, DiskFate::Empty, true).at(Which::Side(active.side)));
    net.wait(200 * MS);
    for (call, served) in calls.iter().zip(given) {
        assert_eq!(net.ask(call).unwrap().keys, served.keys);
        assert_eq!(net.collect(call, &served).unwrap().keys, served.keys);
    }
}

#[test]
fn a_key_that_was_delivered_without_the_heir_is_not_given_again_unmarked() {
    let (mut net, pair) = covered();
    let active = cut_partner(&mut net, B, &pair);
    let served = net.ask(&pair).unwrap();
    net.collect_with(&pair, &served, Delivery::Unconfirmed).unwrap().unwrap();
    assert!(has_heir(&mut net, active));
    net.begin(kill(B, DiskFate::Kept, true).at(Which::Side(active.side)));
    net.wait(200 * MS);
    assert_eq!(machine(&mut net, active.partner()).role, Role::Active);
    assert!(net.collect(&pair, &served).map_or(true, |again| again.possible_repeat));
}

#[test]
fn an_heir_does_not_take_the_word_of_a_recorder_that_has_restarted() {
    let (mut net, pair) = covered();
    let active = cut_partner(&mut net, A, &pair);
    let recorder = machine(&mut net, active).recorder.expect("a view with an heir has one");
    net.begin(kill(A, DiskFate::Kept, true).at(Which::Side(active.side)));
    net.restart(&[recorder], DiskFate::Empty);
    net.wait(5 * SECOND);
    assert_eq!(machine(&mut net, active.partner()).role, Role::Waiting);
}
