//! Faults that the search seldom brings together.

use std::sync::Arc;

use tokio::time::sleep;

use super::applications::{collect, dec_keys};
use super::stranger::{new_key, pair, send};
use super::world::{World, ms};
use super::{SETTLING, with_a_gate_of};
use crate::messages::Status;

/// So that no book of Alice's node has his keys.
async fn move_bob(world: &Arc<World>) {
    world.amend(0, |network| *network.homes.get_mut("bob").unwrap() = vec!["north"]);
    sleep(SETTLING).await;
}

/// K664.
#[test]
fn a_machine_that_missed_a_key_gives_its_id_to_no_other_pair() {
    with_a_gate_of(2, async |world| {
        move_bob(world).await;
        let (keys, cut) = ([new_key(1)], |name, is_cut| world.regroup(0, name, |it| it.is_cut = is_cut));
        let (ids, relayed) = ([keys[0].0], Some(vec![(keys[0].0, Status::Relayed)]));
        cut("gate.standby", true);
        assert_eq!(send(world, 0, &pair("alice"), &keys).await, relayed);
        cut("gate", true);
        cut("gate.standby", false);
        assert_ne!(send(world, 1, &pair("bob"), &keys).await, relayed);
        assert!(dec_keys(world, 0, &pair("bob"), &ids, None).await.is_err());
        cut("gate", false);
        assert_eq!(send(world, 1, &pair("bob"), &keys).await, Some(vec![(ids[0], Status::Failed)]));
        collect(world, 0, &pair("alice"), &ids, None).await.unwrap();
    });
}

/// K664.
#[test]
fn an_id_that_comes_to_two_machines_at_once_reaches_one_pair_at_most() {
    with_a_gate_of(2, async |world| {
        move_bob(world).await;
        for lag_ms in 0..30 {
            let keys = [new_key(u128::from(lag_ms) + 1)];
            let reaches = async |machine, slave, lag| {
                sleep(lag).await;
                while send(world, machine, &pair(slave), &keys).await.is_none() {}
                collect(world, 0, &pair(slave), &[keys[0].0], None).await.is_ok()
            };
            assert_ne!(tokio::join!(reaches(0, "alice", ms(0)), reaches(1, "bob", ms(lag_ms))), (true, true));
        }
    });
}

/// L1070.
#[test]
fn a_book_warns_as_soon_as_it_has_dropped_a_row() {
    with_a_gate_of(1, async |world| {
        sleep(SETTLING).await;
        send(world, 0, &pair("alice"), &[new_key(1)]).await.unwrap();
        super::faults::damage_rows(world, 0, "city").await;
        assert!(!super::faults::has_every_copy(world, 0));
    });
}
