//! `keybraid tunnel`.

use std::path::PathBuf;
use std::process::ExitCode;

use keybraid_tunnel::Agent;
use keybraid_tunnel::config::Config;

use super::interrupt::interruption;

/// Keep WireGuard or IPsec tunnels under fresh keys, until SIGTERM or SIGINT
///
/// Run one at each end. A tunnel whose key has passed its greatest age is stopped until a new key comes.
/// Restarting the agent does not interrupt its tunnels.
#[derive(clap::Args)]
pub struct Args {
    /// The agent's tunnel.toml
    #[arg(long, value_name = "FILE")]
    config: PathBuf,

    /// Only check the configuration, and that the tunnels are laid out safely
    #[arg(long)]
    check: bool,

    /// Only have the firewall drop the tunnels' traffic until an agent runs. For use at boot
    #[arg(long, conflicts_with = "check")]
    guard: bool,
}

#[tokio::main(flavor = "current_thread")]
pub async fn run(args: Args) -> anyhow::Result<ExitCode> {
    if args.guard {
        return Agent::guard(&args.config).await.map(|()| ExitCode::SUCCESS);
    }
    keybraid_node::memory::protect()?;
    let agent = Agent::new(Config::read(&args.config)?)?;
    if args.check {
        let refusals = agent.refusals().await?;
        anyhow::ensure!(
            refusals.is_empty(),
            "{} is not safe:\n{}",
            args.config.display(),
            refusals.join("\n")
        );
        println!("{} is valid", args.config.display());
        return Ok(ExitCode::SUCCESS);
    }
    tokio::select! {
        _ = interruption()? => Ok(ExitCode::SUCCESS),
        Err(cause) = agent.run() => Err(cause),
    }
}
