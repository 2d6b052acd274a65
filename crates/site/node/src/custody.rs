//! Looks after the machine's own keys while it runs: it watches their token, and goes on to a new storage key.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use anyhow::Result;
use keybraid_config::{Folder, Loaded, StorageKey, StorageKeyFile};
use keybraid_store::KeyChanger;
use tokio::task::spawn_blocking;

use crate::current::Current;
use crate::peers::can_sign;
use crate::reconfigure::Reconfigurer;

const PROBE_EVERY: Duration = Duration::from_secs(2);
const LOOK_EVERY: Duration = Duration::from_secs(1);

/// Says whether a token that this machine needs has failed its last probe.
#[derive(Clone, Default)]
pub struct TokenWatch(Arc<Findings>);

#[derive(Default)]
struct Findings {
    is_down: AtomicBool,
    cannot_sign: AtomicBool,
    only_partner_signs: AtomicBool,
}

impl TokenWatch {
    pub fn is_down(&self) -> bool {
        self.0.is_down.load(Relaxed)
    }

    /// Then it can neither make nor take a new connection.
    pub fn cannot_sign(&self) -> bool {
        self.0.cannot_sign.load(Relaxed)
    }

    pub fn only_partner_signs(&self) -> bool {
        self.0.only_partner_signs.load(Relaxed)
    }

    /// Otherwise a token's loss would show only at the next handshake or start.
    pub async fn keep_probing(self, config: Current) {
        loop {
            tokio::time::sleep(PROBE_EVERY).await;
            let config: Arc<Loaded> = config.borrow().clone();
            let mut outcome = probe(&config, sign).await;
            let cannot_sign = outcome.is_err();
            self.0.cannot_sign.store(cannot_sign, Relaxed);
            if !cannot_sign {
                self.0.only_partner_signs.store(false, Relaxed);
                outcome = probe(&config, unwrap).await;
            }
            if let (false, Err(cause)) = (self.0.is_down.swap(outcome.is_err(), Relaxed), outcome) {
                tracing::warn!("{cause:#}");
            }
            // The two may share a token that has just come back, so this machine's is tried again afterwards.
            let only_partner_signs = cannot_sign
                && can_sign(config.clone(), config.me().partner()).await
                && probe(&config, sign).await.is_err();
            self.0.only_partner_signs.store(only_partner_signs, Relaxed);
        }
    }
}

async fn probe(config: &Arc<Loaded>, trial: fn(&Loaded) -> Result<()>) -> Result<()> {
    let config = config.clone();
    match spawn_blocking(move || trial(&config)).await {
        // The runtime is stopping, and will drop this too.
        Err(ended) if ended.is_cancelled() => std::future::pending().await,
        outcome => outcome?,
    }
}

fn sign(config: &Loaded) -> Result<()> {
    Ok(config.credentials.probe()?)
}

fn unwrap(config: &Loaded) -> Result<()> {
    let wrapper = config.storage_key().wrapper().ok().flatten();
    Ok(wrapper.map_or(Ok(()), |wrapper| wrapper.probe())?)
}

/// All that is under the storage key.
pub struct Sealed {
    pub store: KeyChanger,
    pub gateway: Arc<keybraid_gateway::State>,
    pub files: Arc<Reconfigurer>,
}

impl Sealed {
    /// Only a file on this machine can begin a change. Each step can be taken again, so after a crash it begins afresh.
    pub async fn keep_changing_keys(self) {
        let (file, mut logged, mut last) = (self.files.current().storage_key(), String::new(), None);
        // A mask that was copied here by hand.
        if let Err(cause) = self.files.with_files(keybraid_config::wrap_masks).await {
            tracing::warn!("cannot wrap the masks: {cause:#}");
        }
        loop {
            if let Err(cause) = self.change_if_asked(&file, &mut last).await {
                let problem = format!("{cause:#}\n");
                if problem != logged {
                    tracing::warn!("the change of storage key is unfinished: {cause:#}");
                }
                // For the command that waits. A read-only bundle has only the log.
                let _ = tokio::fs::write(file.problem_path(), &problem).await;
                logged = problem;
            }
            tokio::time::sleep(LOOK_EVERY).await;
        }
    }

    /// `last` is the key that this run has finished a change to. In a read-only bundle it stays as the next.
    async fn change_if_asked(&self, file: &StorageKeyFile, last: &mut Option<Arc<StorageKey>>) -> Result<()> {
        let (read, file) = (file.clone(), file.clone());
        let Some(next) = spawn_blocking(move || read.read_next()).await??.map(Arc::new) else {
            *last = None;
            return Ok(());
        };
        if last.as_ref().is_none_or(|last| last.secret != next.secret) {
            let (store, key, file) = (self.store.clone(), next.clone(), file.clone());
            // Otherwise a power cut could take the key, and leave what is under it.
            spawn_blocking(move || file.sync_next(&store).and_then(|()| Ok(store.change_to(&key.secret)?)))
                .await??;
            self.gateway.change_storage_key(&next.secret).await?;
            self.files.with_files(Folder::follow_storage_key).await?;
            tracing::info!("the storage key has changed");
            *last = Some(next);
        }
        let promote = move |_: &Folder| {
            let _ = std::fs::remove_file(file.problem_path());
            file.promote_next()
        };
        self.files.with_files(promote).await
    }
}
