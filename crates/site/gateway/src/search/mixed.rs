//! One machine of a gateway has been upgraded, and every other runs release 0.3.0.

use std::sync::Arc;

use tokio::time::sleep;

use super::applications::collect;
use super::stranger::{new_key, pair, send};
use super::world::World;
use super::{SETTLING, with_a_gate_of};
use crate::messages::Status;

/// The last of the gateway's machines is the upgraded one.
fn beside_old_machines(machines: usize, story: impl AsyncFn(&Arc<World>)) {
    with_a_gate_of(machines, async |world| {
        let last = world.network(0).machines("gate", "").remove(machines - 1);
        world.network(0).servers.iter_mut().for_each(|(name, it)| it.is_old = *name != last.name);
        sleep(SETTLING).await;
        story(world).await;
    });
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
