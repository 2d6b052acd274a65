//! What goes wrong. Any number of machines may be down or cut off, but a network has one bad disk at a time.

use std::sync::Arc;
use std::time::Duration;

use rand::Rng;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep};

use super::SETTLING;
use super::stranger::{new_key, pair, second_pair, send, void};
use super::world::{Border, NODES, OWN, World, empty_disk, ms};
use crate::lock;

/// Ends once every fault has.
pub async fn strike(world: &Arc<World>, lasts: Duration) {
    let (mut rng, end, mut faults) = (world.rng("faults"), Instant::now() + lasts, JoinSet::new());
    if world.rng("ambush").random() {
        ambush(world).await;
    }
    // Each seed leaves some kinds out, so that the others meet more often.
    let kinds = Vec::from_iter((0..9).filter(|kind| *kind == 0 || rng.random_bool(0.7)));
    let (mut busy, pace_ms) = (Vec::<(String, Instant)>::new(), rng.random_range(2000..12_000));
    while Instant::now() < end {
        sleep(ms(rng.random_range(0..pace_ms))).await;
        busy.retain(|(_, until)| Instant::now() <= *until);
        let (number, kind) = (rng.random_range(0..2), *kinds.choose(&mut rng).unwrap());
        let (time, name) = (ms(rng.random_range(1..15_000)), choose_victim(world, number, kind, &mut rng));
        let victim = format!("{number} {name}");
        if busy.iter().all(|(other, _)| *other != victim) {
            busy.push((victim, Instant::now() + time));
            let (world, choice) = (world.clone(), rng.random());
            faults.spawn(async move { fault(&world, kind, (number, &name), time, choice).await });
        }
    }
    faults.join_all().await;
}

/// Chance seldom brings these together. One of the gate's neighbours misses some keys. Then the gate loses a disk while
/// others that had them are down, and the stranger comes back to those keys.
async fn ambush(world: &Arc<World>) {
    let mut rng = world.rng("victims");
    let machines = |node| Vec::from_iter(world.network(0).machines(node, "").into_iter().map(|it| it.name));
    let [absent, other] = *[["north", "south"], ["south", "north"]].choose(&mut rng).unwrap();
    world.amend(0, |network| network.homes.get_mut("bob").unwrap().push(absent));
    sleep(SETTLING).await;
    machines(absent).iter().for_each(|name| world.kill(0, name));
    let keys = [1, 2].map(|number| [new_key(1 << 32 | number)]);
    for keys in &keys {
        send(world, 0, &pair("alice"), keys).await;
    }
    let mut down = [other, "city"].map(machines).concat();
    down.extend(machines("gate").split_off(1));
    down.retain(|_| rng.random_bool(0.85));
    world
        .log(format_args!("network 0: gate loses its disk while {down:?} are down, and {absent} comes back"));
    down.iter().chain([&"gate".into()]).for_each(|name| world.kill(0, name));
    world.regroup(0, "gate", |server| server.disk = empty_disk());
    world.amend(0, |network| _ = network.parted.insert(pair("alice")));
    machines(absent).iter().chain([&"gate".into()]).for_each(|name| world.boot(0, name));
    sleep(ms(rng.random_range(0..2000))).await;
    send(world, 0, &[pair, second_pair].choose(&mut rng).unwrap()("bob"), &keys[0]).await;
    void(world, 0, &pair("alice"), &[keys[1][0].0]).await;
    down.iter().for_each(|name| world.boot(0, name));
    world.amend(0, |network| network.parted.clear());
}

fn choose_victim(world: &World, number: usize, kind: u8, rng: &mut StdRng) -> String {
    match kind {
        0..4 => {
            let gates =
                Vec::from_iter(world.names(number).into_iter().filter(|name| name.starts_with("gate")));
            [gates, world.names(number)].concat().choose(rng).unwrap().clone()
        }
        4 => OWN[number].choose(rng).unwrap().to_string(),
        5 => ["alice", "bob", "zoe"].choose(rng).unwrap().to_string(),
        _ => format!("kind {kind}"),
    }
}

async fn fault(world: &Arc<World>, kind: u8, (number, name): (usize, &str), time: Duration, choice: u64) {
    let log = |what: &str| world.log(format_args!("network {number}: {name} {what}, {time:?}"));
    match kind {
        0 | 1 => {
            let loses_disk = kind == 1 && has_every_copy(world, number);
            log(if loses_disk { "loses its disk" } else { "is killed" });
            world.kill(number, name);
            if loses_disk {
                world.regroup(number, name, |server| server.disk = empty_disk());
            }
            sleep(time).await;
            world.regroup(number, name, |server| server.version_4_ids = choice.is_multiple_of(2));
            world.boot(number, name);
        }
        2 => {
            log("is cut off");
            world.regroup(number, name, |server| server.is_cut = true);
            sleep(time).await;
            world.regroup(number, name, |server| server.is_cut = false);
        }
        3 if has_every_copy(world, number) => {
            let is_forgery = choice.is_multiple_of(2);
            log(if is_forgery { "has its rows forged" } else { "has its rows damaged" });
            damage_rows(world, number, name, is_forgery).await;
        }
        4 => {
            let node = NODES[choice as usize % NODES.len()];
            log(&format!("moves to {node}"));
            world.amend(number, |network| network.homes.get_mut(name).unwrap().push(node));
        }
        5 => {
            log("is revoked");
            world.judge().on_revoked(number, name);
            world.amend(number, |network| {
                network.core.revoke(name);
                network.vacant.insert(name.into());
                let home = network.home(name);
                network.homes.insert(name.into(), vec![home]);
            });
            sleep(time).await;
            world.amend(number, |network| _ = network.vacant.remove(name));
        }
        6 => {
            let border = [(0, 100), (0, 20), (150, 0), (400, 10)][choice as usize % 4];
            log(&format!("makes the border {border:?}"));
            *lock(&world.border) = Border { delay_ms: border.0, mishaps: border.1 };
            sleep(time).await;
            *lock(&world.border) = Border::default();
        }
        7 => {
            log("slows the disks");
            world.network(number).sync_ms = 5 + choice % 60;
            sleep(time).await;
            world.network(number).sync_ms = 2;
        }
        8 if number == 0 => {
            let parted = [pair, second_pair][choice as usize % 2](["alice", "bob"][choice as usize / 2 % 2]);
            log(&format!("parts {parted:?}"));
            world.amend(number, |network| _ = network.parted.insert(parted.clone()));
            sleep(3 * time).await;
            world.amend(number, |network| _ = network.parted.remove(&parted));
        }
        _ => {}
    }
}

/// As `status` shows it.
pub fn has_every_copy(world: &World, number: usize) -> bool {
    let gateways = world.gateways(number);
    gateways.len() == world.names(number).len() && gateways.iter().all(|it| it.catching_up() == 0)
}

/// A forger also removes what would show it.
pub async fn damage_rows(world: &World, number: usize, name: &str, is_forgery: bool) {
    let (disk, run) =
        world.network(number).servers.get(name).map(|it| (it.disk.clone(), it.run.clone())).unwrap();
    lock(&disk).execute_batch("UPDATE keys SET hidden = zeroblob(32) WHERE length(hidden) = 32").unwrap();
    if is_forgery {
        let of_changed = "WHERE place IN (SELECT rowid FROM keys WHERE hidden = zeroblob(32))";
        lock(&disk)
            .execute_batch(&format!(
                "UPDATE notes SET sum = NULL {of_changed}; UPDATE seals SET seal = NULL {of_changed}"
            ))
            .unwrap();
    }
    // Damage is a bad disk until it has been found.
    _ = run.unwrap().1.state.book.run(|table| table.read_all()).await;
}
