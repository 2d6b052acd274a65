//! `admin apply`: shows what a network file would change, and asks before it takes anything away.

use std::io::{IsTerminal, Write, stdin, stdout};
use std::path::{Path, PathBuf};

use anyhow::{Result, ensure};
use keybraid_cluster::{Deployment, Difference};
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
    /// The changes that the operator has been shown, and has agreed to.
    #[arg(skip)]
    agreed: Option<(Network, Vec<String>)>,
}

impl Args {
    /// Asks at a terminal, if there is anything to ask. The directory is free meanwhile, for an urgent change.
    pub fn ask(&mut self, dir: &Path) -> Result<()> {
        if self.dry_run || self.yes || !stdin().is_terminal() {
            return Ok(());
        }
        let network = Network::load(&self.network)?;
        let differences = apply(&mut Deployment::open(dir)?, network.clone())?;
        if show(&differences)? > 0 {
            write!(stdout(), "Go ahead? [y/N] ").and_then(|()| stdout().flush())?;
            let answer = stdin().lines().next().transpose()?.unwrap_or_default();
            ensure!(matches!(answer.trim().to_lowercase().as_str(), "y" | "yes"), "nothing was changed");
        }
        self.agreed = Some((network, texts(differences)));
        Ok(())
    }

    /// Edits `deployment`, but does not save it.
    pub fn edit(&self, deployment: &mut Deployment) -> Result<()> {
        if let Some((network, agreed)) = &self.agreed {
            let is_same = texts(apply(deployment, network.clone())?) == *agreed;
            ensure!(is_same, "nothing was changed, since the network has changed meanwhile; run it again");
        } else {
            let removals = show(&apply(deployment, Network::load(&self.network)?)?)?;
            ensure!(removals == 0 || self.yes, "nothing was changed; to make the removals too, add --yes");
        }
        Ok(())
    }

    /// The same for a dry run, which shows the result once it has freed the directory.
    pub fn plan(&self, deployment: &mut Deployment) -> Result<Vec<Difference>> {
        apply(deployment, Network::load(&self.network)?)
    }

    /// `None` for a pipe or the like, which cannot be read again.
    pub fn lasting_file(&self) -> Option<PathBuf> {
        self.network.canonicalize().ok().filter(|path| path.is_file())
    }
}

fn apply(deployment: &mut Deployment, mut network: Network) -> Result<Vec<Difference>> {
    deployment.respell_network(&mut network);
    deployment.apply(&network)
}

fn texts(differences: Vec<Difference>) -> Vec<String> {
    differences.into_iter().map(|difference| difference.text).collect()
}

/// Returns how many are removals.
pub fn show(differences: &[Difference]) -> Result<usize> {
    let mut out = stdout().lock();
    for difference in differences {
        writeln!(out, "{} {}", if difference.is_removal { '!' } else { ' ' }, printable(&difference.text))?;
    }
    let removals = differences.iter().filter(|difference| difference.is_removal).count();
    writeln!(out, "Changes: {}. Removals among them, marked !: {removals}.", differences.len())?;
    Ok(removals)
}
