//! Whether a node can speak for the keys that it shares with one that is silent.
//!
//! After an old or empty disk it lacks them until the other sends them again, and cannot tell that it does. The trail of
//! one of its machines has that loss, whatever restarts have come since.

use anyhow::{Context, Result, ensure};
use futures_util::future::try_join_all;
use keybraid_config::NodeSettings;
use keybraid_config::admin_api::AUDIT_PATH;
use keybraid_core::{Alarm, AlarmKind, AlarmSubject, MachineId, NodeId};
use keybraid_etsi::Request;
use keybraid_store::audit::{AuditPage, AuditQuery, Gap, GapCause};
use keybraid_tls::now_unix_s;

use crate::{Deployment, Operator, files};

const ANY_LIFETIME: &str =
    "Its keys may have any lifetime, until it has answered a command with the upgrade finalised";

impl Operator {
    /// Fails unless `node` has its copy of every live key that it shares with `silent`.
    pub(super) async fn check_has_its_keys(
        &self,
        deployment: &Deployment,
        node: NodeId,
        silent: NodeId,
    ) -> Result<()> {
        let name = deployment.name(node);
        let own = files::parse(&self.layout.node(name).config(), NodeSettings::parse)?;
        let longest = |node| deployment.longest_lifetime_s(node);
        let lifetime_s = longest(node).zip(longest(silent)).map(|(ours, theirs)| ours.max(theirs));
        // Only its witnesses can tell an empty disk from a first one.
        let is_gone = |name: &String| self.map.nodes.iter().any(|it| it.name == *name && it.is_gone());
        let is_unremembered = own.former_witnesses.iter().any(|list| list.iter().all(is_gone));
        // A machine that is no longer there may have lost a disk, and passed on what it then had.
        let record = &deployment.inventory.nodes[node.index()];
        let has_had_others = record.standby.iter().chain([&record.first]).any(|it| it.replacements > 0)
            && !deployment.map.nodes[node.index()].retired;
        let trails = try_join_all(self.machines_of(node).map(|it| self.gaps(it, lifetime_s))).await;
        let trails = trails
            .with_context(|| format!("each machine of {name:?} must say whether it has lost a disk"))?;
        let are_all_new = trails.iter().all(|gaps| gaps.iter().any(|it| it.cause == GapCause::Beginning));
        let is_loss = |gap: &Gap| match gap.cause {
            GapCause::OldDisk | GapCause::Damage => true,
            GapCause::Beginning => are_all_new && (is_unremembered || has_had_others),
            GapCause::Crash => false,
        };
        ensure!(
            self.is_admitted(node).await,
            "{name:?} waits for its witnesses or its recorder, and may lack keys that it has. Bring either back first"
        );
        let awaits = Alarm { kind: AlarmKind::OneCopy, about: AlarmSubject::Node(silent) };
        let is_short = |it: &Alarm| *it == awaits || it.kind == AlarmKind::RolledBack;
        ensure!(
            !self.status(node).await?.status.alarms.iter().any(is_short)
                && !trails.iter().flatten().any(is_loss),
            "it may have the only copy of keys that {name:?} has lost with a disk. Start it{}",
            lifetime_s
                .map_or(format!(". {ANY_LIFETIME}"), |it| format!(", or wait until {it} s after that loss"))
        );
        Ok(())
    }

    /// Fails if the trail no longer goes back so far.
    async fn gaps(&self, machine: MachineId, within_s: Option<u64>) -> Result<Vec<Gap>> {
        let since_ms = Some(u64::try_from(now_unix_s())?.saturating_sub(within_s.unwrap_or(u64::MAX)) * 1000);
        let ask = async |from| {
            let query = AuditQuery {
                events: Some(vec!["rolled-back".into()]),
                since_ms,
                from,
                ..AuditQuery::default()
            };
            let request = Request::post(AUDIT_PATH, serde_json::to_vec(&query)?);
            anyhow::Ok(self.call_machine(machine, &request).await?.json::<AuditPage>()?)
        };
        // A new disk begins with entry 0, so any later beginning is retention's.
        ensure!(
            ask(1).await?.gaps.iter().all(|it| it.cause != GapCause::Beginning),
            "the trail of {:?} {}",
            self.map.machine_name(machine),
            within_s.map_or(format!("is not whole. Start the silent node. {ANY_LIFETIME}"), |it| format!(
                "goes back less than {it} s, which a key may last. Start the silent node, or raise `[audit]` and wait"
            ))
        );
        let (mut gaps, mut next) = (Vec::new(), Some(0));
        while let Some(from) = next {
            let page = ask(from).await?;
            gaps.extend(page.gaps);
            next = page.next.filter(|next| *next > from);
        }
        Ok(gaps)
    }
}
