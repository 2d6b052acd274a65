//! The `keybraid` program. Each command's options and code are in `commands`.

mod commands;

use std::process::ExitCode;

use anyhow::Context;
use clap::{Parser, Subcommand};
use tracing::level_filters::LevelFilter;

/// The system's allocator is slow to free on one thread what another allocated, as a busy node does.
/// This one also returns memory to the kernel on a thread of its own, where no request waits for it.
#[global_allocator]
static ALLOCATOR: tikv_jemallocator::Jemalloc = tikv_jemallocator::Jemalloc;

/// The exit code of a command that could not run. A run that found a violation or a miss returns 1.
const COULD_NOT_RUN: u8 = 2;

/// Keeps applications supplied with fresh keys, relayed over several paths of key-generating links.
#[derive(Parser)]
#[command(name = "keybraid", version)]
struct Cli {
    /// How much to log on standard error: off, error, warn, info, debug or trace
    #[arg(long, global = true, env = "KEYBRAID_LOG", default_value = "info", value_name = "LEVEL")]
    log: LevelFilter,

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
    Up(commands::up::Args),
    Fault(commands::fault::Args),
    Bundle(commands::bundle::Args),
    Admin(commands::admin::Args),
    Load(commands::load::Args),
    Check(commands::check::Args),
    Bench(commands::bench::Args),
    Links(commands::links::Args),
    Key(commands::key::Args),
    Node(commands::node::Args),
    Audit(commands::audit::Args),
    Dashboard(commands::dashboard::Args),
    Status(commands::status::Args),
    Simulate(commands::simulate::Args),
    Search(commands::search::Args),
    Completions(commands::completions::Args),
    Manual(commands::manual::Args),
}

fn run(cli: Cli) -> anyhow::Result<ExitCode> {
    tracing_subscriber::fmt()
        .with_max_level(cli.log)
        .with_target(false)
        .log_internal_errors(false)
        .with_writer(std::io::stderr)
        .init();
    // Every application holds a connection, and the usual soft limit is only 1,024 files.
    rlimit::increase_nofile_limit(u64::MAX).context("cannot raise the limit on open files")?;
    keybraid_cluster::die_with_parent()?;
    match cli.command {
        Command::Generate(args) => commands::generate::run(args),
        Command::Plan(args) => commands::plan::run(args),
        Command::Demo(args) => commands::demo::run(args),
        Command::Drill(args) => commands::drill::run(args),
        Command::Load(args) => commands::load::run(args),
        Command::Check(args) => commands::check::run(args),
        Command::Bench(args) => commands::bench::run(args),
        Command::Up(args) => commands::up::run(args),
        Command::Fault(args) => commands::fault::run(args),
        Command::Bundle(args) => commands::bundle::run(args),
        Command::Admin(args) => commands::admin::run(args),
        Command::Links(args) => commands::links::run(args),
        Command::Key(args) => commands::key::run(args),
        Command::Node(args) => commands::node::run(args),
        Command::Audit(args) => commands::audit::run(args),
        Command::Dashboard(args) => commands::dashboard::run(args),
        Command::Status(args) => commands::status::run(args),
        Command::Simulate(args) => commands::simulate::run(args),
        Command::Search(args) => commands::search::run(args),
        Command::Completions(args) => commands::completions::run(args),
        Command::Manual(args) => commands::manual::run(args),
    }
}

fn main() -> ExitCode {
    run(Cli::parse()).unwrap_or_else(|error| {
        eprintln!("error: {error:#}");
        ExitCode::from(COULD_NOT_RUN)
    })
}
