//! When unread keys make a `quota` refusal right.

use keybraid_check::{Safety, ViolationKind};
use keybraid_core::{Denied, IssueRequest, KeyId, NodeId, Refusal, Secret, Served};
use uuid::Uuid;

fn request() -> IssueRequest {
    IssueRequest { key_bytes: 1, ..IssueRequest::new("master".into(), "slave".into(), NodeId(1)) }
}

/// A slave collects 1280 keys, of which his node sees him read `read`. His master is refused well after that.
fn refusal_after(read: usize) -> Vec<ViolationKind> {
    let mut safety = Safety::new(Vec::new(), false);
    safety.limits.quota_keys = 128;
    let request = request();
    let ids = Vec::from_iter((0..1280).map(|number| KeyId(Uuid::from_u128(number))));
    for (number, id) in ids.iter().enumerate() {
        safety.asked((0, number), NodeId(0), &request);
        let served = Served { keys: vec![(*id, Secret::from(vec![0]))], ..Served::default() };
        safety.replied(1.0, (0, number), 1, &Ok(served));
    }
    safety.finished(2.0, 0, &ids);
    safety.seen_read(2.0, 0, &ids[..read]);
    safety.asked((0, ids.len()), NodeId(0), &request);
    safety.replied(20.0, (0, ids.len()), 1, &Err(Denied::Refused(Refusal::Quota)));
    safety.violations().iter().map(|violation| violation.kind).collect()
}

#[test]
fn ten_quotas_of_unread_keys_bound_a_master() {
    assert_eq!(refusal_after(0), []);
}

#[test]
fn a_refusal_one_unread_key_short_of_that_is_caught() {
    assert_eq!(refusal_after(1), [ViolationKind::FalseQuota]);
}

/// A copy runs from 2 s until `copy_ends_s`. The master has filled its quota, and is refused at 6 s.
fn is_refusal_right(copy_ends_s: f64, issued_s: f64, started_s: f64, at_copy: &[usize]) -> bool {
    let mut safety = Safety::new(Vec::new(), false);
    safety.limits.quota_keys = 1;
    safety.outages.copies.push((NodeId(0), 2.0..copy_ends_s));
    (0..2).for_each(|number| safety.asked((0, number), NodeId(0), &request()));
    at_copy.iter().for_each(|number| safety.asked_at_copy((0, *number)));
    let keys = vec![(KeyId::default(), Secret::from(vec![0]))];
    safety.replied(issued_s, (0, 0), 1, &Ok(Served { keys, ..Served::default() }));
    safety.outages.starts.push((NodeId(0), started_s));
    safety.replied(6.0, (0, 1), 1, &Err(Denied::Refused(Refusal::Quota)));
    safety.violations().is_empty()
}

#[test]
fn a_copy_that_is_left_still_counts_its_own_keys_until_it_restarts() {
    assert!(is_refusal_right(4.0, 3.0, 4.0, &[]));
    assert!(!is_refusal_right(4.0, 1.0, 4.0, &[]));
    assert!(!is_refusal_right(4.0, 3.0, 5.0, &[]));
}

#[test]
fn and_so_does_one_that_runs_on_while_the_original_reloads() {
    assert!(is_refusal_right(7.0, 3.0, 1.0, &[]));
    assert!(is_refusal_right(7.0, 3.0, 5.0, &[0, 1]), "the copy's refusal was called false");
    for at_copy in [&[][..], &[0], &[1]] {
        assert!(!is_refusal_right(7.0, 3.0, 5.0, at_copy), "{at_copy:?}");
    }
}
