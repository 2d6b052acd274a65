//! The load generator's options and progress bar, which `drill` and `load` share.

use anyhow::Result;
use indicatif::{ProgressBar, ProgressStyle};
use keybraid_check::RekeyCounts;
use keybraid_drill::Conduct;
use keybraid_model::Scenario;

#[derive(clap::Args)]
#[command(next_help_heading = "Applications")]
pub struct ConductArgs {
    /// Open a new TLS connection for every call
    #[arg(long)]
    handshake_per_call: bool,
    /// Do not call status before the first rekey, so that nodes have no warning of it
    #[arg(long)]
    cold: bool,
    /// Rekey again as soon as the last rekey has ended, whatever rekey_hz says
    #[arg(long)]
    closed_loop: bool,
    /// Take this many keys in each rekey. The history has the first ID, and a digest of them all
    #[arg(long, value_name = "KEYS", value_parser = clap::value_parser!(u32).range(1..=128))]
    batch: Option<u32>,
    /// Call by Cisco's SKIP, in place of ETSI 014
    #[arg(long, conflicts_with = "batch")]
    skip: bool,
    /// Send an Idempotency-Key with every call
    #[arg(long)]
    idempotent: bool,
    /// Have the first pair ask for this size in one rekey of a hundred
    #[arg(long, value_name = "BITS", value_parser = clap::value_parser!(u32).range(128..=8192))]
    odd_size: Option<u32>,
    /// At this time, have every other pair close its connections and dial again
    #[arg(long, value_name = "SECONDS", value_parser = super::scenario::within(0.0, 1e7))]
    reconnect_at: Option<f64>,
    /// Behave as a hasty client does: give up a call after this long, ask the other machine after 50 ms, close
    /// each connection that is given up, and ask for each missing key four times a second
    #[arg(long, value_name = "SECONDS", value_parser = super::scenario::within(0.01, 60.0))]
    #[arg(conflicts_with_all = ["handshake_per_call", "reconnect_at"])]
    hasty: Option<f64>,
    /// Have masters ask again after `overloaded`, with pauses that double from 10 ms, for most of a second
    #[arg(long)]
    retry: bool,
    /// The generator's threads [default: enough for the scheduled load]
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u8).range(1..))]
    threads: Option<u8>,
}

impl From<ConductArgs> for Conduct {
    fn from(
        ConductArgs {
            handshake_per_call,
            cold,
            closed_loop,
            batch,
            threads,
            skip,
            idempotent,
            odd_size,
            reconnect_at,
            hasty,
            retry,
        }: ConductArgs,
    ) -> Self {
        Self {
            handshake_per_call,
            cold,
            closed_loop,
            batch,
            interface: if skip { keybraid_drill::Interface::Skip } else { keybraid_drill::Interface::Etsi },
            idempotent,
            odd_bits: odd_size,
            reconnect_at_s: reconnect_at,
            hasty_s: hasty,
            retries: retry,
            threads: threads.map(usize::from),
        }
    }
}

/// A bar on standard error, if that is a terminal.
pub struct Progress(ProgressBar);

impl Progress {
    pub fn new(scenario: &Scenario) -> Result<Self> {
        let style = ProgressStyle::with_template("{bar:30} {pos}/{len} s  {msg}")?;
        let bar = ProgressBar::new(scenario.duration_s as u64).with_style(style);
        bar.set_message("starting");
        Ok(Self(bar))
    }

    pub fn show(&self, now_s: f64, RekeyCounts { served, late, refused, failed, .. }: &RekeyCounts) {
        self.0.set_position(now_s as u64);
        self.0.set_message(match now_s < 0.0 {
            true => format!("rekeys start in {:.0} s", -now_s),
            false => format!("{served} served, {late} late, {refused} refused, {failed} failed"),
        });
    }
}
