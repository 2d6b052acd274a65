//! The process: its links, its clock, and who may ask for what.

use std::collections::BTreeMap;
use std::collections::BTreeSet;
use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use keybraid_etsi::{ApiError, Call, response};
use keybraid_https::response::json;
use keybraid_https::{HttpRequest, Method, Response, ServeLimits, Server, Standing, StatusCode, listen};
use keybraid_model::LinkFault;
use keybraid_tls::{Credentials, Identity, Pem, Role, Trust, api_server, now_unix_s, replace_file};
use serde_json::{Value, json};
use tokio::net::TcpListener;
use tokio::sync::watch;

use crate::awkward;
use crate::control::{self, Command};
use crate::device::{self, Device};
use crate::link::Link;
use crate::record::{self, Event};
use crate::{Config, LinkConfig};

pub struct Simulator {
    listener: TcpListener,
    state: State,
}

impl Simulator {
    /// Reads the configuration and starts listening. Call it inside a runtime.
    pub fn open(config_path: &Path) -> Result<Self> {
        let config = Config::load(config_path)?;
        let beside = |path: &Path| config_path.with_file_name("").join(path);
        let own = Credentials::load(
            &beside(&config.cert),
            &keybraid_tls::beside(&beside("".as_ref()), &config.key),
        )?;
        let trust = Trust::load([beside(&config.ca)])?.without(&config.revoked_certs)?;
        let tls = api_server(&own, &trust)?;
        // A node keeps a connection for each of its links, and a hub has many.
        let usual = ServeLimits::default();
        let limits = ServeLimits { connections_per_identity: usual.connections, ..usual };

        let listener = listen(config.listen)?;
        let (server, (trust, current)) = (Server::new(tls, limits), watch::channel(trust));
        server.judge_by(move |caller| {
            let trust = current.borrow().clone();
            match trust.accepts(caller) {
                true => Standing::Good(caller.name.clone()),
                false if caller.is_revoked(trust.revoked()) => Standing::Revoked,
                false => Standing::Untrusted,
            }
        });
        let mut state = State {
            server,
            record: config
                .record
                .as_deref()
                .map(|path| record::Writer::append_to(&beside(path)))
                .transpose()?,
            started: (!config.wait_for_start).then(Instant::now),
            links: BTreeMap::new(),
            config_path: config_path.into(),
            own,
            trust,
            opened_unix_s: now_unix_s(),
            config,
        };
        state.adopt_links();
        Ok(Self { listener, state })
    }

    pub fn address(&self) -> std::io::Result<SocketAddr> {
        self.listener.local_addr()
    }

    /// Returns only if the record cannot be written.
    pub async fn run(self) -> Result<()> {
        tracing::info!("simulating {} links at https://{}", self.state.links.len(), self.address()?);
        let (server, recording) = (self.state.server.clone(), self.state.record.is_some());
        let state = Arc::new(Mutex::new(self.state));
        let shared = state.clone();
        let serving = server.serve(self.listener, move |caller, request| {
            let outcome = shared.lock().expect("a panic ends the process").answer(&caller, &request);
            let (response, delay_s) = outcome.unwrap_or_else(|error| (response::error(error), 0.0));
            async move {
                if delay_s > 0.0 {
                    tokio::time::sleep(Duration::from_secs_f64(delay_s)).await;
                }
                response
            }
        });
        let keep_record = async {
            loop {
                tokio::time::sleep(crate::record::PERIOD).await;
                state.lock().expect("a panic ends the process").advance_all()?;
            }
        };
        tokio::select! {
            never = serving => match never {},
            failed = keep_record, if recording => failed,
        }
    }
}

struct Tracked {
    link: Link,
    /// The link's generated and dropped bytes as the record has them.
    recorded: (u64, u64),
}

struct State {
    config_path: PathBuf,
    config: Config,
    server: Server,
    own: Credentials,
    trust: watch::Sender<Trust>,
    opened_unix_s: i64,
    record: Option<record::Writer>,
    started: Option<Instant>,
    links: BTreeMap<Name, Tracked>,
}

/// A link's ends, in order, and its number.
type Name = ([String; 2], u8);

fn name(ends: &[String; 2], number: u8) -> Name {
    let mut ends = ends.clone();
    ends.sort();
    (ends, number)
}

/// A device's number, which is 0 unless the path begins with it, and the rest of the path.
fn split_number(path: &str) -> (u8, &str) {
    let numbered = path.strip_prefix('/').and_then(|path| {
        let (number, rest) = path.split_at(path.find('/')?);
        Some((number.parse().ok()?, rest))
    });
    numbered.unwrap_or((0, path))
}

impl State {
    fn now_s(&self) -> f64 {
        self.started.map_or(0.0, |started| started.elapsed().as_secs_f64())
    }

    /// Also returns how many seconds to hold the answer back.
    fn answer(&mut self, caller: &Identity, request: &HttpRequest) -> Result<(Response, f64), ApiError> {
        if caller.is_revoked(&self.config.revoked_certs)
            || self.trust.borrow().has_lapsed(caller, self.opened_unix_s, now_unix_s())
        {
            return Err(ApiError::unauthorized(format!(
                "the certificate of {caller} is revoked or has expired"
            )));
        }
        let is_control = request.path() == control::PATH && request.method() == Method::POST;
        match (caller.role, is_control) {
            (Role::Node, false) => self.serve_node(self.node_of(&caller.name), request),
            (Role::Operator, true) => serde_json::from_slice(request.body())
                .map_err(anyhow::Error::from)
                .and_then(|command| self.obey(command))
                .map(|outcome| (json(StatusCode::OK, &outcome), 0.0))
                .map_err(|cause| ApiError::bad_request(format!("{cause:#}"))),
            _ => Err(ApiError::unauthorized("only nodes draw key, and only operators POST to /control")),
        }
    }

    /// Both of a node's machines reach its devices.
    fn node_of<'a>(&self, machine: &'a str) -> &'a str {
        let is_a_node = || self.config.links.iter().any(|link| link.ends.iter().any(|end| end == machine));
        machine.strip_suffix(".standby").filter(|_| !is_a_node()).unwrap_or(machine)
    }

    fn serve_node(&mut self, node: &str, request: &HttpRequest) -> Result<(Response, f64), ApiError> {
        let mut delay_s = self.config.delay_s;
        if self.config.awkward && request.method() != Method::GET {
            return Ok((awkward::only_get(), delay_s));
        }
        let (number, path) = split_number(request.path());
        let (query, limits) = (request.query(), &device::limits(&self.config));
        let call = Call::parse(request.method(), path, query, request.body(), limits)?;
        let (ends, now_s, awkward) = ([node.to_owned(), call.peer], self.now_s(), self.config.awkward);
        let links = self.links(&ends, now_s).map_err(|cause| ApiError::unauthorized(cause.to_string()))?;
        let link = links.into_iter().find(|link| link.config.number == number);
        let link = link.ok_or_else(|| ApiError::unauthorized(format!("the link has no device {number}")))?;
        let end = usize::from(link.config.ends[1] == node);
        if awkward && now_s >= link.next_stall_s {
            (delay_s, link.next_stall_s) = (delay_s.max(awkward::STALL_S), now_s + awkward::STALL_PERIOD_S);
        }
        let (response, keys) = Device { link, end, now_s, awkward, limits, query }.answer(call.action);

        if let Some(record) = self.record.as_mut().filter(|_| self.config.record_keys) {
            let events = keys.into_iter().map(|key| {
                let far_bytes = key.far_bytes.map(|bytes| bytes.expose().to_vec()).unwrap_or_default();
                (ends.clone(), Event::Key { id: key.id, bytes: key.bytes.expose().to_vec(), far_bytes })
            });
            let unrecorded = |cause| ApiError::new(StatusCode::SERVICE_UNAVAILABLE, format!("{cause:#}"));
            record.write(events).map_err(unrecorded)?;
        }
        Ok((response, delay_s))
    }

    fn obey(&mut self, command: Command) -> Result<Value> {
        let now_s = self.now_s();
        match command {
            Command::Start => {
                let running_for = self.started.get_or_insert_with(Instant::now).elapsed();
                return Ok(json!(record::unix_s() - running_for.as_secs_f64()));
            }
            Command::Report => {
                self.advance_all()?;
                let links = self.config.links.iter().map(|link| &self.links[&name(&link.ends, link.number)]);
                return Ok(json!(links.map(|tracked| tracked.link.report()).collect::<Vec<_>>()));
            }
            Command::Fault { ends, fault, for_s } => {
                ensure!(fault != LinkFault::Corrupt, "link-corrupt alters frames, which a device never sees");
                let most = LinkFault::MAX_FACTOR;
                ensure!((0.0..=most).contains(&fault.yield_factor()), "the factor must be from 0 to {most}");
                ensure!(for_s.is_none_or(|for_s| for_s > 0.0), "a fault must last longer than 0 s");
                self.links(&ends, now_s)?.into_iter().for_each(|link| link.start_fault(now_s, fault, for_s));
                tracing::info!(?ends, for_s, "{}", fault.name());
            }
            Command::Heal { ends } => self.links(&ends, now_s)?.into_iter().for_each(|link| link.heal(now_s)),
            Command::SetLinks { links } => self.set_links(links)?,
            Command::Revoke { certs } => self.revoke(&certs)?,
            Command::SetTls { cert, key, ca } => self.set_tls(Some(&Pem { cert, key }), &ca)?,
            Command::SetCas { ca } => self.set_tls(None, &ca)?,
        }
        Ok(Value::Null)
    }

    /// The links with these ends, up to date.
    fn links(&mut self, ends: &[String; 2], now_s: f64) -> Result<Vec<&mut Link>> {
        let found = self.links.range_mut(name(ends, 0)..=name(ends, u8::MAX));
        let mut links: Vec<_> = found.map(|(_, tracked)| &mut tracked.link).collect();
        ensure!(!links.is_empty(), "no link joins {:?} and {:?}", ends[0], ends[1]);
        links.iter_mut().for_each(|link| link.advance(now_s));
        Ok(links)
    }

    fn advance_all(&mut self) -> Result<()> {
        let (now_s, mut events) = (self.now_s(), Vec::new());
        for Tracked { link, recorded } in self.links.values_mut() {
            link.advance(now_s);
            let (generated, dropped) = (link.generated - recorded.0, link.dropped - recorded.1);
            *recorded = (link.generated, link.dropped);
            for (bytes, event) in [
                (generated, Event::Generated { bytes: generated }),
                (dropped, Event::Dropped { bytes: dropped }),
            ] {
                events.extend((bytes > 0).then(|| (link.config.ends.clone(), event)));
            }
        }
        self.record.as_mut().map_or(Ok(()), |record| record.write(events))
    }

    fn set_links(&mut self, links: Vec<LinkConfig>) -> Result<()> {
        crate::config::check_links(&links)?;
        self.advance_all()?;
        let config = Config { links, ..self.config.clone() };
        replace_file(&self.config_path, &config.to_toml()?)?;
        self.config = config;
        self.adopt_links();
        Ok(())
    }

    fn adopt_links(&mut self) {
        let (now_s, mut old) = (self.now_s(), std::mem::take(&mut self.links));
        for (link, place) in self.config.links.iter().zip(0..) {
            let name = name(&link.ends, link.number);
            let rate = |link: &LinkConfig| (link.kbps, link.swing, link.burst_s);
            let same_rate = |old: &Tracked| rate(&old.link.config) == rate(link);
            let new =
                || Tracked { link: Link::new(link.clone(), place, &self.config, now_s), recorded: (0, 0) };
            let tracked = old.remove(&name).filter(same_rate).unwrap_or_else(new);
            self.links.insert(name, tracked);
        }
    }

    fn set_tls(&mut self, own: Option<&Pem>, ca_pem: &str) -> Result<()> {
        let is_new_uri = |own: &Pem| keybraid_tls::is_uri(&own.key) && !keybraid_tls::is_loaded(&own.key);
        ensure!(!own.is_some_and(is_new_uri), "only the simulator's own files can name a key in a token");
        let credentials = own.map_or_else(|| Ok(self.own.clone()), Pem::credentials)?;
        let trust = Trust::from_pem(ca_pem)?.without(&self.config.revoked_certs)?;
        ensure!(credentials.identity.role == Role::Device, "that certificate is not a device's");
        trust.check(&credentials.identity)?;
        let folder = self.config_path.with_file_name("");
        own.map(|own| own.write(&folder.join(&self.config.cert), &folder.join(&self.config.key)))
            .transpose()?;
        replace_file(&folder.join(&self.config.ca), ca_pem)?;
        self.own = credentials;
        self.adopt_trust(trust)
    }

    fn revoke(&mut self, certs: &BTreeSet<String>) -> Result<()> {
        let config = Config { revoked_certs: &self.config.revoked_certs | certs, ..self.config.clone() };
        if config == self.config {
            return Ok(());
        }
        let trust = self.trust.borrow().without(certs)?;
        replace_file(&self.config_path, &config.to_toml()?)?;
        self.config = config;
        self.adopt_trust(trust)
    }

    fn adopt_trust(&mut self, trust: Trust) -> Result<()> {
        self.server.set_tls(api_server(&self.own, &trust)?);
        self.trust.send_replace(trust);
        self.server.review()();
        Ok(())
    }
}
