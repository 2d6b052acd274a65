use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::Context;
use clap::CommandFactory;

/// Write a manual page for each command
#[derive(clap::Args)]
pub struct Args {
    /// An existing folder, such as /usr/local/share/man/man1
    dir: PathBuf,
}

pub fn run(Args { dir }: Args) -> anyhow::Result<ExitCode> {
    let written = clap_mangen::generate_to(crate::Cli::command(), &dir);
    written.with_context(|| format!("cannot write in {}", dir.display()))?;
    Ok(ExitCode::SUCCESS)
}
