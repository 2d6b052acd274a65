//! Runs the [`Relay`] of deltas, on the connections that the engine holds.

use std::sync::Arc;
use std::time::Instant;

use anyhow::Result;
use keybraid_config::spread::{Reaction, Relay, Unread};
use keybraid_core::MachineId;
use keybraid_core::wire::EditionsMessage;
use tokio::sync::mpsc;
use tokio::task::{JoinSet, spawn_blocking};
use tokio::time::sleep_until;

use crate::current::Current;
use crate::engine::EngineHandle;
use crate::reconfigure::Reconfigurer;

/// `differing` takes the machines that deltas alone cannot bring this one level with.
pub async fn relay(
    mut config: Current,
    (node, engine): (Arc<Reconfigurer>, EngineHandle),
    mut messages: mpsc::Receiver<(MachineId, EditionsMessage)>,
    differing: mpsc::Sender<MachineId>,
) {
    let (mut relay, mut taking) = (Relay::default(), JoinSet::new());
    loop {
        let (loaded, now) = (config.borrow_and_update().clone(), Instant::now());
        for (to, message) in relay.poll(now, &loaded.editions, || loaded.contacts()) {
            engine.send_to(to, message);
        }
        drop(loaded);
        let wake_at = relay.wake_at();
        tokio::select! {
            biased;
            Ok(()) = config.changed() => {}
            Some(Ok((peer, (last_head, has_helped)))) = taking.join_next() => {
                relay.taken(peer, last_head, has_helped);
                if !has_helped {
                    let _ = differing.try_send(peer);
                }
            }
            Some((peer, message)) = messages.recv() => match relay.on_message(&node.current().editions, peer, message) {
                Some(Reaction::Answer(answer)) => engine.send_to([peer], answer),
                Some(Reaction::Compare) => _ = differing.try_send(peer),
                Some(Reaction::Take(unread)) => {
                    let node = node.clone();
                    taking.spawn(async move { (peer, take(node, peer, unread).await.unwrap_or_default()) });
                }
                None => {}
            },
            () = sleep_until(wake_at.unwrap_or(now).into()), if wake_at.is_some() => {}
            else => return,
        }
    }
}

/// Returns the number of the last head that went ahead, and whether deltas came that are now in force.
async fn take(node: Arc<Reconfigurer>, peer: MachineId, unread: Unread) -> Result<(Option<u64>, bool)> {
    let (heads, next) = spawn_blocking(move || unread.read()).await??;
    let last_head = heads.last().map(|head| head.number);
    node.expect(heads).await?;
    let from = format!("node {:?}", node.current().machine_name(peer));
    Ok((last_head, !next.is_empty() && node.append(next, from).await.is_ok()))
}
