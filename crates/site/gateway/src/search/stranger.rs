//! A peer's master, `max`, whose key manager does all that the standard allows and some things that it should not.

use std::sync::Arc;

use keybraid_etsi::StatusCode;
use keybraid_types::Secret;
use rand::Rng;
use rand::seq::IndexedRandom;
use serde_json::json;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, timeout};
use uuid::Uuid;

use super::applications::{collect, dec_keys};
use super::core::bytes_of;
use super::node::deliver;
use super::world::{World, ms};
use crate::Pair;
use crate::lines::{PATIENCE, Post};
use crate::messages::{Ack, KEYS_PATH, Keys, Status, VOID_PATH};

type Outcomes = Option<Vec<(Uuid, Status)>>;

pub fn pair(slave: &str) -> Pair {
    Pair { master: "max".into(), slave: slave.into() }
}

pub fn new_key(number: u128) -> (Uuid, Secret) {
    (Uuid::from_u128(number), bytes_of(Uuid::from_u128(number)))
}

async fn post(world: &World, machine: usize, path: &str, body: Vec<u8>) -> Outcomes {
    let machines = world.network(0).machines("gate", "");
    let (name, post) = (&machines[machine % machines.len()].name, Post::new(path, body));
    let answer = timeout(PATIENCE, deliver(world, (0, name), None, &post)).await.ok()?.ok()?;
    let acks = Ack::parse_all(answer.body.expose()).ok().filter(|_| answer.status == StatusCode::OK)?;
    Some(acks.iter().flat_map(|ack| ack.ids().map(|id| (id, ack.ack_status))).collect())
}

pub async fn send(world: &World, machine: usize, pair: &Pair, keys: &[(Uuid, Secret)]) -> Outcomes {
    let asked = Instant::now();
    let outcomes = post(world, machine, KEYS_PATH, Keys::encode(pair, keys.to_vec(), None)).await;
    world.log(format_args!("{pair:?} sends {:?} to {machine}: {outcomes:?}", keys[0].0));
    for (key, _) in keys.iter().zip(outcomes.iter().flatten()).filter(|(_, it)| it.1 == Status::Relayed) {
        world.judge().on_relayed(pair, key, asked);
    }
    outcomes
}

/// With no IDs it is of all the pair's keys.
async fn void(world: &World, machine: usize, pair: &Pair, ids: &[Uuid]) {
    let call = json!({
        "key_ids": ids, "initiator_sae_id": pair.master, "target_sae_ids": [pair.slave], "all_confirmation": true
    });
    world.judge().on_void_sent(pair, ids);
    let outcomes = post(world, machine, VOID_PATH, call.to_string().into()).await;
    world.log(format_args!("{pair:?} voids {ids:?} at {machine}: {outcomes:?}"));
    outcomes.into_iter().flatten().for_each(|(id, status)| world.judge().on_voided(pair, id, status));
}

/// Each key has a few steps, in any order, and is then collected in the calm.
pub async fn meddle(world: Arc<World>) {
    let (mut rng, mut stories) = (world.rng("stranger"), JoinSet::new());
    for number in (1..).take_while(|_| !world.calm.initialized()) {
        sleep(ms(rng.random_range(0..2000))).await;
        let (world, [own, other]) =
            (world.clone(), *[["alice", "bob"], ["bob", "alice"]].choose(&mut rng).unwrap());
        stories.spawn(async move {
            let (mut rng, keys, own) = (world.rng(number), [new_key(number)], pair(own));
            let (ids, token) = ([keys[0].0], rng.random::<bool>().then(|| rng.random()));
            let mut is_relayed = false;
            for step in 0..rng.random_range(1..7) {
                let machine = rng.random_range(0..2);
                match if step == 0 { 0 } else { rng.random_range(0..100) } {
                    0..30 => is_relayed |= send(&world, machine, &own, &keys).await.is_some(),
                    30..50 => void(&world, machine, &own, &ids).await,
                    50 => void(&world, machine, &own, &[]).await,
                    51..60 if is_relayed && send(&world, machine, &pair(other), &keys).await.is_some() => {
                        _ = collect(&world, 0, &pair(other), &ids, None).await
                    }
                    60..70 => _ = dec_keys(&world, 0, &own, &[ids[0], Uuid::max()], None).await,
                    70.. => _ = collect(&world, 0, &own, &ids, token).await,
                    _ => {}
                }
                sleep(ms([0, 5, 500, 10_000].map(|most| rng.random_range(0..=most))[rng.random_range(0..4)]))
                    .await;
            }
            world.calm.wait().await;
            _ = collect(&world, 0, &own, &ids, token).await;
        });
    }
    stories.join_all().await;
}
