//! What has become of a key at one of its slave's homes holds at the next.

use keybraid_model::{Conditions, Place};

use super::*;
use crate::moves::relocate;

/// K611.
#[test]
fn a_site_that_is_replaced_revives_no_key_that_was_finished_at_its_recovery_node() {
    let ((mut net, mut mover), pair) = (guarded(false), &pairs()[2]);
    let (keys, loss) = (net.ask(pair).unwrap(), destroy(&mut net));
    net.wait(5 * SECOND);
    net.collect_within(SECOND, &recovered(pair), &keys);
    let keeper = net.pads_of(&keys)[0].0.destination;
    let pause = net.begin(Fault::Pause(keeper));
    net.end(loss);
    net.wait(20 * SECOND);
    net.end(pause);
    net.wait(20 * SECOND);
    assert!(!net.disk_holds(A, keys.keys[0].1.expose()));
    bring_back(&mut net, &mut mover);
    assert_eq!(net.collect(pair, &keys).unwrap_err(), Denied::NotFound);
}

/// K975. The second call comes before the node's next tick.
#[test]
fn a_recovery_node_does_not_rebuild_a_key_that_it_has_just_finished() {
    for delay in (0..10).map(|tenth| tenth * 10 * MILLISECOND) {
        let ((mut net, _), pair) = (guarded(false), &pairs()[2]);
        let (keys, loss) = (net.ask(pair).unwrap(), net.kill(A, DiskFate::Kept));
        net.wait(5 * SECOND);
        net.end(loss);
        net.wait(5 * SECOND + delay);
        let (retry, pair) = (recovered(pair), recovered(pair).with(|it| it.retry = None));
        if retry.request.retry.is_some() {
            super::estates::retry_within(&mut net, SECOND, &retry, &keys);
        }
        net.collect_within(SECOND, &pair, &keys);
        for _ in 0..5 {
            net.wait(MILLISECOND);
            assert!(net.collect(&pair, &keys).is_err(), "it was given out again");
        }
    }
}

/// K995. A call with no token has the key rebuilt, and is then refused it.
#[test]
fn a_rebuilt_key_that_was_read_at_the_lost_site_ends_with_its_lifetime_or_once_its_slave_has_moved_on() {
    for (lifetime_s, later_keys) in [(30, 0), (3600, 70)] {
        let ((mut net, _), pair) = (guarded(false), super::estates::with_token(2));
        super::estates::set_lifetime(&mut net, &EVERY_NODE, lifetime_s);
        net.wait(SECOND);
        let keys = net.rekey(&pair);
        net.wait(2 * SECOND);
        destroy(&mut net);
        net.wait(5 * SECOND);
        let pair = recovered(&pairs()[2]);
        net.within(SECOND, |net| net.collect(&pair, &keys).unwrap_err() == Denied::NotFound);
        net.wait(SECOND);
        assert!(net.disk_holds(HEIR, keys.keys[0].1.expose()));
        for _ in 0..later_keys {
            net.rekey(&pair);
            net.wait(SECOND);
        }
        net.wait(35 * SECOND);
        assert!(!net.disk_holds(HEIR, keys.keys[0].1.expose()), "it is still stored, with {lifetime_s} s");
    }
}

/// W606.
#[test]
fn a_key_that_was_read_is_not_given_out_again_although_its_source_has_not_heard() {
    for (retry, restarts, is_slow) in [(None, false, false), (None, true, true), (Some([7; 16]), false, true)]
    {
        let (mut net, pair) = (Net::warm(), Pair::a_to_b());
        let keys = net.ask(&pair).unwrap();
        net.begin(Fault::Line(
            Conditions { loss: 1.0, ..Conditions::default() }.at(Place::Between(vec![A], vec![B])),
        ));
        net.collect(&pair.clone().with(|it| it.retry = retry), &keys).unwrap();
        net.wait(3 * SECOND);
        if restarts {
            net.restart(&[B], DiskFate::Kept);
        }
        net.wait(3 * SECOND);
        relocate(&mut net, &mut Mover::default(), "slave-0", B, R1);
        if is_slow {
            net.begin(Fault::SlowDisk { node: B, sync_time: 10 * MILLISECOND });
        }
        let pair = pair.with(|it| it.slave_node = R1);
        net.within(SECOND, |net| {
            net.collect(&pair, &keys).expect_err("it was given out again") == Denied::NotFound
        });
    }
}

/// W624.
#[test]
fn a_shielded_key_is_not_marked_because_a_former_home_is_silent() {
    let (mut net, pair) =
        (Net::warm_with(&[THREE_PATHS, &[(R1, R2)]].concat(), Default::default()), Pair::a_to_b());
    let pair = pair.with(|it| it.grade.shielded = true);
    let keys = net.ask(&pair).unwrap();
    relocate(&mut net, &mut Mover::default(), "slave-0", B, R1);
    net.kill(B, DiskFate::Kept);
    net.wait(2 * SECOND);
    assert!(!net.collect_within(SECOND, &pair.with(|it| it.slave_node = R1), &keys).single_path);
}
