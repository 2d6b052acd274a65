//! Those who hold a certificate, and where the directory keeps it.

use anyhow::{Context, Result};
use keybraid_core::MachineId;
use keybraid_tls::{Identity, Role, read_pem};

use super::Deployment;
use crate::IdentityFiles;

#[derive(Clone, Debug, PartialEq)]
pub(super) enum Holder {
    Node(MachineId),
    /// The link simulator on this host.
    Simulator(String),
    /// Whoever uses this directory.
    Operator,
    Auditor(String),
    /// By its place among the applications.
    Application(usize),
}

/// What a holder's certificate must say.
pub(super) struct Subject {
    pub role: Role,
    pub name: String,
    pub hosts: Vec<String>,
}

impl Subject {
    pub fn hosts(&self) -> Vec<&str> {
        self.hosts.iter().map(String::as_str).collect()
    }
}

impl Deployment {
    /// Those without whom the network cannot run or be changed.
    pub(super) fn essential_holders(&self) -> Vec<Holder> {
        let simulators = self.inventory.simulators.keys().cloned().map(Holder::Simulator);
        let nodes = self.map.machines().map(Holder::Node);
        [Holder::Operator].into_iter().chain(nodes).chain(simulators).collect()
    }

    /// All but those that are retired, revoked or foreign.
    pub(super) fn holders(&self) -> Vec<Holder> {
        let enrolled = (0..self.applications.len()).filter(|place| {
            let app = &self.applications[*place];
            !app.revoked && app.behind.is_none()
        });
        let auditors = self.inventory.auditors.iter().cloned().map(Holder::Auditor);
        self.essential_holders()
            .into_iter()
            .chain(auditors)
            .chain(enrolled.map(Holder::Application))
            .collect()
    }

    pub(super) fn files_of(&self, holder: &Holder) -> IdentityFiles {
        match holder {
            Holder::Node(machine) => self.bundle(*machine).identity(),
            Holder::Simulator(host) => self.layout.simulator(host).identity(),
            Holder::Operator => self.layout.operator(),
            Holder::Auditor(name) => self.layout.of_auditor(name).auditor(),
            Holder::Application(place) => self.layout.application(&self.applications[*place].name),
        }
    }

    pub(super) fn subject(&self, holder: &Holder) -> Subject {
        let (role, name, host) = match holder {
            Holder::Node(machine) => (Role::Node, self.map.machine_name(*machine), Some(self.host(*machine))),
            Holder::Simulator(host) => (Role::Device, "link simulator".into(), Some(host.as_str())),
            Holder::Operator => {
                let present = self.certificate_of(holder).ok().flatten();
                (Role::Operator, present.map_or("operator".into(), |own| own.name.to_string()), None)
            }
            Holder::Auditor(name) => (Role::Auditor, name.clone(), None),
            Holder::Application(place) => (Role::Application, self.applications[*place].name.clone(), None),
        };
        let hosts = host.into_iter().flat_map(|host| self.inventory.placement.server_names(host));
        let balancer = match holder {
            Holder::Node(machine) => self.map.nodes[machine.node.index()].balancer_host.as_deref(),
            _ => None,
        };
        Subject { role, name, hosts: hosts.chain(balancer).map(Into::into).collect() }
    }

    pub(super) fn describe(&self, holder: &Holder) -> String {
        match (holder, self.subject(holder)) {
            (Holder::Simulator(host), _) => format!("the link simulator on {host:?}"),
            (_, Subject { role, name, .. }) => format!("{role} {name:?}"),
        }
    }

    /// As last saved, or as a node has since renewed it. `None` if a CA has yet to send it, or it has been moved to its own machine.
    pub(super) fn certificate_of(&self, holder: &Holder) -> Result<Option<Identity>> {
        if let Holder::Node(machine) = holder
            && let Some(shown) = self.unsaved.renewed_in_place.get(machine)
        {
            return Ok(Some(shown.clone()));
        }
        let path = self.files_of(holder).cert;
        let read = || Identity::from_pem(&read_pem(&path)?).with_context(|| path.display().to_string());
        path.exists().then(read).transpose()
    }
}
