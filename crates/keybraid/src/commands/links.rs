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

#[tokio::main(flavor = "current_thread")]
pub async fn run(args: Args) -> anyhow::Result<ExitCode> {
    Simulator::open(&args.config)?.run().await?;
    Ok(ExitCode::SUCCESS)
}
