//! The devices, the partner and the witnesses, as this machine reaches them.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use futures_util::future::{join, join_all};
use keybraid_config::Loaded;
use keybraid_core::{MachineId, NodeId};
use keybraid_etsi::{KeepAlive, Request, Status};
use keybraid_history::timings::{Check, Verdict, ms};

use super::or_risk;
use crate::framing::PING_PROTOCOL;
use crate::logging::explain;
use crate::peers::{Pinged, dial_for, ping, within};

const CALL_LIMIT: Duration = Duration::from_secs(10);
/// Beyond the first, the trail's times mislead. Beyond the second, a certificate may run out before its hand-over.
const CLOCK_LIMITS_MS: [f64; 2] = [1000.0, 1000.0 * crate::expiry::HAND_OVER_AHEAD_S as f64];
/// What a rekey has left for the vote, once the standby has missed a heartbeat and the call has been made again.
const VOTE_WITHIN_MS: f64 = 100.0;

/// With the round trip that each reply will wait for, in milliseconds.
pub async fn examine(config: Arc<Loaded>, sync_ms: f64) -> (Vec<Check>, f64) {
    let (me, witnesses) = (config.core.id, &config.core.witnesses);
    let machines =
        [me].into_iter().chain(witnesses.iter().copied()).flat_map(|node| config.other_machines(node));
    let pings = machines.map(async |machine| {
        (
            machine,
            within(CALL_LIMIT, async { ping(dial_for(PING_PROTOCOL, config.clone(), machine).await?).await })
                .await,
        )
    });
    let (pings, mut checks) = join(join_all(pings), devices(&config)).await;
    let pings = BTreeMap::from_iter(pings);

    let mut reached = BTreeMap::<NodeId, f64>::new();
    for (machine, pinged) in &pings {
        let name = format!(
            "{} {}",
            if machine.node == me { "partner" } else { "witness" },
            config.machine_name(*machine)
        );
        checks.push(match pinged {
            Ok(Pinged { round_trip_ms, .. }) => {
                reached
                    .entry(machine.node)
                    .and_modify(|it| *it = it.min(*round_trip_ms))
                    .or_insert(*round_trip_ms);
                Check::ok(name, format!("a round trip takes {}", ms(*round_trip_ms)))
            }
            Err(cause) => {
                let verdict = if machine.node == me { Verdict::Risk } else { Verdict::Note };
                Check::ok(name, explain(cause)).or(
                    verdict,
                    true,
                    "Start it, or let this machine reach its peer port.",
                )
            }
        });
    }
    let partner = reached.remove(&me);
    let mut trips = Vec::from_iter(reached.into_values());
    trips.sort_by(f64::total_cmp);
    checks.extend([quorum(&config, &trips, sync_ms), clock(&config, &pings)]);
    (checks, partner.or(trips.first().copied()).unwrap_or(0.0))
}

/// `trips` has those of the witnesses that answer, the nearest first.
fn quorum(config: &Loaded, trips: &[f64], sync_ms: f64) -> Check {
    let (all, has_standby) = (config.core.witnesses.len(), config.has_standby(config.core.id));
    let found = format!("{} of {all} answer", trips.len());
    match trips.get(all / 2) {
        None if all == 0 => Check::ok("witnesses", "none").or(
            Verdict::Note,
            true,
            "Give it some, so that an old disk is noticed.",
        ),
        None => Check::ok("witnesses", found).or(
            Verdict::Risk,
            true,
            "It needs most of them, to start and to spend its reserves.",
        ),
        // A vote is a promise and then an acceptance, each of them synced.
        Some(trip) => Check::ok("witnesses", format!("{found}, and most within {}", ms(*trip))).or(
            Verdict::Risk,
            has_standby && 2.0 * (trip + sync_ms) > VOTE_WITHIN_MS,
            "A takeover would make rekeys late. Give it nearer witnesses, or quicker disks.",
        ),
    }
}

fn clock(config: &Loaded, pings: &BTreeMap<MachineId, Result<Pinged>>) -> Check {
    let mut offsets =
        Vec::from_iter(pings.iter().filter_map(|(id, it)| Some((it.as_ref().ok()?.ahead_ms, *id))));
    offsets.sort_by(|a, b| a.0.abs().total_cmp(&b.0.abs()));
    // One other machine's wrong clock is not this one's trouble.
    let Some(&(ahead, machine)) = offsets.get(offsets.len().saturating_sub(1) / 2) else {
        return Check::ok("clock", "no machine answers to compare it with").or(
            Verdict::Note,
            true,
            "Check it by other means.",
        );
    };
    let (side, step) = (if ahead > 0.0 { "behind" } else { "ahead of" }, "Set both clocks by NTP.");
    Check::ok("clock", format!("{} {side} {}'s", ms(ahead.abs()), config.machine_name(machine)))
        .or(Verdict::Risk, ahead.abs() > CLOCK_LIMITS_MS[1], step)
        .or(Verdict::Note, ahead.abs() > CLOCK_LIMITS_MS[0], step)
}

/// Each link's devices are asked for their status, which spends no key.
async fn devices(config: &Loaded) -> Vec<Check> {
    let topology = &config.core.topology;
    let mut asked = Vec::new();
    let mut checks = Vec::new();
    for &(peer, link) in topology.neighbours(config.core.id) {
        let name = format!("device to {}", config.name(peer));
        let own = config.devices.range((peer, 0)..=(peer, u8::MAX)).map(|(_, device)| device);
        let own =
            Vec::from_iter(own.filter(|it| it.settings.generation == topology.links()[link].generation));
        if own.is_empty() {
            checks.push(Check::ok(&name, "there is none").or(
                Verdict::Risk,
                true,
                "Give that link a [[device]] of its generation.",
            ));
        }
        asked.extend(own.into_iter().map(|device| (name.clone(), device)));
    }
    let asked = asked.into_iter().map(async |(name, device)| {
        let (settings, mut http) = (&device.settings, KeepAlive::new(device.endpoint.clone()));
        let request = Request::status(settings.peer_sae_id.as_ref().unwrap_or(&settings.peer));
        let reply = within(CALL_LIMIT, async { Ok(http.send(&request).await?) }).await;
        // A node draws from a device that has no status too.
        let check = reply.map(|reply| {
            match reply.success().map_err(Into::into).and_then(|_| reply.json::<Status>()) {
                Ok(status) => {
                    Check::ok(&name, format!("{} holds {} keys", settings.url, status.stored_key_count))
                }
                Err(cause) => Check::ok(&name, format!("{} gives no status: {cause}", settings.url))
                    .or(
                        Verdict::Risk,
                        [401, 403].contains(&reply.status.as_u16()),
                        "Have it accept this node's certificate.",
                    )
                    .or(Verdict::Note, true, "Check `peer_sae_id`, and the device's own log."),
            }
        });
        or_risk(
            &name,
            check.map_err(|cause| anyhow::anyhow!("{}: {}", settings.url, explain(&cause))),
            "Start it, or mend its address and certificates.",
        )
    });
    checks.extend(join_all(asked).await);
    checks
}
