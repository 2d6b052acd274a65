//! Enrols the applications that release 0.4.0 served by SKIP with no terms for one path. `finalise` would shut them out.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Result, ensure};
use keybraid_core::{AppName, NodeId};
use keybraid_model::first_lines;

use super::Deployment;
use super::apply::single_path_terms_of;
use crate::Survey;

/// What the nodes say of them.
#[derive(Debug, Default)]
pub(crate) struct SkipCallers {
    /// Each with how often its name had been revoked.
    holders: BTreeSet<(AppName, u32)>,
    /// For each node of which a machine has answered, whether one could tell.
    has_told: BTreeMap<NodeId, bool>,
}

impl SkipCallers {
    pub fn hear(&mut self, node: NodeId, holders: Option<Vec<(AppName, u32)>>) {
        *self.has_told.entry(node).or_default() |= holders.is_some();
        self.holders.extend(holders.into_iter().flatten());
    }
}

impl Deployment {
    /// They refuse one path, as that release had them do. Returns their names.
    ///
    /// Every node hears of each. So with `force`, the word of most nodes is enough.
    pub fn enrol_skip_callers(&mut self, survey: &Survey, force: bool) -> Result<Vec<String>> {
        let names = self.skip_callers_without_terms(survey, force)?;
        for name in &names {
            let place = self.place(name)?;
            self.applications[place].refuse_single_path = true;
            self.set_by_command(single_path_terms_of(name), true);
        }
        Ok(names)
    }

    pub fn skip_callers_without_terms(&self, survey: &Survey, force: bool) -> Result<Vec<String>> {
        let SkipCallers { holders, has_told } = &survey.skip_callers;
        let nodes = self.nodes_in_service();
        let unsure = nodes.iter().filter(|node| has_told.get(node) != Some(&true));
        let unsure = Vec::from_iter(unsure.map(|node| self.name(*node).to_string()));
        ensure!(
            unsure.is_empty() || force && 2 * unsure.len() < nodes.len(),
            "the upgrade was not finalised, since these cannot yet say who has called by SKIP:\n{}Run it again once they \
             serve. If most nodes do, --force leaves these out",
            first_lines(&unsure, "  ")
        );
        let lacks_terms = |(name, revoked): &&(AppName, u32)| {
            self.place(name).map(|place| &self.applications[place]).is_ok_and(|app| {
                !app.revoked
                    && app.revoked_before == *revoked
                    && app.behind.is_none()
                    && !app.accept_single_path
                    && !app.refuse_single_path
            })
        };
        Ok(holders.iter().filter(lacks_terms).map(|(name, _)| name.to_string()).collect())
    }
}
