use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::{Context, Result, bail, ensure};
use keybraid_cluster::{Begun, Operator};
use keybraid_links::Unanswered;
use keybraid_model::LinkFault;

/// Start a fault on a simulated link of a running network
#[derive(clap::Args)]
pub struct Args {
    /// The network's directory, from `up` or `bundle`
    #[arg(long)]
    dir: PathBuf,

    /// link-cut, link-slow, link-eavesdrop or link-diverge; or link-heal, which ends the link's faults
    kind: String,

    /// The node at one end of the link
    a: String,

    /// The node at the other end
    b: String,

    /// What link-slow multiplies the rate by
    #[arg(long, value_name = "X", allow_negative_numbers = true)]
    factor: Option<f64>,

    /// How long the fault lasts [default: until link-heal]
    #[arg(long = "for", value_name = "SECONDS", allow_negative_numbers = true)]
    for_s: Option<f64>,
}

#[tokio::main(flavor = "current_thread")]
pub async fn run(args: Args) -> Result<ExitCode> {
    let Args { dir, kind, a, b, factor, for_s } = args;
    let fault = parse(&kind, factor)?;
    ensure!(for_s.is_none_or(|seconds| seconds > 0.0 && seconds.is_finite()), "--for must be above 0");
    let operator = Operator::open(&dir)?;
    let outcome = match fault {
        Some(fault) => operator.start_fault([&a, &b], fault, for_s).await,
        None if for_s.is_some() => bail!("link-heal takes no --for"),
        None => operator.heal([&a, &b]).await,
    };
    outcome.map_err(|cause| if cause.is::<Unanswered>() { cause.context(Begun) } else { cause })?;
    let period = for_s.map(|seconds| format!(" for {seconds} s")).unwrap_or_default();
    println!("{kind} between {a} and {b}{period}");
    Ok(ExitCode::SUCCESS)
}

/// `None` heals.
fn parse(kind: &str, factor: Option<f64>) -> Result<Option<LinkFault>> {
    ensure!(factor.is_none() || kind == "link-slow", "only link-slow takes --factor");
    Ok(Some(match kind {
        "link-heal" => return Ok(None),
        "link-cut" => LinkFault::Cut,
        "link-eavesdrop" => LinkFault::Eavesdrop,
        "link-diverge" => LinkFault::Diverge,
        "link-slow" => {
            let factor = factor.context("link-slow needs --factor")?;
            ensure!(factor >= 0.0 && factor.is_finite(), "--factor must be 0 or more");
            LinkFault::Slow(factor)
        }
        "link-corrupt" | "partition" => bail!(
            "{kind} acts on the traffic between nodes, which the link simulator never sees. \
             Put it in a scenario: `keybraid drill` runs a proxy between the nodes"
        ),
        "node-kill" | "node-pause" => bail!(
            "{kind} is not a link fault. Send SIGKILL or SIGSTOP to the node's `pid` in cluster.json, \
             or put the fault in a scenario for `keybraid drill`"
        ),
        _ => bail!("{kind:?} is not link-cut, link-slow, link-eavesdrop, link-diverge or link-heal"),
    }))
}
