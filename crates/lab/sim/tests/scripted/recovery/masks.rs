//! A recovery node has the mask of every key that is acknowledged within a site.

use keybraid_core::hybrid::Mixer;
use keybraid_core::masks::Masks;

use super::*;

fn give_mask(net: &mut Net, byte: Option<u8>) {
    let masks = byte.map(|byte| Masks::new(0, Mixer(Box::new([byte; _]))));
    net.world().reconfigure(A, |config| config.own_mask = masks);
}

fn has_masks(net: &mut Net) -> bool {
    const MASK_RECORD: u8 = 29;
    net.world().disk(HEIR).keys().any(|name| name[0] == MASK_RECORD)
}

/// L604.
#[test]
fn no_key_within_a_site_is_acknowledged_until_its_recovery_node_has_the_mask() {
    let (mut net, mut mover, pair) = (Net::warm(), Mover::default(), &pairs()[2]);
    let outage = net.kill(HEIR, DiskFate::Kept);
    NAMES.iter().for_each(|name| mover.give_refuge(&(*name).into(), A, Some(HEIR)));
    mover.tell_all(net.world());
    net.wait(5 * SECOND);
    net.rekey(&pairs()[0]);
    assert_eq!(refusal(&net.ask(pair)), Some(Refusal::CatchingUp));
    net.end(outage);
    let mut keys = Err(Denied::NotFound);
    net.within(2 * SECOND, |net| {
        keys = net.ask(pair);
        keys.is_ok()
    });
    destroy(&mut net);
    net.wait(6 * SECOND);
    net.collect_within(5 * SECOND, &recovered(pair), &keys.unwrap());
}

/// L604.
#[test]
fn the_first_call_after_an_enrolment_is_served_and_outlives_its_site() {
    let (mut net, mut mover, pair) = (Net::warm(), Mover::default(), &pairs()[2]);
    mover.give_refuge(&"master-0".into(), A, Some(B));
    mover.tell_all(net.world());
    net.wait(2100 * MILLISECOND);
    NAMES[2..].iter().for_each(|name| mover.give_refuge(&(*name).into(), A, Some(HEIR)));
    mover.tell_all(net.world());
    let keys = net.ask(pair).unwrap();
    net.wait(100 * MILLISECOND);
    destroy(&mut net);
    net.wait(5 * SECOND);
    net.collect_within(SECOND, &recovered(pair), &keys);
}

#[test]
fn a_site_that_restarts_while_its_recovery_node_is_down_refuses_nothing() {
    let (mut net, _) = guarded(false);
    net.kill(HEIR, DiskFate::Kept);
    net.wait(5 * SECOND);
    net.restart(&[A], DiskFate::Kept);
    net.wait(2 * SECOND);
    net.rekey(&pairs()[2]);
}

/// L604.
#[test]
fn a_key_is_wrapped_anew_only_for_a_recovery_node_that_has_the_mask() {
    let (mut net, mut mover) = guarded(false);
    let keys = net.ask(&pairs()[2]).unwrap();
    let heir = |net: &Net| net.wrap_of(&keys).unwrap().1.heir.unwrap().node;
    let outage = net.kill(B, DiskFate::Kept);
    mover.give_refuge(&"slave-2".into(), A, Some(B));
    mover.tell_all(net.world());
    net.wait(5 * SECOND);
    assert_eq!(heir(&net), HEIR);
    net.end(outage);
    net.within(5 * SECOND, |net| heir(net) == B);
}

/// L823.
#[test]
fn a_site_with_no_mask_acknowledges_no_key_that_a_recovery_node_would_need_it_for() {
    let (mut net, _) = guarded(false);
    give_mask(&mut net, None);
    net.wait(SECOND);
    assert_eq!(refusal(&net.ask(&pairs()[2])), Some(Refusal::CatchingUp));
    net.rekey(&Pair::new(7, A, A));
    give_mask(&mut net, Some(9));
    net.wait(2 * SECOND);
    net.rekey(&pairs()[2]);
}

/// L822.
#[test]
fn a_site_that_returns_with_another_mask_erases_none_at_its_recovery_node() {
    let ((mut net, _), pair) = (guarded(false), &pairs()[2]);
    let (keys, loss) = (net.ask(pair).unwrap(), destroy(&mut net));
    net.wait(5 * SECOND);
    give_mask(&mut net, Some(9));
    net.end(loss);
    net.wait(10 * SECOND);
    net.collect_within(SECOND, &recovered(pair), &keys);
}

/// L822.
#[test]
fn a_site_that_returns_with_another_mask_gets_its_old_one_from_its_recovery_node() {
    let ((mut net, mut mover), pair) = (guarded(false), &pairs()[2]);
    let (keys, loss) = (net.ask(pair).unwrap(), destroy(&mut net));
    net.wait(5 * SECOND);
    give_mask(&mut net, Some(9));
    net.end(loss);
    net.wait(10 * SECOND);
    bring_back(&mut net, &mut mover);
    net.collect_within(SECOND, pair, &keys);
}

/// L604.
#[test]
fn a_key_waits_for_its_site_if_its_recovery_node_has_lost_the_mask() {
    let ((mut net, _), pair) = (guarded(false), &pairs()[2]);
    let (keys, loss) = (net.ask(pair).unwrap(), destroy(&mut net));
    net.wait(5 * SECOND);
    net.restart(&[HEIR], DiskFate::Empty);
    net.wait(10 * SECOND);
    assert!(refusal(&net.collect(&recovered(pair), &keys)).is_some());
    net.end(loss);
    net.collect_within(15 * SECOND, &recovered(pair), &keys);
}

/// L693.
#[test]
fn waiting_keys_are_wrapped_for_a_recovery_node_whatever_its_stamp() {
    let (mut net, pair) = (Net::warm(), &pairs()[2]);
    let mut moves = keybraid_core::Moves::default();
    let mut give_refuge = |net: &mut Net, name: &str, stamp| {
        moves.refuges.set(name.into(), Some(keybraid_core::Refuge { home: A, node: HEIR, stamp }));
        for node in EVERY_NODE {
            net.world().reconfigure(node, |config| config.moves = moves.clone().into());
        }
        net.wait(5 * SECOND);
    };
    give_refuge(&mut net, "master-2", 9);
    let keys = net.ask(pair).unwrap();
    net.wait(5 * SECOND);
    give_refuge(&mut net, "slave-2", 5);
    destroy(&mut net);
    net.wait(5 * SECOND);
    net.collect_within(SECOND, &recovered(pair), &keys);
}

#[test]
fn a_former_recovery_node_erases_its_masks() {
    for retires in [false, true] {
        let ((mut net, mut mover), pair) = (guarded(false), &pairs()[2]);
        let keys = net.ask(pair).unwrap();
        NAMES.iter().for_each(|name| mover.give_refuge(&(*name).into(), A, None));
        mover.tell_all(net.world());
        net.wait(20 * SECOND);
        assert!(has_masks(&mut net), "a key is still wrapped for it");
        match retires {
            true => retire(&mut net, A),
            false => _ = net.collect(pair, &keys).unwrap(),
        }
        net.within(10 * SECOND, |net| !has_masks(net));
    }
}

/// L1500. Its next run would take it that the masks are still there.
#[test]
fn a_site_lets_no_mask_be_erased_before_it_has_stored_that() {
    let (mut net, mut mover) = guarded(false);
    net.rekey(&pairs()[2]);
    net.wait(5 * SECOND);
    let hung = net.begin(Fault::HungDisk(A));
    NAMES.iter().for_each(|name| mover.give_refuge(&(*name).into(), A, None));
    mover.tell_all(net.world());
    net.wait(5 * SECOND);
    assert!(has_masks(&mut net), "they were erased too soon");
    net.end(hung);
    net.within(5 * SECOND, |net| !has_masks(net));
}

/// P933.
#[test]
fn a_site_that_loses_its_disk_while_its_recovery_node_is_down_refuses_nothing() {
    let ((mut net, _), pair) = (guarded(false), super::estates::with_token(2));
    net.kill(HEIR, DiskFate::Kept);
    net.wait(5 * SECOND);
    let first = net.ask(&pair).unwrap();
    net.restart(&[A], DiskFate::Empty);
    super::estates::retry_within(&mut net, 10 * SECOND, &pair, &first);
    net.rekey(&pairs()[2]);
}
