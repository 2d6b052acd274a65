//! Tells the core of the pairs that enrolments name, so that a far one has a key ready for its first call.

use std::collections::BTreeSet;
use std::time::Duration;

use keybraid_config::Loaded;
use keybraid_core::{AppName, Grade, Input, NodeId, Role};
use tokio::sync::watch;
use tokio::time::{Instant, sleep, timeout_at};

use crate::current::Current;
use crate::engine::EngineHandle;
use crate::key_service::stock_grade;

/// The core forgets a pair that it has not heard of for longer.
const REPEAT_EVERY: Duration = Duration::from_secs(600);
/// A hub may name thousands, and each can begin a handshake.
const AT_ONCE: usize = 16;
const PAUSE: Duration = Duration::from_millis(20);
/// The directory may change many times a second.
const REST: Duration = Duration::from_millis(500);

pub async fn foresee(mut config: Current, mut role: watch::Receiver<Role>, engine: EngineHandle) {
    let (mut told, mut repeat_at) = (BTreeSet::new(), Instant::now());
    loop {
        if Instant::now() >= repeat_at {
            (told, repeat_at) = (BTreeSet::new(), Instant::now() + REPEAT_EVERY);
        }
        let (loaded, is_active) =
            (config.borrow_and_update().clone(), *role.borrow_and_update() == Role::Active);
        let named = if is_active { named_pairs(&loaded) } else { BTreeSet::new() };
        for some in Vec::from_iter(named.difference(&told).cloned()).chunks(AT_ONCE) {
            some.iter()
                .cloned()
                .for_each(|(node, grade, pair)| engine.input(Input::Foresee { node, grade, pair }));
            sleep(PAUSE).await;
        }
        told = named;
        let change = async {
            tokio::select! {
                changed = config.changed() => changed.map(|()| false),
                changed = role.changed() => changed.map(|()| true),
            }
        };
        match timeout_at(repeat_at, change).await {
            Ok(Err(_stopped)) => return,
            Ok(Ok(true)) | Err(_) => repeat_at = Instant::now(),
            Ok(Ok(false)) => sleep(REST).await,
        }
    }
}

fn named_pairs(config: &Loaded) -> BTreeSet<(NodeId, Grade, [AppName; 2])> {
    let describe = |pair: [AppName; 2]| {
        let (own, other) = (config.directory.find(&pair[0])?, config.directory.find(&pair[1])?);
        Some((other.node, stock_grade(config, [&pair[0], &pair[1]], [own, other]), pair))
    };
    config.directory.named_pairs().filter_map(describe).collect()
}
