//! `admin apply`: shows what a network file would change, and asks before it takes anything away.

use std::io::{IsTerminal, Write, stdin, stdout};
use std::path::PathBuf;

use anyhow::{Result, ensure};
use keybraid_cluster::Deployment;
use keybraid_dashboard::printable;
use keybraid_model::Network;

#[derive(clap::Args)]
pub struct Args {
    /// A network file, such as one from `export`
    pub network: PathBuf,
    /// Show the changes, and make none
    #[arg(long)]
    pub dry_run: bool,
    /// Revoke and retire what the file leaves out, without asking
    #[arg(long)]
    yes: bool,
}

impl Args {
    /// Edits `deployment`, but does not save it.
    pub fn edit(&self, deployment: &mut Deployment) -> Result<()> {
        let differences = deployment.apply(&Network::load(&self.network)?)?;
        let mut out = stdout().lock();
        for difference in &differences {
            writeln!(
                out,
                "{} {}",
                if difference.is_removal { '!' } else { ' ' },
                printable(&difference.text)
            )?;
        }
        let removals = differences.iter().filter(|difference| difference.is_removal).count();
        writeln!(out, "Changes: {}. Removals among them, marked !: {removals}.", differences.len())?;
        if removals > 0 && !self.dry_run && !self.yes {
            ensure!(stdin().is_terminal(), "nothing was changed; to make the removals too, add --yes");
            write!(out, "Go ahead? [y/N] ").and_then(|()| out.flush())?;
            let answer = stdin().lines().next().transpose()?.unwrap_or_default();
            ensure!(matches!(answer.trim().to_lowercase().as_str(), "y" | "yes"), "nothing was changed");
        }
        Ok(())
    }
}
