//! Adding and retiring links, with their devices or their place in a link simulator.

use std::collections::BTreeSet;
use std::num::NonZeroU32;
use std::path::Path;

use anyhow::{Context, Error, Result, ensure};
use keybraid_config::{DeviceSettings, MapLink, NodeSettings};
use keybraid_core::{LinkEnds, MachineId, NodeId};
use keybraid_links::LinkConfig;
use keybraid_model::{Device, Link};

use super::Deployment;
use crate::layout::{CA, stem};
use crate::{IdentityFiles, Placement, files};

impl Deployment {
    /// If the nodes have a link already, the new devices feed that one, and its rate grows.
    pub fn add_link(&mut self, link: &Link) -> Result<()> {
        // Nodes may still hold key from an earlier link between the two.
        let fresh = if self.layout.is_provisioned() { new_generation() } else { 0 };
        self.add_link_in(link, self.generation(link).unwrap_or(fresh))
    }

    pub(super) fn add_link_in(&mut self, link: &Link, generation: u32) -> Result<()> {
        link.parts().iter().try_for_each(|part| self.add_devices(part, generation))
    }

    /// `None` if its ends have no link yet.
    pub(super) fn generation(&self, link: &Link) -> Option<u32> {
        let is_it = |known: &&MapLink| {
            link.ends.iter().all(|end| known.ends.iter().any(|name| name == self.name(*end)))
        };
        self.map.links.iter().find(is_it).map(|known| known.generation)
    }

    fn add_devices(&mut self, link: &Link, generation: u32) -> Result<()> {
        link.check().map_err(Error::msg)?;
        let ends = link.ends.map(|end| self.name(end).to_owned());
        let mut number = 0;
        for other in self.settings(link.ends[0])?.devices.iter().filter(|other| other.peer == ends[1]) {
            ensure!(
                other.ca.is_some() == link.device.is_some(),
                "these nodes already have a link, and real and simulated key cannot be mixed"
            );
            number = number.max(other.number.checked_add(1).context("a link has at most 256 devices")?);
        }
        let place = self.map.links.iter().position(|known| ends.iter().all(|end| known.ends.contains(end)));
        let place = place.filter(|_| ends[0] != ends[1]).unwrap_or(self.map.links.len());
        let burst_s = self.checked_burst_s(link)?;
        ensure!(
            self.map.links.get(place).is_none_or(|known| known.burst_s == burst_s),
            keybraid_model::MIXED_BURSTS
        );
        let devices = match &link.device {
            Some(device) => {
                [self.real_device(link, device, number, 0)?, self.real_device(link, device, number, 1)?]
            }
            None => {
                let (kbps, swing, index) = (link.kbps, link.swing, Some(place as u64));
                let url =
                    self.simulate(LinkConfig { ends: ends.clone(), kbps, swing, burst_s, index, number })?;
                [1, 0].map(|far| DeviceSettings {
                    peer: ends[far].clone(),
                    number,
                    url: url.clone(),
                    ..Default::default()
                })
            }
        };
        for (node, device) in link.ends.into_iter().zip(devices) {
            self.settings(node)?.devices.push(DeviceSettings { generation, ..device });
        }
        match self.map.links.get_mut(place) {
            Some(known) => known.kbps += link.kbps,
            None => self.map.links.push(MapLink { ends, kbps: link.kbps, burst_s, generation }),
        }
        Ok(())
    }

    /// Release 0.4.0's command could not rewrite a map that has one.
    pub(super) fn checked_burst_s(&self, link: &Link) -> Result<Option<f64>> {
        ensure!(
            link.burst_s.is_none() || self.map.formats.allows(keybraid_core::wire::AFTER_0_4),
            "a link can have `burst_s` only after `admin finalise`"
        );
        Ok(link.burst_s)
    }

    pub fn retire_link(&mut self, a: NodeId, b: NodeId) -> Result<()> {
        let names = [a, b].map(|end| self.name(end).to_owned());
        let is_it = |ends: &[String; 2]| names.contains(&ends[0]) && names.contains(&ends[1]);
        let place = self.map.links.iter().position(|link| is_it(&link.ends));
        self.map
            .links
            .remove(place.with_context(|| format!("{:?} and {:?} have no link", names[0], names[1]))?);
        for node in [a, b] {
            self.settings(node)?.devices.retain(|device| !names.contains(&device.peer));
        }
        for host in self.inventory.simulators.keys().cloned().collect::<Vec<_>>() {
            self.simulator(&host)?.links.retain(|link| !is_it(&link.ends));
        }
        Ok(())
    }

    /// Gives a new generation to each link that an edit of a `node.toml` or a CA's file has taken a device from, and
    /// the link's generation to each device that an edit has added.
    pub(super) fn take_edited_devices(&mut self) -> Result<()> {
        let Some(records) = self.last_saved_records()? else { return Ok(()) };
        let (mut renewed, mut edited) = (BTreeSet::new(), BTreeSet::new());
        for node in self.nodes_in_service() {
            let path = self.layout.node(self.name(node)).config();
            let Some(saved) = records.get(path.strip_prefix(self.layout.root())?) else { continue };
            // A file that cannot be read is reported where it is needed.
            let Ok(now) = self.read_settings(MachineId::first(node)) else { continue };
            let (was, now, own_ca) = (NodeSettings::parse(saved)?.devices, now.devices, now.ca);
            keep_series(&was, &now)?;
            keep_cas_on_record(&path, &was, &now)?;
            let link_of =
                |device: &DeviceSettings| Some(LinkEnds::new(node, self.node_id(&device.peer).ok()?));
            let shares_a_ca = |old: &DeviceSettings, new: &DeviceSettings| {
                let [old, new] = [old, new].map(|it| path.with_file_name(it.ca.as_ref().unwrap_or(&own_ca)));
                let saved = old.strip_prefix(self.layout.root()).ok().and_then(|old| records.get(old));
                let old = saved.cloned().or_else(|| files::read_certificates(&old).ok())?;
                keeps_a_ca(&old, &files::read_certificates(&new).ok()?).ok()
            };
            // An earlier release may have signed for a CA that is not on record. The network's own changes by
            // overlapping steps.
            let stays = |old: &DeviceSettings, new: &DeviceSettings| {
                let is_named = old.ca.is_some() || new.ca.is_some();
                is_same_device(old, new) && (!is_named || shares_a_ca(old, new).unwrap_or(old.ca == new.ca))
            };
            let has_left = |old: &&DeviceSettings| !now.iter().any(|new| stays(old, new));
            renewed.extend(was.iter().filter(has_left).filter_map(link_of));
            edited.extend(was.iter().chain(&now).filter(|_| was != now).filter_map(link_of));
        }
        edited.union(&renewed).try_for_each(|ends| self.align_generation(*ends, renewed.contains(ends)))
    }

    /// Has every node erase the pad that a machine or its link simulator has held, and the stock that crossed it.
    pub fn distrust(&mut self, machine: MachineId) -> Result<()> {
        let topology = self.map.topology()?;
        let mut own =
            topology.neighbours(machine.node).iter().map(|(peer, _)| LinkEnds::new(machine.node, *peer));
        let host = self.host(machine).to_owned();
        let is_hosted = self.inventory.placement != Placement::Loopback;
        if is_hosted && self.inventory.simulators.contains_key(&host) {
            self.renew_simulated_links(&host)?;
        }
        own.try_for_each(|ends| self.discard_pad(ends))
    }

    pub(super) fn renew_simulated_links(&mut self, host: &str) -> Result<()> {
        for LinkConfig { ends: [a, b], .. } in self.simulator(host)?.links.clone() {
            self.discard_pad(LinkEnds::new(self.node_id(&a)?, self.node_id(&b)?))?;
        }
        Ok(())
    }

    /// Unlike a change of devices, this leaves the link in place if it loses a race.
    pub(super) fn discard_pad(&mut self, ends: LinkEnds) -> Result<()> {
        let names = [ends.leader, ends.follower].map(|end| self.name(end).to_owned());
        let link = self.map.links.iter().filter(|link| names.iter().all(|name| link.ends.contains(name)));
        self.map.withdrawn.pads.extend(link.map(MapLink::identity));
        self.align_generation(ends, true)
    }

    /// Gives a link's devices its generation, which is first drawn afresh if it `is_renewed`.
    fn align_generation(&mut self, ends: LinkEnds, is_renewed: bool) -> Result<()> {
        let (a, b) = (ends.leader, ends.follower);
        let names = [a, b].map(|end| self.name(end).to_owned());
        let is_it = |link: &&mut MapLink| names.iter().all(|name| link.ends.contains(name));
        let Some(link) = self.map.links.iter_mut().find(is_it) else { return Ok(()) };
        if is_renewed {
            link.generation = new_generation();
        }
        let generation = link.generation;
        for (node, peer) in [(a, &names[1]), (b, &names[0])] {
            let is_behind = |device: &DeviceSettings| device.peer == *peer && device.generation != generation;
            if self.read_settings(MachineId::first(node))?.devices.iter().any(is_behind) {
                let devices = self.settings(node)?.devices.iter_mut().filter(|device| device.peer == *peer);
                devices.for_each(|device| device.generation = generation);
            }
        }
        Ok(())
    }

    /// Copies one end's certificates into its bundle.
    fn real_device(
        &mut self,
        link: &Link,
        device: &Device,
        number: u8,
        end: usize,
    ) -> Result<DeviceSettings> {
        let (near, peer) = (&device.ends[end], self.name(link.ends[1 - end]).to_owned());
        // Only the node's machine can reach its token.
        if !keybraid_tls::is_uri(&keybraid_tls::read_key(&near.key)?) {
            keybraid_tls::Credentials::load(&near.cert, &near.key)?;
        }
        keybraid_tls::Trust::load([&device.ca])?;
        let mut folder = Path::new("devices").join(stem(&peer));
        folder.extend((number > 0).then(|| number.to_string()));
        let (ca, IdentityFiles { cert, key }) = (folder.join(CA), IdentityFiles::new(&folder, "client"));
        let bundle = self.layout.node(self.name(link.ends[end]));
        for (from, to) in [(&device.ca, &ca), (&near.cert, &cert), (&near.key, &key)] {
            self.unsaved.files.push((bundle.folder.join(to), keybraid_tls::read_key(from)?));
        }
        Ok(DeviceSettings {
            peer,
            number,
            generation: 0,
            id_series: device.id_series.clone(),
            url: near.url.clone(),
            peer_sae_id: Some(device.ends[1 - end].sae_id.clone()),
            server_name: near.server_name.clone(),
            ca: Some(ca),
            cert: Some(cert),
            key: Some(key),
            key_bits: device.key_bits,
            store_keys: device.store_keys,
            max_keys_per_request: device.max_keys_per_request,
        })
    }
}

/// A number that is drawn needs no record of earlier ones, and differs between two operators' copies.
fn new_generation() -> u32 {
    rand::random::<NonZeroU32>().get()
}

fn is_same_device(a: &DeviceSettings, b: &DeviceSettings) -> bool {
    (&a.peer, &a.url, &a.peer_sae_id, &a.server_name) == (&b.peer, &b.url, &b.peer_sae_id, &b.server_name)
}

/// A node checks a device against the past of its series, so one that stays under another name would lose its past.
pub(super) fn keep_series(was: &[DeviceSettings], now: &[DeviceSettings]) -> Result<()> {
    // Two devices may share an address, and differ in the certificate that they are shown.
    let is_as_it_was = |new: &DeviceSettings| {
        was.iter()
            .any(|old| is_same_device(old, new) && (&old.cert, &old.id_series) == (&new.cert, &new.id_series))
    };
    for old in was {
        let Some(series) = &old.id_series else { continue };
        ensure!(
            now.iter()
                .all(|new| !is_same_device(old, new) || new.id_series == old.id_series || is_as_it_was(new)),
            "the device at {} must keep its id_series {series:?}, or keys that it repeats would be used twice. \
             If it is another device, or has started afresh, retire its link and then add it again",
            old.url
        );
    }
    Ok(())
}

/// Only a file within the bundle is in an edition, so that a change of its CAs is seen.
fn keep_cas_on_record(settings: &Path, was: &[DeviceSettings], now: &[DeviceSettings]) -> Result<()> {
    for new in now.iter().filter(|new| !was.iter().any(|old| is_same_device(old, new) && old.ca == new.ca)) {
        ensure!(
            new.ca.as_ref().is_none_or(|ca| files::descends(ca) && settings.with_file_name(ca).exists()),
            "{}: the `ca` of the device at {} must be a file within its bundle, or the key of a device that \
             is replaced could stay in use. Copy it there, and give its relative path",
            settings.display(),
            new.url
        );
    }
    Ok(())
}

/// Whether two PEM texts share a CA. A device whose CAs have all changed is another device.
pub(super) fn keeps_a_ca(old: &str, new: &str) -> Result<bool> {
    let new = pem::parse_many(new)?;
    Ok(pem::parse_many(old)?.iter().any(|ca| new.contains(ca)))
}
