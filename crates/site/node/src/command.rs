//! The command line that `keybraidd` and `keybraid node` share.

use std::io::Write;
use std::path::PathBuf;
use std::process::ExitCode;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;

use anstream::{eprintln, println};
use anyhow::Context;
use keybraid_config::CROWDED_VARIABLE;
/// The system's allocator is slow to free on one thread what another allocated, as a busy node does.
/// This one also returns memory to the kernel on a thread of its own, where no request waits for it.
pub use tikv_jemallocator::Jemalloc as Allocator;
use tracing::dispatcher::{Dispatch, with_default};
use tracing::level_filters::LevelFilter;

use crate::{DiskFailure, logging};

pub const VERSION: &str = match cfg!(feature = "fips") {
    true => concat!(env!("CARGO_PKG_VERSION"), " with AWS-LC's FIPS module"),
    false => env!("CARGO_PKG_VERSION"),
};

/// The exit code of a command that could not run. A run that found a violation or a miss returns 1.
pub const COULD_NOT_RUN: u8 = 2;

// The options of every command. A doc comment here would become the program's help.
#[derive(clap::Args)]
pub struct Process {
    /// How much to log on standard error: off, error, warn, info, debug or trace
    #[arg(long, global = true, env = "KEYBRAID_LOG", default_value = "info", value_name = "LEVEL")]
    log: LevelFilter,
    /// How to write each line of the log
    #[arg(long, global = true, env = "KEYBRAID_LOG_FORMAT", default_value = "text", value_name = "FORMAT")]
    log_format: LogFormat,
}

#[derive(Clone, Copy, PartialEq, Eq, clap::ValueEnum)]
enum LogFormat {
    Text,
    /// One object to a line, for a log collector
    Json,
}

/// The first thing that a node or a proxy does. Until it is caught, SIGHUP ends the process, and the files have yet to be read.
pub fn survive_hangups() {
    let _ = signal_hook::flag::register(signal_hook::consts::SIGHUP, Arc::new(AtomicBool::new(false)));
}

/// The command line, unless it or the environment has a PIN in a PKCS#11 URI, which no help or error may quote.
pub fn parse<Cli: clap::Parser>() -> Cli {
    let variables = std::env::vars_os().filter(|(name, _)| name.to_string_lossy().starts_with("KEYBRAID_"));
    let mut given = std::env::args_os().chain(variables.map(|(_, value)| value));
    if let Err(refusal) = given.try_for_each(|text| keybraid_tls::refuse_pin(&text.to_string_lossy())) {
        eprintln!("error: {refusal}");
        std::process::exit(COULD_NOT_RUN.into());
    }
    Cli::parse()
}

impl Process {
    /// Sets up the process, runs the command, and reports its error.
    pub fn run(self, command: impl FnOnce() -> anyhow::Result<ExitCode>) -> ExitCode {
        keybraid_tls::own_the_modules();
        let (writer, flush) = logging::writer();
        let mut flush_when_dropped = Some(flush);
        let log = tracing_subscriber::fmt()
            .with_max_level(self.log)
            .with_target(false)
            .log_internal_errors(false)
            .with_writer(writer);
        match self.log_format {
            LogFormat::Text => log.init(),
            LogFormat::Json => {
                log.json().flatten_event(true).init();
                // The process ends at once, so this line cannot wait in the queue.
                let direct = tracing_subscriber::fmt().with_max_level(self.log).with_target(false);
                let direct =
                    Dispatch::new(direct.with_writer(std::io::stderr).json().flatten_event(true).finish());
                std::panic::set_hook(Box::new(move |panic| {
                    with_default(&direct, || tracing::error!("{panic}"))
                }));
            }
        }
        // Every application holds a connection, and the usual soft limit is only 1,024 files.
        let raised = rlimit::increase_nofile_limit(u64::MAX).context("cannot raise the limit on open files");
        let code = raised.and_then(|_| command()).unwrap_or_else(|error| {
            match self.log_format {
                LogFormat::Json if self.log != LevelFilter::OFF => tracing::error!("{error:#}"),
                _ => {
                    drop(flush_when_dropped.take());
                    eprintln!("error: {error:#}");
                }
            }
            if error.is::<DiskFailure>() { ExitCode::FAILURE } else { ExitCode::from(COULD_NOT_RUN) }
        });
        drop(flush_when_dropped);
        // A call to a token may never return, so it cannot be waited for.
        if keybraid_tls::has_loaded_a_module() {
            keybraid_tls::close_sessions();
            exit_without_destructors(code);
        }
        code
    }
}

fn exit_without_destructors(code: ExitCode) -> ! {
    let _ = std::io::stdout().flush();
    let number = (0..=u8::MAX).find(|number| ExitCode::from(*number) == code);
    signal_hook::low_level::exit(number.expect("a code is a byte").into())
}

/// Run one node, until SIGTERM or SIGINT. SIGHUP reads its configuration again
#[derive(clap::Args)]
pub struct Args {
    /// The node's node.toml
    #[arg(long, value_name = "FILE")]
    config: PathBuf,

    /// Use this data folder in place of the one in FILE
    #[arg(long, value_name = "DIR")]
    data: Option<PathBuf>,

    /// Many nodes share each of this machine's cores. Run at a lower priority, and when the cores are all busy,
    /// trade a few milliseconds of each wait for less CPU
    // It saves the CPU of waking for each message, by an amount that was not measured alone. It is off since the naps
    // multiply the waits of a machine that is merely shared with other programs: the median was 25 ms with 1,000
    // nodes. Turn it on only where several nodes share each core. See journal/decisions/overload.md.
    #[arg(long, env = CROWDED_VARIABLE)]
    crowded: bool,

    /// Only check the configuration
    #[arg(long)]
    check: bool,
}

pub fn run(args: Args) -> anyhow::Result<ExitCode> {
    if args.check {
        crate::check(&args.config, args.data.as_deref())?;
        println!("{} is valid", args.config.display());
        return Ok(ExitCode::SUCCESS);
    }
    crate::systemd::unless_disk_has_failed(|| crate::run(&args.config, args.data.as_deref(), args.crowded))
        .map(|()| ExitCode::SUCCESS)
}
