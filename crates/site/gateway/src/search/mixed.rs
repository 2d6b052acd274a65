//! One machine of a gateway has been upgraded, and every other runs release 0.3.0.

use std::sync::Arc;
use std::time::Duration;

use tokio::time::sleep;

use super::applications::collect;
use super::simulate;
use super::stranger::{new_key, pair, send};
use super::world::World;
use crate::messages::Status;

const SETTLING: Duration = Duration::from_secs(5);

/// With the first seed whose gateway has this many machines. The last of them is the upgraded one.
fn beside_old_machines(machines: usize, story: impl AsyncFn(&Arc<World>)) {
    let has_run = |seed| {
        simulate(seed, None, async |world| {
            let gate = world.network(0).machines("gate", "");
            if gate.len() == machines {
                world
                    .network(0)
                    .servers
                    .iter_mut()
                    .for_each(|(name, it)| it.is_old = *name != gate[machines - 1].name);
                sleep(SETTLING).await;
                story(world).await;
            }
            gate.len() == machines
        })
    };
    assert!((0..100).any(has_run));
}

/// P973.
#[test]
fn a_repeat_of_a_collected_key_needs_no_word_on_its_pad() {
    beside_old_machines(1, async |world| {
        let (pair, keys) = (pair("alice"), [new_key(1)]);
        let relayed = Some(vec![(keys[0].0, Status::Relayed)]);
        assert_eq!(send(world, 0, &pair, &keys).await, relayed);
        collect(world, 0, &pair, &[keys[0].0], None).await.unwrap();
        world.kill(0, "gate");
        world.boot(0, "gate");
        sleep(SETTLING).await;
        assert_eq!(send(world, 0, &pair, &keys).await, relayed);
    });
}

/// S954.
#[test]
fn an_upgraded_standby_relays_keys() {
    beside_old_machines(2, async |world| {
        let (pair, keys) = (pair("alice"), [new_key(1)]);
        assert_eq!(send(world, 1, &pair, &keys).await, Some(vec![(keys[0].0, Status::Relayed)]));
        collect(world, 0, &pair, &[keys[0].0], None).await.unwrap();
    });
}
