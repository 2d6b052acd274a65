//! Runs the [`Relay`] of deltas, on the connections that the engine holds.

use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::Result;
use keybraid_config::spread::{Batch, MAX_OVERTAKING, Relay};
use keybraid_config::{Delta, Head, Refused};
use keybraid_core::MachineId;
use keybraid_core::wire::EditionsMessage;
use tokio::sync::mpsc;
use tokio::task::{JoinSet, spawn_blocking};
use tokio::time::sleep_until;

use crate::current::Current;
use crate::engine::EngineHandle;
use crate::reconfigure::Reconfigurer;

/// An operator who has brought deltas here is bringing them to the contacts too.
const OPERATORS_LEAD: Duration = Duration::from_millis(50);
/// Batches that wait for a hung disk. Each has had its revocations enforced.
const MAX_UNSAVED: usize = 16;

/// `differing` takes the machines that deltas alone cannot bring this one level with.
pub async fn relay(
    mut config: Current,
    (node, engine): (Arc<Reconfigurer>, EngineHandle),
    mut messages: mpsc::Receiver<(MachineId, EditionsMessage)>,
    differing: mpsc::Sender<MachineId>,
) {
    let (mut relay, mut taking, mut told, mut tell_at) =
        (Relay::default(), JoinSet::new(), String::new(), None);
    loop {
        let (loaded, now) = (config.borrow_and_update().clone(), Instant::now());
        if let Some(own) = &loaded.editions.in_force {
            if own.deltas_bytes() > 0 && own.id() != told {
                tell_at.get_or_insert(if taking.is_empty() { now + OPERATORS_LEAD } else { now });
            }
            if tell_at.take_if(|at| *at <= now).is_some() {
                told = own.id().into();
                engine.send_to(loaded.contacts(), EditionsMessage::Reached(own.number(), told.clone()));
            }
            if let Some(peer) = relay.poll(now, own.number()) {
                let overtaking =
                    loaded.editions.awaited.iter().filter(|head| head.revokes()).map(|head| head.number);
                engine.send_to(
                    [peer],
                    EditionsMessage::After(own.id().into(), overtaking.fold(own.number(), u64::max)),
                );
            }
        }
        drop(loaded);
        let wake_at = tell_at.into_iter().chain(relay.wake_at()).min();
        let (peer, message) = tokio::select! {
            biased;
            Ok(()) = config.changed() => continue,
            Some(Ok((peer, has_helped))) = taking.join_next() => {
                relay.answered(peer, has_helped);
                if !has_helped {
                    let _ = differing.try_send(peer);
                }
                continue;
            }
            Some(message) = messages.recv() => message,
            () = sleep_until(wake_at.unwrap_or(now).into()), if wake_at.is_some() => continue,
            else => return,
        };
        let Some(own) = config.borrow().editions.in_force.clone() else { continue };
        match message {
            EditionsMessage::Reached(number, _) if number > own.number() => relay.hear(peer, number),
            EditionsMessage::Reached(number, id) if !own.has_reached(&id, number) => {
                _ = differing.try_send(peer)
            }
            EditionsMessage::After(id, heard) => {
                let Batch { next, overtaking } = Batch::of(&own, &id, heard);
                let heads = overtaking.iter().map(|delta| delta.head_text().into()).collect();
                engine.send_to(
                    [peer],
                    EditionsMessage::Deltas(next.iter().map(|delta| delta.text().into()).collect(), heads),
                );
            }
            EditionsMessage::Deltas(next, heads) if taking.len() < MAX_UNSAVED => {
                let node = node.clone();
                taking.spawn(async move { (peer, take(node, peer, next, heads).await.is_ok()) });
            }
            _ => {}
        }
    }
}

async fn take(node: Arc<Reconfigurer>, peer: MachineId, next: Vec<String>, heads: Vec<String>) -> Result<()> {
    let parse = move || {
        let heads = heads.iter().take(MAX_OVERTAKING).map(|head| serde_json::from_str(head));
        let heads: Vec<Head> = heads.collect::<Result<_, _>>()?;
        anyhow::Ok((next.iter().map(|line| Delta::parse(line)).collect::<Result<Vec<_>>>()?, heads))
    };
    let (next, heads) = spawn_blocking(parse).await??;
    node.expect(heads).await?;
    anyhow::ensure!(!next.is_empty(), Refused::Lacks(Default::default()));
    let from = format!("node {:?}", node.current().machine_name(peer));
    Ok(node.append(next, from).await?)
}
