//! Checks the trails of any number of machines, each alone and then against one another.

use std::collections::{BTreeMap, BTreeSet};
use std::io::Write;
use std::path::PathBuf;

use anyhow::{Result, anyhow, ensure};
use keybraid_cluster::Operator;
use keybraid_config::STANDBY_SUFFIX;
use keybraid_core::{KeyId, MachineId, NodeId};
use keybraid_dashboard::printable;
use keybraid_store::ExportQuery;
use keybraid_store::audit::{
    Attestation, Block, Census, Doubt, Entry, Finding, Signatures, Signed, Verifier,
};
use uuid::Uuid;

use super::exports::{Export, Policy, Signers, Torn, Vouched};
use super::{Period, check_folder, fetch_export, time_of};

/// About 3 GB of memory.
const MAX_KEYS: usize = 50_000_000;
/// A key that was waiting in a crash was issued before it, by up to its lifetime. This is twice the default.
const LOOK_BACK_MS: u64 = 2 * 3_600_000;
/// The digits of an ID that do not depend on its pair.
const UNTAGGED_CHARS: usize = 25;

#[derive(clap::Args)]
pub struct Verify {
    /// From any machines, each one's oldest first. They may overlap
    #[arg(required_unless_present = "dir")]
    exports: Vec<PathBuf>,
    /// Also check what every running machine holds, given the network's directory or an auditor's folder
    #[arg(long)]
    dir: Option<PathBuf>,
    /// Pass although the trails of some machines are left out
    #[arg(long)]
    allow_partial: bool,
    /// Pass although a machine's witnesses have not checked its trail since it started, as at a node that has none
    #[arg(long)]
    allow_unwitnessed: bool,
    #[command(flatten)]
    signers: Signers,
    #[command(flatten)]
    period: Period,
}

/// One machine's.
#[derive(Default)]
struct Trails {
    /// Release 0.1.0 did not name the machine.
    name: Option<String>,
    ids: BTreeSet<Uuid>,
    verifier: Verifier,
    breaks: usize,
    /// Crashes for which no IDs in doubt were listed.
    unlisted_crashes: usize,
    latest: Option<Attestation>,
}

impl Trails {
    fn may_hide_entries(&self) -> bool {
        self.breaks + self.unlisted_crashes > 0 || self.verifier.unwitnessed().is_some()
    }
}

struct Audit<Out> {
    out: Out,
    machines: Vec<Trails>,
    /// The one that the last block came from.
    current: usize,
    census: Census,
}

impl Verify {
    /// Returns whether every machine answered, every trail is unbroken and witnessed, and no ID went to two pairs.
    pub async fn run(&self, out: &mut impl Write) -> Result<bool> {
        let operator = self.dir.as_deref().map(Operator::open).transpose()?;
        let policy = self.signers.policy(operator.as_ref())?;
        let period = self.period.since.unwrap_or(0)..self.period.until.unwrap_or(u64::MAX);
        let mut audit = Audit { out, machines: Vec::new(), current: 0, census: Census::new(period) };
        let (mut signatures, mut torn) = (policy.signatures(), Torn::default());
        for path in &self.exports {
            Export::open(path)?
                .for_each(&mut torn, |block, place| audit.add(block, place, &mut signatures))?;
            audit.end_export(&path.display().to_string(), &mut signatures, &policy)?;
        }
        torn.finish()?;
        audit.finish(signatures)?;
        let mut all_answered = true;
        if let Some(operator) = &operator {
            for machine in operator.map.machines() {
                if let Some(cause) = self.ask(operator, machine, &policy, &mut audit).await? {
                    eprintln!("warning: entries may be missing: {cause:#}");
                    all_answered = false;
                }
            }
        }
        // With a folder, every machine that is still there has been asked.
        let is_witnessed = audit.machines.iter().all(|trails| trails.verifier.unwitnessed().is_none());
        let is_sound = audit.conclude(self.allow_partial || operator.is_some())?;
        Ok(policy.can_pass() && is_sound && all_answered && (is_witnessed || self.allow_unwitnessed))
    }

    /// Returns why the machine's answer does not suffice.
    async fn ask(
        &self,
        operator: &Operator,
        machine: MachineId,
        policy: &Policy,
        audit: &mut Audit<impl Write>,
    ) -> Result<Option<anyhow::Error>> {
        let (name, mut signatures) = (operator.map.machine_name(machine), policy.signatures());
        let since_ms = self.period.since.map(|since| since.saturating_sub(LOOK_BACK_MS));
        let query = ExportQuery { since_ms, ..ExportQuery::default() };
        let add = |block| audit.add(block, &name, &mut signatures);
        let is_whole = match fetch_export(operator, machine, query, add).await? {
            Ok(is_whole) => is_whole,
            Err(cause) => return Ok(Some(cause)),
        };
        // The chain shows no hole at either end.
        let holed = audit.machines.iter_mut().filter(|it| !is_whole && it.name.as_ref() == Some(&name));
        holed.for_each(|trails| trails.breaks += 1);
        let said = signatures.signed.last().map(|signed| &signed.attestation);
        let lacks =
            said.and_then(|it| check_folder(operator, machine, it.names.len(), it.partner.is_some()).err());
        audit.end_export(&name, &mut signatures, policy)?;
        audit.finish(signatures)?;
        Ok(lacks.or_else(|| (!is_whole).then(|| anyhow!("the trail of {name:?} has a hole"))))
    }
}

impl<Out: Write> Audit<Out> {
    fn say(&mut self, line: String) -> Result<()> {
        Ok(writeln!(self.out, "{}", printable(&line))?)
    }

    fn add(&mut self, block: Block, place: &str, signatures: &mut Signatures) -> Result<()> {
        let is_its = |trails: &Trails| {
            trails.ids.contains(&block.trail) || block.node.is_some() && trails.name == block.node
        };
        if !self.machines.get(self.current).is_some_and(is_its) {
            self.current = self.machines.iter().position(is_its).unwrap_or_else(|| {
                self.machines.push(Trails::default());
                self.machines.len() - 1
            });
        }
        let trails = &mut self.machines[self.current];
        trails.ids.insert(block.trail);
        trails.name = trails.name.take().or_else(|| block.node.clone());
        for finding in trails.verifier.check(&block).into_iter().chain(signatures.check(&block)) {
            self.report(finding, place)?;
        }
        for entry in block.entries {
            if let Entry::Key(key) = entry {
                self.census.add(block.node.as_deref().unwrap_or_default(), key);
            }
        }
        ensure!(
            self.census.size() <= MAX_KEYS,
            "there are over {MAX_KEYS} IDs to compare: give a later --since, or fewer exports"
        );
        Ok(())
    }

    fn report(&mut self, finding: Finding, place: &str) -> Result<()> {
        let trails = &mut self.machines[self.current];
        trails.breaks += usize::from(finding.is_break());
        trails.unlisted_crashes +=
            usize::from(matches!(finding, Finding::Restarted { lists_doubt: false, .. }));
        self.say(format!("{place}: {finding}"))
    }

    fn end_export(&mut self, name: &str, signatures: &mut Signatures, policy: &Policy) -> Result<()> {
        signatures.end_file();
        let Vouched { signed, doubt } = policy.vouch(name, signatures);
        for Signed { by, attestation } in signed.into_iter().filter(|it| !it.attestation.more) {
            let claim = if policy.has_ca() { "signed" } else { "claims to be signed" };
            self.say(format!("{name}: {claim} by {by} at {}", time_of(attestation.unix_ms)))?;
            let trails = self.machines.iter_mut().find(|trails| trails.name.as_deref() == Some(&*by.name));
            trails.into_iter().for_each(|trails| trails.latest = Some(attestation.clone()));
        }
        doubt.inspect(|doubt| eprintln!("warning: {doubt}"));
        Ok(())
    }

    fn finish(&mut self, signatures: Signatures) -> Result<()> {
        for (machine, finding) in signatures.finish() {
            let its = self.machines.iter().position(|trails| trails.name.as_ref() == Some(&machine));
            self.current = its.unwrap_or(self.current);
            self.report(finding, &format!("{machine:?}"))?;
        }
        Ok(())
    }

    /// Returns whether all is well.
    fn conclude(mut self, may_leave_out: bool) -> Result<bool> {
        let machines = std::mem::take(&mut self.machines);
        ensure!(!machines.is_empty(), "no machine answered");
        for Trails { name, verifier, breaks, .. } in &machines {
            let Some((span, hash)) = verifier.span() else { continue };
            let (verdict, last) =
                (if *breaks == 0 { "Unbroken" } else { "Broken" }, span.end.saturating_sub(1));
            let whose = name.as_ref().map(|name| format!(" of {name:?}")).unwrap_or_default();
            self.say(format!("{verdict}: entries {} to {last}{whose}, ending in hash {hash}", span.start))?;
            if let Some(number) = verifier.unwitnessed() {
                self.say(format!(
                    "Entry {number} records that its witnesses have not checked this trail since the machine started. \
                     So its disk may be old or new, and entries lost."
                ))?;
            }
            if span.start > 0 {
                self.say(format!(
                    "The {} entries before these were past retention or not exported.",
                    span.start
                ))?;
            }
        }

        let by_name = BTreeMap::from_iter(machines.iter().filter_map(|it| Some((it.name.as_deref()?, it))));
        let attested = || machines.iter().filter_map(|trails| trails.latest.as_ref());
        // A node keeps its number and name for good, so the longest list is the latest.
        let names =
            attested().map(|said| &said.names[..]).max_by_key(|names| names.len()).unwrap_or_default();
        let whole_until =
            |machine: &str| by_name.get(machine).filter(|trails| !trails.may_hide_entries())?.latest.as_ref();
        let whole_until_ms = |node: NodeId| {
            let first = whole_until(names.get(node.index())?)?;
            Some(first.partner.as_deref().map_or(Some(first), whole_until)?.unix_ms.min(first.unix_ms))
        };
        let is_machine_of = |machine: &str, node: NodeId| {
            let rest = names.get(node.index()).and_then(|name| machine.strip_prefix(name));
            matches!(rest, Some("" | STANDBY_SUFFIX))
        };
        let doubts = self.census.doubts(is_machine_of, whole_until_ms);
        doubts.iter().try_for_each(|doubt| self.say(describe(doubt)))?;
        let shared = Vec::from_iter(self.census.shared().map(|(id, pairs)| {
            let pairs = Vec::from_iter(pairs.iter().map(|[master, slave]| format!("{master} -> {slave}")));
            format!("two pairs  {id}  {}", pairs.join(" and "))
        }));
        let (keys, twice) = (self.census.keys_in_period(), shared.len());
        shared.into_iter().try_for_each(|line| self.say(line))?;

        self.say(match twice {
            0 => format!("No ID went to two pairs, of the {keys} that these trails record."),
            _ => format!("IDs that went to two pairs: {twice}, of the {keys} that these trails record."),
        })?;
        let has_hidden = machines.iter().any(Trails::may_hide_entries);
        self.say(match (doubts.len(), has_hidden) {
            (0, false) => "No ID is in doubt.".into(),
            (count, false) => format!("IDs in doubt after a crash: {count}, listed above."),
            (count, true) => format!("IDs in doubt: {count} listed above, and any in the gaps named above."),
        })?;
        let partners = attested().filter_map(|said| said.partner.as_ref());
        let unread = names.iter().chain(partners).filter(|name| !by_name.contains_key(name.as_str()));
        let unread = Vec::from_iter(unread.map(|name| format!("{name:?}")));
        if !unread.is_empty() {
            self.say(format!("This leaves out the trails of {}.", unread.join(", ")))?;
        }
        Ok((unread.is_empty() || may_leave_out)
            && twice == 0
            && machines.iter().all(|trails| trails.breaks == 0))
    }
}

fn describe(Doubt { id: KeyId(id), pair, machine, unix_ms }: &Doubt) -> String {
    let what = match pair {
        Some([master, slave]) => format!("{id}  {master} -> {slave}  may have been delivered"),
        None => format!("{:*<36}  may have been issued and delivered", &id.to_string()[..UNTAGGED_CHARS]),
    };
    format!("in doubt   {what} before {machine:?} came back at {}", time_of(*unix_ms))
}
