//! The scenario file: a network, its traffic and its faults.

use std::path::{Path, PathBuf};

use serde::Deserialize;

use crate::builtin::Kind;
use crate::device::DeviceSizes;
use crate::fault::{Fault, FaultEntry, FaultKind};
use crate::line::{Line, LineEntry};
use crate::link_yield::LinkYield;
use crate::network::{Names, Network};
use crate::recovery::RecoverySites;
use crate::source::{FileError, Mistake, Source, each, in_range, require};
use crate::traffic::{MAX_REKEY_HZ, Traffic};
use crate::write::{write_key, write_list};

pub const DEFAULT_BURST_S: f64 = 0.1;
/// About four months, which keeps every time exact to well under a microsecond.
pub(crate) const MAX_TIME_S: f64 = 1e7;
const MAX_PAIRS: u64 = 1_000_000;
const MAX_BASES: usize = 16;

#[derive(Clone, Debug, PartialEq)]
pub struct Scenario {
    /// The file's name without its folder or extension.
    pub name: String,
    pub network: Network,
    pub seed: u64,
    pub head_start_s: f64,
    pub duration_s: f64,
    pub burst_s: f64,
    /// `None` for devices that hand over all that they hold in one key.
    pub devices: Option<DeviceSizes>,
    pub traffic: Vec<Traffic>,
    /// In the file's order, which need not be that of time.
    pub faults: Vec<Fault>,
    /// These hold throughout, head start included.
    pub lines: Vec<Line>,
    pub recovery: Vec<RecoverySites>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct ScenarioFile {
    base: Option<PathBuf>,
    network: Option<PathBuf>,
    seed: Option<u64>,
    head_start_s: Option<f64>,
    duration_s: Option<f64>,
    burst_s: Option<f64>,
    devices: Option<DeviceSizes>,
    traffic: Option<Vec<Traffic<String>>>,
    fault: Option<Vec<FaultEntry>>,
    line: Option<Vec<LineEntry>>,
    recovery: Option<Vec<RecoverySites<String>>>,
}

impl Scenario {
    /// With no traffic, faults or head start.
    pub fn new(network: Network, duration_s: f64) -> Self {
        let (name, traffic, faults) = (network.name.clone(), Vec::new(), Vec::new());
        Self {
            name,
            network,
            seed: 0,
            head_start_s: 0.0,
            duration_s,
            burst_s: DEFAULT_BURST_S,
            devices: None,
            traffic,
            faults,
            lines: Vec::new(),
            recovery: Vec::new(),
        }
    }

    /// Loads a file, or a built-in scenario such as `steady`.
    pub fn load(path: impl AsRef<Path>) -> Result<Self, FileError> {
        Layers::read(Source::open(path.as_ref(), Kind::Scenario, None)?)?.resolve(None)
    }

    /// Parses `text` as if it were the file at `path`.
    pub fn parse(text: &str, path: impl AsRef<Path>) -> Result<Self, FileError> {
        Layers::read(Source::new(path.as_ref(), text))?.resolve(None)
    }

    /// Parses `text` as a scenario on `network`, whatever network the text names.
    pub fn parse_on(network: Network, text: &str) -> Result<Self, FileError> {
        Layers::read(Source::new(Path::new("scenario"), text))?.resolve(Some(network))
    }

    /// Multiplies every `rekey_hz`, as `--load` does.
    pub fn with_load(mut self, load: f64) -> Result<Self, FileError> {
        self.traffic.iter_mut().for_each(|traffic| traffic.rekey_hz *= load);
        if load > 0.0 && self.traffic.iter().all(|traffic| traffic.rekey_hz <= MAX_REKEY_HZ) {
            return Ok(self);
        }
        let cause = format!("a load of {load} must be above 0 and keep `rekey_hz` within {MAX_REKEY_HZ}");
        Err(FileError { file: self.name.into(), line: None, cause })
    }

    /// The scenario's own file, in which the network's file is called `network_path`.
    pub fn to_toml(&self, network_path: &str) -> String {
        let mut text = String::new();
        write_key(&mut text, "network", network_path);
        write_key(&mut text, "seed", self.seed);
        write_key(&mut text, "head_start_s", self.head_start_s);
        write_key(&mut text, "duration_s", self.duration_s);
        write_key(&mut text, "burst_s", self.burst_s);
        self.devices.inspect(|devices| write_key(&mut text, "devices", devices));
        let name = |node| &self.network.node(node).name;
        let named = |traffic: &Traffic| traffic.between(name(traffic.from), name(traffic.to));
        if !self.lines.is_empty() {
            write_list(&mut text, "line", self.lines.iter().map(|line| LineEntry::of(line, &self.network)));
        }
        if !self.recovery.is_empty() {
            write_list(
                &mut text,
                "recovery",
                self.recovery.iter().map(|it| RecoverySites::of(it, &self.network)),
            );
        }
        write_list(&mut text, "fault", self.faults.iter().map(|fault| FaultEntry::of(fault, &self.network)));
        write_list(&mut text, "traffic", self.traffic.iter().map(named));
        text
    }

    /// Every line, whether it stands or is a fault.
    pub fn all_lines(&self) -> impl Iterator<Item = &Line> {
        let faults = self.faults.iter().filter_map(|fault| match &fault.kind {
            FaultKind::Line(line) => Some(line),
            _ => None,
        });
        self.lines.iter().chain(faults)
    }

    /// The key that a link will yield. Its times include the head start.
    pub fn link_yield(&self, link: usize) -> LinkYield {
        let spec = &self.network.links[link];
        LinkYield::new(self.seed, link as u64, spec.kbps, spec.swing, spec.burst_s.unwrap_or(self.burst_s))
    }

    /// The longest that any link takes between bursts.
    pub fn longest_burst_s(&self) -> f64 {
        self.network.links.iter().filter_map(|link| link.burst_s).fold(self.burst_s, f64::max)
    }
}

/// A scenario file, then its base, then that one's base.
struct Layers(Vec<(Source, ScenarioFile)>);

impl Layers {
    fn read(top: Source) -> Result<Self, FileError> {
        let (mut layers, mut next) = (Vec::<(Source, ScenarioFile)>::new(), Some(top));
        while let Some(source) = next.take() {
            let file: ScenarioFile = source.parse()?;
            if let Some(base) = &file.base {
                let base = open_named(&source, "base", base, Kind::Scenario)?;
                let mut above = layers.iter().map(|(source, _)| source).chain([&source]);
                let is_new = above.all(|seen| seen.identity() != base.identity());
                require(is_new, "base", || format!("{} is a base of itself", base.path.display()))
                    .and(require(layers.len() < MAX_BASES, "base", || format!("over {MAX_BASES} bases deep")))
                    .map_err(|mistake| source.locate(mistake))?;
                next = Some(base);
            }
            layers.push((source, file));
        }
        Ok(Self(layers))
    }

    fn resolve(self, network: Option<Network>) -> Result<Scenario, FileError> {
        let (sources, mut files): (Vec<_>, Vec<_>) = self.0.into_iter().unzip();
        let network = match (network, files.iter().zip(&sources).find(|(file, _)| file.network.is_some())) {
            (Some(network), _) => network,
            (None, Some((ScenarioFile { network: Some(path), .. }, source))) => {
                Network::from_source(&open_named(source, "network", path, Kind::Network)?)?
            }
            (None, _) => return Err(sources[0].locate(Mistake::at("network", "missing `network` or `base`"))),
        };

        // Each key comes from the first layer that has it, and a mistake in it is that file's.
        let mut suppliers = Vec::new();
        macro_rules! take {
            ($key:ident) => {
                files.iter_mut().zip(&sources).find_map(|(file, source)| {
                    file.$key.take().inspect(|_| suppliers.push((stringify!($key), source)))
                })
            };
        }
        let merged = ScenarioFile {
            base: None,
            network: None,
            seed: take!(seed),
            head_start_s: take!(head_start_s),
            duration_s: take!(duration_s),
            burst_s: take!(burst_s),
            devices: take!(devices),
            traffic: take!(traffic),
            fault: take!(fault),
            line: take!(line),
            recovery: take!(recovery),
        };
        let name = sources[0].path.file_stem().unwrap_or_default().to_string_lossy().into();
        merged.resolve(name, network).map_err(|mistake| {
            let supplier = suppliers.iter().find(|(key, _)| *key == mistake.top_key());
            supplier.map_or(&sources[0], |(_, source)| source).locate(mistake)
        })
    }
}

/// Opens the file that `key` names. A file that is not there is a mistake in the one that names it.
fn open_named(parent: &Source, key: &'static str, name: &Path, kind: Kind) -> Result<Source, FileError> {
    Source::open(name, kind, Some(parent)).map_err(|error| match error.line {
        Some(_) => error,
        None => parent.locate(Mistake::at(key, error.to_string())),
    })
}

impl ScenarioFile {
    fn resolve(self, name: String, network: Network) -> Result<Scenario, Mistake> {
        let duration_s = self.duration_s.ok_or_else(|| Mistake::at("duration_s", "missing `duration_s`"))?;
        let (head_start_s, burst_s) =
            (self.head_start_s.unwrap_or(0.0), self.burst_s.unwrap_or(DEFAULT_BURST_S));
        in_range("duration_s", duration_s, 0.001..=MAX_TIME_S)?;
        in_range("head_start_s", head_start_s, 0.0..=MAX_TIME_S)?;
        in_range("burst_s", burst_s, 0.001..=3600.0)?;

        let (names, topology, mut pairs) = (Names::of(&network.nodes), network.topology(), 0);
        let traffic = each("traffic", self.traffic.unwrap_or_default(), |entry| {
            pairs += u64::from(entry.pairs);
            require(pairs <= MAX_PAIRS, "pairs", || format!("a scenario has at most {MAX_PAIRS} pairs"))?;
            entry.resolve(&network, &names)
        })?;
        let faults = each("fault", self.fault.unwrap_or_default(), |entry| entry.resolve(&names, &topology))?;
        let lines = each("line", self.line.unwrap_or_default(), |entry| entry.resolve(&names))?;
        let recovery =
            each("recovery", self.recovery.unwrap_or_default(), |it| it.resolve(&network, &names))?;
        let seed = self.seed.unwrap_or(0);
        Ok(Scenario {
            name,
            network,
            seed,
            head_start_s,
            duration_s,
            burst_s,
            devices: self.devices,
            traffic,
            faults,
            lines,
            recovery,
        })
    }
}
