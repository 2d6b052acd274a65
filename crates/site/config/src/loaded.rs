//! A whole configuration, read, checked and ready for use.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::io::{self, BufRead};
use std::path::Path;
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use keybraid_core::wire::AFTER_0_4;
use keybraid_core::{AlarmKind, AppName, Limits, LinkSpec, MachineId, Machines, NodeId, Side};
use keybraid_https::Standing;
use keybraid_tls::{Credentials, Identity, Role, ServerConfig, Trust};

use super::approvals::Approvals;
use super::directory::read_directory;
use super::edition::{Edition, SharedFile};
use super::editions::{ASIDE_FILE, AWAITED_FILE, DELTAS_FILE, EDITION_FILE, Editions};
use super::files::{Device, Files};
use super::folder::{Folder, Replacement};
use super::index::AppIndex;
use super::map::{MapLink, MapNode, NetworkMap, STANDBY_SUFFIX, check_numbers_are_kept};
use super::mask::{MASK_FILE, SECOND_MASK_FILE, own_masks};
use super::past::{Past, witness_lists};
use super::piece::{Piece, PieceText};
use super::revocations::Revocations;
use super::settings::{DeviceSettings, NodeSettings};
use super::text::{Fingerprint, sha256_hex};
use super::update::{Revision, Update};
use super::vouched::Vouched;

/// Each delta copies it, so all that can be large is shared.
#[derive(Clone)]
pub struct Loaded {
    pub folder: Folder,
    pub settings: NodeSettings,
    pub core: keybraid_core::Config,
    pub machines: Machines,
    pub formats: crate::Formats,
    pub(super) finalised_by: Option<crate::Formats>,
    pub directory: AppIndex,
    pub revision: Revision,
    pub credentials: Credentials,
    pub trust: Arc<Trust>,
    pub trust_digest: String,
    pub api_tls: Arc<ServerConfig>,
    pub peer_tls: Arc<ServerConfig>,
    /// By the far node and the device's number.
    pub devices: BTreeMap<(NodeId, u8), Device>,
    nodes: Arc<Vec<MapNode>>,
    pub(super) ids: Arc<HashMap<String, NodeId>>,
    pub editions: Editions,
    /// By the files themselves.
    pub(super) listed: Arc<Revocations>,
    /// By the files, or by any of the editions. Those of the latest deltas may be only in `core`.
    revoked: Arc<Revocations>,
    only_auditor_keys: BTreeMap<String, BTreeSet<Fingerprint>>,
    past: Arc<Past>,
    pub approvals: Option<Arc<Approvals>>,
    /// A later edition has a map without this machine.
    pub(super) is_dropped: bool,
}

/// What a witness knows of the machines that share a node's audit entries.
pub struct Witnessed {
    /// Its standby and its witnesses' machines, if they are gone or may be. The first machine stands for a whole node.
    pub gone: BTreeSet<MachineId>,
    /// The nodes that it is or has been a witness of. A retired one's settings are no longer there to say so.
    pub witness_of: BTreeSet<NodeId>,
}

impl Loaded {
    /// Shared files that are not as they were signed are used for now, and mended from other nodes.
    pub fn read(settings_path: &Path) -> Result<Self> {
        Self::read_from(&Folder::open(settings_path, None)?)
    }

    pub fn read_from(folder: &Folder) -> Result<Self> {
        let mut editions = Editions::read_from(folder)?;
        super::remembered::recall(folder, &mut editions)?;
        Ok(Self::read_under(folder, &Update::default(), editions)?.0)
    }

    /// Checks that a node could load these files, and writes nothing. An operator's tools ask before they sign.
    pub fn rehearse(settings_path: &Path, update: &Update) -> Result<()> {
        Self::read_under(&Folder::plain(settings_path), update, Editions::default())?.0.check_devices()
    }

    /// Reads the files, taking what `update` gives in place of what is on disk. Also returns the
    /// writes that would bring the disk into line.
    pub(super) fn read_under(
        folder: &Folder,
        update: &Update,
        mut editions: Editions,
    ) -> Result<(Self, Vec<Replacement>)> {
        let settings_path = folder.settings_path();
        let mut files = Files::new(folder, update);
        // An unknown member of a signed file is a later release's. In any other it may be a slip.
        let is_signed = editions.in_force.is_some();
        let settings = files.parse(settings_path, update.settings.as_deref(), NodeSettings::parse)?;
        settings.check().with_context(|| settings_path.display().to_string())?;
        let (map, ids, mut topology) = files.parse(&settings.map, update.map.as_deref(), |text| {
            let map = if is_signed { NetworkMap::parse(text) } else { NetworkMap::parse_known(text) }?;
            let (ids, topology) = (map.ids()?, map.topology()?);
            Ok((map, ids, topology))
        })?;
        editions.is_upgrading = map.is_upgrading;
        let id_of = |name: &String| {
            let id = ids.get(name).copied();
            id.with_context(|| format!("{}: the map has no node called {name:?}", settings_path.display()))
        };
        let machine_of = |name: &String| match find_standby(&map.nodes, &ids, name) {
            Some(standby) => Ok(standby),
            None => id_of(name).map(MachineId::first),
        };
        let MachineId { node: id, side } = machine_of(&settings.name)?;
        settings.dial.keys().try_for_each(|name| machine_of(name).map(drop))?;
        let paired = map.machines().filter(|machine| machine.side == Side::Second);
        let gone = map.nodes.iter().zip(0..).filter(|(node, _)| node.is_gone()).map(|(_, id)| NodeId(id));
        let (paired, gone) = (paired.map(|machine| machine.node).collect(), gone.collect());
        let others = |list: &Vec<String>| {
            list.iter().filter_map(|name| id_of(name).ok().filter(|it| *it != id)).collect()
        };
        let former_witnesses = settings.former_witnesses.iter().map(others).collect();
        let mut witnesses = settings.witnesses.iter().map(id_of).collect::<Result<Vec<_>>>()?;
        let distinct = BTreeSet::from_iter(witnesses.iter().chain([&id])).len() == witnesses.len() + 1;
        ensure!(distinct, "{}: witnesses must be other nodes, each named once", settings_path.display());
        witnesses.retain(|witness| !map.nodes[witness.index()].retired);

        let (directory, moves) =
            files.scan(&settings.directory, update.text(SharedFile::Directory), |text| {
                let deltas = editions.in_force.iter().flat_map(Edition::deltas);
                AppIndex::of_lines(
                    read_directory(text, !is_signed),
                    deltas.flat_map(|delta| delta.body().applications),
                    &ids,
                    id,
                )
            })?;
        let is_near = |node| node == id || topology.neighbours(id).iter().any(|it| it.0 == node);
        let (paired, gone, keeps_a_register) =
            (Arc::new(paired), Arc::new(gone), directory.gateways().any(is_near));
        let machines = Machines { side, paired, gone, former_witnesses, keeps_a_register };
        let records = Path::new(SharedFile::Records.name());
        let may_be_denied = |name: &str| {
            directory.find(name).is_none_or(|it| it.node == id)
                || moves.refuges.of(name).is_some_and(|it| it.node == id)
        };
        // Release 0.3.0's commands refuse a map that lists witnesses.
        let lists = |text: &str| {
            (is_signed && map.formats.are_of_0_3_0()).then(|| witness_lists(text.as_bytes(), &ids))
        };
        let read_past = |text: &mut dyn BufRead| match map.formats.are_of_0_3_0() {
            true => io::read_to_string(text)
                .map(|all| (Past::read(all.as_bytes(), may_be_denied), lists(&all)))
                .map_err(Into::into),
            false => Ok((Past::read(text, may_be_denied), None)),
        };
        // The node can start without.
        let past = is_signed.then(|| files.scan(records, update.text(SharedFile::Records), read_past).ok());
        let (past, signed_lists) = past.flatten().unwrap_or_else(|| (Past::default(), lists("")));
        topology.witness_lists.extend(signed_lists.into_iter().flatten());
        topology.removed_standbys.extend(past.removed_standbys(&map));
        let (trust, trust_digest) = files.trust(&settings.ca, update.ca.as_deref())?;
        let mut trust = map.narrow(&trust)?;
        if !map.formats.allows(AFTER_0_4) && trust.kept_to_subjects().next().is_some() {
            trust = trust.sparing_unlisted()?;
        }
        let pins = map.approvals.as_ref().map(|rule| &rule.machines);
        let trust_digest = sha256_hex(&format!("{trust_digest}{:?}{pins:?}", map.revoked_certs));
        let next_key = files.next_key(&settings);
        let key = update.key.as_deref().or(next_key.as_deref().map(String::as_str));
        let own = [(&settings.cert, update.cert.as_deref()), (&settings.key, key)];
        let credentials = files.credentials(own)?;
        let Identity { role, name, fingerprint, .. } = &credentials.identity;
        ensure!(
            *role == Role::Node
                && **name == settings.name
                && !credentials.identity.is_revoked(&map.revoked_certs),
            "{}: this is not a certificate for node {:?}, or it is revoked",
            folder.join(&settings.cert).display(),
            settings.name
        );

        let mut devices = BTreeMap::new();
        for device in &settings.devices {
            let loaded = files.device(device, &credentials, (&trust, &trust_digest));
            let loaded = loaded.with_context(|| format!("the device for {:?}", device.peer))?;
            let is_same = |other: &Device| {
                let name =
                    |device: &DeviceSettings| device.peer_sae_id.clone().unwrap_or(device.peer.clone());
                other.endpoint.to_string() == loaded.endpoint.to_string()
                    && (name(&other.settings), &other.tls_digest) == (name(device), &loaded.tls_digest)
            };
            let (path, peer) = (settings_path.display(), &device.peer);
            ensure!(!devices.values().any(is_same), "{path}: the device at {} is listed twice", device.url);
            let is_new = devices.insert((id_of(peer)?, device.number), loaded).is_none();
            ensure!(is_new, "{path}: {peer:?} has two devices with the same `number`");
        }
        let storage_key = folder.join(&settings.storage_key);
        let is_spared = files.replacements.iter().all(|file| folder.join(&file.path) != storage_key);
        ensure!(is_spared, "{}: the change would overwrite the storage key", storage_key.display());
        let uses = [&settings.map, &settings.directory, &settings.ca, &settings.cert, &settings.key];
        for name in [
            EDITION_FILE,
            ASIDE_FILE,
            AWAITED_FILE,
            DELTAS_FILE,
            MASK_FILE,
            SECOND_MASK_FILE,
            SharedFile::Records.name(),
        ] {
            let is_used = uses.iter().any(|path| folder.join(path) == folder.join(name))
                || update.device_files.contains_key(name);
            ensure!(!is_used, "{}: the node keeps {name} for its own use", settings_path.display());
        }
        let mut listed =
            Revocations { applications: directory.times_revoked(), ..Revocations::of(&map, &[]) };
        // The deltas' lines are counted there, so their marks are no further revocations.
        for delta in editions.in_force.iter().flat_map(Edition::deltas) {
            listed.withdrawn.applications.add(&delta.revocations().withdrawn.applications);
        }
        let listed = Arc::new(listed);
        let own_mask = own_masks(folder, &mut files, update, &map.nodes[id.index()])?;
        let loaded = Self {
            core: keybraid_core::Config {
                id,
                topology: Arc::new(topology),
                moves: Arc::new(moves),
                revocations: Arc::default(),
                witnesses,
                limits: settings.limits,
                own_mask,
            },
            revision: Revision {
                map: files.digest(&settings.map),
                directory: files.digest(&settings.directory),
                ca: files.digest(&settings.ca),
                records: files.digest(records),
                settings: files.digest(settings_path),
                certificate: fingerprint.clone(),
                is_in_token: credentials.is_in_token,
                ..Revision::default()
            },
            api_tls: keybraid_tls::api_server(&credentials, &trust)?,
            peer_tls: keybraid_tls::peer_server(&credentials, &trust)?,
            folder: folder.clone(),
            formats: map.formats,
            finalised_by: map.finalised_by,
            nodes: Arc::new(map.nodes),
            only_auditor_keys: map.only_auditor_keys,
            past: Arc::new(past),
            approvals: map.approvals.map(Arc::new),
            machines,
            editions: Editions::default(),
            revoked: listed.clone(),
            is_dropped: false,
            listed,
            settings,
            directory,
            credentials,
            trust: Arc::new(trust),
            trust_digest,
            devices,
            ids: Arc::new(ids),
        };
        Ok((loaded.under(editions)?, files.replacements))
    }

    /// The same files, with the revocations of all these editions in force too.
    pub(super) fn under(mut self, mut editions: Editions) -> Result<Self> {
        let before = (self.revoked.certs.len(), self.revoked.withdrawn.ca_roles.clone());
        let overtaking = editions
            .awaited
            .iter()
            .filter(|head| !editions.all().any(|it| head.has_signer_in(&it.revocations)));
        let overtaking = overtaking.filter_map(|head| Some(&head.delta.as_ref()?.revocations));
        let revoked = Arc::make_mut(&mut self.revoked);
        editions
            .all()
            .map(|edition| &edition.revocations)
            .chain(overtaking)
            .for_each(|more| revoked.add(more));
        if self.revoked.applications != self.listed.applications {
            self.directory.revoke(&self.revoked.applications);
        }
        self.drop_retired_links();
        self.recall_former_links();
        // Further revocations are no mere amendment, and `only_amends` goes by whether the map is shared.
        Arc::make_mut(&mut self.core.topology).protocol = Some(self.formats.protocol);
        let (certs, ca_roles) = (&self.revoked.certs, &self.revoked.withdrawn.ca_roles);
        if (certs.len(), ca_roles) != (before.0, &before.1) {
            let trust = self.trust.without(certs)?;
            let left = self.revoked.narrow(&trust, &self.listed.withdrawn.ca_roles)?;
            // A role that an edition gives again stays, or whoever brings its files could be shut out.
            let believed = editions.aside.iter().filter(|edition| !edition.has_signer_in(&self.revoked));
            let given = believed.fold(left.clone(), |it, edition| edition.widen(it, &self.revoked));
            let kept = &trust.ca_roles() & &given.ca_roles();
            self.trust = Arc::new(if kept == left.ca_roles() { left } else { trust.with_ca_roles(&kept)? });
            self.trust_digest = sha256_hex(&format!("{}{certs:?}{ca_roles:?}", self.trust_digest));
            self.api_tls = keybraid_tls::api_server(&self.credentials, &self.trust)?;
            self.peer_tls = keybraid_tls::peer_server(&self.credentials, &self.trust)?;
        }
        let counts = self.revoked.applications.iter().map(|(name, times)| (name.into(), *times)).collect();
        let vacant = self.revoked.applications.keys().filter(|name| self.directory.find(name).is_none());
        let vacant = vacant.map(Into::into).collect();
        self.core.revocations = Arc::new(keybraid_core::Revocations { counts, vacant });
        editions.awaited.retain(|head| !head.has_signer_in(&self.revoked) && self.still_believes(head));
        self.revision.edition = editions.in_force.as_ref().map_or(0, Edition::number);
        self.revision.editions = editions.ids();
        Ok(Self { editions, ..self })
    }

    fn drop_retired_links(&mut self) {
        let old = &self.core.topology;
        let is_retired = |link: &LinkSpec| {
            let ends = [link.ends.leader, link.ends.follower].map(|end| self.name(end).to_owned());
            self.revoked.has_retired(&MapLink { ends, generation: link.generation, ..MapLink::default() })
        };
        if self.revoked.withdrawn != self.listed.withdrawn && old.links().iter().any(is_retired) {
            let links = old.links().iter().filter(|link| !is_retired(link)).cloned();
            self.core.topology = Arc::new(old.with_links(links.collect()));
        }
    }

    fn recall_former_links(&mut self) {
        let ended = self.revoked.withdrawn.links.iter().chain(&self.revoked.withdrawn.pads);
        let former = ended
            .filter_map(|([a, b], _)| {
                Some(keybraid_core::LinkEnds::new(*self.ids.get(a)?, *self.ids.get(b)?))
            })
            .collect();
        if self.core.topology.former_links != former {
            Arc::make_mut(&mut self.core.topology).former_links = former;
        }
    }

    /// The same files, with the revocations of `other`'s editions in force too.
    pub fn with_editions_of(self, other: &Self) -> Result<Self> {
        let mut editions = self.editions.clone();
        editions.add(&other.editions);
        self.under(editions)
    }

    pub(super) fn lacks_any_of(&self, revocations: &Revocations) -> bool {
        revocations.missing_from(&self.revoked).next().is_some()
    }

    /// Whether an operator has revoked, retired or removed this machine, so that it must serve no more.
    pub fn is_dismissed(&self) -> bool {
        self.is_dropped
            || self.credentials.identity.is_revoked(&self.revoked.certs)
            || self.revoked.nodes.contains(self.name(self.core.id))
    }

    /// Fails if the rule in force asks for more signatures than it has.
    pub(super) fn check_approved(&self, edition: &impl Vouched) -> Result<()> {
        let (Some(rule), signer) = (&self.approvals, edition.signer()) else { return Ok(()) };
        if edition.only_revokes_applications() && rule.knows(signer, &signer.name) {
            return Ok(());
        }
        self.check_signers(edition.signers())
    }

    pub fn check_signers<'a>(&self, signers: impl IntoIterator<Item = &'a Identity>) -> Result<()> {
        let rule = self.approvals.as_ref().context("this network takes no approvals")?;
        let lacking = rule.lacking(signers, &self.revoked.certs);
        ensure!(lacking == 0, "it needs the approval of {} operators, and lacks {lacking}", rule.needed);
        Ok(())
    }

    /// For fetching signed editions from a machine whose key one of them may approve.
    pub fn without_pins(self: Arc<Self>) -> Result<Arc<Self>> {
        if self.approvals.is_none() {
            return Ok(self);
        }
        Ok(Arc::new(Self { approvals: None, trust: Arc::new(self.trust.unpinned()?), ..Self::clone(&self) }))
    }

    fn has_approved_key(&self, identity: &Identity) -> bool {
        self.approvals.as_ref().is_none_or(|rule| rule.knows(identity, self.name_of(identity)))
    }

    /// Whether the signer is an operator in good standing, with any approvals that are needed.
    pub fn believes(&self, edition: &impl Vouched) -> bool {
        let is_introduced = || {
            // An edition that waits for its files may have revoked the operator who introduced the CA.
            let known = self
                .editions
                .later()
                .fold(Trust::clone(&self.trust), |it, later| later.widen(it, &self.revoked));
            edition.is_signed_under(&edition.leads_on_from(self.editions.network(), &known, &self.revoked))
        };
        self.check_approved(edition).is_ok()
            && !edition.has_signer_in(&self.revoked)
            && (edition.is_signed_under(&self.trust)
                || self.approvals.as_ref().is_some_and(|rule| rule.outlasts_its_signer(edition, &self.trust))
                || is_introduced())
    }

    /// Whether the CA of an edition that was believed has not been revoked since, and its approvals still suffice.
    pub(super) fn still_believes(&self, edition: &impl Vouched) -> bool {
        self.check_approved(edition).is_ok()
            && (edition.was_signed_under(&self.trust)
                || edition.was_signed_under(&edition.widen(Trust::clone(&self.trust), &self.revoked)))
    }

    fn is_revoked(&self, identity: &Identity) -> bool {
        let (name, marks) = (&*identity.name, &self.revoked.withdrawn.auditors);
        let is_added_again = || {
            !marks.exceeds(&self.listed.withdrawn.auditors, name)
                && self.only_auditor_keys.get(name).is_some_and(|keys| keys.contains(&identity.key_id))
        };
        identity.is_revoked(&self.revoked.certs)
            || identity.role == Role::Auditor && marks.count(name) > 0 && !is_added_again()
    }

    /// Fails if a shared file is not as it was signed.
    pub fn check_whole(&self) -> Result<()> {
        let Some(edition) = &self.editions.in_force else { return Ok(()) };
        SharedFile::ALL.into_iter().try_for_each(|file| {
            let is_signed = edition.digest(file) == self.revision.digest(file);
            ensure!(is_signed, "{} is not as it was signed in {edition}", file.name());
            Ok(())
        })
    }

    /// Whether it knows of signed files that it does not have in force.
    pub fn is_behind(&self) -> bool {
        !self.editions.awaited.is_empty()
            || self.editions.later().next().is_some()
            || self.check_whole().is_err()
    }

    /// Whether an old data folder would take its editions back, with no witness to show it later ones.
    pub fn could_forget_unnoticed(&self) -> bool {
        self.core.witnesses.is_empty() && self.folder.is_read_only()
    }

    /// Fails if a site has recovery nodes, and no machine would know whose word to take that it is lost.
    pub fn check_witness_lists(&self) -> Result<()> {
        let is_unlisted = |home: &NodeId| !self.core.topology.witness_lists.contains_key(home);
        match self.core.moves.refuges.homes().find(is_unlisted).map(|home| self.name(home)) {
            None => Ok(()),
            Some(home) => anyhow::bail!(
                "{}: applications at {home:?} have a recovery node, so that node needs `\"witness_lists\": [[...]]`, with \
                 the `witnesses` from its node.toml",
                self.folder.join(&self.settings.map).display()
            ),
        }
    }

    /// Whether other nodes may have other applications or homes in force, until an operator settles a race.
    pub fn has_rival_directory(&self) -> bool {
        // An edition of revocations alone has no files.
        let has_deltas = |edition: &Edition| edition.deltas_bytes() > 0;
        self.editions.rivals().any(|rival| match rival.digest(SharedFile::Directory) {
            "" => false,
            digest => {
                digest != self.revision.directory
                    || self.editions.in_force.iter().chain([rival]).any(has_deltas)
            }
        })
    }

    pub fn alarms(&self) -> impl Iterator<Item = AlarmKind> + use<> {
        let conflict = self
            .editions
            .rivals()
            .find(|it| !it.only_revokes_applications())
            .map(|_| AlarmKind::ConfigConflict);
        let needs_second = self.nodes[self.core.id.index()].second_mask_salt.is_some();
        let lacks_mask = self.core.own_mask.as_ref().is_none_or(|masks| needs_second && !masks.has_second());
        let no_mask = lacks_mask.then_some(AlarmKind::NoMask);
        conflict.into_iter().chain(self.is_behind().then_some(AlarmKind::ConfigBehind)).chain(no_mask)
    }

    /// The file's text, if what is on disk has this digest.
    pub fn shared_file(&self, file: SharedFile, digest: &str) -> Option<String> {
        self.folder.text(self.path_of(file)).ok().filter(|text| sha256_hex(text) == digest)
    }

    /// The other nodes that this one is or has been a witness of, or may be since their settings are not signed. It reads
    /// the disk.
    pub fn ever_witnessed(&self) -> BTreeMap<NodeId, Witnessed> {
        let records = self.folder.reader(self.path_of(SharedFile::Records), 0);
        let records = io::BufReader::new(records.unwrap_or_else(|_| Box::new(io::empty())));
        let all = witness_lists(records, &self.ids);
        let may_list =
            |lists: &[Vec<NodeId>], node| lists.is_empty() || lists.iter().flatten().any(|it| *it == node);
        let standbys = self.core.topology.removed_standbys.iter().map(|it| MachineId::first(*it).partner());
        let all_gone =
            Vec::from_iter(self.machines.gone.iter().map(|it| MachineId::first(*it)).chain(standbys));
        let gone = |node, lists| {
            all_gone.iter().copied().filter(|it| it.node == node || may_list(lists, it.node)).collect()
        };
        let witness_of = |node| {
            let listing = all.iter().filter(move |(_, lists)| lists.iter().flatten().any(|it| *it == node));
            listing.map(|(other, _)| *other).collect()
        };
        let mine = all.iter().filter(|(node, lists)| **node != self.core.id && may_list(lists, self.core.id));
        mine.map(|(&node, lists)| (node, Witnessed { gone: gone(node, lists), witness_of: witness_of(node) }))
            .collect()
    }

    /// This node's present and former witnesses.
    pub fn witnesses_so_far(&self) -> BTreeSet<NodeId> {
        self.machines.former_witnesses.iter().flatten().chain(&self.core.witnesses).copied().collect()
    }

    pub(super) fn has_file(&self, file: SharedFile, digest: &str) -> bool {
        self.folder.digest(self.path_of(file)).is_some_and(|own| own == digest)
    }

    /// One of an edition that it holds, or of a file in force. It reads the disk.
    pub fn piece(&self, name: &str) -> Option<PieceText> {
        let of_file = |file: SharedFile| {
            let (start, bytes) = Piece::locate(&self.editions.in_force.as_ref()?.pieces(file), name)?;
            let piece = PieceText::from(self.folder.part(self.path_of(file), start, bytes)?);
            (piece.sha256 == name).then_some(piece)
        };
        let of_edition = self.editions.all().find_map(|edition| edition.piece(name));
        of_edition.map(Into::into).or_else(|| SharedFile::ALL.into_iter().find_map(of_file))
    }

    fn path_of(&self, file: SharedFile) -> &Path {
        match file {
            SharedFile::Map => &self.settings.map,
            SharedFile::Directory => &self.settings.directory,
            SharedFile::Ca => &self.settings.ca,
            SharedFile::Records => Path::new(file.name()),
        }
    }

    /// The machines that it compares configurations with: its partner, those at the far ends of its
    /// links, and those of the two nodes beside it in the map, so that news gets round whatever the links are.
    pub fn contacts(&self) -> BTreeSet<MachineId> {
        let (me, count) = (self.core.id, self.nodes.len());
        let ring = (1..count).map(|step| NodeId(((me.index() + step) % count) as u16));
        let mut ring = ring.filter(|node| !self.nodes[node.index()].retired);
        let linked = self.core.topology.neighbours(me).iter().map(|(node, _)| *node);
        let nodes = linked.chain(ring.next()).chain(ring.next_back()).chain([me]);
        nodes.flat_map(|node| self.other_machines(node)).collect()
    }

    pub fn me(&self) -> MachineId {
        MachineId { node: self.core.id, side: self.machines.side }
    }

    /// The node's machines, without this one.
    pub fn other_machines(&self, node: NodeId) -> impl Iterator<Item = MachineId> {
        let entry = self.nodes.get(node.index()).filter(|entry| !entry.retired);
        let machines = entry.into_iter().flat_map(MapNode::sides).map(move |side| MachineId { node, side });
        machines.filter(|machine| *machine != self.me())
    }

    /// Checks that the devices and the links match. They need not when a map has come from another node
    /// ahead of the operator's settings, so such a map is still put in force, and the node still starts.
    pub fn check_devices(&self) -> Result<()> {
        self.check_devices_but(|_| false)
    }

    /// The same, but passes a device whose link an operator has retired. It lies unused until the settings come.
    pub fn check_devices_after_retirements(&self) -> Result<()> {
        self.check_devices_but(|DeviceSettings { peer, generation, .. }| {
            let ends = [self.name(self.core.id).to_owned(), peer.clone()];
            self.revoked.nodes.contains(peer)
                || self.revoked.has_retired(&MapLink { ends, generation: *generation, ..MapLink::default() })
        })
    }

    fn check_devices_but(&self, may_lack_link: impl Fn(&DeviceSettings) -> bool) -> Result<()> {
        let linked = BTreeSet::from_iter(self.core.topology.neighbours(self.core.id).iter().map(|it| it.0));
        let fed = BTreeSet::from_iter(self.devices.keys().map(|(peer, _)| *peer));
        if let Some(&peer) = linked.difference(&fed).next() {
            anyhow::bail!("the link to {:?} has no `[[device]]`", self.name(peer));
        }
        let mut stray = self.devices.iter().filter(|((peer, _), _)| !linked.contains(peer));
        if let Some((&(peer, _), _)) = stray.find(|(_, device)| !may_lack_link(&device.settings)) {
            anyhow::bail!(
                "a `[[device]]` has the `peer` {:?}, to which this node has no link",
                self.name(peer)
            );
        }
        Ok(())
    }

    /// Checks that a running node can go from `old` to this.
    pub fn check_follows(&self, old: &Self) -> Result<()> {
        self.settings.check_follows(&old.settings)?;
        if !self.devices.keys().eq(old.devices.keys()) {
            self.check_devices()?;
        }
        if self.editions.in_force.is_none() && old.check_witness_lists().is_ok() {
            self.check_witness_lists()?;
        }
        self.check_lifetime_is_signed()?;
        check_numbers_are_kept(&old.nodes, &self.nodes, &self.ids)?;
        let checked = self.trust.check(&self.credentials.identity);
        checked.context("the node's certificate is out of date, or not from a CA that the node trusts")
    }

    /// An operator who retires a silent node must know how long its keys may last, and cannot ask it.
    pub fn check_lifetime_is_signed(&self) -> Result<()> {
        let signed = self.nodes[self.core.id.index()].longest_key_lifetime_s;
        let (most, wanted) =
            (signed.unwrap_or(Limits::default().key_lifetime_s), self.settings.limits.key_lifetime_s);
        ensure!(
            wanted <= most || self.editions.in_force.is_none() || !self.formats.allows(AFTER_0_4),
            "`[limits] key_lifetime_s` is {wanted}, and the signed map allows this node {most}. Raise it in the \
             operator's directory, and run `keybraid admin sync`"
        );
        Ok(())
    }

    /// Applications here have a recovery node, but this node has too few witnesses to be recovered.
    pub fn is_unrecoverable(&self) -> bool {
        self.core.witnesses.len() < keybraid_core::Refuges::LEAST_WITNESSES
            && self.core.moves.refuges.guard(self.core.id).is_some()
    }

    pub fn revoked_certs(&self) -> &BTreeSet<Fingerprint> {
        &self.revoked.certs
    }

    pub fn name(&self, node: NodeId) -> &str {
        self.nodes.get(node.index()).map_or("unknown", |node| &node.name)
    }

    pub fn has_standby(&self, node: NodeId) -> bool {
        self.nodes[node.index()].standby.is_some()
    }

    /// Every node's, by number.
    pub fn names(&self) -> Vec<String> {
        self.nodes.iter().map(|node| node.name.clone()).collect()
    }

    pub fn machine_name(&self, machine: MachineId) -> String {
        self.nodes.get(machine.node.index()).map_or("unknown".into(), |node| node.machine_name(machine.side))
    }

    /// Of its API. `None` if there is no such machine.
    pub fn url_of(&self, machine: MachineId) -> Option<&str> {
        let node = self.nodes.get(machine.node.index())?;
        Some(if machine.side == Side::First { &node.url } else { &node.standby.as_ref()?.url })
    }

    pub fn dial_address(&self, machine: MachineId) -> Option<&str> {
        let node = self.nodes.get(machine.node.index()).filter(|node| !node.retired)?;
        let address = node.address_of(machine.side)?;
        Some(self.settings.dial.get(&node.machine_name(machine.side)).map_or(address, String::as_str))
    }

    /// A caller in good standing may still have no business here, as when it has moved.
    pub fn standing(&self, identity: &Identity) -> Standing {
        let name = self.name_of(identity);
        let is_revoked_application = || match self.directory.find(name) {
            Some(enrolment) => !self.directory.accepts_certificate(enrolment, &identity.fingerprint),
            None => self.core.revocations.counts.contains_key(&**name),
        };
        match identity.role {
            _ if self.is_revoked(identity) => Standing::Revoked,
            _ if !self.trust.accepts(identity) => Standing::Untrusted,
            Role::Application if is_revoked_application() || !self.has_approved_key(identity) => {
                Standing::Revoked
            }
            _ if !self.has_approved_key(identity) => Standing::Untrusted,
            _ => Standing::Good(name.clone()),
        }
    }

    /// Whether no later edition can let it in as an application. A revoked name may be enrolled again, but only with a new key.
    pub fn is_denied_for_good(&self, identity: &Identity) -> bool {
        let name = self.name_of(identity);
        let times = self.core.revocations.counts.get(&**name).copied().unwrap_or(0);
        identity.role != Role::Application
            || self.is_revoked(identity)
            || self.past.had_key_before(name, &identity.key_id, times)
    }

    /// The name that a certificate stands for. An application's is its common name if that has ever been enrolled,
    /// and otherwise the one alternative name that has. So revoking one of its names does not give it another.
    pub fn name_of<'a>(&self, identity: &'a Identity) -> &'a Arc<str> {
        let is_listed = |name: &&Arc<str>| {
            self.directory.find(name).is_some() || self.core.revocations.counts.contains_key(&***name)
        };
        if identity.role != Role::Application || is_listed(&&identity.name) {
            return &identity.name;
        }
        let mut alternatives = identity.alternative_names.iter().filter(is_listed);
        alternatives
            .next()
            .filter(|first| alternatives.all(|other| other == *first))
            .unwrap_or(&identity.name)
    }

    pub fn admit(&self, identity: &Identity, role: Role) -> Result<()> {
        ensure!(identity.role == role, "{identity} is not allowed here: this needs the {role} role");
        ensure!(!self.is_revoked(identity), "the certificate of {identity} is revoked");
        ensure!(self.has_approved_key(identity), "the key of {identity} has not been approved");
        Ok(())
    }

    pub fn admit_node(&self, identity: &Identity) -> Result<MachineId> {
        self.admit(identity, Role::Node)?;
        let first = self.ids.get(&*identity.name).copied().map(MachineId::first);
        first
            .or_else(|| find_standby(&self.nodes, &self.ids, &identity.name))
            .filter(|machine| *machine != self.me() && !self.revoked.nodes.contains(self.name(machine.node)))
            .with_context(|| format!("{identity} is retired, or is not another node in the map"))
    }

    /// An operator, or an auditor.
    pub fn admit_reader(&self, identity: &Identity) -> Result<()> {
        self.admit(identity, if identity.role == Role::Auditor { Role::Auditor } else { Role::Operator })
    }

    /// The SAE ID that a certificate stands for.
    pub fn admit_application(&self, identity: &Identity) -> Result<AppName> {
        self.admit(identity, Role::Application)?;
        let name = self.name_of(identity);
        self.trust.check_id(identity, name)?;
        let may_come = || self.core.moves.refuges.of(name).is_some_and(|refuge| refuge.node == self.core.id);
        let enrolment =
            self.directory.find(name).filter(|found| found.node == self.core.id || may_come()).with_context(
                || {
                    let several = identity.alternative_names.len() > 1;
                    let or = if several { ", or its certificate names several applications" } else { "" };
                    format!("{identity} is not enrolled at this node{or}")
                },
            )?;
        ensure!(!enrolment.is_foreign, "{identity} is another operator's, and calls only its own network");
        let accepted = self.directory.accepts_certificate(enrolment, &identity.fingerprint);
        ensure!(accepted, "the certificate of {identity} is revoked");
        Ok(AppName::new(name))
    }
}

fn find_standby(nodes: &[MapNode], ids: &HashMap<String, NodeId>, name: &str) -> Option<MachineId> {
    let node = *ids.get(name.strip_suffix(STANDBY_SUFFIX)?)?;
    nodes[node.index()].standby.as_ref().map(|_| MachineId { node, side: Side::Second })
}
