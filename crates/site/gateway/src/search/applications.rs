//! Masters and slaves. Their calls take the steps that a node's key service takes.

use std::sync::Arc;

use rand::Rng;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, timeout};
use uuid::Uuid;

use super::core::{Keys, unlabelled};
use super::node::Run;
use super::stranger::extension_of;
use super::world::{World, ms};
use crate::{Failure, Gateway, Order, Pair, Route, Token};

const DEADLINE_MS: u64 = 180;

/// Any running machine of the caller's node.
fn reach(
    world: &World,
    number: usize,
    caller: &str,
    pair: &Pair,
) -> Result<(Arc<Run>, Gateway, Route), Failure> {
    let network = world.network(number);
    let machines = network.machines(network.home(caller), "");
    let name = &machines[world.draw(pair, machines.len() as u64) as usize].name;
    let (run, gateway) = network.servers[name].run.clone().ok_or(Failure::UNREACHABLE)?;
    Ok((run, gateway, network.route(pair.clone(), name).ok_or(Failure::UNSURE)?))
}

pub async fn enc_keys(
    world: &World,
    number: usize,
    pair: &Pair,
    token: Option<u64>,
) -> Result<Keys, Failure> {
    let ((run, gateway, route), came) = (reach(world, number, &pair.master, pair)?, Instant::now());
    gateway.check_worth_trying(&route)?;
    let keys = run.call_core(|core| Ok(core.issue(pair, 2, token))).await?;
    if gateway.host.route(pair.clone()).map(|now| now.terms) != Ok(route.terms) {
        return Err(Failure::UNSURE);
    }
    let token =
        token.map(|it| Token { digest: u128::from(it).to_le_bytes(), keep_s: route.key_lifetime_s as u32 });
    let order = Order {
        keys,
        token,
        extension: String::new(),
        came,
        deadline: came + ms(DEADLINE_MS),
        on_relayed: Box::new(|| ()),
    };
    let keys = gateway.export(&route, order).await?;
    run.can_serve().then_some(keys).ok_or(Failure::UNREACHABLE)
}

/// Returns whether they are marked as possible repeats.
pub async fn dec_keys(
    world: &World,
    number: usize,
    pair: &Pair,
    ids: &[Uuid],
    token: Option<u64>,
) -> Result<(Keys, bool), Failure> {
    let (run, gateway, route) = reach(world, number, &pair.slave, pair)?;
    let entries = timeout(ms(150), gateway.look_up(&route, ids)).await.or(Err(Failure::UNSURE))??;
    let pads = Vec::from_iter(entries.iter().map(|entry| entry.pad));
    let (mut keys, is_repeat) = run.call_core(|core| core.hand_over(pair, &pads, token)).await?;
    // From here on, a refusal is no different from a reply that was lost.
    world.judge().on_handed_over(ids);
    let opening = timeout(ms(DEADLINE_MS), gateway.open(&route, &entries, &mut keys));
    let has_twin = opening.await.or(Err(Failure::UNSURE))??;
    run.can_serve().then_some(()).ok_or(Failure::UNREACHABLE)?;
    world.network(number).core.on_read(&pads, token);
    if gateway.host.is_finalised() && entries.iter().any(|it| it.extension != extension_of(pair, it.id)) {
        world.judge().accuse(format!("{ids:?} came with other extensions"));
    }
    Ok((keys, is_repeat || has_twin))
}

/// Asks until the answer is final, and tells the judge.
pub async fn collect(
    world: &World,
    number: usize,
    pair: &Pair,
    ids: &[Uuid],
    token: Option<u64>,
) -> Result<(), Failure> {
    loop {
        let asked = Instant::now();
        let outcome = dec_keys(world, number, pair, ids, token).await;
        world.log(format_args!(
            "{pair:?} collects {ids:?} under {token:?}: {:?}",
            outcome.as_ref().map(|it| it.1)
        ));
        match outcome {
            Ok((keys, is_marked)) => {
                world.judge().on_delivered(pair, &keys, (token, is_marked), asked);
                return Ok(());
            }
            Err(Failure::NotFound) => {
                world.judge().on_denied(pair, ids, token);
                return Err(Failure::NotFound);
            }
            Err(_) => sleep(ms(300)).await,
        }
    }
}

/// A master that asks all the time, with a slave in the other network. It ends with a rekey in the calm.
pub async fn rekey(world: Arc<World>, number: usize, pair: Pair) {
    let (mut rng, mut slaves, mut answered) = (world.rng(&pair), JoinSet::new(), Vec::new());
    let (uses_tokens, mut is_done) = (rng.random_range(0.0..1.0), false);
    while !is_done {
        sleep(ms(rng.random_range(0..1500))).await;
        let (token, is_calm) = (rng.random_bool(uses_tokens).then(|| rng.random()), world.calm.initialized());
        for _ in 0..5 {
            let asked = Instant::now();
            let outcome = enc_keys(&world, number, &pair, token).await;
            let ids = outcome.as_ref().map(|keys| Vec::from_iter(keys.iter().map(|(id, _)| *id)));
            world.log(format_args!("{pair:?} asks under {token:?}: {ids:?}"));
            let (Ok(ids), Ok(keys)) = (ids, &outcome) else {
                sleep(ms(rng.random_range(0..600))).await;
                continue;
            };
            let born = world.network(number).core.births[&unlabelled(ids[0])];
            if (ids[0].get_version_num() == 4) != world.network(number).version_4_ids {
                world.judge().accuse(format!("{} has another form than its enrolment says", ids[0]));
            }
            world.judge().on_issued((number, &pair), keys, token, [born, asked]);
            answered.extend(token.map(|token| (token, ids.clone(), born)));
            let (world, pair, token) =
                (world.clone(), pair.clone(), rng.random::<bool>().then(|| rng.random()));
            let wait_ms = [Some(0), Some(0), Some(rng.random_range(0..20_000)), None][rng.random_range(0..4)];
            slaves.spawn(async move {
                match wait_ms {
                    Some(wait_ms) => sleep(ms(wait_ms)).await,
                    None => *world.calm.wait().await,
                }
                if collect(&world, 1 - number, &pair, &ids, token).await.is_ok() && token.is_some() {
                    world.calm.wait().await;
                    _ = collect(&world, 1 - number, &pair, &ids, token).await;
                }
            });
            is_done = is_calm;
            break;
        }
        if is_calm && !is_done {
            world.judge().accuse(format!("{pair:?} got no keys long after the last fault"));
        }
        if !answered.is_empty() && rng.random_bool(0.2) {
            let (token, first, born) = answered.swap_remove(rng.random_range(0..answered.len()));
            if let Ok(keys) = enc_keys(&world, number, &pair, Some(token)).await {
                world.judge().on_retried((number, &pair), (&first, born), &keys);
            }
        }
    }
    slaves.join_all().await;
}
