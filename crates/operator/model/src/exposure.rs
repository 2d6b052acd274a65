//! How few machines it takes to stop a site that has a standby.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use keybraid_core::NodeId;
use keybraid_core::quorum::half;
use serde::Serialize;

use crate::{Network, Node};

/// Longer lists of names are cut short in a sentence.
const MOST_NAMED: usize = 6;

/// Those of a node's first machine and its second. A machine with none shares nothing with any other.
pub type Hosts = [Option<String>; 2];

/// A voter is its node's first machine, which has the node's name.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct Exposure {
    /// The fewest voters whose loss leaves some site unable to lose either of its own machines.
    pub voters: Vec<String>,
    /// Every site that they leave so. Of equally few voters, those are chosen that most sites share.
    pub sites: Vec<String>,
    /// The sites with a voter that has a standby, and so may lose a machine when they do.
    pub with_paired_voters: Vec<String>,
    /// A site and the hosts whose loss stops it, if shared hosts make these fewer than the rest says.
    pub by_hosts: Option<(String, Vec<String>)>,
}

impl Node {
    pub fn hosts(&self) -> Hosts {
        [self.host.clone(), self.standby_host.clone()]
    }
}

impl Network {
    /// With the witnesses that a new network gets.
    pub fn exposure(&self) -> Option<Exposure> {
        let (candidates, has_standby) = (self.candidates(), |node| self.node(node).standby);
        let sites = self.node_ids().filter(|node| has_standby(*node));
        let lists = sites.map(|site| (site, candidates.witnesses(site))).collect();
        let hosts = Vec::from_iter(self.nodes.iter().map(Node::hosts));
        Exposure::of(&lists, has_standby, |node| &hosts[node.index()], |node| self.node(node).name.clone())
    }
}

impl Exposure {
    /// `lists` has the voters of each site with a standby. `None` if there is no such site.
    pub fn of<'a>(
        lists: &BTreeMap<NodeId, Vec<NodeId>>,
        has_standby: impl Fn(NodeId) -> bool,
        hosts: impl Fn(NodeId) -> &'a Hosts,
        name: impl Fn(NodeId) -> String,
    ) -> Option<Self> {
        let fewest = lists.values().map(|list| half(list.len())).min()?;
        let mut sites_of = BTreeMap::<_, Vec<NodeId>>::new();
        for (site, list) in lists.iter().filter(|(_, list)| half(list.len()) == fewest) {
            choices(list, fewest)
                .into_iter()
                .for_each(|voters| sites_of.entry(voters).or_default().push(*site));
        }
        let (voters, sites) = sites_of.into_iter().min_by_key(|(_, sites)| Reverse(sites.len()))?;
        let paired = lists.iter().filter(|(_, list)| list.iter().any(|voter| has_standby(*voter)));
        let names = |nodes: Vec<NodeId>| nodes.into_iter().map(&name).collect();
        let by_hosts =
            lists.iter().map(|(site, list)| (name(*site), fewest_hosts(*site, list, &hosts, &name)));
        Some(Self {
            by_hosts: by_hosts.min_by_key(|(_, lost)| lost.len()).filter(|(_, lost)| lost.len() <= fewest),
            voters: names(voters),
            sites: names(sites),
            with_paired_voters: names(paired.map(|(site, _)| *site).collect()),
        })
    }

    pub fn warning_of_hosts(&self) -> Option<String> {
        let (site, hosts) = self.by_hosts.as_ref()?;
        let (count, plural) = (hosts.len(), if hosts.len() == 1 { "" } else { "s" });
        Some(format!(
            "Warning: sites share hosts with their voters, so it takes {count} machine{plural} to stop one: {}, for {site}. \
             Add arbiters on hosts of their own.",
            hosts.join(", ")
        ))
    }

    pub fn sentences(&self) -> Vec<String> {
        let (count, site) = (self.voters.len() + 1, &self.sites[0]);
        let mut lines = vec![match self.voters.as_slice() {
            [] => {
                format!("1 machine can stop {}, for want of voters: either of its own.", listed(&self.sites))
            }
            voters => format!(
                "Short of both of a site's own, it takes {count} machines to stop one: {}, and {site} or {site}.standby.",
                voters.join(", ")
            ),
        }];
        if let Some(warning) = self.warning_of_hosts() {
            lines = vec![warning];
        } else if count > 1 && self.sites.len() > 1 {
            let (others, sites) = (self.sites.len() - 1, listed(&self.sites[1..]));
            lines.push(format!(
                "Those voters decide for {others} more: {sites}. Give voters their own power."
            ));
        }
        if !self.with_paired_voters.is_empty() {
            lines.push(format!(
                "Warning: some voters of {} have standbys, and do not vote while their first machines are down. \
                 With three nodes that have none, such as arbiters, `keybraid admin replace-witnesses` avoids them.",
                listed(&self.with_paired_voters)
            ));
        }
        lines
    }
}

/// The fewest hosts whose loss takes one of the site's machines and half of its voters. `name` stands in for a
/// machine that has no host.
pub(crate) fn fewest_hosts<'a>(
    site: NodeId,
    voters: &[NodeId],
    hosts: impl Fn(NodeId) -> &'a Hosts,
    name: impl Fn(NodeId) -> String,
) -> Vec<String> {
    let with = |own: &Option<String>| {
        let mut votes = BTreeMap::<Result<&String, NodeId>, usize>::new();
        voters
            .iter()
            .for_each(|voter| *votes.entry(hosts(*voter)[0].as_ref().ok_or(*voter)).or_default() += 1);
        let mut lost_votes = own.as_ref().and_then(|own| votes.remove(&Ok(own))).unwrap_or(0);
        let (mut lost, mut others) = (vec![own.clone().unwrap_or_else(|| name(site))], Vec::from_iter(votes));
        others.sort_by_key(|(_, votes)| *votes);
        while let Some((host, votes)) = others.pop().filter(|_| lost_votes < half(voters.len())) {
            lost.push(host.map_or_else(&name, String::clone));
            lost_votes += votes;
        }
        lost
    };
    hosts(site).iter().map(with).min_by_key(Vec::len).unwrap_or_default()
}

/// Every choice of `count` from a list, each in order. A list too long for that gives only one.
fn choices(list: &[NodeId], count: usize) -> Vec<Vec<NodeId>> {
    let mut sorted = list.to_vec();
    sorted.sort();
    if sorted.len() > 9 {
        return vec![sorted[..count].into()];
    }
    let members =
        |mask: u32| sorted.iter().zip(0..).filter(move |(_, bit)| mask >> bit & 1 == 1).map(|(id, _)| *id);
    (0..1 << sorted.len())
        .filter(|mask: &u32| mask.count_ones() as usize == count)
        .map(|mask| members(mask).collect())
        .collect()
}

pub fn listed(names: &[String]) -> String {
    crate::first_few(names, MOST_NAMED)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn exposure(lists: &[&[u16]]) -> Option<Exposure> {
        let lists =
            (0..).map(NodeId).zip(lists.iter().map(|list| list.iter().copied().map(NodeId).collect()));
        Exposure::of(&lists.collect(), |node| node.0 < 10, |_| &[None, None], |node| node.0.to_string())
    }

    #[test]
    fn it_names_the_fewest_voters_and_of_those_the_most_shared() {
        let found = exposure(&[&[10, 11, 12, 13, 14], &[14, 15, 12, 16, 13], &[17, 18, 19, 20, 0]]).unwrap();
        assert_eq!((found.voters.join(" "), found.sites.join(" ")), ("12 13 14".into(), "0 1".into()));
        assert_eq!(found.with_paired_voters, ["2"]);
        assert!(found.sentences()[0].contains("4 machines to stop one: 12, 13, 14, and 0 or 0.standby"));

        let found = exposure(&[&[10, 11, 12, 13, 14], &[15, 16, 17]]).unwrap();
        assert_eq!((found.voters.len(), found.sentences().len()), (2, 1));
        assert!(exposure(&[&[10], &[]]).unwrap().sentences()[0].starts_with("1 machine can stop 1"));
        assert_eq!(exposure(&[]), None);
    }

    #[test]
    fn it_counts_hosts_where_machines_share_them() {
        let hosts =
            ["AB", "B", "B", "C"].map(|own| [0, 1].map(|side| own.get(side..=side).map(String::from)));
        let lists = [(NodeId(0), vec![NodeId(1), NodeId(2), NodeId(3)])].into();
        let found = Exposure::of(&lists, |_| false, |node| &hosts[node.index()], |node| node.0.to_string());
        assert!(found.unwrap().sentences()[0].contains("it takes 1 machine to stop one: B, for 0"));
    }
}
