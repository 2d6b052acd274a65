//! A network's directory, opened for editing.
//!
//! Edits are checked and kept in memory, and [`Deployment::save`] writes all of them or none.
//! A new network is an empty one to which every node, link and application is added.

mod ahead;
mod applications;
mod apply;
mod approvals;
mod authorities;
mod certificates;
mod deltas;
mod export;
pub(crate) mod guarantees;
mod hand_edits;
mod history;
mod holder;
mod id_forms;
mod in_use;
mod keys;
mod links;
pub(crate) mod masks;
mod merge;
mod moves;
mod nodes;
mod records;
mod rehearsal;
mod requests;
mod rewritten;
mod save;
mod simulators;
mod size;
mod skip_callers;
mod spelling;
mod standbys;
mod tokens;
mod withdrawals;
mod witnesses;

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::fs::File;
use std::net::SocketAddr;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use keybraid_config::admin_api::CertificatesReport;
use keybraid_config::{
    Application, Editions, MAP_FORMAT, NetworkMap, NodeSettings, parse_directory, sha256_hex,
};
use keybraid_core::{MachineId, NodeId};
use keybraid_model::{App, Network, Scenario, WantedRate, normal_name};
use keybraid_tls::{Authority, DEFAULT_VALID_DAYS, Identity, Trust};
use zeroize::Zeroizing;

use crate::entry::Entry;
use crate::inventory::Inventory;
use crate::ports::PortClaim;
use crate::recoveries::Recoveries;
use crate::{Bundle, Layout, Placement, files, transaction};
pub(crate) use apply::terms_set_by_commands;
pub use authorities::Issuer;
pub use certificates::{Renewal, Standing};
use holder::Holder;
pub(crate) use merge::{Loser, Race};
pub use moves::OpenStay;
pub(crate) use moves::last_stamp;
pub(crate) use records::Records;
pub use save::Staged;
pub(crate) use skip_callers::SkipCallers;

/// How to set up a network, beyond what its file says.
#[derive(Clone, Debug)]
pub struct Options {
    pub placement: Placement,
    pub issuer: Issuer,
    /// Signing requests for an outside CA are for RSA keys.
    pub rsa_requests: bool,
    pub valid_days: u32,
    /// Further applications, whose identities go in the [`LoadKit`](crate::LoadKit).
    pub pair_apps: Vec<(NodeId, App)>,
    /// For pairs of those.
    pub pair_guarantees: Vec<WantedRate>,
    /// Where other nodes dial a machine, if not where it listens: a proxy's port for it.
    pub dial: HashMap<MachineId, SocketAddr>,
    /// The link simulators' settings. Their addresses, identities and links are filled in.
    pub simulation: keybraid_links::Config,
}

impl Default for Options {
    fn default() -> Self {
        Self {
            placement: Placement::Loopback,
            issuer: Issuer::New,
            rsa_requests: false,
            valid_days: DEFAULT_VALID_DAYS,
            pair_apps: Vec::new(),
            pair_guarantees: Vec::new(),
            dial: HashMap::new(),
            simulation: Default::default(),
        }
    }
}

impl Options {
    /// With the scenario's link timing, and two applications for each of its pairs.
    pub fn for_scenario(scenario: &Scenario) -> Self {
        let mut pair_apps = Vec::new();
        for pair in scenario.pairs() {
            let app = |name, recovery: Option<NodeId>| App {
                recovery: recovery.map(|node| scenario.network.node(node).name.clone()),
                priority: pair.priority,
                shielded: pair.grade.shielded,
                short_keys: pair.key_bits < 128,
                ..App::named(name)
            };
            pair_apps.extend([
                (pair.from, app(pair.master_name(), pair.recovery[0])),
                (pair.to, app(pair.slave_name(), pair.recovery[1])),
            ]);
        }
        let Scenario { seed, burst_s, devices, .. } = *scenario;
        let simulation = keybraid_links::Config { seed, burst_s, devices, ..Default::default() };
        Self { pair_apps, pair_guarantees: scenario.wanted_rates(), simulation, ..Self::default() }
    }

    /// Gives those applications terms under which they may call by SKIP.
    pub fn enrol_pairs_for_skip(&mut self) {
        self.pair_apps.iter_mut().for_each(|(_, app)| app.refuse_single_path = true);
    }
}

/// Holds the directory's lock, so edits never overlap.
pub struct Deployment {
    pub(crate) layout: Layout,
    pub(crate) inventory: Inventory,
    pub(crate) map: NetworkMap,
    pub(crate) applications: Vec<Application>,
    /// The last one saved, and any that a pull has left for the next save to merge.
    pub(crate) editions: Editions,
    /// Loopback ports given out since the directory was opened.
    pub(crate) claims: Vec<PortClaim>,
    node_ids: HashMap<String, NodeId>,
    application_places: HashMap<String, usize>,
    /// The same by the normal form of the name. Of several, it has the one that is not revoked.
    lookalike_places: HashMap<String, usize>,
    /// `None` if the directory does not have the CA's key.
    authority: Option<Authority>,
    unsaved: Unsaved,
    /// By name and as last saved, the applications for which it was opened, unless that is all of them.
    opened: Option<BTreeMap<String, Entry>>,
    /// By machine, the digest of the settings that it is known to be running with.
    running: BTreeMap<MachineId, String>,
    /// As the machines have reported them.
    recoveries: Recoveries,
    /// No application had a higher `recovery_since` when it was opened.
    last_stamp: u64,
    /// The audit trails are known to have every change up to this number.
    entered: u64,
    /// Why the race that `pull` has left is not merged in. It then serves only to revoke applications ahead of that.
    failed_merge: Option<anyhow::Error>,
    _lock: File,
}

#[derive(Default)]
struct Unsaved {
    settings: BTreeMap<MachineId, NodeSettings>,
    simulators: BTreeMap<String, keybraid_links::Config>,
    /// Certificates and keys.
    files: Vec<(PathBuf, Zeroizing<String>)>,
    /// Files to delete, if they are there.
    removals: Vec<PathBuf>,
    /// Files that are in the way of new ones, and may be somebody's only copy.
    strays: Vec<PathBuf>,
    /// Bundles whose data and storage key belong to a machine that is gone.
    shut_out: Vec<crate::Bundle>,
    /// Machines that are to start with an empty disk.
    new_disks: BTreeSet<MachineId>,
    /// Machines that the losing side of a race has replaced.
    replaced_in_race: BTreeSet<MachineId>,
    /// What has been kept of changes that lost a race.
    kept: Vec<String>,
    /// For the trail, what the edit takes on the operator's word.
    vouched: BTreeSet<String>,
    /// `finalise` has set the map's formats, here or on the losing side of a race.
    is_finalising: bool,
    trust: Option<Trust>,
    renewed_in_place: BTreeMap<MachineId, Identity>,
    /// The machines that said that their key is in a token.
    in_tokens: BTreeSet<MachineId>,
    /// What the machines said, if they were asked.
    in_use: BTreeMap<MachineId, CertificatesReport>,
    /// A line for each holder whom the edit may cut off.
    cut_off: Vec<String>,
}

impl Deployment {
    /// Creates and saves the directory for a network.
    pub fn create(dir: &Path, network: &Network, options: Options) -> Result<Self> {
        anyhow::ensure!(
            network.approvals.is_none(),
            "whoever makes a network has all of its keys. Make it without `approvals`, have each holder make its own \
             key, and then `apply` this file"
        );
        let layout = Layout::new(dir)?;
        let (authority, trust) = options.issuer.load(&network.name)?;
        let lock = transaction::lock(layout.root())?;
        anyhow::ensure!(!layout.is_provisioned(), "{} already holds a network", dir.display());
        let inventory = Inventory {
            network_sha256: sha256_hex(&network.to_toml()),
            placement: options.placement,
            ports: BTreeMap::new(),
            nodes: Vec::new(),
            simulators: BTreeMap::new(),
            simulation: options.simulation,
            valid_days: options.valid_days,
            renewal_due: false,
            rsa_requests: options.rsa_requests,
            simulator_certificates: BTreeMap::new(),
            lasting_cas: Default::default(),
            lasting_roles: Default::default(),
            operators: Default::default(),
            left_out: Default::default(),
            set_by_command: Default::default(),
            commands_are_unknown: false,
            auditors: Default::default(),
            keys: Default::default(),
        };
        let map = NetworkMap {
            format: MAP_FORMAT,
            formats: keybraid_config::Formats::OF_THIS_RELEASE,
            name: network.name.clone(),
            ..NetworkMap::default()
        };
        let mut new = Self::assemble(layout, inventory, map, Vec::new(), None, lock)?;
        new.stage_issuer(authority, &trust);
        new.stage_trust(&trust);
        new.certify(&[Holder::Operator])?;

        for node in &network.nodes {
            new.place_node(node)?;
        }
        for (machine, address) in options.dial {
            *new.addresses_mut(machine).0 = address.to_string();
        }
        for link in &network.links {
            new.add_link(link)?;
        }
        new.choose_witnesses(network.node_ids())?;
        let apps =
            network.node_ids().flat_map(|id| network.node(id).apps.iter().map(move |app| (id, app.clone())));
        new.enrol_all(apps.collect(), options.pair_apps)?;
        new.add_guarantees(&[&network.guarantees[..], &options.pair_guarantees].concat())?;
        let staged = new.stage()?;
        new.check_nothing_is_in_the_way(&staged)?;
        new.commit(staged).map(|()| new)
    }

    /// Waits for any other edit to finish.
    pub fn open(dir: &Path) -> Result<Self> {
        let layout = Layout::new(dir)?;
        layout.require_provisioned()?;
        let lock = transaction::lock(layout.root())?;
        Self::read(layout, lock)
    }

    /// Reads the directory again, without letting go of it.
    pub(crate) fn reopen(self) -> Result<Self> {
        Self::read(self.layout, self._lock)
    }

    fn read(layout: Layout, lock: File) -> Result<Self> {
        Self::read_for(layout, lock, false)
    }

    fn read_for(layout: Layout, lock: File, only_revokes: bool) -> Result<Self> {
        let mut deployment = Self::read_unmerged(layout, lock)?;
        match deployment.merge_losers() {
            Err(cause) if only_revokes => Ok(Self {
                failed_merge: Some(cause),
                ..Self::read_unmerged(deployment.layout, deployment._lock)?
            }),
            merged => merged.map(|()| deployment),
        }
    }

    fn read_unmerged(layout: Layout, lock: File) -> Result<Self> {
        let mut map = files::parse(&layout.map(), NetworkMap::parse_known)?;
        let mut inventory = Inventory::read(&layout)?;
        map.is_upgrading |= map.format < MAP_FORMAT;
        let is_earlier = std::mem::replace(&mut map.format, MAP_FORMAT) == 0;
        inventory.commands_are_unknown |= is_earlier;
        inventory.check_covers(&map)?;
        let directory = files::read(&layout.applications())?;
        let applications: Result<_> = parse_directory(&directory).map(|line| Ok(line?.1)).collect();
        let applications = applications.with_context(|| layout.applications().display().to_string())?;
        let editions = layout.editions()?;
        let authority = Self::load_authority(&layout)?;
        let mut deployment =
            Self { editions, ..Self::assemble(layout, inventory, map, applications, authority, lock)? };
        if deployment.map.approvals.is_none() {
            deployment.note_own_certificate();
        }
        deployment.take_deltas(&directory)?;
        deployment.take_hand_edits(&directory)?;
        if is_earlier {
            deployment.revoke_former_auditors();
        }
        Ok(deployment)
    }

    pub(crate) fn load_authority(layout: &Layout) -> Result<Option<Authority>> {
        let ca = layout.authority();
        Ok(ca.key.exists().then(|| Authority::reopen(&ca.cert, &ca.key)).transpose()?)
    }

    fn assemble(
        layout: Layout,
        inventory: Inventory,
        map: NetworkMap,
        applications: Vec<Application>,
        authority: Option<Authority>,
        lock: File,
    ) -> Result<Self> {
        let (application_places, lookalike_places) = places_of(&applications);
        Ok(Self {
            node_ids: map.ids()?,
            application_places,
            lookalike_places,
            opened: None,
            recoveries: Recoveries::default(),
            last_stamp: last_stamp(&applications),
            authority: authority.map(|authority| authority.valid_for_days(inventory.valid_days)),
            layout,
            inventory,
            map,
            applications,
            editions: Editions::default(),
            claims: Vec::new(),
            unsaved: Unsaved::default(),
            running: BTreeMap::new(),
            entered: 0,
            failed_merge: None,
            _lock: lock,
        })
    }

    pub fn layout(&self) -> &Layout {
        &self.layout
    }

    pub(crate) fn was_made_from(&self, network: &Network) -> bool {
        self.inventory.network_sha256 == sha256_hex(&network.to_toml())
    }

    /// Of a node that is not retired.
    pub fn node_id(&self, name: &str) -> Result<NodeId> {
        let reads_alike = || {
            self.node_ids
                .iter()
                .find(|(known, _)| !known.is_ascii() && normal_name(known) == normal_name(name))
        };
        let id = self.node_ids.get(name).or_else(|| Some(reads_alike()?.1));
        let id = *id.with_context(|| format!("there is no node named {name:?}"))?;
        anyhow::ensure!(!self.map.nodes[id.index()].retired, "node {name:?} is retired");
        Ok(id)
    }

    /// A node's first machine by the node's name, or its second as `NODE.standby`.
    pub fn machine_id(&self, name: &str) -> Result<MachineId> {
        self.node_id(name).map(MachineId::first).or_else(|cause| self.map.machine_named(name).or(Err(cause)))
    }

    /// Each machine in service, with how often it was replaced.
    pub fn machines(&self) -> BTreeSet<(String, u32)> {
        let machine = |id| (self.map.machine_name(id), self.inventory.machine(id).replacements);
        self.map.machines().map(machine).collect()
    }

    pub(crate) fn name(&self, node: NodeId) -> &str {
        &self.map.nodes[node.index()].name
    }

    fn host(&self, machine: MachineId) -> &str {
        &self.inventory.machine(machine).host
    }

    pub(crate) fn bundle(&self, machine: MachineId) -> Bundle {
        self.layout.node(&self.map.machine_name(machine))
    }

    fn nodes_in_service(&self) -> Vec<NodeId> {
        self.map.nodes.iter().zip(0..).filter(|(node, _)| !node.retired).map(|(_, id)| NodeId(id)).collect()
    }

    /// A node's settings, to be written at the next save. Any standby's then follow them.
    fn settings(&mut self, node: NodeId) -> Result<&mut NodeSettings> {
        self.machine_settings(MachineId::first(node))
    }

    /// As edited so far. Unlike the next, it leaves the file as it was typed.
    fn read_settings(&self, machine: MachineId) -> Result<NodeSettings> {
        let edited = self.unsaved.settings.get(&machine).cloned();
        edited.map_or_else(|| files::parse(&self.bundle(machine).config(), NodeSettings::parse), Ok)
    }

    fn machine_settings(&mut self, machine: MachineId) -> Result<&mut NodeSettings> {
        use std::collections::btree_map::Entry;
        let path = self.bundle(machine).config();
        Ok(match self.unsaved.settings.entry(machine) {
            Entry::Occupied(edited) => edited.into_mut(),
            Entry::Vacant(unread) => unread.insert(files::parse(&path, NodeSettings::parse)?),
        })
    }

    fn take_port(&mut self, host: &str) -> Result<u16> {
        let taken = self.inventory.ports.entry(host.into()).or_default();
        let port = match self.inventory.placement {
            Placement::Loopback => {
                self.claims.push(PortClaim::beside(taken)?);
                self.claims[self.claims.len() - 1].port
            }
            Placement::Hosts { base_port, .. } => {
                let next = taken.last().map_or(Some(base_port), |last| last.checked_add(1));
                next.with_context(|| format!("{host} has run out of ports above {base_port}"))?
            }
        };
        taken.push(port);
        Ok(port)
    }
}

/// By name, and by its normal form.
fn places_of(applications: &[Application]) -> (HashMap<String, usize>, HashMap<String, usize>) {
    let all = || applications.iter().zip(0..);
    let enrolled_last = all().filter(|(app, _)| app.revoked).chain(all().filter(|(app, _)| !app.revoked));
    let exact = all().map(|(app, place)| (app.name.clone(), place)).collect();
    (exact, enrolled_last.map(|(app, place)| (normal_name(&app.name), place)).collect())
}
