//! `keybraidd` as the next release would be if it raised both the protocol and the store's format, to try upgrades with.

use std::process::ExitCode;

use clap::Parser;
use keybraid_config::Formats;
use keybraid_node::command::{self, Args, Process};

#[derive(Parser)]
struct Cli {
    #[command(flatten)]
    node: Args,

    #[command(flatten)]
    process: Process,
}

fn main() -> ExitCode {
    let Formats { protocol, store } = Formats::OF_THIS_RELEASE;
    Formats { protocol: protocol + 1, store: store + 1 }.make_newest();
    let cli = Cli::parse();
    cli.process.run(|| command::run(cli.node))
}
