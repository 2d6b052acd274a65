//! What each machine has been told, and the earlier settings that a restore brings back.

use std::ops::RangeInclusive;
use std::sync::Arc;

use keybraid_core::{Config, Input, MachineId, Micros, NodeId};

use super::{DiskFate, Fault, HostId, Notice, World};

#[derive(Clone)]
pub(super) struct Settings {
    /// Each with when the operator gave it. The first is the machine's bundle.
    given: Vec<(Micros, Config)>,
    /// The place among those of one that came back with an old disk, until the machine has caught up.
    restored: Option<usize>,
}

impl Settings {
    pub fn new(config: Config) -> Self {
        Self { given: vec![(0, config)], restored: None }
    }

    pub fn in_force(&self) -> &Config {
        self.restored.map_or(self.latest(), |place| &self.given[place].1)
    }

    /// A map lists the links that have been removed, as `admin` has it.
    fn give(&mut self, now: Micros, mut config: Config) {
        let before = &self.latest().topology;
        if !std::sync::Arc::ptr_eq(before, &config.topology) {
            let ends = before.links().iter().map(|link| link.ends);
            let removed =
                ends.filter(|ends| config.topology.link_index(ends.leader, ends.follower).is_none());
            let former_links = removed.chain(before.former_links.iter().copied()).collect();
            if config.topology.former_links != former_links {
                std::sync::Arc::make_mut(&mut config.topology).former_links = former_links;
            }
        }
        self.given.push((now, config));
    }

    pub(super) fn latest(&self) -> &Config {
        &self.given.last().expect("a machine has a bundle").1
    }
}

impl World {
    /// What the node's first machine goes by.
    pub fn config(&self, node: NodeId) -> &Config {
        self.hosts[self.host_of(node.into())].settings.in_force()
    }

    /// What the operator last gave it.
    pub fn latest_config(&self, node: NodeId) -> &Config {
        self.hosts[self.host_of(node.into())].settings.latest()
    }

    /// The node's former lists of witnesses, and its present one.
    pub fn witness_lists(&self, node: NodeId) -> Vec<Vec<NodeId>> {
        let former = self.former_witnesses.get(&node).into_iter().flatten();
        former.chain([&self.latest_config(node).witnesses]).cloned().collect()
    }

    /// Changes one node's configuration, as an operator would. It lasts through restarts.
    pub fn reconfigure(&mut self, node: NodeId, change: impl FnOnce(&mut Config)) {
        let mut config = self.latest_config(node).clone();
        change(&mut config);
        let first = MachineId::first(node);
        [first, first.partner()].into_iter().for_each(|machine| self.configure(machine, &config));
    }

    /// The same for one machine, whose configuration may differ from its partner's.
    pub fn reconfigure_machine(&mut self, machine: MachineId, change: impl FnOnce(&mut Config)) {
        let mut config = self.hosts[self.host_of(machine)].settings.latest().clone();
        change(&mut config);
        self.configure(machine, &config);
    }

    /// The same, but a second copy of that machine is not told.
    pub fn reconfigure_original(&mut self, machine: MachineId, change: impl FnOnce(&mut Config)) {
        let (host, now) = (self.host_of(machine), self.now);
        let mut config = self.hosts[host].settings.latest().clone();
        change(&mut config);
        self.change_settings(host, |settings| settings.give(now, config));
    }

    /// Puts each node in the area that is listed for it, on every map from now on.
    pub fn divide(&mut self, areas: Vec<u16>) {
        let nodes = (0..areas.len() as u16).map(NodeId);
        self.areas = Some(areas);
        nodes.for_each(|node| self.reconfigure(node, |_| {}));
    }

    /// Replaces the configuration of one machine, and of any copy of it.
    pub fn configure(&mut self, machine: MachineId, config: &Config) {
        let (now, mut config) = (self.now, config.clone());
        if let Some(areas) = &self.areas {
            Arc::make_mut(&mut config.topology).divide(|node| areas[node.index()]);
        }
        for host in self.hosts_of(machine.node) {
            if self.hosts[host].machine == machine {
                self.change_settings(host, |settings| settings.give(now, config.clone()));
            }
        }
    }

    /// The shortest and the longest `key_lifetime_s` that the node's machines go by.
    pub fn lifetimes_s(&self, node: NodeId) -> RangeInclusive<u64> {
        let copy = self.second_copy(node).map(|_| self.spare_host(node));
        let hosts = self.machines_of(node).map(|machine| self.host_of(machine)).chain(copy);
        let lifetimes_s = hosts.map(|host| self.hosts[host].settings.in_force().limits.key_lifetime_s);
        let (shortest, longest) =
            lifetimes_s.fold((u64::MAX, 0), |(min, max), it| (min.min(it), max.max(it)));
        shortest..=longest
    }

    /// The machine has stopped, and `disk` is what it will start from.
    pub(super) fn restore_settings(&mut self, host: HostId, disk: DiskFate) {
        let Some(has_old_map) = self.old_settings_fault(host) else { return };
        let day = match disk {
            DiskFate::Kept => return,
            DiskFate::CopyFrom(at) => at,
            DiskFate::Empty => 0,
        };
        self.change_settings(host, |settings| {
            settings.restored = settings.given.iter().rposition(|(at, _)| *at <= day)
        });
        self.hosts[host].has_old_map = has_old_map;
        self.notices.push_back(Notice::SettingsRestored { has_old_map });
    }

    /// Gives the machine and any copy of it what the operator last gave, unless a fault still holds that back.
    pub(super) fn catch_up(&mut self, machine: MachineId) {
        for host in self.hosts_of(machine.node) {
            let is_behind =
                self.hosts[host].machine == machine && self.hosts[host].settings.restored.is_some();
            if is_behind && self.old_settings_fault(host).is_none() {
                self.change_settings(host, |settings| settings.restored = None);
                if std::mem::take(&mut self.hosts[host].has_old_map) {
                    self.rearrange_host(host);
                }
            }
        }
    }

    /// If such a fault is on the host, whether it brings an old map too.
    fn old_settings_fault(&self, host: HostId) -> Option<bool> {
        let faults = self.faults.values().filter(|fault| fault.strikes(self.hosts[host].machine));
        let has_old_map = |fault: &Fault| match *fault.kind() {
            Fault::OldSettings { has_old_map, .. } => Some(has_old_map),
            _ => None,
        };
        faults.filter_map(has_old_map).max()
    }

    fn change_settings(&mut self, host: HostId, change: impl FnOnce(&mut Settings)) {
        let node = self.hosts[host].machine.node;
        let before = self.lifetimes_s(node);
        let witnesses = self.hosts[host].settings.latest().witnesses.clone();
        change(&mut self.hosts[host].settings);
        let former = self.former_witnesses.entry(node).or_default();
        if witnesses != self.hosts[host].settings.latest().witnesses && !former.contains(&witnesses) {
            former.push(witnesses);
        }
        if self.lifetimes_s(node) != before {
            self.notices.push_back(Notice::LifetimeChanged(node));
        }
        let settings = &self.hosts[host].settings;
        if let Some(process) = self.process(host).filter(|_| settings.restored.is_none()) {
            self.give(0, process, Input::Reconfigure(settings.latest().clone()));
        }
    }
}
