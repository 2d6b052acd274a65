//! The `keybraid` program. Each command's options and code are in `commands`.

#[macro_use]
mod output;

mod commands;

use std::process::ExitCode;

use clap::{Parser, Subcommand};
use keybraid_cluster::{Begun, Unfinished};
use keybraid_node::command::{self, Allocator, COULD_NOT_RUN, Process};

#[global_allocator]
static ALLOCATOR: Allocator = Allocator {};

/// Keeps applications supplied with fresh keys, relayed over several paths of key-generating links.
#[derive(Parser)]
#[command(name = "keybraid", version = command::VERSION)]
struct Cli {
    #[command(flatten)]
    process: Process,

    #[command(subcommand)]
    command: Command,
}

/// A command's help is the comment on its `Args`.
#[derive(Subcommand)]
enum Command {
    Generate(commands::generate::Args),
    Plan(commands::plan::Args),
    Demo(commands::demo::Args),
    Drill(commands::drill::Args),
    /// The process that a drill puts between the nodes
    #[command(name = keybraid_drill::PROXY_COMMAND, hide = true)]
    DrillProxy,
    Up(commands::up::Args),
    Fault(commands::fault::Args),
    Bundle(commands::bundle::Args),
    Admin(commands::admin::Args),
    Request(commands::request::Args),
    StorageKey(commands::storage_key::Args),
    Load(commands::load::Args),
    Check(commands::check::Args),
    Bench(commands::bench::Args),
    Links(commands::links::Args),
    Key(commands::key::Args),
    Proxy(commands::proxy::Args),
    Tunnel(commands::tunnel::Args),
    Node(command::Args),
    Audit(commands::audit::Args),
    Dashboard(commands::dashboard::Args),
    Status(commands::status::Args),
    Explain(commands::explain::Args),
    Doctor(commands::doctor::Args),
    Report(commands::report::Args),
    Simulate(commands::simulate::Args),
    Search(commands::search::Args),
    Completions(commands::completions::Args),
    Manual(commands::manual::Args),
}

fn run(command: Command) -> anyhow::Result<ExitCode> {
    keybraid_cluster::die_with_parent()?;
    match command {
        Command::Generate(args) => commands::generate::run(args),
        Command::Plan(args) => commands::plan::run(args),
        Command::Demo(args) => commands::demo::run(args),
        Command::Drill(args) => commands::drill::run(args),
        Command::DrillProxy => commands::drill_proxy::run(),
        Command::Load(args) => commands::load::run(args),
        Command::Check(args) => commands::check::run(args),
        Command::Bench(args) => commands::bench::run(args),
        Command::Up(args) => commands::up::run(args),
        Command::Fault(args) => commands::fault::run(args),
        Command::Bundle(args) => commands::bundle::run(args),
        Command::Admin(args) => commands::admin::run(args),
        Command::Request(args) => commands::request::run(args),
        Command::StorageKey(args) => commands::storage_key::run(args),
        Command::Links(args) => commands::links::run(args),
        Command::Key(args) => commands::key::run(args),
        Command::Proxy(args) => commands::proxy::run(args),
        Command::Tunnel(args) => commands::tunnel::run(args),
        Command::Node(args) => command::run(args),
        Command::Audit(args) => commands::audit::run(args),
        Command::Dashboard(args) => commands::dashboard::run(args),
        Command::Status(args) => commands::status::run(args),
        Command::Explain(args) => commands::explain::run(args),
        Command::Doctor(args) => commands::doctor::run(args),
        Command::Report(args) => commands::report::run(args),
        Command::Simulate(args) => commands::simulate::run(args),
        Command::Search(args) => commands::search::run(args),
        Command::Completions(args) => commands::completions::run(args),
        Command::Manual(args) => commands::manual::run(args),
    }
}

/// An error is exit code 2, which says that nothing was changed.
fn unless_begun(error: anyhow::Error) -> anyhow::Result<ExitCode> {
    if !error.is::<Begun>() && !error.is::<Unfinished>() {
        return Err(error);
    }
    eprintln!("not updated: {error:#}");
    Ok(ExitCode::FAILURE)
}

fn main() -> ExitCode {
    if std::env::args_os().nth(1).is_some_and(|word| word == "node" || word == "proxy") {
        command::survive_hangups();
    }
    let cli: Cli = command::parse();
    let code = cli.process.run(|| run(cli.command).or_else(unless_begun));
    if code == ExitCode::SUCCESS && output::is_lost() { ExitCode::FAILURE } else { code }
}
