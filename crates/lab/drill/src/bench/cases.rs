//! What the benchmark measures.

use super::overload::Pressure;

#[derive(Clone, Copy)]
pub struct Case {
    pub name: &'static str,
    pub(super) workload: Workload,
    pub(super) duration_s: f64,
    /// Further options of `keybraid drill`.
    pub(super) options: &'static [&'static str],
    /// The least time that a sync takes.
    pub(super) sync_ms: Option<u32>,
}

#[derive(Clone, Copy)]
pub(super) enum Workload {
    /// A built-in scenario, with everything sharing this many cores.
    Tidewater { scenario: &'static str, cores: usize },
    /// `steady`, with every fifth entry of its traffic asking at the same instant. The nodes alone have these cores.
    Aligned { cores: usize },
    /// Two sites joined by two paths of fast links. The sites' machines have four cores each.
    TwoPaths(TwoPaths),
    /// The same, but all the nodes share this many cores.
    FewCores(TwoPaths, usize),
    /// The same pairs in a closed loop, against a server on four cores that gives a fixed reply.
    DoNothing(TwoPaths),
    /// Two sites joined by two paths, all on two cores, under a load that is set by their capacity.
    Overload(Pressure),
    /// See [`hub`](super::hub). Each of its machines has cores of its own.
    Hub,
}

#[derive(Clone, Copy)]
pub(super) struct TwoPaths {
    pub hops: u16,
    pub pairs: u32,
    pub rekeys_per_s: f64,
    pub key_bits: u32,
    /// The size that half of the pairs use instead.
    pub other_key_bits: Option<u32>,
    pub link_kbps: f64,
    pub shielded: bool,
    /// The slaves are at the masters' site.
    pub within_node: bool,
}

/// These links carry over 150,000 such keys a second.
pub(super) const SMALL_KEYS: TwoPaths = TwoPaths {
    hops: 2,
    pairs: 256,
    rekeys_per_s: 50_000.0,
    key_bits: 256,
    other_key_bits: None,
    link_kbps: 20_000.0,
    shielded: false,
    within_node: false,
};
/// As many of those that cost twice the link key.
const FAST_LINKS: TwoPaths = TwoPaths { link_kbps: 40_000.0, ..SMALL_KEYS };
/// These links carry 48,800 such keys a second.
const LARGE_KEYS: TwoPaths = TwoPaths { key_bits: 8192, link_kbps: 200_000.0, ..SMALL_KEYS };
/// Each rekey is a batch.
const BATCHES: TwoPaths = TwoPaths { pairs: 4, rekeys_per_s: 400.0, link_kbps: 200_000.0, ..SMALL_KEYS };
/// In a closed loop, where no timer of the generator's hides what one rekey costs.
const TWO_CLIENTS: TwoPaths = TwoPaths { pairs: 2, ..SMALL_KEYS };

const fn tidewater(name: &'static str, scenario: &'static str, cores: usize) -> Case {
    Case {
        name,
        workload: Workload::Tidewater { scenario, cores },
        duration_s: 60.0,
        options: &[],
        sync_ms: None,
    }
}

const fn two_paths(name: &'static str, hops: u16, pairs: u32, options: &'static [&'static str]) -> Case {
    on_two_paths(name, TwoPaths { hops, pairs, ..SMALL_KEYS }, options)
}

const fn on_two_paths(name: &'static str, load: TwoPaths, options: &'static [&'static str]) -> Case {
    Case { name, workload: Workload::TwoPaths(load), duration_s: 20.0, options, sync_ms: None }
}

/// With an even number of threads, pairs that reconnect hold up no others in the generator.
const fn overload(name: &'static str, pressure: Pressure) -> Case {
    Case {
        workload: Workload::Overload(pressure),
        ..on_two_paths(name, SMALL_KEYS, &["--no-proxy", "--threads=6"])
    }
}

/// The closed loop whose rate is the capacity of the overload cases.
pub(super) const CAPACITY: Case = Case {
    workload: Workload::FewCores(TwoPaths { pairs: 1000, ..SMALL_KEYS }, OVERLOAD_CORES),
    duration_s: 8.0,
    ..on_two_paths("capacity", SMALL_KEYS, &["--closed-loop", "--threads=5"])
};
pub(super) const OVERLOAD_CORES: usize = 2;

pub const CASES: [Case; 29] = [
    tidewater("steady", "steady", 8),
    Case { duration_s: 10.0, options: &["--cold"], ..tidewater("cold", "steady", 8) },
    Case { duration_s: 30.0, options: &["--handshake-per-call"], ..tidewater("handshakes", "steady", 16) },
    Case { duration_s: 30.0, sync_ms: Some(10), ..tidewater("slow-sync", "steady", 8) },
    Case { workload: Workload::Aligned { cores: 8 }, ..tidewater("aligned", "steady", 8) },
    tidewater("two-cores", "steady", 2),
    Case { duration_s: 350.0, ..tidewater("crashes", "crashes", 8) },
    two_paths("50000-2-hops", 2, 1000, &[]),
    two_paths("flat-out-2-hops", 2, 256, &["--closed-loop"]),
    two_paths("flat-out-4-hops", 4, 256, &["--closed-loop"]),
    Case {
        workload: Workload::FewCores(SMALL_KEYS, 4),
        ..two_paths("four-cores", 2, 256, &["--closed-loop"])
    },
    Case { workload: Workload::DoNothing(SMALL_KEYS), ..two_paths("do-nothing", 2, 256, &[]) },
    on_two_paths("batches", BATCHES, &["--closed-loop", "--batch=128", "--threads=4"]),
    on_two_paths("large-keys", LARGE_KEYS, &["--closed-loop"]),
    on_two_paths("shielded", TwoPaths { shielded: true, ..FAST_LINKS }, &["--closed-loop"]),
    on_two_paths("within-node", TwoPaths { within_node: true, ..FAST_LINKS }, &["--closed-loop"]),
    two_paths("skip", 2, 256, &["--closed-loop", "--skip"]),
    on_two_paths("two-clients", TWO_CLIENTS, &["--closed-loop", "--threads=2"]),
    on_two_paths(
        "two-sizes",
        TwoPaths { other_key_bits: Some(512), ..TWO_CLIENTS },
        &["--closed-loop", "--threads=2"],
    ),
    on_two_paths("odd-size", TWO_CLIENTS, &["--closed-loop", "--threads=2", "--odd-size=512"]),
    on_two_paths("idempotent", TWO_CLIENTS, &["--closed-loop", "--threads=2", "--idempotent"]),
    two_paths("one-client-2-hops", 2, 1, &["--closed-loop", "--threads=1"]),
    two_paths("one-client-4-hops", 4, 1, &["--closed-loop", "--threads=1"]),
    Case { workload: Workload::Hub, ..on_two_paths("hub", SMALL_KEYS, &["--idempotent"]) },
    overload("near-capacity", Pressure::NearCapacity),
    overload("overload", Pressure::Peak { kills: false }),
    overload("overload-kill", Pressure::Peak { kills: true }),
    overload("reconnect", Pressure::Reconnect),
    overload("storm", Pressure::Storm),
];
