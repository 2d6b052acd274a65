//! One machine of a gateway has been upgraded, and every other runs release 0.3.0.

use std::sync::Arc;

use tokio::time::sleep;

use super::applications::{collect, dec_keys, enc_keys};
use super::stranger::{new_key, pair, send};
use super::world::{World, pairs};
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

/// S1294.
#[test]
fn an_upgraded_gateway_exports_keys_in_one_form() {
    beside_old_machines(1, async |world| {
        let pair = &pairs()[0].1;
        for (token, version_4_ids) in [(1, false), (2, true)] {
            world.kill(0, "gate");
            world.regroup(0, "gate", |it| it.version_4_ids = version_4_ids);
            world.boot(0, "gate");
            sleep(SETTLING).await;
            let id = enc_keys(world, 0, pair, Some(token)).await.unwrap()[0].0;
            assert_ne!(id.get_version_num(), 4);
            assert!(dec_keys(world, 1, pair, &[id], None).await.is_ok());
        }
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
