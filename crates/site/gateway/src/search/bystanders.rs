//! One application's revocation, or many pairs' trouble, costs other pairs nothing.

use tokio::task::JoinSet;
use tokio::time::sleep;
use uuid::Uuid;

use super::applications::enc_keys;
use super::repeats::has_no_standby;
use super::stories::revoke_alice;
use super::stranger::{new_key, pair, send, void};
use super::world::{PEER, World, ms, pairs};
use super::{CALM, SETTLING, where_first};
use crate::book::IDS_IN_A_VOID;
use crate::messages::MAX_IDS;
use crate::{Pair, lock};

/// Further slaves of Alice's, who live at the other network's `north`.
fn enrol_slaves(world: &World, count: usize) -> Vec<Pair> {
    let names = Vec::from_iter((0..count).map(|number| format!("zoe{number}")));
    for (number, home) in [(0, "gate"), (1, "north")] {
        world.network(number).homes.extend(names.iter().map(|name| (name.clone(), vec![home])));
    }
    names.into_iter().map(|slave| Pair { master: "alice".into(), slave }).collect()
}

/// P2593. A call waits for all that is in its commit.
#[test]
fn a_revocation_drops_one_page_of_rows_at_a_time() {
    where_first(has_no_standby, async |world| {
        sleep(SETTLING).await;
        for pair in enrol_slaves(world, 8) {
            for _ in 0..IDS_IN_A_VOID {
                _ = enc_keys(world, 0, &pair, None).await;
            }
        }
        let disk = world.network(0).servers["gate"].disk.clone();
        let count = "SELECT count(*) FROM keys WHERE hidden NOT NULL";
        let rows = || lock(&disk).query_row(count, [], |row| row.get::<_, u32>(0)).unwrap() as usize;
        let mut left = rows();
        assert_eq!(left, 16 * IDS_IN_A_VOID);
        revoke_alice(world);
        for _ in 0..2000 {
            sleep(ms(1)).await;
            let dropped = std::mem::replace(&mut left, rows()) - left;
            assert!(dropped <= IDS_IN_A_VOID, "one commit dropped {dropped} rows");
        }
        assert_eq!(left, 0);
    });
}

/// P2597.
#[test]
fn voids_leave_a_peers_keys_some_of_its_rate() {
    where_first(has_no_standby, async |world| {
        sleep(SETTLING).await;
        let unknown = Vec::from_iter((1 << 64..).map(Uuid::from_u128).take(4 * MAX_IDS));
        let mut are_taken = Vec::new();
        for ids in unknown.chunks(MAX_IDS) {
            are_taken.push(void(world, 0, &pair("alice"), ids).await.unwrap().is_success());
        }
        assert_eq!(are_taken.last(), Some(&false), "the voids must spend the rate");
        assert!(send(world, 0, &pair("bob"), &[new_key(1)]).await.is_some());
    });
}

/// P2596. Each of the failing pairs asks once a second.
#[test]
fn a_pair_is_served_while_two_hundred_others_fail() {
    for is_synchronous in [false, true] {
        let fits = |world: &World| has_no_standby(world) && world.is_synchronous(0) == is_synchronous;
        where_first(fits, async |world| {
            sleep(SETTLING).await;
            let north = world.network(1).machines("north", "");
            north.iter().for_each(|it| world.regroup(1, &it.name, |it| it.is_cut = true));
            let mut load = JoinSet::new();
            for pair in enrol_slaves(world, 200) {
                let world = world.clone();
                load.spawn(async move {
                    loop {
                        _ = tokio::join!(enc_keys(&world, 0, &pair, None), sleep(ms(1000)));
                    }
                });
                sleep(ms(5)).await;
            }
            sleep(CALM / 2).await;
            for token in 0..20 {
                let refusal = enc_keys(world, 0, &pairs()[0].1, Some(token)).await.err();
                assert_eq!(refusal, None, "call {token}, synchronous: {is_synchronous}");
                sleep(ms(250)).await;
            }
        });
    }
}

/// P2596.
#[test]
fn failing_pairs_leave_places_for_a_peers_other_keys() {
    where_first(has_no_standby, async |world| {
        let (_, gateway) = world.network(0).servers["gate"].run.clone().unwrap();
        let peer = &gateway.state.peers[PEER];
        let _held = Vec::from_iter(std::iter::from_fn(|| peer.admit(128, true).ok()));
        assert!(peer.admit(MAX_IDS, false).is_ok());
    });
}
