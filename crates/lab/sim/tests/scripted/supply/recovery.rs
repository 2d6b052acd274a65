//! Once a fault is over, service is back at once, although links are empty or a backlog has built up.

use keybraid_core::{MILLISECOND, Micros, NodeId, SECOND};
use keybraid_model::LinkFault;
use keybraid_sim::world::{DiskFate, Fault, Partition};

use crate::net::*;

const FAR: NodeId = R3;
const PERIOD: Micros = SECOND / 140;

/// The pair asks for 60% of its supply.
fn diamond() -> Net {
    let mut net = Net::cold_on(&[(A, R1, 30.0), (A, R2, 30.0), (R1, FAR, 30.0), (R2, FAR, 30.0)]);
    net.wait(3 * SECOND);
    net
}

/// Returns when each refusal came, in milliseconds. The slave reads each key under a token of its own.
fn refusals_in(net: &mut Net, time: Micros) -> Vec<Micros> {
    let (start, pair, mut refused) = (net.now(), Pair::new(0, A, FAR), Vec::new());
    while net.now() < start + time {
        let asked_at = net.now();
        match net.ask(&pair) {
            Ok(keys) => {
                let token = u128::from(asked_at).to_le_bytes();
                net.collect(&pair.clone().with(|it| it.retry = Some(token)), &keys).unwrap();
            }
            Err(_) => refused.push((asked_at - start) / MILLISECOND),
        }
        net.wait((asked_at + PERIOD).saturating_sub(net.now()));
    }
    refused
}

/// Their first key comes after 200 ms.
#[test]
fn dry_links_serve_as_soon_as_they_are_healed() {
    for cut_s in [14, 30] {
        let mut net = diamond();
        assert_eq!(refusals_in(&mut net, 8 * SECOND), [0; 0]);
        let cuts = [R1, R2].map(|relay| net.break_link(relay, FAR, LinkFault::Cut));
        assert_ne!(refusals_in(&mut net, cut_s * SECOND), [0; 0]);
        cuts.into_iter().for_each(|cut| net.end(cut));
        let refused = refusals_in(&mut net, 10 * SECOND);
        assert!(refused.iter().all(|ms| *ms < 500), "{refused:?}");
    }
}

/// Those of the last 1.4 s may not have been reported, and rightly go first.
#[test]
fn keys_that_were_read_are_not_sent_again_at_the_cost_of_new_ones() {
    for run_s in [30, 31] {
        let mut net = diamond();
        assert_eq!(refusals_in(&mut net, run_s * SECOND), [0; 0]);
        net.restart(&[FAR], DiskFate::Empty);
        let refused = refusals_in(&mut net, 14 * SECOND);
        assert!(refused.iter().all(|ms| *ms < 1000), "{refused:?}");
    }
}

/// In one turn, a backlog of an hour would stall the node for long enough to be taken over from.
#[test]
fn a_backlog_that_was_collected_during_a_partition_is_finished_in_steps() {
    let mut net = Net::cold_on(&[(A, R1, 4000.0), (A, R2, 4000.0), (R1, FAR, 4000.0), (R2, FAR, 4000.0)]);
    net.wait(3 * SECOND);
    let pairs = (0..80).map(|call| Pair::new(call % 8, A, FAR).with(|it| it.count = 128));
    let issued = Vec::from_iter(pairs.map(|pair| (net.ask(&pair).unwrap(), pair)));
    let apart = net.begin(Fault::Partition(Partition::of(vec![A])));
    issued.iter().for_each(|(keys, pair)| drop(net.collect(pair, keys).unwrap()));
    net.wait(SECOND);
    let down = net.kill(FAR, DiskFate::Kept);
    net.end(apart);
    net.end(down);
    let (mut left, until) = (net.status(A).uncollected_keys, net.now() + 10 * SECOND);
    assert_eq!(left, 80 * 128);
    while left > 0 {
        net.wait(MILLISECOND);
        let before = std::mem::replace(&mut left, net.status(A).uncollected_keys);
        assert!(before - left <= 4096 && net.now() < until, "from {before} to {left}");
    }
}

/// P260. The disk goes at each point between two draws from the devices.
#[test]
fn service_is_back_within_a_second_however_little_the_devices_hold() {
    let last_refusals = (0..20).map(|step| {
        let mut net = diamond();
        refusals_in(&mut net, 30 * SECOND + step * 100 * MILLISECOND);
        net.restart(&[FAR], DiskFate::Empty);
        refusals_in(&mut net, 2 * SECOND).pop()
    });
    let last_refusals = Vec::from_iter(last_refusals.flatten());
    assert!(last_refusals.iter().all(|ms| *ms < 1000), "refused until {last_refusals:?} ms");
}
