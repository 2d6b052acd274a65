//! Faults that the search seldom brings together.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;

use keybraid_types::Refusal;
use tokio::time::sleep;
use uuid::{Builder, Uuid, Version};

use super::applications::{dec_keys, enc_keys};
use super::repeats::has_no_standby;
use super::stranger::{new_key, pair, send, void};
use super::world::{PEER, World, empty_disk, ms, pairs};
use super::{CALM, SETTLING, shows, where_first, with_a_gate_of};
use crate::messages::MAX_IDS;
use crate::planted::Bug;
use crate::{Failure, Pair};

/// L1070.
#[test]
fn a_book_warns_as_soon_as_it_has_dropped_a_row() {
    with_a_gate_of(1, async |world| {
        sleep(SETTLING).await;
        send(world, 0, &pair("alice"), &[new_key(1)]).await.unwrap();
        super::faults::damage_rows(world, 0, "city", false).await;
        assert!(!super::faults::has_every_copy(world, 0));
    });
}

/// K1012, before `finalise`.
#[test]
fn a_first_call_that_is_retried_at_a_machine_with_another_setting_sends_no_second_id() {
    with_a_gate_of(2, async |world| {
        let (pair, cut) = (&pairs()[0].1, |name, is_cut| world.regroup(0, name, |it| it.is_cut = is_cut));
        world.network(0).is_finalised = false;
        world.kill(0, "gate.standby");
        world.regroup(0, "gate.standby", |it| it.version_4_ids = true);
        world.boot(0, "gate.standby");
        sleep(SETTLING).await;
        cut("gate.standby", true);
        let cut_once_sent = async {
            while world.network(1).core.births.is_empty() {
                sleep(ms(1)).await;
            }
            cut("gate", true);
        };
        assert!(tokio::join!(enc_keys(world, 0, pair, Some(1)), cut_once_sent).0.is_err());
        cut("gate.standby", false);
        assert_one_id_after_retries(world).await;
    });
}

/// K1114.
#[test]
fn a_pair_keeps_its_form_although_every_book_is_lost() {
    let story = async |world: &Arc<World>| {
        sleep(SETTLING).await;
        enc_keys(world, 0, &pairs()[0].1, Some(1)).await.unwrap();
        for name in world.names(0) {
            world.kill(0, &name);
            world.regroup(0, &name, |it| (it.disk, it.version_4_ids) = (empty_disk(), true));
            world.boot(0, &name);
        }
        assert_one_id_after_retries(world).await;
    };
    shows(Bug::FormFromBooks, |_| true, story);
}

/// K1114.
#[test]
fn finalise_is_told_the_form_that_each_pair_has() {
    with_a_gate_of(1, async |world| {
        let restart = async |version_4_ids| {
            world.kill(0, "gate");
            world.regroup(0, "gate", |it| it.version_4_ids = version_4_ids);
            world.boot(0, "gate");
            assert_eq!(forms(world), None);
            sleep(SETTLING).await;
        };
        world.network(0).is_finalised = false;
        restart(true).await;
        enc_keys(world, 0, &pairs()[0].1, None).await.unwrap();
        world.amend(0, |network| _ = network.parted.insert(pairs()[0].1.clone()));
        restart(false).await;
        assert_eq!(forms(world), Some([true].into()));
    });
}

fn forms(world: &World) -> Option<BTreeSet<bool>> {
    let (_, gateway) = world.network(0).servers["gate"].run.clone().unwrap();
    gateway.forms_in_use("zoe", PEER)
}

async fn assert_one_id_after_retries(world: &World) {
    let pair = &pairs()[0].1;
    for _ in 0..10 {
        _ = enc_keys(world, 0, pair, Some(1)).await;
        sleep(ms(500)).await;
    }
    let id = *world.network(0).core.births.keys().min().unwrap();
    let alias = Builder::from_u128(id.as_u128()).with_version(Version::Random).into_uuid();
    assert!(dec_keys(world, 1, pair, &[id], None).await.is_ok());
    assert!(dec_keys(world, 1, pair, &[alias], None).await.is_err(), "the key has a second ID");
}

/// Alice makes this many calls, and is revoked once `meanwhile` is done. Returns her first key's ID.
async fn revoke_alice_after(world: &World, calls: usize, meanwhile: impl Fn()) -> Uuid {
    let mut ids = Vec::new();
    sleep(SETTLING).await;
    for _ in 0..calls {
        ids.push(enc_keys(world, 0, &pairs()[0].1, None).await.unwrap()[0].0);
    }
    meanwhile();
    revoke_alice(world);
    sleep(CALM).await;
    ids[0]
}

pub fn revoke_alice(world: &World) {
    world.amend(0, |network| {
        network.core.revoke("alice");
        network.vacant.insert("alice".into());
    });
}

async fn warns_of_voids(world: &World) -> bool {
    let gateways = world.gateways(0);
    let owing = futures_util::future::try_join_all(gateways.iter().map(|it| it.peers_owing())).await;
    owing.unwrap().iter().any(|peers| !peers.is_empty())
}

/// A1240.
#[test]
fn voids_that_get_503_hold_up_no_others() {
    let fits = |world: &World| world.is_synchronous(0) && world.network(1).machines("city", "").len() == 2;
    where_first(fits, async |world| {
        let first = revoke_alice_after(world, 1100, || world.kill(1, "city.standby")).await;
        for _ in 0..20 {
            assert!(dec_keys(world, 1, &pairs()[0].1, &[first], None).await.is_err());
            sleep(ms(1)).await;
        }
    });
}

/// A1241.
#[test]
fn a_void_that_has_yet_to_reach_the_far_slaves_node_leaves_the_warning() {
    where_first(
        |world| !world.is_synchronous(0),
        async |world| {
            let city = world.network(1).machines("city", "");
            let cut = |is_cut| city.iter().for_each(|it| world.regroup(1, &it.name, |it| it.is_cut = is_cut));
            revoke_alice_after(world, 1, || cut(true)).await;
            assert!(warns_of_voids(world).await);
            cut(false);
            sleep(CALM).await;
            assert!(!warns_of_voids(world).await);
        },
    );
}

/// W2161. The queue fills at each moment of the call in turn.
#[test]
fn a_void_of_all_keys_ends_one_whose_call_met_a_full_queue() {
    with_a_gate_of(1, async |world| {
        sleep(SETTLING).await;
        let (run, _) = world.network(0).servers["gate"].run.clone().unwrap();
        let (pair, mut served) = (pair("alice"), BTreeSet::new());
        for lag_ms in 0..80 {
            let keys = [new_key(u128::from(lag_ms) + 1)];
            let fill = async {
                sleep(ms(lag_ms)).await;
                run.has_full_queue.store(true, SeqCst);
            };
            served.insert(tokio::join!(send(world, 0, &pair, &keys), fill).0.is_some());
            run.has_full_queue.store(false, SeqCst);
            sleep(SETTLING).await;
            assert!(void(world, 0, &pair, &[]).await.unwrap().is_success());
            sleep(SETTLING).await;
            let collected = dec_keys(world, 0, &pair, &[keys[0].0], None).await;
            assert!(collected.is_err(), "the key outlived the void, with a lag of {lag_ms} ms");
        }
        assert_eq!(served.len(), 2, "the lags must span the call");
    });
}

/// The stranger sends this many keys, in full calls and within its rate. Returns the first.
async fn relay_many(world: &World, pair: &Pair, count: u128) -> Uuid {
    sleep(SETTLING).await;
    for keys in Vec::from_iter((1..=count).map(new_key)).chunks(MAX_IDS) {
        send(world, 0, pair, keys).await.unwrap();
        sleep(ms(2000)).await;
    }
    new_key(1).0
}

/// W2600.
#[test]
fn a_void_of_all_is_answered_only_once_the_oldest_key_has_ended() {
    let story = async |world: &Arc<World>| {
        let first = relay_many(world, &pair("alice"), 3 * MAX_IDS as u128).await;
        assert!(void(world, 0, &pair("alice"), &[]).await.unwrap().is_success());
        world.kill(0, "gate");
        sleep(SETTLING).await;
        assert!(dec_keys(world, 0, &pair("alice"), &[first], None).await.is_err());
    };
    shows(Bug::AnswerEarly, has_no_standby, story);
}

/// W2600. The first try ends the key at the gateway alone.
#[test]
fn a_void_of_all_that_is_repeated_ends_what_a_silent_machine_has_kept() {
    where_first(has_no_standby, async |world| {
        let (pair, cut) = (pair("alice"), |is_cut| world.regroup(0, "city", |it| it.is_cut = is_cut));
        let key = relay_many(world, &pair, 1).await;
        cut(true);
        assert!(!void(world, 0, &pair, &[]).await.unwrap().is_success());
        sleep(CALM).await;
        cut(false);
        assert!(void(world, 0, &pair, &[]).await.unwrap().is_success());
        assert!(dec_keys(world, 0, &pair, &[key], None).await.is_err());
    });
}

/// A2449. Zoe's first home keeps her claim, and her second copies it again after losing its disk.
#[test]
fn a_revocation_ends_a_key_that_its_slave_abroad_has_been_sent() {
    let fits = |world: &World| world.network(1).machines("north", "").len() == 1;
    shows(Bug::SpareClaimed, fits, async |world| {
        let pair = &pairs()[0].1;
        sleep(SETTLING).await;
        let ids = [enc_keys(world, 0, pair, None).await.unwrap()[0].0];
        dec_keys(world, 1, pair, &ids, Some(1)).await.unwrap();
        world.amend(1, |network| network.homes.get_mut("zoe").unwrap().push("north"));
        sleep(SETTLING).await;
        dec_keys(world, 1, pair, &ids, Some(1)).await.unwrap();
        revoke_alice(world);
        sleep(CALM).await;
        assert!(!warns_of_voids(world).await);
        assert_eq!(dec_keys(world, 1, pair, &ids, Some(1)).await.err(), Some(Failure::NotFound));
        world.kill(1, "north");
        world.regroup(1, "north", |it| it.disk = empty_disk());
        world.boot(1, "north");
        for _ in 0..100 {
            assert!(dec_keys(world, 1, pair, &ids, Some(1)).await.is_err());
        }
    });
}

/// A2592. Zoe is the master of two pairs, each with 2,048 old keys.
#[test]
fn every_pairs_latest_key_is_voided_before_any_pairs_old_ones() {
    where_first(has_no_standby, async |world| {
        let mut latest = Vec::new();
        sleep(SETTLING).await;
        for (_, pair) in &pairs()[1..] {
            for _ in 0..1024 {
                enc_keys(world, 1, pair, None).await.unwrap();
            }
            latest.push((pair.clone(), enc_keys(world, 1, pair, None).await.unwrap()[0].0));
        }
        world.amend(1, |network| {
            network.core.revoke("zoe");
            network.vacant.insert("zoe".into());
        });
        sleep(ms(2000)).await;
        for (pair, id) in latest {
            assert_eq!(dec_keys(world, 0, &pair, &[id], None).await.err(), Some(Failure::NotFound));
        }
    });
}

/// S2595.
#[test]
fn a_batch_that_met_a_full_quota_abroad_takes_no_room_that_comes_later() {
    where_first(has_no_standby, async |world| {
        sleep(SETTLING).await;
        world.network(1).core.refuses_pads = true;
        let refusal = enc_keys(world, 0, &pairs()[0].1, Some(1)).await.err();
        world.network(1).core.refuses_pads = false;
        sleep(CALM).await;
        assert_eq!(
            (refusal, world.network(1).core.births.len()),
            (Some(Failure::Refused(Refusal::Quota)), 0)
        );
    });
}
