//! What an application may expect of a node, given the outages.

use keybraid_check::{Crash, Exchange, Excuse, Outage, OutageKind, Safety, ViolationKind as Kind};
use keybraid_core::{Denied, KeyId, NodeId};
use uuid::Uuid;

const MASTER: NodeId = NodeId(0);
const SLAVE: NodeId = NodeId(1);
const AT_10_S: Exchange = Exchange {
    pair: 0,
    id: KeyId(Uuid::nil()),
    ends: (MASTER, SLAVE),
    asked_s: 10.0,
    acknowledged_s: 10.0,
    is_revoked: false,
    is_unconfirmed: false,
    collected_s: None,
    went_with_disks: true,
};

fn crash(node: NodeId, at_s: f64, loses_from_s: f64) -> Crash {
    Crash { node, at_s, loses_from_s, unnoticed_until_s: at_s, restorable_s: at_s + 5.0 }
}

fn after(crashes: &[Crash], act: impl FnOnce(&mut Safety)) -> Vec<Kind> {
    let mut safety = Safety::new(Vec::new(), false);
    safety.outages.crashes = crashes.into();
    act(&mut safety);
    safety.violations().iter().map(|violation| violation.kind).collect()
}

#[test]
fn a_key_is_lost_only_with_both_copies_at_once() {
    let turned_away =
        |crashes: &[Crash]| after(crashes, |safety| safety.turned_away(30.0, &AT_10_S, Denied::NotFound));
    let master = crash(MASTER, 11.0, 0.0);
    assert_eq!(turned_away(&[master, crash(SLAVE, 12.0, 9.0)]), []);
    assert_eq!(turned_away(&[master]), [Kind::NeverCollected]);
    assert_eq!(turned_away(&[master, crash(SLAVE, 12.0, 10.5)]), [Kind::NeverCollected], "that copy has it");
    assert_eq!(turned_away(&[master, crash(SLAVE, 17.0, 9.0)]), [Kind::NeverCollected], "it was restored");
}

#[test]
fn a_second_copy_is_no_lost_disk() {
    let found = after(&[crash(MASTER, 11.0, 0.0)], |safety| {
        safety.outages.copies.push((SLAVE, 9.0..12.0));
        safety.turned_away(30.0, &AT_10_S, Denied::NotFound);
    });
    assert_eq!(found, [Kind::NeverCollected], "the loss was excused, although the slave's node lost no disk");
}

#[test]
fn one_lost_disk_excuses_no_key_between_two_applications_of_its_node() {
    let within_node = Exchange { ends: (MASTER, MASTER), ..AT_10_S };
    let found =
        after(&[crash(MASTER, 11.0, 0.0)], |safety| safety.turned_away(30.0, &within_node, Denied::NotFound));
    assert_eq!(found, [Kind::NeverCollected]);
}

#[test]
fn one_lost_disk_excuses_no_new_keys_for_a_retry_while_the_first_wait() {
    let retry = |crashes: &[Crash]| after(crashes, |safety| safety.retry_got_new_keys(20.0, &AT_10_S));
    assert_eq!(retry(&[crash(MASTER, 11.0, 0.0)]), [Kind::KeyMismatch]);
    let both = [crash(MASTER, 11.0, 0.0), crash(SLAVE, 12.0, 0.0)];
    assert_eq!(retry(&both), [], "the keys were seen to go, so they have ended");
    let left = Exchange { went_with_disks: false, ..AT_10_S };
    let found = after(&both, |safety| safety.retry_got_new_keys(20.0, &left));
    assert_eq!(found, [Kind::KeyMismatch], "no recorder has lost its disk");
}

#[test]
fn two_lost_disks_excuse_nothing_across_a_calm_or_for_a_key_that_stayed_on_a_disk() {
    let mut safety = Safety::new(Vec::new(), false);
    let unbounded = |node, at_s| Crash { restorable_s: f64::INFINITY, ..crash(node, at_s, 0.0) };
    safety.outages.crashes = vec![unbounded(MASTER, 11.0), unbounded(SLAVE, 25.0)];
    safety.turned_away(30.0, &AT_10_S, Denied::NotFound);
    assert_eq!(safety.excuses, [(Excuse::LostWithBothDisks, 1)].into());
    assert_eq!(safety.excuse(30.0, &Exchange { went_with_disks: false, ..AT_10_S }), None);
    safety.outages.calms = vec![22.0];
    assert_eq!(safety.excuse(30.0, &AT_10_S), None);
}

#[test]
fn a_raised_lifetime_excuses_only_the_keys_that_had_expired_by_then() {
    let excuse = |raised_at_s, now_s| {
        let mut safety = Safety::new(Vec::new(), false);
        safety.limits.key_lifetime_s = 5;
        safety.set_lifetime(raised_at_s, MASTER, 100..=100);
        safety.excuse(now_s, &AT_10_S)
    };
    assert_eq!(
        [excuse(16.0, 50.0), excuse(14.0, 50.0), excuse(14.0, 111.0)],
        [Some(Excuse::Expired), None, Some(Excuse::Expired)]
    );
}

#[test]
fn a_rise_of_the_lifetime_counts_unless_its_node_slept_through_it_or_lost_it() {
    let excuse = |crashes: &[Crash], wakes_at_s| {
        let mut safety = Safety::new(Vec::new(), false);
        let kind = OutageKind::Down { node: MASTER, silent: true };
        safety.outages.spans.push(Outage { kind, from_s: 11.0, to_s: wakes_at_s, grace_s: 0.0 });
        (safety.outages.crashes, safety.limits.key_lifetime_s) = (crashes.into(), 5);
        safety.set_lifetime(12.0, MASTER, 100..=100);
        safety.excuse(50.0, &AT_10_S)
    };
    assert_eq!([excuse(&[], 14.0), excuse(&[crash(MASTER, 20.0, 19.0)], 14.0)], [None; 2]);
    assert_eq!([excuse(&[], 16.0), excuse(&[crash(MASTER, 20.0, 11.0)], 14.0)], [Some(Excuse::Expired); 2]);
    assert_eq!(excuse(&[crash(MASTER, 10.5, 0.0)], 14.0), Some(Excuse::Expired), "it had lost the key");
}

#[test]
fn no_lost_disk_takes_back_a_rise_that_both_nodes_were_given_and_still_have() {
    for lost in [crash(MASTER, 20.0, 11.0), crash(MASTER, 10.5, 0.0)] {
        let mut safety = Safety::new(Vec::new(), false);
        (safety.outages.crashes, safety.limits.key_lifetime_s) = (vec![lost], 5);
        [MASTER, SLAVE].into_iter().for_each(|node| safety.set_lifetime(12.0, node, 100..=100));
        assert_eq!(safety.excuse(50.0, &AT_10_S), None);
        safety.set_lifetime(20.0, MASTER, 5..=5);
        assert_eq!(safety.excuse(50.0, &AT_10_S), Some(Excuse::Expired));
    }
}

#[test]
fn a_rise_does_not_count_if_it_is_taken_back_before_its_node_starts() {
    let mut safety = Safety::new(Vec::new(), false);
    safety.limits.key_lifetime_s = 5;
    safety.set_lifetime(12.0, MASTER, 100..=100);
    assert_eq!(safety.excuse(50.0, &AT_10_S), None);
    safety.take_back_lifetime(MASTER);
    assert_eq!(safety.excuse(50.0, &AT_10_S), Some(Excuse::Expired));
}

#[test]
fn a_fall_of_the_lifetime_excuses_only_later_keys_of_that_node() {
    let excuse = |node, lowered_at_s| {
        let mut safety = Safety::new(Vec::new(), false);
        safety.set_lifetime(lowered_at_s, node, 5..=5);
        safety.excuse(16.0, &AT_10_S)
    };
    assert_eq!(
        [excuse(MASTER, 9.0), excuse(MASTER, 11.0), excuse(SLAVE, 9.0)],
        [Some(Excuse::Expired), None, None]
    );
}

#[test]
fn a_crash_excuses_the_same_key_twice_but_no_new_keys_for_a_retry() {
    let kept = |node| [crash(node, 10.5, f64::INFINITY)];
    let collected = Exchange { collected_s: Some(10.2), ..AT_10_S };
    let retry = |crashes: &[Crash]| after(crashes, |safety| safety.retry_got_new_keys(11.0, &collected));
    assert_eq!([retry(&kept(MASTER)), retry(&kept(SLAVE))], [[Kind::KeyMismatch]; 2]);
    let again =
        |node, marked| after(&kept(node), |safety| safety.handed_over_again(11.0, &collected, marked));
    assert_eq!(again(SLAVE, true), []);
    assert_eq!([again(SLAVE, false), again(MASTER, true)], [[Kind::RepeatedKey]; 2]);
}

#[test]
fn a_collection_is_undone_only_by_losing_the_record_of_it() {
    let collected = Exchange { collected_s: Some(10.0), ..AT_10_S };
    let judge = |crashes: &[Crash]| {
        let mut safety = Safety::new(Vec::new(), false);
        safety.outages.crashes = crashes.into();
        safety.handed_over_again(30.0, &collected, true);
        (safety.violations().is_empty(), safety.may_be_forgotten(&collected, SLAVE))
    };
    assert_eq!(judge(&[crash(SLAVE, 10.5, f64::INFINITY)]), (true, true));
    assert_eq!(judge(&[crash(SLAVE, 11.0, f64::INFINITY)]), (false, false), "it was stored by then");
    assert_eq!(judge(&[crash(SLAVE, 20.0, 15.0)]), (false, false), "that copy has it");
    assert_eq!(judge(&[crash(SLAVE, 20.0, 9.0)]), (true, false), "the master's node knows");
    assert_eq!(judge(&[crash(SLAVE, 20.0, 9.0), crash(MASTER, 20.0, 9.0)]), (true, true));
}

#[test]
fn a_node_whose_calls_fail_at_once_may_not_be_silent() {
    let unanswered = |silent| {
        after(&[], |safety| {
            let kind = OutageKind::Down { node: SLAVE, silent };
            safety.outages.spans.push(Outage { kind, from_s: 1.0, to_s: 2.0, grace_s: 0.0 });
            safety.unanswered(SLAVE, 1.5, 1.7);
        })
    };
    assert_eq!([unanswered(true), unanswered(false)], [vec![], vec![Kind::Hang]]);
}

#[test]
fn within_the_budget_a_second_copy_excuses_no_new_keys_for_a_retry_while_the_first_wait() {
    let retry = |is_within_budget| {
        after(&[], |safety| {
            safety.is_within_budget = is_within_budget;
            safety.outages.copies.push((MASTER, 9.0..12.0));
            safety.retry_got_new_keys(11.0, &AT_10_S);
        })
    };
    assert_eq!([retry(false), retry(true)], [vec![], vec![Kind::KeyMismatch]]);
}
