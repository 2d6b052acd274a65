//! Machines that become active with a disk that may be behind, where no witness knows better.

use std::collections::BTreeMap;

use keybraid_core::{MachineId, SECOND, Secret, Side, encode_secret};
use keybraid_sim::world::{Crash, DiskFate, Fault, FaultId, Which};
use keybraid_store::convert::Conversion;

use crate::net::*;

/// Every node has a standby, and only the reserves are left.
fn on_reserves() -> Net {
    let mut net = Net::warm();
    EVERY_NODE.into_iter().for_each(|node| net.world().add_standby(node));
    net.begin(Fault::DevicesDown);
    net.wait(5 * SECOND);
    net
}

fn kill_all(net: &mut Net, side: Side, disk: DiskFate) -> [FaultId; 6] {
    EVERY_NODE
        .map(|node| net.begin(Fault::Kill(node, Crash { disk, ..Crash::default() }).at(Which::Side(side))))
}

fn start(net: &mut Net, kills: &[FaultId]) {
    kills.iter().for_each(|kill| net.end(*kill));
    net.wait(2 * SECOND);
}

fn reserves(net: &Net) -> u64 {
    THREE_PATHS.iter().map(|&(a, b)| net.link(a, b).reserve_bytes).sum()
}

fn pools(net: &Net) -> u64 {
    THREE_PATHS.iter().map(|&(a, b)| net.pool_bytes(a, b)).sum()
}

/// The second machines are off while their partners spend key and are then lost. Returns the faults of both.
fn leave_behind(net: &mut Net) -> ([FaultId; 6], [FaultId; 6]) {
    let off = kill_all(net, Side::Second, DiskFate::Kept);
    net.wait(2 * SECOND);
    let before = reserves(net);
    net.rekey_for(10 * SECOND, &Pair::a_to_b().with(|request| request.key_bytes = 256));
    assert!(reserves(net) < before);
    (off, kill_all(net, Side::First, DiskFate::Empty))
}

#[track_caller]
fn assert_nothing_thaws(net: &mut Net) {
    net.wait(3 * SECOND);
    net.begin(Fault::Thaw { discard: false });
    net.wait(SECOND);
    assert_eq!(pools(net), 0, "spent key is back");
}

#[test]
fn machines_that_outrank_empty_disks_thaw_nothing() {
    let mut net = on_reserves();
    let (behind, replaced) = leave_behind(&mut net);
    start(&mut net, &behind);
    start(&mut net, &replaced);
    assert_nothing_thaws(&mut net);
}

#[test]
fn nor_if_both_machines_restart_before_a_witness_answers() {
    let mut net = on_reserves();
    let (behind, replaced) = leave_behind(&mut net);
    start(&mut net, &behind);
    start(&mut net, &replaced[..1]);
    let down =
        [Side::First, Side::Second].map(|it| net.begin(Fault::Kill(A, Crash::default()).at(Which::Side(it))));
    start(&mut net, &down);
    start(&mut net, &replaced[1..]);
    assert_nothing_thaws(&mut net);
}

#[test]
fn nor_do_machines_that_take_over_on_an_operators_word() {
    let mut net = on_reserves();
    let (behind, _) = leave_behind(&mut net);
    start(&mut net, &behind);
    EVERY_NODE.into_iter().for_each(|node| net.world().take_over(MachineId { node, side: Side::Second }));
    assert_nothing_thaws(&mut net);
}

/// It cannot tell whether its standby served alone in the meantime.
#[test]
fn nor_does_a_machine_whose_standby_left_the_map_while_it_did_not_serve() {
    for is_running in [false, true] {
        let mut net = on_reserves();
        let down = kill_all(&mut net, Side::First, DiskFate::Kept);
        kill_all(&mut net, Side::Second, DiskFate::Empty);
        start(&mut net, if is_running { &down } else { &[] });
        EVERY_NODE.into_iter().for_each(|node| net.world().remove_standby(node));
        start(&mut net, if is_running { &[] } else { &down });
        assert_nothing_thaws(&mut net);
    }
}

/// The bytes that thaw once the standbys have left, if each disk has an earlier format's position that ends thus.
fn thawed_after_conversion(position_ends_in: &[u8]) -> u64 {
    const OWN_NOTE: u8 = 0;
    const NOTE: u8 = 1;
    const POSITION: u8 = 9;
    let mut net = on_reserves();
    let down = kill_all(&mut net, Side::First, DiskFate::Kept);
    kill_all(&mut net, Side::Second, DiskFate::Empty);
    for node in EVERY_NODE {
        let (stamp, serial_ceiling, lineage, incarnation) = ((1u64, 1u64), 1u64 << 31, 1u64, 1u64);
        let note = encode_secret(&(stamp, serial_ceiling, lineage, incarnation));
        let position = encode_secret(&((incarnation, 1u64), 1u64, None::<()>));
        let position = Secret::from([position.expose(), position_ends_in].concat());
        let old = BTreeMap::from([(vec![OWN_NOTE], note), (vec![POSITION], position)]);
        let changes = Conversion { node, last_holders: Default::default() }.changes(&old).unwrap();
        let records = net.world().records_mut(MachineId::first(node)).unwrap();
        records.retain(|name, _| name[0] != NOTE);
        records.extend(changes.into_iter().filter_map(|(name, value)| Some((name, value?))));
        net.world().remove_standby(node);
    }
    start(&mut net, &down);
    net.wait(3 * SECOND);
    net.begin(Fault::Thaw { discard: false });
    net.wait(SECOND);
    pools(&net)
}

/// Its position shows that it once had a partner. Only format 5 says whether it had one to the end.
#[test]
fn nor_does_one_whose_disk_is_of_store_format_4() {
    let [format_4, paired, unpaired]: [&[u8]; 3] = [&[], &[1, 1], &[1, 0]];
    assert_eq!([format_4, paired].map(thawed_after_conversion), [0, 0], "spent key is back");
    assert!(thawed_after_conversion(unpaired) > 0);
}

#[test]
fn a_blackout_costs_no_reserve_if_both_machines_return_or_the_standby_left_before_it() {
    for has_standbys in [true, false] {
        let mut net = on_reserves();
        for node in EVERY_NODE.into_iter().filter(|_| !has_standbys) {
            net.world().remove_standby(node);
            net.wait(5 * SECOND);
        }
        let before = reserves(&net);
        let mut down = kill_all(&mut net, Side::First, DiskFate::Kept).to_vec();
        down.extend(
            has_standbys.then(|| kill_all(&mut net, Side::Second, DiskFate::Kept)).into_iter().flatten(),
        );
        start(&mut net, &down);
        net.begin(Fault::Thaw { discard: false });
        net.wait(SECOND);
        assert!(before > 0);
        assert_eq!(pools(&net), before);
    }
}

#[test]
fn witnesses_that_ran_on_keep_the_reserves_of_a_machine_that_meets_an_empty_disk() {
    let mut net = on_reserves();
    let before = net.link(A, R1).reserve_bytes;
    let down = [(Side::First, DiskFate::Kept), (Side::Second, DiskFate::Empty)].map(|(side, disk)| {
        net.begin(Fault::Kill(A, Crash { disk, ..Crash::default() }).at(Which::Side(side)))
    });
    start(&mut net, &down);
    assert!(before > 0);
    assert_eq!(net.pool_bytes(A, R1), before);
}
