use std::path::PathBuf;
use std::process::ExitCode;

use keybraid_node::DiskFailure;

/// Run one node, until SIGTERM or SIGINT. SIGHUP reads its configuration again
#[derive(clap::Args)]
pub struct Args {
    /// The node's node.toml
    #[arg(long, value_name = "FILE")]
    config: PathBuf,

    /// Use this data folder in place of the one in FILE
    #[arg(long, value_name = "DIR")]
    data: Option<PathBuf>,

    /// Only check the configuration
    #[arg(long)]
    check: bool,
}

pub fn run(args: Args) -> anyhow::Result<ExitCode> {
    if args.check {
        keybraid_node::check(&args.config)?;
        println!("{} is valid", args.config.display());
        return Ok(ExitCode::SUCCESS);
    }
    match keybraid_node::run(&args.config, args.data.as_deref()) {
        Err(error) if error.is::<DiskFailure>() => {
            eprintln!("error: {error:#}");
            Ok(ExitCode::FAILURE)
        }
        outcome => outcome.map(|()| ExitCode::SUCCESS),
    }
}
