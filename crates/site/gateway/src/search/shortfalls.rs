//! Where a gateway still falls short for a peer that does nothing wrong.

use keybraid_bugs::open_bug;
use tokio::time::sleep;

use super::applications::{collect, dec_keys};
use super::repeats::has_no_standby;
use super::stranger::{new_key, pair, send};
use super::world::{World, ms};
use super::{SETTLING, where_first};
use crate::Pair;
use crate::messages::Status::Relayed;

/// K2404.
#[test]
fn a_key_that_comes_to_both_machines_at_once_leaves_under_one_token() {
    leaves_under_one_token_at("city");
}

/// K4140.
#[test]
fn so_it_does_if_its_slave_lives_at_the_gateway() {
    leaves_under_one_token_at("gate");
}

/// K4160.
#[test]
fn and_if_a_machine_was_out_of_reach_as_it_was_read() {
    for home in ["city", "gate"] {
        where_first(has_standbys, async |world| {
            let pair = settle_alice_at(world, home).await;
            let keys = Vec::from_iter((1..=30).map(|number| [new_key(number)]));
            for keys in &keys {
                tokio::join!(send(world, 0, &pair, keys), send(world, 1, &pair, keys));
            }
            let away = format!("{home}.standby");
            world.regroup(0, &away, |it| it.is_cut = true);
            sleep(SETTLING).await;
            for [(id, _)] in &keys {
                collect(world, 0, &pair, &[*id], Some(0)).await.unwrap();
            }
            sleep(SETTLING).await;
            world.regroup(0, &away, |it| it.is_cut = false);
            sleep(SETTLING).await;
            for ([(id, _)], token) in keys.iter().flat_map(|it| (1..6).map(move |token| (it, token))) {
                let is_served = dec_keys(world, 0, &pair, &[*id], Some(token)).await.is_ok();
                assert!(!is_served, "a second token got the key at {home}");
            }
        });
    }
}

fn has_standbys(world: &World) -> bool {
    ["gate", "city"].iter().all(|node| world.network(0).machines(node, "").len() == 2)
}

async fn settle_alice_at(world: &World, home: &'static str) -> Pair {
    if world.network(0).home("alice") != home {
        world.amend(0, |network| network.homes.get_mut("alice").unwrap().push(home));
    }
    sleep(SETTLING).await;
    pair("alice")
}

fn leaves_under_one_token_at(home: &'static str) {
    where_first(has_standbys, async |world| {
        let (pair, mut twice) = (settle_alice_at(world, home).await, 0);
        for number in 1..=100 {
            let keys = [new_key(number)];
            tokio::join!(send(world, 0, &pair, &keys), send(world, 1, &pair, &keys));
            let mut marks = Vec::new();
            for token in 0..8 {
                sleep(ms(500)).await;
                marks.extend(dec_keys(world, 0, &pair, &[keys[0].0], Some(token)).await.map(|it| it.1));
            }
            assert!(marks.iter().skip(1).all(|is_marked| *is_marked), "a repeat has no mark");
            twice += usize::from(marks.len() > 1);
        }
        assert!(twice == 0, "{twice} keys left under two tokens");
    });
}

#[test]
fn a_peers_key_would_be_taken_while_most_keepers_of_the_register_are_down() {
    where_first(has_no_standby, async |world| {
        let is_taken = async |number| {
            sleep(SETTLING).await;
            send(world, 0, &pair("alice"), &[new_key(number)]).await.is_some_and(|it| it[0].1 == Relayed)
        };
        assert!(is_taken(1).await);
        ["north", "south"].iter().for_each(|name| world.kill(0, name));
        let is_taken = is_taken(2).await;
        open_bug("S2454", "is refused", || assert!(is_taken, "the key is refused"));
    });
}
