//! `A` leads from a disk that stopped in the middle of some calls, after their deeds had left and before it had their tokens.

use keybraid_model::{Conditions, Place};

use super::*;

/// The name of the record that says where a disk stands.
const POSITION_RECORD: &[u8] = &[9];
/// The commits of several calls.
const COMMITS: usize = 8;

type Answered = Vec<(Pair, Served)>;

/// Its recorder is 20 ms away.
fn site(has_standby: bool, slave_node: NodeId) -> Net {
    let mut net = Net::warm();
    if has_standby {
        net.world().add_standby(A);
        guard(&mut net);
    }
    let line = Conditions { round_trip_ms: 20.0, ..Conditions::default() };
    net.begin(Fault::Line(line.at(Place::Sites(vec![A]))));
    for number in 0..60 {
        net.wait(50 * MILLISECOND);
        _ = net.try_rekey(&call(number, slave_node));
    }
    net
}

/// Six masters take turns, so that each one's commits pass the deeds of the others.
fn call(number: u32, slave_node: NodeId) -> Pair {
    Pair::new(2 + number % 6, A, slave_node).with(|it| it.retry = Some(u128::from(number).to_le_bytes()))
}

/// Makes calls until so many commits have changed where the disk of `A`'s last machine stands, and then strikes.
/// Returns the last calls that were answered.
fn strike_during_calls(
    net: &mut Net,
    slave_node: NodeId,
    commits: usize,
    strike: impl FnOnce(&mut Net),
) -> Answered {
    let watched = if net.world().has_standby(A) { net.world().resolve(A, Which::Standby) } else { A.into() };
    let position = |net: &mut Net| net.world().machine_disk(watched)[POSITION_RECORD].clone();
    let (mut last, mut seen, mut asked) = (position(net), 0, Vec::new());
    for elapsed_ms in 0.. {
        assert!(elapsed_ms < 30_000, "the test stages nothing");
        if elapsed_ms % 12 == 0 {
            let call = call(100 + asked.len() as u32, slave_node);
            asked.push((net.begin_asking(&call), call));
        }
        net.wait(MILLISECOND);
        let now = position(net);
        seen += usize::from(elapsed_ms > 60 && now != last);
        last = now;
        if seen > commits {
            break;
        }
    }
    strike(net);
    net.wait(DEADLINE);
    let answered = asked.into_iter().filter_map(|(id, call)| {
        let keys = net.finish_asking(&call, id)?.ok()?;
        Some((call, keys))
    });
    Vec::from_iter(answered).into_iter().rev().take(6).collect()
}

#[track_caller]
fn assert_retries_get_the_same(net: &mut Net, answered: Answered) {
    assert!(answered.len() > 3, "the test stages nothing");
    for (call, keys) in answered {
        let mut again = Err(Denied::NotFound);
        net.within(10 * SECOND, |net| {
            again = net.ask(&call);
            again.is_ok()
        });
        assert!(again.unwrap().keys == keys.keys, "a retry got other keys");
        net.collect_within(SECOND, &call, &keys);
    }
}

/// W2501. A sole machine's position moves only with a commit that the witnesses are to note.
#[test]
fn a_token_outlives_a_copy_from_any_commit_of_its_call() {
    for commits in 0..COMMITS {
        let (mut net, mut copy) = (site(false, B), DiskFate::Kept);
        let answered = strike_during_calls(&mut net, B, commits, |net| copy = net.back_up());
        net.restart(&[A], copy);
        assert_retries_get_the_same(&mut net, answered);
    }
}

fn lose_the_standby_and_then_the_other_disk(slave_node: NodeId) {
    for commits in 0..COMMITS {
        let (mut net, mut kills) = (site(true, slave_node), Vec::new());
        let active = Which::Side(net.world().resolve(A, Which::Active).side);
        let answered = strike_during_calls(&mut net, slave_node, commits, |net| {
            kills.push(net.begin(Fault::Kill(A, Crash::default()).at(Which::Standby)))
        });
        kills.push(net.begin(Fault::Kill(A, Crash { disk: DiskFate::Empty, ..Crash::default() }).at(active)));
        net.wait(100 * MILLISECOND);
        kills.into_iter().for_each(|kill| net.end(kill));
        net.wait(SECOND);
        assert_retries_get_the_same(&mut net, answered);
    }
}

/// W2501.
#[test]
fn a_token_outlives_a_standby_that_stops_at_any_commit_and_then_its_partners_disk() {
    lose_the_standby_and_then_the_other_disk(B);
}

/// W2854.
#[test]
fn so_does_a_token_within_the_site() {
    lose_the_standby_and_then_the_other_disk(A);
}

#[cfg(debug_assertions)]
#[test]
fn each_of_those_fails_if_a_recall_begins_at_the_disks_own_position() {
    keybraid_core::planted::plant(Some(keybraid_core::planted::Bug::RecallPastTokens));
    for test in [
        a_token_outlives_a_copy_from_any_commit_of_its_call,
        a_token_outlives_a_standby_that_stops_at_any_commit_and_then_its_partners_disk,
        so_does_a_token_within_the_site,
    ] {
        let failure = std::panic::catch_unwind(test).expect_err("the test stages nothing");
        assert_eq!(failure.downcast_ref(), Some(&"a retry got other keys"));
    }
}
