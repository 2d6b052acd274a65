//! Puts a change of configuration in force: on disk, in the audit trail, and then in the running node.

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::sync::Arc;

use keybraid_https::Server;
use tokio::sync::Mutex;
use tokio::task::spawn_blocking;

use crate::change_trail::ChangeTrail;
use crate::config::{Current, Refused, Revision, SharedFile, Update, change};
use crate::engine::EngineHandle;
use crate::logging::Throttle;

pub struct Reconfigurer {
    settings_path: PathBuf,
    config: Current,
    engine: EngineHandle,
    server: Server,
    /// Locked for the length of a change, so that two cannot interleave.
    trail: Arc<Mutex<ChangeTrail>>,
    log: Throttle,
}

impl Reconfigurer {
    pub fn new(
        settings_path: PathBuf,
        config: Current,
        engine: EngineHandle,
        server: Server,
        trail: ChangeTrail,
    ) -> Arc<Self> {
        let trail = Arc::new(trail.into());
        Arc::new(Self { settings_path, config, engine, server, trail, log: Throttle::default() })
    }

    /// `from` is whoever brought the update. It runs in a task of its own, so that a caller who hangs
    /// up cannot leave it half done.
    pub fn apply(
        self: &Arc<Self>,
        update: Update,
        from: &str,
    ) -> impl Future<Output = Result<Revision, Refused>> + use<> {
        let task = tokio::spawn(self.clone().apply_in_turn(update, from.into()));
        async { task.await.map_err(|cause| Refused::Disk(cause.into()))? }
    }

    async fn apply_in_turn(self: Arc<Self>, update: Update, from: String) -> Result<Revision, Refused> {
        let mut trail = self.trail.clone().lock_owned().await;
        let (this, old) = (self.clone(), self.config.borrow().clone());
        let (old_revision, old_trust) = (old.revision.clone(), old.trust_digest.clone());
        let written = spawn_blocking(move || {
            let (new, answer) = change(&this.settings_path, &old, update);
            new.iter().for_each(|new| trail.record(Some((&old, &from)), new));
            match &answer {
                // Another node offers the edition first, and the files when it is asked for them.
                Err(Refused::Lacks(_)) if from.starts_with("node ") => {}
                Err(refused) => this.log.warn(format!("refused a change from {from}: {refused}")),
                Ok(()) => {}
            }
            (trail, from, new.map(Arc::new), answer)
        });
        let (_turn, from, new, answer) = written.await.map_err(|cause| Refused::Disk(cause.into()))?;
        let Some(new) = new else { return answer.map(|()| old_revision) };

        self.server.set_tls(new.api_tls.clone());
        self.engine.reconfigure(new.clone()).await;
        let (revision, server) = (new.revision.clone(), self.server.clone());
        if answer.is_ok() {
            tracing::info!("{from} changed the configuration: edition {} is in force", revision.edition);
        }
        let closing = spawn_blocking(move || {
            server.close_where(|caller| {
                let admitted = new.admit_application(caller).is_ok() || new.admit_reader(caller).is_ok();
                !admitted || (new.trust_digest != old_trust && !new.trust.accepts(caller))
            })
        });
        let _ = closing.await;
        answer.map(|()| revision)
    }

    /// Where `keybraid request` leaves a key that waits for its certificate.
    pub fn next_key_path(&self) -> PathBuf {
        keybraid_tls::next_key_path(
            &self.settings_path.with_file_name("").join(&self.config.borrow().settings.key),
        )
    }

    /// Those of the shared files that have these digests.
    pub async fn signed_files(&self, wanted: BTreeMap<SharedFile, String>) -> BTreeMap<SharedFile, String> {
        if wanted.is_empty() {
            return BTreeMap::new();
        }
        let (path, config) = (self.settings_path.clone(), self.config.borrow().clone());
        let read = move |(file, digest): (_, String)| {
            config.editions.in_force.as_ref().filter(|edition| edition.digest(file) == digest)?;
            Some((file, config.shared_file(&path, file, &digest)?))
        };
        spawn_blocking(move || wanted.into_iter().filter_map(read).collect()).await.unwrap_or_default()
    }
}
