//! A seeded search for broken promises across two gateways, on paused time.
//!
//! The gateway's own code runs at every machine of two networks, with SQLite in memory. The [`core`] is a model that
//! never errs. [`Faults`](faults) kill, cut and slow machines, lose, damage and forge disks, and move, revoke and part
//! applications.
//! Besides the [`applications`], a [`stranger`] sends keys again, to other pairs and with other bytes, and voids them.
//!
//! `KEYBRAID_GATEWAY_SEEDS=1000..3000` searches those seeds. A seed fixes the whole run, so the gateway's order of work
//! must rest on no chance: a `select!` is `biased`, no `watch` wakes tasks, and no hash map orders them.

mod applications;
mod bystanders;
mod core;
mod faults;
mod judge;
mod node;
mod repeats;
mod shortfalls;
mod stories;
mod stranger;
mod world;

use std::ops::Range;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::Arc;
use std::time::Duration;

use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};

use crate::planted::{self, Bug};
use world::World;

const FAULTS_LAST: Duration = Duration::from_secs(90);
/// From the last fault until every void has been acknowledged.
const CALM: Duration = Duration::from_secs(30);
/// After that, every call must have had a final answer.
const PATIENCE: Duration = Duration::from_secs(120);
/// For the books to catch up.
const SETTLING: Duration = Duration::from_secs(5);

fn simulate<T>(seed: u64, bug: Option<Bug>, story: impl AsyncFnOnce(&Arc<World>) -> T) -> T {
    planted::plant(bug);
    let runtime =
        tokio::runtime::Builder::new_current_thread().enable_time().start_paused(true).build().unwrap();
    runtime.block_on(async {
        let world = World::start(seed);
        let outcome = story(&world).await;
        world.stop();
        outcome
    })
}

/// With the first seed whose first gateway has this many machines.
fn with_a_gate_of(machines: usize, story: impl AsyncFn(&Arc<World>)) {
    where_first(|world| world.network(0).machines("gate", "").len() == machines, story);
}

/// With the first seed whose world fits.
fn where_first(fits: impl Fn(&World) -> bool, story: impl AsyncFn(&Arc<World>)) {
    tell(None, fits, story);
}

/// The story holds, and does not with this fix taken out.
fn shows(bug: Bug, fits: impl Fn(&World) -> bool, story: impl AsyncFn(&Arc<World>)) {
    tell(None, &fits, &story);
    assert!(
        catch_unwind(AssertUnwindSafe(|| tell(Some(bug), fits, story))).is_err(),
        "it holds with {bug:?}"
    );
}

fn tell(bug: Option<Bug>, fits: impl Fn(&World) -> bool, story: impl AsyncFn(&Arc<World>)) {
    let has_run = |seed| {
        simulate(seed, bug, async |world| {
            let fits = fits(world);
            if fits {
                story(world).await;
            }
            fits
        })
    };
    assert!((0..100).any(has_run));
}

/// The promises that this seed breaks, and a digest of its run.
fn run(seed: u64, bug: Option<Bug>) -> (Vec<String>, u64) {
    simulate(seed, bug, async |world| {
        let mut users = JoinSet::new();
        world.network(0).version_4_ids = seed.is_multiple_of(3);
        for (network, pair) in world::pairs() {
            users.spawn(applications::rekey(world.clone(), network, pair));
        }
        users.spawn(stranger::meddle(world.clone()));
        faults::strike(world, FAULTS_LAST).await;
        sleep(CALM).await;
        world.calm.set(()).unwrap();
        if timeout(PATIENCE, users.join_all()).await.is_err() {
            world.judge().accuse("service did not return".into());
        }
        (std::mem::take(&mut world.judge().violations), *crate::lock(&world.digest))
    })
}

fn search(seeds: Range<u64>) {
    let failures =
        Vec::from_iter(seeds.filter_map(|seed| Some(format!("seed {seed}: {}", run(seed, None).0.first()?))));
    assert!(failures.is_empty(), "{}", failures.join("\n"));
}

#[test]
fn two_gateways_keep_their_promises() {
    let given = std::env::var("KEYBRAID_GATEWAY_SEEDS").unwrap_or("0..40".into());
    let (first, end) = given.split_once("..").expect("seeds are given as FIRST..END");
    search(first.parse().unwrap()..end.parse().unwrap());
}

#[test]
fn a_seed_runs_the_same_way_each_time() {
    (0..5).for_each(|seed| assert_eq!(run(seed, None), run(seed, None), "seed {seed}"));
}

/// The first is of L1070, the second of A991, the last of A2449, and the others of L992.
#[test]
fn seeds_that_found_bugs_pass() {
    [10339, 3087, 2016, 2122, 3007, 70253].into_iter().for_each(|seed| search(seed..seed + 1));
}

/// With its fix taken out, some seed must break this promise.
fn finds(bug: Bug, sign: &str) {
    let seed = (0..200).find(|seed| run(*seed, Some(bug)).0.iter().any(|violation| violation.contains(sign)));
    println!("{bug:?} shows at seed {}", seed.expect("no seed shows it"));
}

#[test]
fn it_finds_a662() {
    finds(Bug::ForgetRevocation, "revoked");
}

#[test]
fn it_finds_a2449() {
    finds(Bug::SpareClaimed, "revoked");
}

#[test]
fn it_finds_k664() {
    finds(Bug::IdsByPair, "two pairs");
}

#[test]
fn it_finds_k664_after_a_lost_disk() {
    finds(Bug::TrustEmptyRegister, "two pairs");
}

#[test]
fn it_finds_k1093() {
    finds(Bug::OwnRegisterOnly, "two pairs");
}

#[test]
fn it_finds_k1114() {
    finds(Bug::FormFromBooks, "another form");
}

#[test]
fn it_finds_p1341() {
    finds(Bug::DenyUnknownPair, "refused for good");
}

#[test]
fn it_finds_w790_in_a_forged_row() {
    finds(Bug::TrustUnsealed, "other bytes");
}

#[test]
fn it_finds_w790_in_a_repeat() {
    finds(Bug::TrustUncompared, "second value");
}

#[test]
fn it_finds_l971() {
    finds(Bug::VoidClaimed, "retry got 400");
}

#[test]
fn it_finds_w663() {
    finds(Bug::IgnoreCounts, "is lost");
}

#[test]
fn it_finds_w665() {
    finds(Bug::ClaimFirst, "after a void");
}

#[test]
fn it_finds_w678() {
    finds(Bug::NoChecksum, "other bytes");
}

#[test]
fn it_finds_w786() {
    finds(Bug::ForgetToken, "other keys");
}
