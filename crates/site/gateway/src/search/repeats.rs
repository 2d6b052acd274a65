//! A peer sends an ID again, for another pair or with other bytes, or voids it, after faults that hide its past.

use std::sync::Arc;

use keybraid_etsi::StatusCode;
use keybraid_types::Secret;
use tokio::time::sleep;
use uuid::Uuid;

use super::applications::{collect, dec_keys, enc_keys};
use super::core::bytes_of;
use super::stranger::{new_key, pair, second_pair, send, void};
use super::world::{ANNEXES, Server, World, empty_disk, ms, pairs};
use super::{SETTLING, shows, where_first, with_a_gate_of};
use crate::messages::Status::{self, Failed, Relayed};
use crate::planted::Bug;
use crate::{Failure, Pair};

type Key = (Uuid, Secret);

/// `None` for a refusal.
async fn status(world: &World, machine: usize, pair: &Pair, key: &Key) -> Option<Status> {
    Some(send(world, machine, pair, std::slice::from_ref(key)).await?[0].1)
}

async fn relay(world: &World, pair: &Pair, number: u128) -> Key {
    sleep(SETTLING).await;
    assert_eq!(status(world, 0, pair, &new_key(number)).await, Some(Relayed));
    new_key(number)
}

async fn restart(world: &Arc<World>, name: &str, loses_disk: bool) {
    world.kill(0, name);
    if loses_disk {
        world.regroup(0, name, |it| it.disk = empty_disk());
    }
    world.boot(0, name);
    sleep(SETTLING).await;
}

fn cut(world: &World, name: &str, is_cut: bool) {
    world.regroup(0, name, |it| it.is_cut = is_cut);
}

pub fn has_no_standby(world: &World) -> bool {
    world.names(0).len() == 4
}

/// So that no book of Alice's node has his keys.
fn move_bob(world: &World) {
    world.amend(0, |network| *network.homes.get_mut("bob").unwrap() = vec!["north"]);
}

/// K664.
#[test]
fn a_machine_that_missed_a_key_gives_its_id_to_no_other_pair() {
    with_a_gate_of(2, async |world| {
        move_bob(world);
        sleep(SETTLING).await;
        cut(world, "gate.standby", true);
        let key = relay(world, &pair("alice"), 1).await;
        cut(world, "gate", true);
        cut(world, "gate.standby", false);
        assert_ne!(status(world, 1, &pair("bob"), &key).await, Some(Relayed));
        assert!(dec_keys(world, 0, &pair("bob"), &[key.0], None).await.is_err());
        cut(world, "gate", false);
        assert_eq!(status(world, 1, &pair("bob"), &key).await, Some(Failed));
        collect(world, 0, &pair("alice"), &[key.0], None).await.unwrap();
    });
}

/// K664.
#[test]
fn an_id_that_comes_to_two_machines_at_once_reaches_one_pair_at_most() {
    for (machine, other) in [(1, pair("bob")), (0, second_pair("bob"))] {
        with_a_gate_of(2, async |world| {
            move_bob(world);
            sleep(SETTLING).await;
            for lag_ms in 0..30 {
                let (key, own) = (new_key(u128::from(lag_ms) + 1), pair("alice"));
                let reaches = async |machine, pair, lag| {
                    sleep(lag).await;
                    while status(world, machine, pair, &key).await.is_none() {}
                    collect(world, 0, pair, &[key.0], None).await.is_ok()
                };
                assert_ne!(
                    tokio::join!(reaches(0, &own, ms(0)), reaches(machine, &other, ms(lag_ms))),
                    (true, true)
                );
            }
        });
    }
}

/// K664.
#[test]
fn an_id_that_no_running_machine_remembers_is_refused_until_one_does() {
    shows(Bug::TrustEmptyRegister, has_no_standby, async |world| {
        move_bob(world);
        sleep(SETTLING).await;
        cut(world, "south", true);
        world.kill(0, "south");
        let key = relay(world, &pair("bob"), 1).await;
        world.kill(0, "north");
        cut(world, "south", false);
        restart(world, "gate", true).await;
        restart(world, "south", false).await;
        assert_eq!(status(world, 0, &pair("alice"), &key).await, None);
        let pads = world.network(0).core.births.len();
        assert_eq!(status(world, 0, &pair("alice"), &key).await, None);
        assert_eq!(world.network(0).core.births.len(), pads, "a retry has used up key");
        restart(world, "north", false).await;
        assert_eq!(status(world, 0, &pair("alice"), &key).await, Some(Failed));
    });
}

/// K664. The first try at its fix refused these.
#[test]
fn keys_cross_while_each_node_lacks_one_of_its_two_machines() {
    for (suffix, machine) in [("", 1), (".standby", 0)] {
        where_first(
            |world| world.names(0).len() == 7,
            async |world| {
                let key = relay(world, &pair("alice"), 1).await;
                ["gate", "city", "north"].iter().for_each(|node| world.kill(0, &format!("{node}{suffix}")));
                world.kill(0, "south");
                assert_eq!(status(world, machine, &pair("alice"), &new_key(2)).await, Some(Relayed));
                assert_eq!(status(world, machine, &pair("alice"), &key).await, Some(Relayed));
                assert_ne!(status(world, machine, &pair("bob"), &key).await, Some(Relayed));
                assert!(dec_keys(world, 0, &pair("bob"), &[key.0], None).await.is_err());
                // A master picks a machine by chance. Its first call to the one that runs must be served.
                let births = || world.network(0).core.births.len();
                let before = births();
                while enc_keys(world, 0, &pairs()[0].1, None).await.is_err() {
                    assert_eq!(births(), before, "an export was refused");
                    sleep(ms(1)).await;
                }
            },
        );
    }
}

/// K664.
#[test]
fn an_exported_id_fails_at_another_gateway_while_the_first_is_silent() {
    shows(Bug::IdsByPair, has_no_standby, async |world| {
        move_bob(world);
        sleep(SETTLING).await;
        let (id, _) = enc_keys(world, 0, &pairs()[0].1, None).await.unwrap().remove(0);
        world.kill(0, "gate");
        assert_eq!(status(world, 0, &second_pair("bob"), &(id, bytes_of(id))).await, Some(Failed));
    });
}

/// K1093. Its gateway loses its disk, and then retires.
#[test]
fn a_revoked_pairs_id_outlives_its_gateway() {
    shows(Bug::OwnRegisterOnly, has_no_standby, async |world| {
        move_bob(world);
        sleep(SETTLING).await;
        // Of the machines that the first gateway needs, only this keeps the second's register.
        cut(world, "gate", true);
        let key = relay(world, &second_pair("alice"), 1).await;
        cut(world, "gate", false);
        world.amend(0, |network| {
            network.core.revoke("moe");
            network.vacant.insert("moe".into());
        });
        cut(world, "south", true);
        sleep(SETTLING).await;
        assert_eq!(status(world, 0, &pair("bob"), &key).await, Some(Failed));

        cut(world, "south", false);
        restart(world, "south", true).await;
        world.amend(0, |network| _ = network.retired.insert("south"));
        world.kill(0, "south");
        sleep(SETTLING).await;
        for name in ["city", "gate", "north"] {
            restart(world, name, true).await;
        }
        assert_eq!(status(world, 0, &pair("alice"), &key).await, Some(Failed));
    });
}

/// Bob's key crosses. Then its gateway stops and gets all new keepers, and of the former only `north` keeps its disk.
async fn link_annexes_after_a_key(world: &Arc<World>, is_retired: bool) -> Key {
    move_bob(world);
    sleep(SETTLING).await;
    let key = relay(world, &pair("bob"), 1).await;
    for name in ["gate", "south"] {
        world.kill(0, name);
    }
    world.regroup(0, "south", |it| it.disk = empty_disk());
    world.amend(0, |network| {
        network.servers.extend(ANNEXES.map(|name| (name.into(), Server::new())));
        network.linked.extend(ANNEXES);
        network.retired.extend(is_retired.then_some("gate"));
    });
    key
}

/// K1741.
#[test]
fn new_keepers_copy_from_the_former_if_the_gateway_has_lost_its_book_or_retired() {
    for is_retired in [false, true] {
        shows(Bug::ForgetFormerKeepers, has_no_standby, async |world| {
            let key = link_annexes_after_a_key(world, is_retired).await;
            cut(world, "north", true);
            ANNEXES.iter().chain(&["south"]).for_each(|name| world.boot(0, name));
            if !is_retired {
                restart(world, "gate", true).await;
            }
            sleep(SETTLING).await;
            assert_ne!(status(world, 0, &second_pair("alice"), &key).await, Some(Relayed));
            cut(world, "north", false);
            sleep(SETTLING).await;
            assert_eq!(status(world, 0, &second_pair("alice"), &key).await, Some(Failed));
        });
    }
}

/// K1741.
#[test]
fn after_a_blackout_no_former_keeper_is_needed_again() {
    where_first(has_no_standby, async |world| {
        let key = link_annexes_after_a_key(world, false).await;
        ANNEXES.iter().chain(&["south", "gate"]).for_each(|name| world.boot(0, name));
        sleep(SETTLING).await;
        world.names(0).iter().for_each(|name| world.kill(0, name));
        world.regroup(0, "gate", |it| it.disk = empty_disk());
        world.names(0).iter().filter(|name| *name != "north").for_each(|name| world.boot(0, name));
        sleep(SETTLING).await;
        assert_eq!(status(world, 0, &pair("alice"), &key).await, Some(Failed));
        assert_eq!(status(world, 0, &pair("alice"), &new_key(2)).await, Some(Relayed));
    });
}

/// K2140. `annex-a` takes the place of `south`, which comes back when `annex-a` retires. `south` and `annex-c` miss all
/// that, since they are down or cut off, and the gateway then loses its book.
#[test]
fn keepers_that_come_together_again_copy_what_was_stored_meanwhile() {
    for stay_up in [false, true] {
        shows(Bug::KeepersByName, has_no_standby, async |world| {
            let link = |names: &[&'static str]| {
                world.amend(0, |network| {
                    network.servers.extend(names.iter().map(|name| (name.to_string(), Server::new())));
                    network.linked.extend(names);
                });
                names.iter().for_each(|name| world.boot(0, name));
            };
            move_bob(world);
            link(&["annex-c"]);
            sleep(SETTLING).await;
            let absent = ["annex-c", "south"];
            for name in absent {
                cut(world, name, true);
                world.regroup(0, name, |it| it.hears_no_change = true);
                if !stay_up {
                    world.kill(0, name);
                }
            }
            link(&["annex-a"]);
            let key = relay(world, &pair("bob"), 1).await;
            world.amend(0, |network| _ = network.retired.insert("annex-a"));
            ["annex-a", "gate", "north"].iter().for_each(|name| world.kill(0, name));
            for name in absent {
                world.regroup(0, name, |it| (it.is_cut, it.hears_no_change) = (false, false));
                if !stay_up {
                    world.boot(0, name);
                }
            }
            world.amend(0, |_| {});
            restart(world, "gate", true).await;
            assert_ne!(status(world, 0, &pair("alice"), &key).await, Some(Relayed));
            restart(world, "north", false).await;
            assert_eq!(status(world, 0, &pair("alice"), &key).await, Some(Failed));
            assert_eq!(status(world, 0, &pair("alice"), &new_key(2)).await, Some(Relayed));
        });
    }
}

/// Only `--force` retires most of a register's keepers at once.
#[test]
fn an_id_would_outlive_every_disk_that_had_it() {
    keybraid_bugs::open_bug("K677", "taken for a new key", || {
        where_first(has_no_standby, async |world| {
            move_bob(world);
            sleep(SETTLING).await;
            cut(world, "south", true);
            let key = relay(world, &pair("bob"), 1).await;
            world.amend(0, |network| network.retired.extend(["gate", "north"]));
            ["gate", "north"].iter().for_each(|name| world.kill(0, name));
            cut(world, "south", false);
            sleep(SETTLING).await;
            let again = status(world, 0, &second_pair("alice"), &key).await;
            assert_ne!(again, Some(Relayed), "it was taken for a new key");
        });
    });
}

/// L78. The core has the pad throughout, as once a stopped copy has given it back. The key's other part is its row.
#[test]
fn a_peers_key_outlives_a_restore_if_any_disk_that_was_sent_its_row_does() {
    for spared in [Some("gate"), Some("city"), None] {
        where_first(has_no_standby, async |world| {
            let (pair, key) = (pair("alice"), relay(world, &pair("alice"), 1).await);
            world.names(0).iter().for_each(|name| world.kill(0, name));
            for name in world.names(0) {
                if spared != Some(&name) {
                    world.regroup(0, &name, |it| it.disk = empty_disk());
                }
                world.boot(0, &name);
            }
            sleep(SETTLING).await;
            let outcome = dec_keys(world, 0, &pair, &[key.0], None).await.map(drop);
            assert_eq!(outcome, spared.map(drop).ok_or(Failure::NotFound), "{spared:?}");
            if spared.is_none() {
                keybraid_bugs::open_bug("L2271", "the key was lost", || {
                    assert!(outcome.is_ok(), "the key was lost");
                });
            }
        });
    }
}

/// K1093.
#[test]
fn a_names_next_holder_gets_no_id_of_the_last() {
    shows(Bug::IdsByPair, has_no_standby, async |world| {
        let key = relay(world, &pair("bob"), 1).await;
        ["city", "gate"].iter().for_each(|name| world.kill(0, name));
        world.amend(0, |network| network.core.revoke("bob"));
        move_bob(world);
        restart(world, "city", true).await;
        restart(world, "gate", true).await;
        assert_eq!(status(world, 0, &pair("bob"), &key).await, Some(Failed));
    });
}

/// K664. No machine has to catch up at that moment.
#[test]
fn ids_from_before_finalise_are_in_the_register_at_once() {
    where_first(has_no_standby, async |world| {
        world.network(0).is_finalised = false;
        move_bob(world);
        let key = relay(world, &pair("alice"), 1).await;
        assert_eq!(status(world, 0, &second_pair("alice"), &key).await, Some(Failed));
        world.kill(0, "gate");
        world.amend(0, |network| network.is_finalised = true);
        assert_eq!(status(world, 0, &second_pair("bob"), &key).await, Some(Failed));
        assert_eq!(status(world, 0, &second_pair("bob"), &new_key(2)).await, Some(Relayed));
    });
}

/// P1341.
#[test]
fn a_void_for_a_parted_pair_is_not_refused_for_good_at_an_empty_book() {
    shows(Bug::DenyUnknownPair, has_no_standby, async |world| {
        let key = relay(world, &pair("alice"), 1).await;
        world.amend(0, |network| network.parted.extend(["alice", "bob"].map(pair)));
        world.kill(0, "city");
        restart(world, "gate", true).await;
        assert_eq!(void(world, 0, &pair("alice"), &[key.0]).await, Some(StatusCode::SERVICE_UNAVAILABLE));
        restart(world, "city", false).await;
        assert_eq!(void(world, 0, &pair("bob"), &[key.0]).await, Some(StatusCode::UNAUTHORIZED));
        world.amend(0, |network| network.parted.clear());
        sleep(4 * SETTLING).await;
        assert!(collect(world, 0, &pair("alice"), &[key.0], None).await.is_err());
    });
}

/// W790.
#[test]
fn other_bytes_for_a_collected_key_are_never_called_relayed() {
    shows(
        Bug::TrustUncompared,
        |world| world.network(0).machines("gate", "").len() == 2,
        async |world| {
            let (pair, key) = (pair("alice"), relay(world, &pair("alice"), 1).await);
            collect(world, 0, &pair, &[key.0], None).await.unwrap();
            let both = async || {
                let other = (key.0, Secret::zeroed(32));
                (status(world, 0, &pair, &key).await, status(world, 0, &pair, &other).await)
            };
            for (name, loses_disk) in
                [("gate", false), ("gate", true), ("gate.standby", true), ("gate", true)]
            {
                restart(world, name, loses_disk).await;
                assert_eq!(both().await, (Some(Relayed), None));
            }
            world.kill(0, "gate.standby");
            restart(world, "gate", true).await;
            restart(world, "gate.standby", true).await;
            assert_eq!(both().await, (None, None));
        },
    );
}

/// W790.
#[test]
fn only_the_gateways_own_machines_have_a_print() {
    with_a_gate_of(2, async |world| {
        let key = relay(world, &pair("alice"), 1).await;
        for step in ["relayed", "collected", "copied"] {
            match step {
                "collected" => collect(world, 0, &pair("alice"), &[key.0], None).await.unwrap(),
                "copied" => restart(world, "city", true).await,
                _ => {}
            }
            for name in ["city", "gate", "gate.standby"] {
                let disk = world.network(0).servers[name].disk.clone();
                let has_print =
                    crate::lock(&disk)
                        .query_row("SELECT print != zeroblob(16) FROM keys", [], |row| row.get(0));
                assert_eq!(has_print, Ok(name != "city"), "{name}, once the key is {step}");
            }
        }
    });
}

/// L992. The standby hears of the void, but never of the claim.
#[test]
fn a_void_ends_no_retry_at_a_machine_that_missed_the_claim() {
    where_first(
        |world| world.network(0).machines("city", "").len() == 2,
        async |world| {
            let (pair, key) = (pair("alice"), relay(world, &pair("alice"), 1).await);
            cut(world, "city.standby", true);
            collect(world, 0, &pair, &[key.0], Some(1)).await.unwrap();
            sleep(SETTLING).await;
            cut(world, "city.standby", false);
            void(world, 0, &pair, &[key.0]).await;
            for _ in 0..20 {
                collect(world, 0, &pair, &[key.0], Some(1)).await.unwrap();
            }
        },
    );
}
