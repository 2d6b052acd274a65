//! A status report in Prometheus's text format.

use keybraid_config::admin_api::StatusReport;
use keybraid_core::{AlarmSubject, LinkEnds, LinkStatus, Refusal, Role, StockStatus, WaitTotals};
use keybraid_history::timings::{self, BOUNDS_MS, Timings};
use num_traits::AsPrimitive;
use prometheus::TextEncoder;
use prometheus::proto::{Bucket, Counter, Gauge, Histogram, LabelPair, Metric, MetricFamily, MetricType};
use serde::Serialize;

const REFUSALS: [Refusal; 7] = [
    Refusal::Shortage,
    Refusal::PeerUnreachable,
    Refusal::CatchingUp,
    Refusal::Quota,
    Refusal::Overloaded,
    Refusal::RateLimit,
    Refusal::WarmingUp,
];

const ROLES: [Role; 5] = [Role::Active, Role::Standby, Role::CatchingUp, Role::Waiting, Role::Replaced];

pub fn render(report: &StatusReport, timings: &Timings) -> String {
    let mut page = Page::default();
    let (status, counters) = (&report.status, &report.status.counters);
    let name = |node| report.names.get(&node).map_or("", String::as_str);

    page.family("info", "The node's name and software.");
    let node = report.names.get(&report.id).unwrap_or(&report.name);
    page.sample(&[("node", node), ("machine", &report.name), ("version", &report.version)], 1);
    page.family("role", "1 for the role that this machine has.");
    for role in ROLES {
        page.sample(&[("role", &word(role))], u8::from(role == status.machine.role));
    }
    if status.machine.has_standby {
        let help = "Whether the node would carry on without either of its machines.";
        page.single("covered", help, u8::from(status.machine.covered));
        page.single(
            "takeovers_total",
            "Times that this process became the active one.",
            status.machine.takeovers,
        );
    }
    page.single("ready", "Whether the node can issue keys.", u8::from(status.ready));
    let help = "Lines that were not logged, since nothing read standard error.";
    page.single("log_lines_dropped_total", help, crate::logging::dropped_lines());
    page.single("has_applications", "0 for a node that only relays.", u8::from(report.has_applications));
    page.single(
        "new_disk",
        "Whether this process started with nothing stored.",
        u8::from(report.has_new_disk),
    );
    page.single("uptime_seconds", "Time since the node started.", report.uptime_s);
    page.single(
        "certificate_expiry_seconds",
        "When the node's certificate expires, in Unix time.",
        report.certificate_expires_unix_s,
    );
    page.single(
        "api_connections",
        "Open connections from applications and operators.",
        report.api_connections,
    );
    page.single("peer_connections", "Open connections to other nodes.", report.peer_connections);
    page.single("frozen_bytes", "Stored key that waits for `admin thaw`.", status.frozen_bytes);
    page.single("silent_witnesses", "Witnesses that have not kept up.", status.silent_witnesses.len());
    page.single("uncollected_keys", "Keys that wait to be collected.", status.waiting_keys());
    for (family, help, value) in [
        ("keys_issued_total", "Keys given to masters.", counters.keys_issued),
        ("keys_delivered_total", "Keys given to slaves.", counters.keys_delivered),
        ("keys_expired_total", "Keys that were never collected.", counters.keys_expired),
        (
            "unconfirmed_keys_dropped_total",
            "Keys that were handed over, and erased early because their pair held too many.",
            counters.unconfirmed_keys_dropped,
        ),
        ("single_path_keys_total", "Keys that took only one path.", counters.single_path_keys),
        ("spread_keys_total", "Keys of which no relay saw over half.", counters.spread_keys),
        ("shipments_total", "Shipments of end-to-end key.", counters.shipments),
        ("urgent_shipments_total", "Shipments that a request waited for.", counters.urgent_shipments),
        ("messages_sent_total", "Messages to other nodes.", counters.messages_sent),
        ("message_sent_bytes_total", "Bytes in messages to other nodes.", counters.message_bytes_sent),
        ("commits_total", "Disk syncs.", counters.commits),
    ] {
        page.single(family, help, value);
    }
    let help = "Pairs whose keys from another operator this machine has yet to copy.";
    page.single("gateway_pairs_catching_up", help, report.gateway.pairs_catching_up);
    page.family("gateway_peer_failing", "Whether the last call to another operator's gateway failed.");
    for (peer, is_failing) in &report.gateway.is_failing {
        page.sample(&[("peer", peer)], u8::from(*is_failing));
    }
    page.family("refusals_total", "Requests refused with status 503.");
    for reason in REFUSALS {
        page.sample(&[("reason", &word(reason))], *counters.refusals.get(&reason).unwrap_or(&0));
    }

    let mut per_wait = |family, help, value: fn(&WaitTotals) -> f64| {
        page.family(family, help);
        counters.waits.iter().for_each(|(what, totals)| page.sample(&[("for", &word(what))], value(totals)));
    };
    per_wait("call_waits_total", "Times that a call waited, by what for.", |it| it.count as f64);
    per_wait("call_wait_seconds_total", "The time that those waits took.", |it| it.micros as f64 / 1e6);
    per_wait("call_waits_overdue_total", "Those that ended in a refusal at the call's deadline.", |it| {
        it.overdue as f64
    });

    let mut per_link = |family, help, value: fn(&LinkStatus) -> u64| {
        page.family(family, help);
        status.links.iter().for_each(|link| page.sample(&[("peer", name(link.peer))], value(link)));
    };
    per_link("link_usable", "Whether the link can carry key.", |link| link.usable.into());
    per_link("link_reserve_bytes", "Link key on disk.", |link| link.reserve_bytes);
    per_link("link_working_bytes", "Link key in memory.", |link| link.working_bytes);
    per_link("link_intake_bytes_total", "Confirmed key taken from the device.", |link| link.intake_bytes);
    per_link("link_unkept_bytes_total", "Link key discarded: in doubt, for its age or for room.", |link| {
        link.unkept_bytes
    });
    per_link("link_sent_bytes_total", "Pad spent by this end.", |link| link.sent_bytes);
    per_link("link_received_bytes_total", "Pad spent by the other end.", |link| link.received_bytes);

    let mut per_stock = |family, help, value: fn(&StockStatus) -> f64| {
        page.family(family, help);
        for stock in &status.stocks {
            let (priority, shielded) = (word(stock.grade.priority), stock.grade.shielded.to_string());
            let labels =
                [("destination", name(stock.destination)), ("priority", &priority), ("shielded", &shielded)];
            page.sample(&labels, value(stock));
        }
    };
    per_stock("stock_bytes", "End-to-end key relayed ahead of need.", |stock| {
        (stock.reserve_bytes + stock.working_bytes) as f64
    });
    per_stock("stock_demand_bytes_per_second", "Recent demand.", |stock| stock.demand_bytes_per_s);

    for (family, help, alarms) in [
        (
            "alarm",
            "Alarms now raised. `peer` is the link's other end, or the node concerned.",
            &status.alarms,
        ),
        ("recent_alarm", "Likewise, those raised in the last two minutes.", &report.recent_alarms),
    ] {
        page.family(family, help);
        for alarm in alarms {
            // Both ends of a link give it the same subject.
            let (about, peer, subject) = match alarm.about {
                AlarmSubject::Link(LinkEnds { leader, follower }) => {
                    let peer = if leader == report.id { follower } else { leader };
                    ("link", peer, format!("{} - {}", name(leader), name(follower)))
                }
                AlarmSubject::Node(node) => ("node", node, name(node).into()),
            };
            page.sample(
                &[("kind", &word(alarm.kind)), ("about", about), ("peer", name(peer)), ("subject", &subject)],
                1,
            );
        }
    }

    page.family(
        "going_without_pairs",
        "Pairs that this machine is refusing, as `keybraid status` lists them.",
    );
    for group in &report.refused.groups {
        let ([source, destination], reason) = (group.nodes.map(name), word(group.reason));
        let priority = word(group.priority);
        let labels =
            [("reason", &*reason), ("source", source), ("destination", destination), ("priority", &priority)];
        page.sample(&labels, group.pairs);
    }
    let help = "Enrolled applications that keep getting 401 here, or showing an expired certificate.";
    page.single(
        "shut_out_applications",
        help,
        report.refused.shut_out.iter().filter(|it| it.goes_on).count(),
    );

    add_timings(&mut page, timings);
    page.text()
}

fn add_timings(page: &mut Page, timings: &Timings) {
    let calls = [("enc_keys", &timings.enc_keys), ("dec_keys", &timings.dec_keys)];
    page.family_of(MetricType::HISTOGRAM, "wait_seconds", "Time that served requests spent in this node.");
    for (call, it) in calls {
        page.metric(&[("call", call)]).set_histogram(histogram(&it.served));
    }
    let help = "Time that calls spent in each stage. Those `passed_on` came from the partner.";
    page.family_of(MetricType::HISTOGRAM, "call_stage_seconds", help);
    for (call, stages) in
        calls.map(|(call, it)| (call, &it.stages)).into_iter().chain([("passed_on", &timings.passed_on)])
    {
        for (stage, times) in stages {
            page.metric(&[("call", call), ("stage", &stage.to_string())]).set_histogram(histogram(times));
        }
    }
    for (family, help, times) in [
        ("sync_seconds", "Time that this machine's disk took over each commit.", &timings.syncs),
        ("wake_lateness_seconds", "How long after its timer the engine ran.", &timings.wakes),
    ] {
        page.family_of(MetricType::HISTOGRAM, family, help);
        page.metric(&[]).set_histogram(histogram(times));
    }
    let help = "Round trips to the partner, to each witness, and to all others as `*`.";
    page.family_of(MetricType::HISTOGRAM, "round_trip_seconds", help);
    for (to, times) in &timings.round_trips {
        page.metric(&[("to", to)]).set_histogram(histogram(times));
    }
    page.family("backed_seconds_total", "Time for which replies waited for that standby or recorder.");
    timings.backed_by.iter().for_each(|(by, ms)| page.sample(&[("by", by)], *ms as f64 / 1000.0));
    page.single("cpu_seconds_total", "CPU time that the process has used.", timings.cpu_ms / 1000.0);
}

fn histogram(waits: &timings::Histogram) -> Histogram {
    let mut total = 0;
    let buckets = BOUNDS_MS.iter().zip(waits.counts).map(|(ms, count)| {
        total += count;
        let mut bucket = Bucket::default();
        bucket.set_upper_bound(ms / 1000.0);
        bucket.set_cumulative_count(total);
        bucket
    });
    let mut histogram = Histogram::default();
    histogram.set_bucket(buckets.collect());
    histogram.set_sample_count(waits.counts.iter().sum());
    histogram.set_sample_sum(waits.sum_ms / 1000.0);
    histogram
}

/// The name that a plain enum has in JSON.
pub fn word(value: impl Serialize) -> String {
    serde_json::to_value(value).ok().and_then(|value| value.as_str().map(Into::into)).expect("a plain enum")
}

/// Each family with its samples. A sample goes to the latest family.
#[derive(Default)]
struct Page(Vec<(MetricFamily, Vec<Metric>)>);

impl Page {
    fn family(&mut self, name: &str, help: &str) {
        self.family_of(
            if name.ends_with("_total") { MetricType::COUNTER } else { MetricType::GAUGE },
            name,
            help,
        );
    }

    fn family_of(&mut self, kind: MetricType, name: &str, help: &str) {
        let mut family = MetricFamily::default();
        family.set_name(format!("keybraid_{name}"));
        family.set_help(help.into());
        family.set_field_type(kind);
        self.0.push((family, Vec::new()));
    }

    fn single(&mut self, name: &str, help: &str, value: impl AsPrimitive<f64>) {
        self.family(name, help);
        self.sample(&[], value);
    }

    /// The encoder reads the counter or the gauge, as the family's type says.
    fn sample(&mut self, labels: &[(&str, &str)], value: impl AsPrimitive<f64>) {
        let (mut counter, mut gauge) = (Counter::default(), Gauge::default());
        counter.set_value(value.as_());
        gauge.set_value(value.as_());
        let metric = self.metric(labels);
        metric.set_counter(counter);
        metric.set_gauge(gauge);
    }

    fn metric(&mut self, labels: &[(&str, &str)]) -> &mut Metric {
        let pairs = labels.iter().map(|&(name, value)| {
            let mut pair = LabelPair::default();
            pair.set_name(name.into());
            pair.set_value(value.into());
            pair
        });
        let (_, metrics) = self.0.last_mut().expect("a family comes first");
        metrics.push_mut(Metric::from_label(pairs.collect()))
    }

    fn text(self) -> String {
        let filled = self.0.into_iter().filter(|(_, metrics)| !metrics.is_empty());
        let families = filled.map(|(mut family, metrics)| {
            family.set_metric(metrics);
            family
        });
        TextEncoder.encode_to_string(&families.collect::<Vec<_>>()).expect("each has a name and a sample")
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_name_cannot_break_out_of_its_label() {
        let mut page = Page::default();
        page.family("empty", "");
        page.family("x", "");
        page.sample(&[("peer", "a\"} 1\nb\\")], 2);
        assert_eq!(page.text(), "# TYPE keybraid_x gauge\nkeybraid_x{peer=\"a\\\"} 1\\nb\\\\\"} 2\n");
    }
}
