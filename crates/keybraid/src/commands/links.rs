//! `keybraid links`.

use std::path::PathBuf;
use std::process::ExitCode;

use keybraid_links::Simulator;

/// Run the link simulator, which stands in for the devices at both ends of each link
#[derive(clap::Args)]
pub struct Args {
    /// The simulator's configuration file
    #[arg(long, value_name = "FILE")]
    config: PathBuf,
}

pub fn run(args: Args) -> anyhow::Result<ExitCode> {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    runtime.block_on(async { Simulator::open(&args.config)?.run().await })?;
    Ok(ExitCode::SUCCESS)
}
