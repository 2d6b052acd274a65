//! With key to spare on its own path, a pair is never told of a shortage.

use keybraid_core::{MILLISECOND, Priority, SECOND};

use crate::net::*;

/// P800.
#[test]
fn very_slow_links_elsewhere_cost_a_young_link_no_call() {
    let slow = [(A, R1), (R1, B), (R1, R2), (R2, R3), (R3, R4), (R4, B)].map(|(a, b)| (a, b, 0.008));
    let mut net = Net::cold_on(&[&slow[..], &[(A, B, 200.0)]].concat());
    net.wait(SECOND);
    let refused = (0..100).filter(|_| {
        net.wait(50 * MILLISECOND);
        net.try_rekey(&Pair::a_to_b()).is_err()
    });
    assert_eq!(refused.count(), 0);
}

/// P769. The links make 20 kbit/s, and the pairs ask for 7.
#[test]
fn bulk_is_served_while_a_new_leader_learns_what_to_hold_for_critical_pairs() {
    let mut net = Net::cold_on(&[(A, R1), (R1, R3), (A, R2), (R2, R3)].map(|(a, b)| (a, b, 10.0)));
    let [critical, bulk] = [(0, Priority::Critical), (1, Priority::Bulk)].map(|(number, priority)| {
        Pair::new(number, A, R3).with(|it| (it.grade.priority, it.key_bytes) = (priority, 128))
    });
    net.world().add_standby(A);
    net.wait(300 * SECOND);
    let refused = [(); 3].map(|()| {
        let refused = (0..300).filter(|round| {
            net.wait(200 * MILLISECOND);
            net.rekey(&critical);
            round % 5 < 2 && net.try_rekey(&bulk).is_err()
        });
        let refused = refused.count();
        net.world().hand_over(A);
        refused
    });
    assert_eq!(refused, [0; 3]);
}
