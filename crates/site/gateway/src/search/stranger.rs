//! A peer's masters, `max` and `moe`, whose key manager does all that the standard allows and some things that it should not.

use std::sync::Arc;

use keybraid_etsi::StatusCode;
use keybraid_types::Secret;
use rand::Rng;
use rand::seq::SliceRandom;
use serde_json::json;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, timeout};
use uuid::Uuid;

use super::applications::{collect, dec_keys};
use super::core::bytes_of;
use super::node::deliver;
use super::world::{World, ms};
use crate::Pair;
use crate::lines::{Answer, PATIENCE, Post};
use crate::messages::{Ack, Extension, KEYS_PATH, Keys, Status, VOID_PATH};
use crate::peer::is_final;

type Outcomes = Option<Vec<(Uuid, Status)>>;

pub fn pair(slave: &str) -> Pair {
    Pair { master: "max".into(), slave: slave.into() }
}

/// Through the second gateway.
pub fn second_pair(slave: &str) -> Pair {
    Pair { master: "moe".into(), slave: slave.into() }
}

fn optional_extension(id: Uuid) -> String {
    format!(r#"{{"E32473_call":"{id}"}}"#)
}

/// As the slave is to get it, of a key that was the first in its call.
pub fn extension_of(pair: &Pair, id: Uuid) -> String {
    match &*pair.master {
        "max" | "moe" => format!(r#"{{"extension_optional":{}}}"#, optional_extension(id)),
        _ => String::new(),
    }
}

pub fn new_key(number: u128) -> (Uuid, Secret) {
    (Uuid::from_u128(number), bytes_of(Uuid::from_u128(number)))
}

async fn post(world: &World, (pair, machine): (&Pair, usize), path: &str, body: Vec<u8>) -> Option<Answer> {
    let gateway = world.network(0).home(&pair.master);
    let machines = world.network(0).machines(gateway, "");
    let (name, post) = (&machines[machine % machines.len()].name, Post::new(path, body));
    timeout(PATIENCE, deliver(world, (0, name), None, &post)).await.ok()?.ok()
}

fn outcomes(answer: Option<Answer>) -> Outcomes {
    let acks = Ack::parse_all(answer.filter(|it| it.status == StatusCode::OK)?.body.expose()).ok()?;
    Some(acks.iter().flat_map(|ack| ack.ids().map(|id| (id, ack.ack_status))).collect())
}

pub async fn send(world: &World, machine: usize, pair: &Pair, keys: &[(Uuid, Secret)]) -> Outcomes {
    let asked = Instant::now();
    let body =
        Keys::encode(pair, keys.to_vec(), Extension::parse(&optional_extension(keys[0].0)).unwrap(), None);
    let outcomes = outcomes(post(world, (pair, machine), KEYS_PATH, body).await);
    world.log(format_args!("{pair:?} sends {:?} to {machine}: {outcomes:?}", keys[0].0));
    for (key, _) in keys.iter().zip(outcomes.iter().flatten()).filter(|(_, it)| it.1 == Status::Relayed) {
        world.judge().on_relayed(pair, key, asked);
    }
    outcomes
}

/// With no IDs it is of all the pair's keys.
pub async fn void(world: &World, machine: usize, pair: &Pair, ids: &[Uuid]) -> Option<StatusCode> {
    let call = json!({
        "key_ids": ids, "initiator_sae_id": pair.master, "target_sae_ids": [pair.slave], "all_confirmation": true
    });
    world.judge().on_void_sent(pair, ids);
    let answer = post(world, (pair, machine), VOID_PATH, call.to_string().into()).await;
    let (status, outcomes) = (answer.as_ref().map(|it| it.status), outcomes(answer));
    if status.is_some_and(is_final) {
        ids.iter().for_each(|id| world.judge().on_void_refused(pair, *id));
    }
    world.log(format_args!("{pair:?} voids {ids:?} at {machine}: {status:?} {outcomes:?}"));
    outcomes.into_iter().flatten().for_each(|(id, status)| world.judge().on_voided(pair, id, status));
    status
}

/// Each key has a few steps, in any order, and is then collected in the calm.
pub async fn meddle(world: Arc<World>) {
    let (mut rng, mut stories) = (world.rng("stranger"), JoinSet::new());
    for number in (1..).take_while(|_| !world.calm.initialized()) {
        sleep(ms(rng.random_range(0..2000))).await;
        let (world, mut pairs) =
            (world.clone(), [pair("alice"), pair("bob"), second_pair("alice"), second_pair("bob")]);
        pairs.shuffle(&mut rng);
        stories.spawn(async move {
            let (mut rng, keys, [own, other, ..]) = (world.rng(number), [new_key(number)], pairs);
            let (ids, token) = ([keys[0].0], rng.random::<bool>().then(|| rng.random()));
            let (relayed, mut is_relayed) = (Some(vec![(ids[0], Status::Relayed)]), false);
            for step in 0..rng.random_range(1..7) {
                let machine = rng.random_range(0..2);
                match if step == 0 { 0 } else { rng.random_range(0..100) } {
                    0..22 => is_relayed |= send(&world, machine, &own, &keys).await == relayed,
                    22..30 if is_relayed => {
                        _ = send(&world, machine, &own, &[(ids[0], Secret::zeroed(32))]).await
                    }
                    30..50 => _ = void(&world, machine, &own, &ids).await,
                    50 => _ = void(&world, machine, &own, &[]).await,
                    51..60 => {
                        send(&world, machine, &other, &keys).await;
                        _ = collect(&world, 0, &other, &ids, None).await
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
