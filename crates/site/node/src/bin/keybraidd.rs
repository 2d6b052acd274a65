//! The node alone: `keybraid node`, in a program that holds none of the tools.

use std::process::ExitCode;

use clap::Parser;
use keybraid_node::command::{self, Allocator, Args, Process};

#[global_allocator]
static ALLOCATOR: Allocator = Allocator {};

#[derive(Parser)]
#[command(name = "keybraidd", version = command::VERSION)]
struct Cli {
    #[command(flatten)]
    node: Args,

    #[command(flatten)]
    process: Process,
}

fn main() -> ExitCode {
    command::survive_hangups();
    let cli: Cli = command::parse();
    cli.process.run(|| command::run(cli.node))
}
