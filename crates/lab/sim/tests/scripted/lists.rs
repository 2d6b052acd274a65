//! Changes of witnesses, and what they are trusted with across one.

use keybraid_core::{AlarmKind, AlarmSubject, Config, MILLISECOND, MachineId, NodeId, Refusal, SECOND, Side};
use keybraid_sim::world::{Crash, DiskFate, Fault, Partition, Which};

use crate::net::*;

const OLD: &[NodeId] = &[R2, R3, R4];

fn give(net: &mut Net, witnesses: &[NodeId]) {
    net.world().reconfigure(A, |config| config.witnesses = witnesses.into());
}

/// `A` has the [`OLD`] witnesses, and its links have only their reserves. Returns its settings too.
fn on_old_list() -> (Net, Config) {
    on_old_list_with(0..9)
}

/// With only these links of the ring.
fn on_old_list_with(links: std::ops::Range<u16>) -> (Net, Config) {
    let ring = Vec::from_iter(links.map(|place| (NodeId(place), NodeId((place + 1) % 9))));
    let mut net = Net::warm_with(&ring, Default::default());
    give(&mut net, OLD);
    net.wait(10 * SECOND);
    net.begin(Fault::DevicesDown);
    net.wait(3 * SECOND);
    let settings = net.world().config(A).clone();
    (net, settings)
}

fn new_list() -> Vec<NodeId> {
    [5, 6, 7].map(NodeId).into()
}

/// Draws on the reserve of the link that `A` leads to `R1`. The checker would see any pad come round again.
fn spend(net: &mut Net) -> usize {
    let large = Pair::new(0, A, R1).with(|request| request.count = 64);
    let ask = |_: &u32| {
        net.wait(100 * MILLISECOND);
        matches!(net.try_ask(&large), Some(Ok(_)))
    };
    (0..20).filter(ask).count()
}

/// Both ends of that link go back to their copies, and `A` to these settings.
fn restore(net: &mut Net, disks: DiskFate, settings: &Config) {
    let down = [A, R1].map(|node| net.kill(node, disks));
    net.world().configure(MachineId::first(A), settings);
    net.wait(SECOND);
    down.into_iter().for_each(|fault| net.end(fault));
    net.wait(SECOND);
}

#[track_caller]
fn assert_found_old(net: &mut Net) {
    spend(net);
    assert!(net.was_raised(AlarmKind::RolledBack, AlarmSubject::Node(A)));
}

#[test]
fn witnesses_that_were_left_do_not_vouch_for_a_backup_from_just_before() {
    let (mut net, settings) = on_old_list();
    let backup = net.back_up();
    give(&mut net, &new_list());
    net.wait(SECOND);
    assert!(spend(&mut net) > 5, "a change costs no reserves");
    restore(&mut net, backup, &settings);
    assert_found_old(&mut net);
}

#[test]
fn nor_for_a_later_disk_that_is_given_their_settings() {
    let (mut net, settings) = on_old_list();
    give(&mut net, &new_list());
    net.wait(20 * SECOND);
    let backup = net.back_up();
    assert!(spend(&mut net) > 5);
    restore(&mut net, backup, &settings);
    assert_found_old(&mut net);
}

#[test]
fn nor_when_the_list_was_changed_while_the_node_was_down() {
    let (mut net, settings) = on_old_list();
    let down = [A, R1].map(|node| net.kill(node, DiskFate::Kept));
    let backup = net.back_up();
    give(&mut net, &new_list());
    down.into_iter().for_each(|fault| net.end(fault));
    net.wait(SECOND);
    net.begin(Fault::Thaw { discard: false });
    assert!(spend(&mut net) > 5);
    restore(&mut net, backup, &settings);
    assert_found_old(&mut net);
}

#[test]
fn no_backup_from_any_step_of_a_change_brings_spent_key_back() {
    for (step, has_old_settings) in (0..12).flat_map(|step| [(step, false), (step, true)]) {
        let (mut net, old_settings) = on_old_list();
        let before = net.back_up();
        give(&mut net, &new_list());
        net.wait(step * 400);
        let (during, new_settings) = (net.back_up(), net.world().config(A).clone());
        // The change is undone by a restore, and then comes back with another.
        if step % 2 == 0 {
            restore(&mut net, before, &old_settings);
        }
        spend(&mut net);
        restore(&mut net, during, if has_old_settings { &old_settings } else { &new_settings });
        spend(&mut net);
    }
}

#[test]
fn witnesses_that_are_wrongly_called_gone_vouch_for_no_spent_key() {
    let (mut net, settings) = on_old_list();
    let backup = net.back_up();
    let apart = OLD.iter().map(|witness| Fault::Partition(Partition::of(vec![*witness])));
    let apart = Vec::from_iter(apart.map(|fault| net.begin(fault)));
    OLD.iter().for_each(|witness| net.world().declare_gone(*witness));
    give(&mut net, &new_list());
    net.wait(12 * SECOND);
    assert!(net.status(A).silent_witnesses.is_empty());
    spend(&mut net);
    let down = net.kill(A, backup);
    apart.into_iter().for_each(|fault| net.end(fault));
    restore(&mut net, backup, &settings);
    net.end(down);
    net.wait(SECOND);
    assert!(spend(&mut net) > 5, "they vouch for the backup, whose key was discarded");
}

#[test]
fn a_node_that_starts_without_its_witnesses_takes_new_ones_only_on_an_operators_word() {
    let (mut net, pair) = (Net::warm(), Pair::new(0, A, A));
    give(&mut net, OLD);
    net.wait(SECOND);
    OLD.iter().for_each(|witness| _ = net.kill(*witness, DiskFate::Kept));
    give(&mut net, &[R1, B]);
    net.restart(&[A], DiskFate::Kept);
    net.wait(10 * SECOND);
    assert_eq!(refusal(&net.ask(&pair)), Some(Refusal::CatchingUp));
    OLD.iter().for_each(|witness| net.world().declare_gone(*witness));
    net.wait(SECOND);
    net.rekey(&pair);
}

#[test]
fn ids_rise_when_a_backup_from_several_lists_ago_is_restored_with_a_wrong_clock() {
    // With no link it has no keeper, so only its witnesses know of its IDs.
    let ((mut net, settings), pair) = (on_old_list_with(1..8), Pair::new(0, A, A));
    let backup = net.back_up();
    for list in [new_list(), vec![NodeId(8)]] {
        give(&mut net, &list);
        net.wait(SECOND);
        net.restart(&[A], DiskFate::Kept);
        net.wait(SECOND);
    }
    let last = net.rekey(&pair).keys[0].0;
    net.begin(Fault::ClockJump { node: A, by_ms: -86_400_000 });
    restore(&mut net, backup, &settings);
    assert!(net.rekey(&pair).keys[0].0 > last);
}

#[test]
fn a_site_takes_over_while_its_new_witnesses_are_not_yet_installed() {
    let mut net = Net::warm();
    give(&mut net, &[R1, R2, B]);
    net.world().add_standby(A);
    [R3, R4].into_iter().for_each(|absent| _ = net.kill(absent, DiskFate::Empty));
    net.wait(3 * SECOND);
    give(&mut net, &[R3, R4, R2]);
    net.wait(8 * SECOND);
    net.begin(Fault::Kill(A, Crash::default()).at(Which::Side(Side::First)));
    for pair in [Pair::new(0, A, A), Pair::new(1, A, B)] {
        net.rekey(&pair);
    }
}
