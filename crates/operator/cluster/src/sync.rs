//! Bringing running processes into line with their bundles. Doing it twice does no harm.

use std::collections::{BTreeMap, BTreeSet};
use std::io::ErrorKind;
use std::path::Path;
use std::pin::pin;
use std::time::Duration;

use anyhow::{Context, Result, anyhow, bail, ensure};
use futures_util::future::maybe_done;
use futures_util::{StreamExt, stream};
use keybraid_config::admin_api::{
    AWAITED_PATH, CERTIFICATES_PATH, CertificatesReport, Revision, STATUS_PATH, StatusReport, Update,
};
use keybraid_config::{Edition, Head, NetworkMap, NodeSettings, SharedFile, sha256_hex};
use keybraid_core::{AlarmKind, MachineId};
use keybraid_etsi::{ClientError, Request, StatusCode};
use keybraid_tls::{Authority, Identity, Role};
use rand::seq::SliceRandom;
use tokio::sync::{Semaphore, SemaphorePermit};
use tokio::time::timeout;

use crate::delivery::{SharedTexts, UPDATE_LIMIT, deliver, deliver_deltas, has_status};
use crate::deployment::masks::{derived_mask, salted_mask};
use crate::inventory::{Inventory, MachineRecord};
use crate::operator::RemoteSimulator;
use crate::{Deployment, Layout, NODES_AT_ONCE, Operator, Placement, Survey, files};

/// How many machines are sent an edition at once. It bounds the memory and the bandwidth that this takes. Nodes pass it on
/// meanwhile, so in a large network most need only their own files.
const EDITIONS_AT_ONCE: usize = 16;
/// So that a new link is there when its nodes ask for key. No change waits longer for a simulator.
const SIMULATORS_LEAD: Duration = Duration::from_millis(100);

/// What every node is to have.
struct Shared {
    edition: Option<Edition>,
    files: SharedTexts,
    inventory: Inventory,
    /// What single operators have revoked since that edition.
    revoked_alone: Vec<Edition>,
}

impl Shared {
    fn read(layout: &Layout) -> Result<Self> {
        let (edition, mut files) = (layout.editions()?.in_force, BTreeMap::new());
        for file in
            SharedFile::ALL.into_iter().filter(|file| edition.is_some() || *file != SharedFile::Records)
        {
            let text = layout.saved_file(edition.as_ref(), file);
            let text = text.with_context(|| format!("the directory has no sound copy of {}", file.name()))?;
            files.insert(file, (sha256_hex(&text), text));
        }
        Ok(Self { edition, files, inventory: Inventory::of_machines(layout)?, revoked_alone: Vec::new() })
    }
}

impl Operator {
    /// Gives one outcome for each process, leaving out the machines named in `except`.
    pub async fn sync(&self, except: &[String], survey: &Survey) -> Result<Vec<Result<()>>> {
        // A simulator knows no edition, so the nodes must show that this directory has missed none.
        let answered = BTreeSet::from_iter(survey.certificates.keys().map(|machine| machine.node));
        let is_current = 2 * answered.len() >= survey.nodes_asked && survey.genuine.is_empty();
        let mut shared = Shared::read(&self.layout)?;
        let is_news = |alone: &&Edition| !shared.edition.iter().any(|own| own.supersedes(alone));
        shared.revoked_alone = survey.revoked_alone.iter().filter(is_news).cloned().collect();
        let (_, ca) = &shared.files[&SharedFile::Ca];
        let simulators =
            stream::iter(&self.simulators).map(|simulator| self.update_simulator(simulator, ca, is_current));
        let mut simulators = pin!(maybe_done(simulators.buffered(NODES_AT_ONCE).collect::<Vec<_>>()));
        let _ = timeout(SIMULATORS_LEAD, &mut simulators).await;

        let machines =
            self.map.machines().filter(|machine| !except.contains(&self.map.machine_name(*machine)));
        let (outcomes, ()) = tokio::join!(self.update_machines(machines, &shared), &mut simulators);
        Ok(simulators.take_output().into_iter().flatten().chain(outcomes).collect())
    }

    /// Like [`sync`](Self::sync) for these machines alone. One that lacks only deltas is sent nothing else.
    pub(crate) async fn sync_machines(&self, machines: &[MachineId]) -> Result<Vec<Result<()>>> {
        match self.layout.editions()?.in_force.is_some_and(|it| it.deltas_bytes() > 0) {
            true => self.send_deltas(machines).await,
            false => Ok(self.update_machines(machines.iter().copied(), &Shared::read(&self.layout)?).await),
        }
    }

    /// The same without the directory's lock. If its last edition is no delta, each machine is only asked whether it has
    /// that, since it may have been made offline, and may remove a machine that has had no checks.
    pub async fn send_deltas(&self, machines: &[MachineId]) -> Result<Vec<Result<()>>> {
        let last = &self.layout.editions()?.in_force.context("the directory has no edition")?;
        let send = async |machine| {
            let mut send = async |request| self.call_machine(machine, &request).await;
            let is_in_force = deliver_deltas(&mut send, last).await?;
            if is_in_force {
                let awaited = send(Request::get(AWAITED_PATH)).await?.json()?;
                self.check_awaits_nothing(awaited).with_context(|| self.describe(machine))?;
            }
            anyhow::Ok(is_in_force)
        };
        let sent = stream::iter(machines).map(async |machine| (*machine, send(*machine).await));
        let (mut outcomes, mut rest) = (Vec::new(), Vec::new());
        for (machine, outcome) in sent.buffer_unordered(NODES_AT_ONCE).collect::<Vec<_>>().await {
            match outcome {
                Ok(false) => rest.push(machine),
                outcome => outcomes.push(outcome.map(drop).map_err(|cause| (machine, cause))),
            }
        }
        let mut outcomes = self.explain(outcomes, Some(last)).await;
        if !rest.is_empty() {
            let shared = Shared::read(&self.layout)?;
            match shared.edition.as_ref().is_some_and(|it| it.deltas_bytes() > 0) {
                true => outcomes.extend(self.update_machines(rest.into_iter(), &shared).await),
                false => {
                    outcomes.extend(rest.iter().map(|it| Err(anyhow!("{} lacks it", self.describe(*it)))))
                }
            }
        }
        Ok(outcomes)
    }

    /// `awaited` are a machine's heads. Another command in this directory may be sending the edition of one.
    fn check_awaits_nothing(&self, awaited: Vec<Head>) -> Result<()> {
        let own = if awaited.is_empty() { None } else { self.layout.editions()?.in_force };
        match awaited.iter().find(|head| !own.iter().any(|own| own.covers(head))) {
            None => Ok(()),
            Some(head) => bail!(
                "it still awaits edition {} ({:.8}), which this directory lacks. Run `pull` once a node that has it \
                 answers, or `pull --force` to give it up",
                head.number,
                head.id
            ),
        }
    }

    /// Sends the last edition to a machine that it revokes. That holds no secret.
    pub(crate) async fn tell_revoked(&self, machine: MachineId) -> Result<()> {
        let (shared, send) =
            (Shared::read(&self.layout)?, async |request| self.call_machine(machine, &request).await);
        deliver(send, (shared.edition.as_ref(), &shared.files), Update::default(), &Revision::default()).await
    }

    /// Has the machine enforce and store what an edition revokes, although it cannot put that in force.
    pub(crate) async fn tell_revocations(&self, machine: MachineId, edition: &Edition) -> Result<()> {
        let send = async |request| self.call_machine(machine, &request).await;
        match deliver(send, (Some(edition), &SharedTexts::new()), Update::default(), &Revision::default())
            .await
        {
            Err(cause) if has_status(&cause, StatusCode::CONFLICT) => Ok(()),
            outcome => outcome,
        }
    }

    async fn update_machines(
        &self,
        machines: impl Iterator<Item = MachineId>,
        shared: &Shared,
    ) -> Vec<Result<()>> {
        let (mut machines, turns) = (Vec::from_iter(machines), Semaphore::new(EDITIONS_AT_ONCE));
        // So that it spreads from all over the map.
        machines.shuffle(&mut rand::rng());
        let updates = stream::iter(machines).map(async |machine| {
            let update = async {
                if !self.update_machine(machine, shared, || turns.try_acquire().ok()).await? {
                    let turn = turns.acquire().await?;
                    self.update_machine(machine, shared, || Some(turn)).await?;
                }
                anyhow::Ok(())
            };
            let Err(cause) = update.await else { return Ok(()) };
            Err((machine, self.follow_up(machine, cause, shared).await.context(self.describe(machine))))
        });
        self.explain(updates.buffer_unordered(NODES_AT_ONCE).collect().await, shared.edition.as_ref()).await
    }

    async fn explain(
        &self,
        outcomes: Vec<Result<(), (MachineId, anyhow::Error)>>,
        edition: Option<&Edition>,
    ) -> Vec<Result<()>> {
        let explain = async |outcome: Result<(), _>| match (outcome, edition) {
            (Err((machine, cause)), Some(edition)) => Err(self.with_word_of(machine, edition, cause).await),
            (outcome, _) => outcome.map_err(|(_, cause)| cause),
        };
        stream::iter(outcomes).map(explain).buffered(NODES_AT_ONCE).collect().await
    }

    /// Tells a replaced machine that has come back, and says what a machine that is revoked needs.
    async fn follow_up(&self, machine: MachineId, cause: anyhow::Error, shared: &Shared) -> anyhow::Error {
        let is_untrusted =
            matches!(cause.downcast_ref(), Some(ClientError::Io(io)) if io.kind() == ErrorKind::InvalidData);
        // One that runs from its bundle here would take its successor's certificate for its own.
        if is_untrusted && shared.inventory.placement != Placement::Loopback {
            let tell = async {
                let unrevoked = NetworkMap { revoked_certs: Default::default(), ..self.map.clone() };
                let lenient = Self::with_map(self.layout.root(), unrevoked)?;
                ensure!(lenient.certificate_of(machine).await?.is_revoked(&self.map.revoked_certs));
                lenient.tell_revoked(machine).await
            };
            if let Err(cause) = tell.await {
                tracing::debug!("cannot tell {}: {cause:#}", self.describe(machine));
            }
        }
        let own = files::read(&self.layout.node(&self.map.machine_name(machine)).identity().cert);
        match own
            .is_ok_and(|pem| Identity::from_pem(&pem).is_ok_and(|it| it.is_revoked(&self.map.revoked_certs)))
        {
            true => {
                cause.context("its bundle's certificate is revoked, so it needs `replace` or `install-cert`")
            }
            false => cause,
        }
    }

    async fn update_simulator(&self, simulator: &RemoteSimulator, ca: &str, is_current: bool) -> Result<()> {
        let bundle = self.layout.simulator(&simulator.host);
        if !is_current {
            simulator.control.revoke(self.map.revoked_certs.clone()).await?;
            bail!(
                "the link simulator on {:?} has only the revocations, since most nodes do not answer, or have changes that `pull` must settle",
                simulator.host
            );
        }
        simulator.control.set_links(keybraid_links::Config::load(&bundle.config())?.links).await?;
        let own = bundle.identity();
        let cert = own
            .cert
            .exists()
            .then(|| files::parse(&own.cert, |pem| Ok(Identity::from_pem(pem)?)))
            .transpose()?;
        match cert {
            // A revoked one stays in the bundle until an outside CA sends the next, and the CAs come with that.
            Some(cert) if cert.is_revoked(&self.map.revoked_certs) => {}
            Some(_) if own.key.exists() => simulator.control.set_tls(own.read()?, ca).await?,
            _ => simulator.control.set_cas(ca).await?,
        }
        simulator.control.revoke(self.map.revoked_certs.clone()).await
    }

    /// False, and nothing is sent, if it lacks the last whole edition and gets no `turn`.
    async fn update_machine<'a>(
        &self,
        machine: MachineId,
        shared: &Shared,
        turn: impl FnOnce() -> Option<SemaphorePermit<'a>>,
    ) -> Result<bool> {
        let name = &self.map.machine_name(machine);
        let endpoint = self.machines[&machine].lock().await.endpoint.clone();
        let mut connection = timeout(UPDATE_LIMIT, endpoint.connect()).await.ok().context("no answer")??;
        // The update may hold a private key, and a machine that was replaced may still be answering.
        let peer = connection.peer()?;
        ensure!(peer.role == Role::Node && *peer.name == **name, "{peer} answered in its place");
        ensure!(!peer.is_revoked(&self.map.revoked_certs), "its certificate is revoked");
        let mut send = async |request| {
            let reply =
                timeout(UPDATE_LIMIT, connection.send(&request)).await.ok().context("no answer")??;
            reply.success()?;
            anyhow::Ok(reply)
        };
        let report: StatusReport = send(Request::get(STATUS_PATH)).await?.json()?;
        let in_force = shared.edition.as_ref().zip(report.revision.editions.first());
        let has_base = in_force.is_some_and(|(edition, id)| edition.deltas_after(id).is_some());
        let turn = turn().filter(|_| !has_base);
        if turn.is_none() && !has_base {
            return Ok(false);
        }
        let mut own = self.own_files(&peer, shared.inventory.machine(machine))?;
        let mut lacks_key = false;
        if let (Some(cert), None) = (&own.cert, &own.key) {
            let wanted = Identity::from_pem(cert)?.key_id;
            if wanted != peer.key_id {
                let held: CertificatesReport = send(Request::get(CERTIFICATES_PATH)).await?.json()?;
                lacks_key = !held.key_ids.contains(&wanted);
            }
        }
        // It would refuse the rest of the update too.
        own.cert.take_if(|_| lacks_key);
        let bundle = self.layout.node(name);
        let lacks_mask = report.status.alarms.iter().any(|alarm| alarm.kind == AlarmKind::NoMask);
        if lacks_mask {
            own.mask =
                self.mask_in(&bundle.mask_key(), |ca| derived_mask(ca, &shared.inventory, machine.node))?;
        }
        // It cannot miss the second until it has the map that gives it one.
        if let Some(salt) = &self.map.nodes[machine.node.index()].second_mask_salt
            && (lacks_mask || report.revision.map != shared.files[&SharedFile::Map].0)
        {
            own.second_mask =
                self.mask_in(&bundle.second_mask_key(), |ca| salted_mask(ca, machine.node, Some(salt)))?;
        }
        deliver(&mut send, (shared.edition.as_ref(), &shared.files), own, &report.revision).await?;
        for alone in
            shared.revoked_alone.iter().filter(|it| !report.revision.editions.iter().any(|id| id == it.id()))
        {
            self.tell_revocations(machine, alone).await.with_context(|| format!("it lacks {alone}"))?;
        }
        // The change may have ended the connection, by revoking the certificate that made it.
        if report.status.alarms.iter().any(|alarm| alarm.kind == AlarmKind::ConfigBehind)
            && let Ok(reply) = send(Request::get(AWAITED_PATH)).await
        {
            self.check_awaits_nothing(reply.json()?)?;
        }
        if lacks_key {
            tracing::warn!(
                "{name} keeps its certificate, since neither it nor this directory has the key of its new one. Run \
                 `sync` in the copy that renewed it, or `renew --node` here"
            );
        }
        Ok(true)
    }

    /// A bundle gets its own at the directory's next change.
    fn mask_in(&self, path: &Path, derive: impl Fn(&[u8]) -> String) -> Result<Option<String>> {
        match path.exists() {
            true => files::read(path).map(Some),
            false => {
                Ok(Deployment::load_authority(&self.layout)?.as_ref().and_then(Authority::secret).map(derive))
            }
        }
    }

    /// A certificate or key that the bundle lacks is held by the node, or by another operator.
    fn own_files(&self, shown: &Identity, record: &MachineRecord) -> Result<Update> {
        let (bundle, mut update) = (self.layout.node(&shown.name), Update::default());
        let if_there = |path: &Path| path.exists().then(|| files::read(path)).transpose();
        let settings = files::read(&bundle.config())?;
        for device in NodeSettings::parse(&settings)?.devices {
            for path in
                [device.ca, device.cert, device.key].into_iter().flatten().filter(|path| path.is_relative())
            {
                let text = if_there(&bundle.folder.join(&path))?;
                update.device_files.extend(text.map(|text| (path.display().to_string(), text)));
            }
        }
        update.settings = Some(settings);
        if let Some(cert) = if_there(&bundle.identity().cert)? {
            let ours = Identity::from_pem(&cert)?;
            let is_stale =
                ours.is_revoked(&self.map.revoked_certs) || record.was_renewed_in_place(shown, &ours);
            if ours.fingerprint != shown.fingerprint && !is_stale {
                (update.cert, update.key) = (Some(cert), if_there(&bundle.identity().key)?);
            }
        }
        Ok(update)
    }
}
