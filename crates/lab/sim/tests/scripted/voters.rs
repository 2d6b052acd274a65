//! Voters that have standbys themselves, and changes of the list.

use keybraid_bugs::open_bug;
use keybraid_core::{AlarmKind, AlarmSubject, Config, MachineId, NodeId, Role, SECOND, Side};
use keybraid_sim::world::{Crash, Cut, DiskFate, Fault, Which};

use crate::net::*;

const OLD: &[NodeId] = &[R1];
const NEW: &[NodeId] = &[R2, R3, R4];
const FIRST: Which = Which::Side(Side::First);

fn power_cut(node: NodeId, disk: DiskFate) -> Fault {
    Fault::Kill(node, Crash { disk, silent: true, ..Crash::default() })
}

fn role(net: &mut Net, node: NodeId, side: Side) -> Role {
    net.world().machine(MachineId { node, side }).expect("it is running").role()
}

/// `A` has a standby, and votes with [`OLD`].
fn on_old_list() -> (Net, Pair) {
    let (mut net, pair) = (Net::warm(), Pair::a_to_b());
    net.world().reconfigure(A, |config| config.witnesses = OLD.into());
    net.world().add_standby(A);
    net.rekey_for(5 * SECOND, &pair);
    assert!(net.status(A).machine.covered);
    (net, pair)
}

#[test]
fn nodes_that_all_have_standbys_survive_losing_every_second_machine() {
    for is_pause in [false, true] {
        let (mut net, pair) = (Net::warm(), Pair::a_to_b());
        EVERY_NODE.into_iter().for_each(|node| net.world().add_standby(node));
        net.rekey_for(3 * SECOND, &pair);
        // Some of the voters are then following, and about to wait for a vote of their own.
        [A, R2, R3, R4].into_iter().for_each(|node| net.world().hand_over(node));
        net.rekey_for(3 * SECOND, &pair);
        let fault = |node| if is_pause { Fault::Pause(node) } else { power_cut(node, DiskFate::Kept) };
        let faults = EVERY_NODE.map(|node| net.begin(fault(node).at(Which::Side(Side::Second))));
        net.rekey_for(3 * SECOND, &pair);
        faults.into_iter().for_each(|fault| net.end(fault));
        net.rekey_for(4 * SECOND, &pair);
        assert!(EVERY_NODE.into_iter().all(|node| net.status(node).machine.covered));
    }
}

/// Sites with standbys, of which the first few are active on those, and three relays that vote.
fn sites_with_standbys(count: u16, on_second: usize) -> (Net, Pair, Vec<NodeId>) {
    let (sites, relays) = (Vec::from_iter((0..count).map(NodeId)), [0, 1, 2].map(|it| NodeId(count + it)));
    let links = Vec::from_iter((0..count + 3).flat_map(|b| (0..b).map(move |a| (NodeId(a), NodeId(b)))));
    let (mut net, pair) = (Net::cold(&links, Default::default()), Pair::new(0, NodeId(0), NodeId(count - 1)));
    for site in &sites {
        net.world().reconfigure(*site, |config| config.witnesses = relays.into());
        net.world().add_standby(*site);
    }
    net.wait(3 * SECOND);
    sites[..on_second].iter().for_each(|site| net.world().hand_over(*site));
    net.rekey_for(2 * SECOND, &pair);
    (net, pair, sites)
}

fn split_leaves_all_on_one_side(net: &mut Net, pair: &Pair, sites: &[NodeId]) {
    sites.iter().for_each(|site| _ = net.begin(Fault::Cut(*site, Cut::OtherSide).at(FIRST)));
    net.wait(SECOND / 2);
    let on_first = sites.iter().filter(|site| role(net, **site, Side::First) == Role::Active).count();
    assert!([0, sites.len()].contains(&on_first), "sites are on both sides, {on_first} on the first");
    net.rekey_for(SECOND, pair);
}

#[test]
fn when_first_and_second_machines_are_parted_every_site_takes_the_same_side() {
    for on_second in [0, 1, 3, 5, 9, 10] {
        println!("{on_second} on the second");
        let (mut net, pair, sites) = sites_with_standbys(10, on_second);
        split_leaves_all_on_one_side(&mut net, &pair, &sites);
    }
}

#[test]
fn also_if_a_standby_has_not_heard_from_the_other_sites() {
    let (mut net, pair, sites) = sites_with_standbys(3, 0);
    split_leaves_all_on_one_side(&mut net, &pair, &sites);
}

#[test]
fn also_if_the_split_parts_each_sites_own_machines_first() {
    let (mut net, pair, sites) = sites_with_standbys(10, 1);
    sites.iter().for_each(|site| _ = net.begin(Fault::Cut(*site, Cut::Partner)));
    net.wait(SECOND / 2);
    open_bug("P46", "sites are on both sides", || split_leaves_all_on_one_side(&mut net, &pair, &sites));
}

#[test]
fn no_key_is_frozen_when_a_node_and_all_its_witnesses_change_machines_together() {
    let (mut net, pair) = (Net::warm(), Pair::a_to_b());
    EVERY_NODE.into_iter().for_each(|node| net.world().add_standby(node));
    net.rekey_for(3 * SECOND, &pair);
    let is_frozen = |net: &Net| EVERY_NODE.into_iter().any(|node| net.status(node).frozen_bytes > 0);
    EVERY_NODE.into_iter().for_each(|node| net.world().hand_over(node));
    net.rekey_for(3 * SECOND, &pair);
    assert!(!is_frozen(&net));
    EVERY_NODE.into_iter().for_each(|node| _ = net.begin(power_cut(node, DiskFate::Kept).at(Which::Active)));
    net.rekey_for(SECOND, &pair);
    assert!(!is_frozen(&net));
}

#[test]
fn nor_when_the_machines_that_they_replace_are_back_at_once() {
    let (mut net, pair) = (Net::warm(), Pair::a_to_b());
    EVERY_NODE.into_iter().for_each(|node| net.world().add_standby(node));
    net.rekey_for(3 * SECOND, &pair);
    EVERY_NODE.into_iter().for_each(|node| net.world().hand_over(node));
    net.rekey_for(3 * SECOND, &pair);
    let faults = EVERY_NODE.map(|node| net.begin(power_cut(node, DiskFate::Kept).at(Which::Active)));
    net.wait(SECOND / 50);
    faults.into_iter().for_each(|fault| net.end(fault));
    net.rekey_for(SECOND, &pair);
    assert!(EVERY_NODE.into_iter().all(|node| net.status(node).frozen_bytes == 0));
}

#[test]
fn a_standby_that_slept_through_a_restore_does_not_take_its_records_for_current() {
    let (mut net, pair) = on_old_list();
    let old_disk = net.back_up();
    net.rekey_for(SECOND, &pair);
    let asleep = net.begin(Fault::Pause(A).at(Which::Side(Side::Second)));
    net.rekey_for(5 * SECOND, &pair);
    let restored = EVERY_NODE.map(|node| net.begin(power_cut(node, old_disk).at(FIRST)));
    net.end(asleep);
    net.wait(SECOND);
    restored.into_iter().for_each(|fault| net.end(fault));
    net.wait(3 * SECOND);
    assert_eq!(role(&mut net, A, Side::Second), Role::Active);
    assert!(net.was_raised(AlarmKind::RolledBack, AlarmSubject::Node(A)));
    assert!(net.link(A, R1).discarded_bytes > 0, "it has kept a reserve that may be spent");
}

#[test]
fn after_a_change_a_takeover_needs_only_the_new_voters() {
    let (mut net, pair) = on_old_list();
    net.world().reconfigure(A, |config| config.witnesses = NEW.into());
    net.rekey_for(SECOND, &pair);
    net.kill(R1, DiskFate::Kept);
    net.begin(power_cut(A, DiskFate::Kept).at(FIRST));
    net.rekey_for(SECOND, &pair);
}

#[test]
fn the_old_voters_stay_in_force_until_both_machines_have_the_new_list() {
    for side in [Side::First, Side::Second] {
        let (mut net, pair) = on_old_list();
        let config = Config { witnesses: NEW.into(), ..net.world().config(A).clone() };
        net.world().configure(MachineId { node: A, side }, &config);
        net.rekey_for(3 * SECOND, &pair);
        net.begin(power_cut(A, DiskFate::Kept).at(FIRST));
        net.rekey_for(SECOND, &pair);
    }
}

#[test]
fn an_idle_node_is_covered_again_just_after_a_change() {
    let (mut net, _) = on_old_list();
    net.begin(Fault::DevicesDown);
    net.wait(3 * SECOND / 2);
    net.world().reconfigure(A, |config| config.witnesses = NEW.into());
    net.wait(SECOND / 50);
    net.begin(power_cut(A, DiskFate::Kept).at(FIRST));
    net.within(SECOND, |net| role(net, A, Side::Second) == Role::Active);
}

#[test]
fn a_machine_restored_with_the_old_list_cannot_win_there() {
    let (mut net, pair) = on_old_list();
    let (old_disk, old_config) = (net.back_up(), net.world().config(A).clone());
    net.world().reconfigure(A, |config| config.witnesses = NEW.into());
    net.rekey_for(5 * SECOND, &pair);
    net.begin(Fault::Cut(A, Cut::Partner));
    let down = net.begin(power_cut(A, old_disk).at(FIRST));
    net.world().configure(MachineId::first(A), &old_config);
    net.end(down);
    net.wait(3 * SECOND);
    assert_eq!(role(&mut net, A, Side::Second), Role::Active);
    assert_eq!(role(&mut net, A, Side::First), Role::Waiting, "both machines serve");
}

#[test]
fn restored_settings_alone_do_not_bring_the_old_list_back() {
    let (mut net, pair) = on_old_list();
    let old_config = net.world().config(A).clone();
    net.world().reconfigure(A, |config| config.witnesses = NEW.into());
    net.rekey_for(5 * SECOND, &pair);
    // It serves alone, so it can restart only with the votes that it holds.
    net.begin(power_cut(A, DiskFate::Kept).at(Which::Standby));
    net.rekey_for(SECOND, &pair);
    let down = net.begin(power_cut(A, DiskFate::Kept).at(FIRST));
    net.world().configure(MachineId::first(A), &old_config);
    net.end(down);
    net.within(SECOND, |net| role(net, A, Side::First) == Role::Active);
}

#[test]
fn voters_that_cannot_be_closed_are_left_only_on_an_operators_word() {
    let (mut net, pair) = on_old_list();
    net.kill(R1, DiskFate::Kept);
    net.world().reconfigure(A, |config| config.witnesses = NEW.into());
    net.rekey_for(8 * SECOND, &pair);
    assert!(!net.status(A).machine.covered);
    net.world().declare_gone(R1);
    net.rekey_for(3 * SECOND, &pair);
    net.begin(power_cut(A, DiskFate::Kept).at(FIRST));
    net.rekey_for(SECOND, &pair);
}

#[test]
fn a_list_that_does_not_answer_is_not_put_in_force() {
    let (mut net, _) = on_old_list();
    [R3, R4].into_iter().for_each(|node| _ = net.kill(node, DiskFate::Kept));
    net.world().reconfigure(A, |config| config.witnesses = NEW.into());
    net.wait(5 * SECOND);
    net.begin(power_cut(A, DiskFate::Kept).at(FIRST));
    net.within(SECOND, |net| role(net, A, Side::Second) == Role::Active);
}

/// It wakes to offers from before its partner won, and so begins the later incarnation. No voter tells it
/// that it has lost, as none would if it still had a list that has been closed.
#[test]
fn a_machine_that_cannot_win_follows_a_partner_that_has() {
    let (mut net, _) = on_old_list();
    let down = net.begin(Fault::Kill(A, Crash { unsynced_survives: true, ..Crash::default() }).at(FIRST));
    let pause = net.begin(Fault::Pause(A).at(FIRST));
    net.end(down);
    net.wait(SECOND);
    net.begin(Fault::Cut(A, Cut::OtherNodes).at(FIRST));
    net.end(pause);
    net.wait(2 * SECOND);
    assert_eq!(
        [Side::First, Side::Second].map(|side| role(&mut net, A, side)),
        [Role::Standby, Role::Active]
    );
}

/// Each machine's last answers run out at a time of its own, so one may seem for a while to be better off.
#[test]
fn voters_that_both_machines_lose_cause_no_handover() {
    for phase in 0..12 {
        let (mut net, pair) = on_old_list();
        let pause = net.begin(Fault::Pause(A).at(Which::Standby));
        net.wait(phase * SECOND / 4);
        net.end(pause);
        net.wait(2 * SECOND + phase * SECOND / 3);
        let started = net.world().node(A).unwrap().incarnation();
        net.begin(power_cut(R1, DiskFate::Kept));
        net.rekey_for(8 * SECOND, &pair);
        assert_eq!(net.world().node(A).unwrap().incarnation(), started, "phase {phase}");
    }
}
