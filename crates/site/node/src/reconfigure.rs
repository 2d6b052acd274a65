//! Puts a change of configuration in force. What it revokes holds first, before any disk is touched. The rest
//! is written, then put in force, and then entered in the audit trail.

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use keybraid_config::spread::Pieces;
use keybraid_config::{
    Delta, Edition, Folder, Head, Loaded, PieceText, Refused, Revision, SharedFile, Spool, Update, Vouched,
    amended, change, erase_masks_before, expecting, revoked_by, save_editions, setting_aside,
};
use keybraid_https::Server;
use tokio::sync::{Mutex, Notify, OwnedMutexGuard, mpsc, oneshot};
use tokio::task::JoinError;

use crate::change_trail::ChangeTrail;
use crate::current::Current;
use crate::engine::EngineHandle;
use crate::logging::Throttle;
use crate::memory::spawn_blocking;
use crate::peers::STALL_LIMIT;

const SAVE_AGAIN_AFTER: Duration = Duration::from_secs(1);
/// What deltas revoke is enforced by itself if the disk takes longer than this over them.
const DISKS_LEAD: Duration = Duration::from_millis(100);

/// A change for the audit trail. Dropping it says that it has been entered.
struct Entry {
    old: Arc<Loaded>,
    new: Arc<Loaded>,
    from: String,
    _entered: oneshot::Sender<()>,
}

pub struct Reconfigurer {
    config: Current,
    engine: EngineHandle,
    server: Server,
    /// Locked to replace the configuration in force. Nothing that holds it waits for a disk.
    memory: Arc<Mutex<()>>,
    /// Locked to change the node's files.
    files: Arc<Mutex<()>>,
    /// An edition may be in memory alone.
    unsaved: Notify,
    pieces: std::sync::Mutex<Pieces>,
    spool: Spool,
    trail: mpsc::UnboundedSender<Entry>,
    log: Throttle,
}

impl Reconfigurer {
    pub fn new(config: Current, engine: EngineHandle, server: Server, trail: ChangeTrail) -> Arc<Self> {
        let (entries, unentered) = mpsc::unbounded_channel();
        tokio::spawn(enter(trail, unentered));
        let (memory, files, unsaved, pieces, spool, log) = Default::default();
        let this = Arc::new(Self {
            config,
            engine,
            server,
            memory,
            files,
            unsaved,
            pieces,
            spool,
            trail: entries,
            log,
        });
        tokio::spawn(this.clone().keep_saved());
        tokio::spawn(this.clone().keep_erasing_masks());
        this
    }

    /// `from` is whoever brought the update. Each step runs in a task of its own once its turn has come, so a
    /// caller who hangs up leaves nothing half done, and nothing waiting.
    pub async fn apply(self: Arc<Self>, update: Update, from: String) -> Result<Revision, Refused> {
        let only_revokes = update.editions.first().is_some_and(Vouched::only_revokes_applications);
        let apply = async {
            if let Some(deltas) = update
                .deltas_beyond(&self.current().editions)
                .filter(|_| self.current().check_whole().is_ok())
            {
                return self.append(deltas, from.clone()).await.map(|()| self.current().revision.clone());
            }
            let offered = update.editions.clone();
            self.in_memory(move |old| revoked_by(&offered, old)).await?;
            let turn = self.files.clone().lock_owned().await;
            tokio::spawn(self.clone().write(turn, update, from.clone())).await?
        };
        apply.await.inspect_err(|refused| match refused {
            // Another node offers the edition first, and the files when it is asked for them.
            Refused::Lacks(_) if is_from_a_node(&from) => {}
            // It follows no edition, and has done all that it was for.
            Refused::Stale(_) if only_revokes => {}
            _ => self.log.warn(format!("refused a change from {from}: {refused}")),
        })
    }

    pub async fn expect(self: &Arc<Self>, heads: Vec<Head>) -> Result<(), Refused> {
        if heads.is_empty() { Ok(()) } else { self.in_memory(move |old| expecting(&heads, old)).await }
    }

    /// Like [`apply`](Self::apply), for deltas. Those that the node has are skipped.
    pub async fn append(self: &Arc<Self>, deltas: Vec<Delta>, from: String) -> Result<(), Refused> {
        let this = self.clone();
        let append = async move {
            let revoking = Vec::from_iter(deltas.iter().filter(|delta| delta.revokes()).cloned());
            let mut written = tokio::spawn(this.clone().write_deltas(deltas, from));
            let early = tokio::time::timeout(DISKS_LEAD, &mut written).await;
            if !matches!(early, Ok(Ok(Ok(())))) {
                this.expect(spawn_blocking(move || revoking.iter().flat_map(Delta::head).collect()).await?)
                    .await?;
            }
            match early {
                Ok(outcome) => outcome?,
                Err(_) => written.await?,
            }
        };
        tokio::spawn(append).await?
    }

    async fn write_deltas(self: Arc<Self>, deltas: Vec<Delta>, from: String) -> Result<(), Refused> {
        let files = tokio::time::timeout(STALL_LIMIT, self.files.lock()).await;
        let (files, old) = (files.map_err(|hung| Refused::Disk(hung.into()))?, self.current());
        let write = move || {
            let Some((new, news)) = amended(&old, &deltas)? else { return Ok(None) };
            let edition = new.editions.in_force.as_ref().expect("deltas are in force");
            new.folder.save_deltas(edition, &news).map_err(Refused::Disk)?;
            Ok::<_, Refused>(Some((old, new, news)))
        };
        let Some((old, mut new, news)) = spawn_blocking(write).await?? else { return Ok(()) };

        let memory = self.memory.lock().await;
        let current = self.current();
        if !Arc::ptr_eq(&current, &old) {
            (new, _) = spawn_blocking(move || amended(&current, &news))
                .await??
                .expect("nothing else is put in force");
        }
        let (new, (_entered, entered)) = (Arc::new(new), oneshot::channel());
        self.put_in_force(new.clone()).await;
        let _ = self.trail.send(Entry { old, new, from, _entered });
        drop((memory, files));
        let _ = entered.await;
        Ok(())
    }

    pub async fn set_aside(self: &Arc<Self>, edition: Edition) -> Result<(), Refused> {
        self.in_memory(move |old| setting_aside(edition, old)).await
    }

    /// Puts in force what `amend` gives, if anything, and has it saved later.
    async fn in_memory(
        self: &Arc<Self>,
        amend: impl FnOnce(&Loaded) -> Result<Option<Loaded>, Refused> + Send + 'static,
    ) -> Result<(), Refused> {
        let (turn, this) = (self.memory.clone().lock_owned().await, self.clone());
        let step = async move {
            let (_turn, old) = (turn, this.current());
            if let Some(new) = spawn_blocking(move || amend(&old)).await?? {
                this.put_in_force(new.into()).await;
                this.unsaved.notify_one();
            }
            Ok(())
        };
        tokio::spawn(step).await?
    }

    async fn write(
        self: Arc<Self>,
        files: OwnedMutexGuard<()>,
        update: Update,
        from: String,
    ) -> Result<Revision, Refused> {
        let old = self.current();
        // It would read the whole directory again, for what has come another way meanwhile.
        if is_from_a_node(&from)
            && !lacks_files(&old)
            && !update.editions.iter().any(|it| old.editions.is_news(it))
        {
            return Ok(old.revision.clone());
        }
        let (old, (new, answer)) = spawn_blocking(move || {
            let changed = change(&old, update);
            (old, changed)
        })
        .await?;
        if let Err(Refused::Disk(_)) = answer {
            self.unsaved.notify_one();
        }
        let Some(new) = new else { return answer.map(|()| old.revision.clone()) };

        let memory = self.memory.lock().await;
        let current = self.current();
        let new = match Arc::ptr_eq(&current, &old) {
            true => new,
            false => {
                spawn_blocking(move || new.with_editions_of(&current)).await?.map_err(Refused::Invalid)?
            }
        };
        let (new, (_entered, entered)) = (Arc::new(new), oneshot::channel());
        self.put_in_force(new.clone()).await;
        let revision = new.revision.clone();
        if answer.is_ok() && !new.is_dismissed() {
            tracing::info!("{from} changed the configuration: edition {} is in force", revision.edition);
        }
        let _ = self.trail.send(Entry { old, new, from, _entered });
        drop((memory, files));
        let _ = entered.await;
        answer.map(|()| revision)
    }

    async fn put_in_force(&self, new: Arc<Loaded>) {
        let old = self.current();
        let shuts_nobody_out =
            new.only_amends(&old) && Arc::ptr_eq(&new.core.revocations, &old.core.revocations);
        if new.is_dismissed() && !old.is_dismissed() {
            tracing::warn!("this machine has been revoked, retired or removed, and serves no more");
        }
        self.pieces().review(&new.editions);
        self.server.set_tls(new.api_tls.clone());
        self.engine.reconfigure(new).await;
        let close = self.server.review();
        if !shuts_nobody_out {
            let _ = spawn_blocking(move || (close(), drop(old))).await;
        }
    }

    /// Tries until the disk has each revocation, so that a restart cannot undo it.
    async fn keep_saved(self: Arc<Self>) {
        loop {
            self.unsaved.notified().await;
            let (turn, config) = (self.files.lock().await, self.current());
            let save = move || save_editions(&config.folder, &config.editions);
            if let Ok(Err(cause)) = spawn_blocking(save).await {
                self.log.warn(format!("a restart would undo a revocation: {cause:#}"));
                self.unsaved.notify_one();
            }
            drop(turn);
            tokio::time::sleep(SAVE_AGAIN_AFTER).await;
        }
    }

    /// From the file and from memory. No other file is read, so no half-made edit is put in force.
    async fn keep_erasing_masks(self: Arc<Self>) {
        let mut needed = self.engine.first_needed_mask.subscribe();
        needed.mark_changed();
        while needed.changed().await.is_ok() {
            let first @ 1.. = *needed.borrow_and_update() else { continue };
            let erase = async {
                let (_turn, config) = (self.files.lock().await, self.current());
                spawn_blocking(move || erase_masks_before(&config.folder, first))
                    .await?
                    .map_err(Refused::Disk)?;
                self.in_memory(move |old| {
                    let mut new = old.clone();
                    new.core.own_mask = new.core.own_mask.map(|masks| masks.without_those_before(first));
                    Ok(Some(new))
                })
                .await
            };
            if let Err(cause) = erase.await {
                self.log.warn(format!("an old mask is not erased: {cause}"));
                needed.mark_changed();
                tokio::time::sleep(SAVE_AGAIN_AFTER).await;
            }
        }
    }

    /// Works on the node's files between changes.
    pub async fn with_files<T: Send + 'static>(
        &self,
        work: impl FnOnce(&Folder) -> anyhow::Result<T> + Send + 'static,
    ) -> anyhow::Result<T> {
        let (_turn, config) = (self.files.lock().await, self.current());
        spawn_blocking(move || work(&config.folder)).await?
    }

    pub fn current(&self) -> Arc<Loaded> {
        self.config.borrow().clone()
    }

    pub fn pieces(&self) -> std::sync::MutexGuard<'_, Pieces> {
        self.pieces.lock().expect("no holder panics")
    }

    /// Moves the pieces of large files to the disk. They stay in memory if that cannot take them, as in a read-only folder.
    pub async fn spool_pieces(self: &Arc<Self>) {
        let (this, config) = (self.clone(), self.current());
        let held = self.pieces().to_spool(&config.editions);
        if !held.is_empty() {
            let spool = move || {
                held.into_iter().try_for_each(|(name, text)| {
                    this.spool
                        .put(&config.folder.join(""), &text)
                        .map(|part| this.pieces().spooled(name, part))
                })
            };
            let _ = tokio::time::timeout(STALL_LIMIT, spawn_blocking(spool)).await;
        }
    }

    pub async fn own_piece(&self, name: String) -> Option<PieceText> {
        let config = self.current();
        spawn_blocking(move || config.piece(&name)).await.ok()?
    }

    /// Where `keybraid request` leaves a key that waits for its certificate.
    pub fn next_key_path(&self) -> PathBuf {
        let config = self.current();
        keybraid_tls::next_key_path(&config.folder.join(&config.settings.key))
    }

    /// Those of the shared files that have these digests.
    pub async fn signed_files(&self, wanted: BTreeMap<SharedFile, String>) -> BTreeMap<SharedFile, String> {
        if wanted.is_empty() {
            return BTreeMap::new();
        }
        let config = self.current();
        let read = move |(file, digest): (_, String)| {
            config.editions.in_force.as_ref().filter(|edition| edition.digest(file) == digest)?;
            Some((file, config.shared_file(file, &digest)?))
        };
        spawn_blocking(move || wanted.into_iter().filter_map(read).collect()).await.unwrap_or_default()
    }
}

pub fn lacks_files(config: &Loaded) -> bool {
    config.editions.later().next().is_some() || config.check_whole().is_err()
}

fn is_from_a_node(from: &str) -> bool {
    from.starts_with("node ")
}

/// In order. A data disk that hangs holds up only the answers.
async fn enter(mut trail: ChangeTrail, mut entries: mpsc::UnboundedReceiver<Entry>) -> Result<(), JoinError> {
    while let Some(entry) = entries.recv().await {
        let record = move || {
            trail.record(Some((&entry.old, &entry.from)), &entry.new);
            drop(entry);
            trail
        };
        trail = spawn_blocking(record).await?;
    }
    Ok(())
}
