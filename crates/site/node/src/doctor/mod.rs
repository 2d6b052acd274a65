//! Tests whether this machine is fit to run a node. It opens no store, asks no device for key and joins no session, so
//! it may run beside the node.

mod host;
mod others;

use std::path::{Path, absolute};
use std::time::Duration;

use anyhow::Result;
use keybraid_config::{Folder, Loaded};
use keybraid_history::timings::{Budget, Check, Histogram, SLOW_MS, Verdict, ms};
use keybraid_https::Port;

use crate::descriptors::Allowance;
use crate::expiry;

/// A client keeps a connection to each of a site's machines, and may open another before it closes one.
const CONNECTIONS_PER_APPLICATION: usize = 2;

/// Fails only if the configuration cannot be read. `progress` is told of each test as it begins.
pub fn examine(settings_path: &Path, data: Option<&Path>, progress: impl Fn(&str)) -> Result<Vec<Check>> {
    let config = Loaded::read_from(&Folder::open(&absolute(settings_path)?, data)?)?;
    let folder = data.map_or_else(|| config.folder.join(&config.settings.data), Path::to_path_buf);
    let valid = crate::check(settings_path, data).map(|()| Check::ok("configuration", "valid"));
    let mut checks = vec![or_risk("configuration", valid, "Mend it: the node would not start.")];
    checks.extend([
        certificates(&config),
        or_risk("limits", limits(&config), "Raise that limit."),
        ports(&config),
    ]);

    let watch = host::StallWatch::start();
    progress("timing syncs");
    let syncs = host::time_syncs(&folder);
    let sync = syncs.as_ref().map_or(0.0, Histogram::usual_ms);
    let step = "Give the node's user a data folder that it can write, on a disk that works.";
    checks.push(or_risk("disk", syncs.and_then(|syncs| host::disk(&config, &folder, &syncs)), step));
    progress("timing the processor");
    let lateness = host::time_lateness();
    checks.push(host::cores(&config, lateness));
    progress("calling devices and witnesses");
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    let (of_others, line) = runtime.block_on(others::examine(config.into(), sync));
    // A name may still be being looked up.
    runtime.shutdown_timeout(Duration::ZERO);
    checks.extend(of_others);

    // The other machine's disk is for its own doctor to time. It is taken to be like this one.
    let budget = Budget { sync, backing: line + sync, lateness };
    let parts = [
        ("its disk", sync),
        ("the line to its standby or nearest witness", line),
        ("its CPU", budget.lateness),
    ];
    let (worst, _) = parts.into_iter().max_by(|a, b| a.1.total_cmp(&b.1)).expect("there are three");
    checks.push(budget.check("rekeys", format!("Most of that is down to {worst}.")));
    let is_undecided = checks.iter().all(|it| it.verdict != Verdict::Risk);
    let may_wait = || {
        progress("watching for a second stall");
        is_undecided
    };
    checks.push(or_risk("stalls", watch.map(|it| it.check(budget, may_wait)), "Allow it more threads."));
    Ok(checks)
}

fn or_risk(name: &str, check: Result<Check>, step: &str) -> Check {
    check.unwrap_or_else(|cause| Check::ok(name, format!("{cause:#}")).or(Verdict::Risk, true, step))
}

/// Such as `syncs take 0.4 ms, and at most 3.1 ms`.
fn usually(what: &str, times: &Histogram) -> String {
    format!("{what} {}, and at most {}", ms(times.usual_ms()), ms(times.longest_ms))
}

fn is_slow(times: &Histogram) -> bool {
    times.usual_ms() > SLOW_MS
}

fn certificates(config: &Loaded) -> Check {
    let days = (expiry::own(config) - keybraid_tls::now_unix_s()).div_euclid(86_400);
    let (due, refusal) = (
        expiry::DueCallers::default().warnings(config),
        config.trust.check(&config.credentials.identity).err(),
    );
    let found = match &refusal {
        Some(cause) => format!("its own is not accepted: {cause:#}"),
        None if due.is_empty() => format!("its own lasts {days} more days"),
        None => due.join("; "),
    };
    Check::ok("certificates", found)
        .or(
            Verdict::Risk,
            refusal.is_some() || config.is_dismissed(),
            "Check the clock, or install its present bundle.",
        )
        .or(Verdict::Note, !due.is_empty(), "Run `keybraid admin renew`.")
        .or(
            Verdict::Note,
            config.folder.is_stale(&config.settings.cert),
            "Its read-only bundle has an earlier one. Install it again.",
        )
}

fn limits(config: &Loaded) -> Result<Check> {
    crate::daemon::check_threads(crate::daemon::thread_count(config))?;
    let (room, applications) = (Allowance::of(config)?.connections, config.directory.applications_here);
    let step = "Raise the limit on open files (LimitNOFILE), or `connections`.";
    Ok(Check::ok(
        "limits",
        format!("room for {room} connections; {applications} applications are enrolled here"),
    )
    .or(Verdict::Risk, room < applications, step)
    .or(Verdict::Note, room < CONNECTIONS_PER_APPLICATION * applications, step))
}

fn ports(config: &Loaded) -> Check {
    let settings = &config.settings;
    let addresses = [settings.api_listen, settings.peer_listen].into_iter().chain(settings.monitor_listen);
    let (count, failures) =
        (addresses.clone().count(), Vec::from_iter(addresses.filter_map(|it| Port::bind(it).err())));
    let are_all_taken =
        failures.len() == count && failures.iter().all(|it| it.kind() == std::io::ErrorKind::AddrInUse);
    match failures.first() {
        None => Check::ok("ports", "free"),
        Some(_) if are_all_taken => Check::ok("ports", "all in use, as when the node runs"),
        Some(cause) => Check::ok("ports", cause.to_string()).or(
            Verdict::Risk,
            true,
            "Free it, or mend the address in node.toml.",
        ),
    }
}
