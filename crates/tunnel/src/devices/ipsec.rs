//! strongSwan, with a post-quantum pre-shared key (PPK, RFC 8784) for each IKE session.
//!
//! Only a new session reads a PPK. So each key gets a connection of its own, `TUNNEL@MARK`, whose session comes up
//! beside the old one. Both are unloaded once used, so that neither can open another. `TUNNEL@guard` drops the
//! traffic that no session takes. strongSwan itself ends a session soon after its key's greatest age, since it then
//! has to authenticate again, and no longer can.

use std::collections::BTreeSet;
use std::path::Path;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use ipnet::IpNet;
use serde::Deserialize;
use sha2::{Digest, Sha256};
use tokio::sync::Semaphore;
use tokio::time::sleep;
use tracing::warn;

use super::charon::{Charon, Child, Loaded, Session, reqid_of};
use super::rules::{FIRST_REQID, Flow, Gate, Rules, subnets};
use super::selectors::Selectors;
use super::vici::{Section, Value};
use super::{Device, Unguarded};
use crate::clock;
use crate::layout::Layout;
use crate::protocol::{Key, Millis, Trial};

/// For packets that are still on their way under the old session.
const LINGER: Duration = Duration::from_millis(300);
/// How long a handshake keeps its turn.
const HANDSHAKE_MS: &str = "2000";
/// strongSwan ends a session this long after `reauth_time`. The master may try this much before the slave's.
const OVER_TIME_S: u64 = 5;
/// So that an agent that is running acts first.
const GRACE_S: u64 = 2;
/// strongSwan counts seconds in 32 bits.
const LONGEST_LIFE_S: u64 = 1 << 30;
/// New sessions take the place of IKE's rekeys, which both ends would begin at once.
const FIXED: [(&str, &str); 5] =
    [("version", "2"), ("ppk_required", "yes"), ("unique", "never"), ("rekey_time", "0"), ("rand_time", "0")];
/// These would open sessions behind the agent's back.
const ACTIONS: [&str; 3] = ["start_action", "close_action", "dpd_action"];
/// What says which packets a child is for.
const SELECTORS: [&str; 5] = ["local_ts", "remote_ts", "mark_in", "mark_out", "interface"];
/// strongSwan wants the contents of these files. Each list has the folder in which `swanctl` looks.
const FILES: [(&str, &str); 3] =
    [("certs", "/etc/swanctl/x509"), ("cacerts", "/etc/swanctl/x509ca"), ("pubkeys", "/etc/swanctl/pubkey")];

/// A connection, as in `swanctl.conf`.
#[derive(Clone, Debug, Deserialize)]
#[serde(try_from = "toml::Table")]
pub struct Settings {
    connection: Section,
    /// Parts of `remote_ts` that the machine itself, or another session, reaches outside the tunnel.
    except: Vec<IpNet>,
}

impl TryFrom<toml::Table> for Settings {
    type Error = anyhow::Error;

    fn try_from(mut table: toml::Table) -> Result<Self> {
        let except = table.remove("except").map_or(Ok(Vec::<String>::new()), toml::Value::try_into);
        let except =
            subnets(except.context("`except` must be a list of subnets")?.iter().map(String::as_str))?;
        Ok(Self { connection: section_of(table)?, except })
    }
}

fn section_of(table: toml::Table) -> Result<Section> {
    let text = |value: toml::Value| match value {
        toml::Value::String(text) => Ok(text.into_bytes()),
        toml::Value::Integer(number) => Ok(number.to_string().into_bytes()),
        toml::Value::Boolean(yes) => Ok(if yes { "yes" } else { "no" }.into()),
        other => bail!("strongSwan takes no {} here", other.type_str()),
    };
    table.into_iter().try_fold(Section::default(), |section, (name, value)| {
        let value = match value {
            toml::Value::Table(table) => Value::Section(section_of(table)?),
            toml::Value::Array(items) => Value::List(items.into_iter().map(text).collect::<Result<_>>()?),
            value => Value::Bytes(text(value)?.into()),
        };
        Ok(section.and(&name, value))
    })
}

fn read_files(section: &mut Section) -> Result<()> {
    for (name, value) in &mut section.0 {
        match (FILES.iter().find(|(list, _)| list == name), value) {
            (_, Value::Section(inner)) => read_files(inner)?,
            (Some((_, folder)), Value::List(items)) => {
                for item in items {
                    let path = Path::new(folder).join(str::from_utf8(item)?);
                    *item = std::fs::read(&path).with_context(|| format!("`{name}`: {}", path.display()))?;
                }
            }
            (Some(_), _) => bail!("`{name}` must be a list of files"),
            (None, _) => {}
        }
    }
    Ok(())
}

impl Settings {
    /// The files are read each time, so that a renewed certificate is used from the next key.
    pub(crate) fn with_files(&self) -> Result<Section> {
        let mut connection = self.connection.clone();
        read_files(&mut connection).map(|()| connection)
    }

    /// Gives each child that has no `reqid` one that the firewall knows for an agent's, the same in every run. Two
    /// children with one would share their sessions, so `taken` has those of the tunnels so far.
    pub(crate) fn number_children(&mut self, tunnel: &str, taken: &mut BTreeSet<u32>) {
        for (_, value) in self.connection.0.iter_mut().filter(|(name, _)| name == "children") {
            let Value::Section(children) = value else { continue };
            for (name, value) in &mut children.0 {
                let Value::Section(child) = value else { continue };
                if child.get("reqid").is_none() {
                    let reqid = |nth: u32| {
                        let digest = Sha256::digest(format!("{tunnel} {nth} {name}"));
                        u32::from_le_bytes(std::array::from_fn(|at| digest[at])) | FIRST_REQID
                    };
                    let free = (0..u32::MAX).map(reqid).find(|it| taken.insert(*it)).expect("few are taken");
                    *child = std::mem::take(child).with("reqid", free.to_string());
                }
            }
        }
    }

    pub(crate) fn check(&self) -> Result<()> {
        for name in FIXED.map(|(name, _)| name).into_iter().chain(["ppk_id", "reauth_time", "over_time"]) {
            ensure!(self.connection.get(name).is_none(), "the agent sets `{name}` itself");
        }
        ensure!(self.children().next().is_some(), "`ipsec` needs `children`");
        for (child, settings) in self.children() {
            for name in ACTIONS {
                ensure!(
                    settings.get(name).is_none(),
                    "the agent starts each session, so `{name}` cannot be set"
                );
            }
            for name in ["local_ts", "remote_ts"] {
                let mut subnets = settings.list(name).peekable();
                ensure!(
                    subnets.peek().is_some() && subnets.all(|subnet| !subnet.starts_with("dynamic")),
                    "child {child:?} needs `{name}`, a list of subnets, so that they can be guarded"
                );
            }
        }
        self.connection.encode(&mut Vec::new())
    }

    /// Has strongSwan read them, if it runs. They are loaded for a moment, with no key and an address that no caller has.
    pub(crate) async fn rehearse(&self, charon: &Charon) -> Result<()> {
        // Every agent leaves a guard alone.
        let name = format!("check {}@guard", std::process::id());
        if charon.is_stopped().await {
            return Ok(());
        }
        let mut connection = self.with_files()?;
        connection.0.retain(|(name, _)| name != "remote_addrs");
        let connection = connection.and("remote_addrs", Value::List(vec![b"127.0.0.1".into()]));
        let connection =
            FIXED.iter().fold(connection, |connection, (name, value)| connection.with(name, value));
        charon.change("load-conn", Section::default().with_section(&name, connection)).await?;
        charon.change("unload-conn", Section::default().with("name", &name)).await
    }

    pub(crate) fn firewall_rules(&self) -> Result<Rules> {
        let mut flows = Vec::new();
        for (name, child) in self.children().filter(|(_, child)| !self.selectors(child).is_steered()) {
            let (near, far) = (subnets(child.list("local_ts"))?, subnets(child.list("remote_ts"))?);
            if let Some(all) = far.iter().find(|far| far.prefix_len() == 0 && near.contains(far)) {
                bail!(
                    "child {name:?} has {all} at both ends, which would cut this machine off. Give it an `if_id_out`"
                );
            }
            flows.push(Flow { child: name.into(), near, far, reqid: reqid_of(child) });
        }
        Ok(Rules { gate: Gate::Ipsec, flows, except: self.except.clone() })
    }

    fn loses_to(&self, other: &Selectors) -> bool {
        self.children().any(|(_, child)| self.selectors(child).loses_to(other, &self.except))
    }

    /// Each of these `foreign` connections whose session could take the tunnel's traffic.
    pub(crate) fn refusals(&self, foreign: &[(String, Selectors)]) -> Vec<String> {
        let rivals = foreign.iter().filter(|(_, child)| self.loses_to(child)).map(|(name, _)| name);
        let why = |name| {
            format!(
                "strongSwan's connection {name:?} could take its traffic with no PPK, and with ESP in user space the \
                 firewall would pass that. Take it out of swanctl.conf and load that again, or list its subnets in `except`"
            )
        };
        BTreeSet::from_iter(rivals).into_iter().map(why).collect()
    }

    pub(crate) fn remote_addresses(&self) -> impl Iterator<Item = &str> {
        self.connection.list("remote_addrs")
    }

    fn selectors(&self, child: &Section) -> Selectors {
        Selectors::of_settings(&self.connection, child)
    }

    /// Children that drop what these would carry. strongSwan leaves the interface ID out of such a policy, which would
    /// then take every interface's traffic. An XFRM interface needs none, since it drops what no session takes.
    fn guards(&self) -> Section {
        let guarded = self.children().filter(|(_, child)| !self.selectors(child).has_interface_id());
        guarded.fold(Section::default(), |guards, (name, child)| {
            let mut guard =
                Section(child.0.iter().filter(|(name, _)| SELECTORS.contains(&&**name)).cloned().collect());
            // An unmarked policy would drop all that arrives.
            if let (None, Some(mark)) = (child.get("mark_in"), child.text("mark_out")) {
                guard = guard.with("mark_in", mark);
            }
            guards.with_section(name, guard.with("mode", "drop").with("start_action", "trap"))
        })
    }

    fn children(&self) -> impl Iterator<Item = (&str, &Section)> {
        self.connection.section("children").into_iter().flat_map(Section::sections)
    }
}

/// Those with one peer.
#[derive(Clone)]
pub(crate) struct Handshakes(Arc<Semaphore>);

impl Handshakes {
    /// strongSwan demands a cookie of an address that has three unfinished, and ignores one that has five.
    pub fn new() -> Self {
        Self(Arc::new(Semaphore::new(2)))
    }
}

pub(crate) struct Ipsec {
    pub handshakes: Handshakes,
    pub charon: Arc<Charon>,
    pub name: String,
    pub settings: Settings,
    pub max_age: Millis,
    pub children: Mutex<Children>,
    pub layout: Arc<Layout>,
}

#[derive(Default)]
pub(crate) struct Children {
    /// Those that have been up under the key in use.
    pub in_use: BTreeSet<Flow>,
    /// Those that failed in the last session in which another came up.
    pub refused: BTreeSet<String>,
}

/// Of both the key and its connection.
fn name_of(tunnel: &str, key: &Key) -> String {
    format!("{tunnel}@{}", key.mark())
}

/// Takes all of a tunnel out of strongSwan. Its guard goes last. A strongSwan that is not running has none of it.
pub(crate) async fn unload(charon: &Charon, tunnel: &str) -> Result<()> {
    if charon.is_stopped().await {
        return Ok(());
    }
    let (loaded, guard) = (charon.look().await?, format!("{tunnel}@guard"));
    let is_a_keys =
        |name: &&String| name.split_once('@').is_some_and(|(it, mark)| it == tunnel && Key::is_mark(mark));
    for name in loaded.connections.iter().filter(is_a_keys) {
        charon.change("unload-conn", Section::default().with("name", name)).await?;
    }
    for name in loaded.keys.iter().filter(is_a_keys) {
        charon.change("unload-shared", Section::default().with("id", name)).await?;
    }
    for session in loaded.sessions.iter().filter(|it| is_a_keys(&&it.connection)) {
        charon.terminate("ike-id", &session.id).await?;
    }
    if loaded.connections.contains(&guard) {
        charon.change("unload-conn", Section::default().with("name", &guard)).await?;
    }
    Ok(())
}

impl Loaded {
    fn working(&self, is_wanted: impl Fn(&str) -> bool) -> impl Iterator<Item = &Child> {
        let sessions = self.sessions.iter().filter(move |it| it.is_under_ppk && is_wanted(&it.connection));
        sessions.flat_map(|it| &it.children).filter(|it| it.is_working)
    }

    /// A steered child has no subnets here, since it need not take their packets.
    pub(crate) fn children_up(&self, tunnel: &str, settings: &Settings, key: &Key) -> BTreeSet<Flow> {
        let flow = |Child { flow, selectors, .. }: &Child| {
            let in_file = settings.children().find(|(name, _)| *name == flow.child);
            if selectors.is_steered() || in_file.is_some_and(|(_, it)| settings.selectors(it).is_steered()) {
                Flow { child: flow.child.clone(), reqid: flow.reqid, ..Flow::default() }
            } else {
                flow.clone()
            }
        };
        let name = name_of(tunnel, key);
        self.working(|it| it == name).map(flow).collect()
    }
}

impl Ipsec {
    fn is_a_keys(&self, name: &str) -> bool {
        name.split_once('@').is_some_and(|(tunnel, mark)| tunnel == self.name && mark != "guard")
    }

    fn children(&self) -> MutexGuard<'_, Children> {
        self.children.lock().expect("no holder panics")
    }

    /// Whether some child is up, and each of `earlier` that both ends still have.
    fn is_whole<'a>(&self, up: &BTreeSet<Flow>, earlier: impl Iterator<Item = &'a Flow>) -> bool {
        let missing =
            &BTreeSet::from_iter(earlier.map(|it| &*it.child)) - &up.iter().map(|it| &*it.child).collect();
        let mut awaited = self.settings.children().filter(|(child, _)| missing.contains(child));
        !up.is_empty() && awaited.all(|(child, _)| self.children().refused.contains(child))
    }

    /// Returns those that are up.
    fn note_children(&self, loaded: &Loaded, keep: Option<&Key>) -> BTreeSet<Flow> {
        let Some(key) = keep else {
            self.children().in_use.clear();
            return BTreeSet::new();
        };
        let up = loaded.children_up(&self.name, &self.settings, key);
        self.children().in_use.extend(up.iter().cloned());
        up
    }

    /// It fails if every child does. One that is refused waits for the next key, since the slave may have kept this one.
    async fn start_children(&self, connection: &str) -> Result<()> {
        let in_use = BTreeSet::from_iter(self.children_in_use().into_iter().map(|it| it.child));
        let mut children = Vec::from_iter(self.settings.children().map(|(child, _)| child));
        children.sort_by_key(|child| !in_use.contains(*child));
        let mut refused = BTreeSet::new();
        for &child in &children {
            let start =
                Section::default().with("ike", connection).with("child", child).with("timeout", HANDSHAKE_MS);
            let _turns = (self.handshakes.0.acquire().await?, self.charon.handshakes.acquire().await?);
            match self.charon.ask("initiate", start, None).await {
                // A slow one goes on.
                Err(cause) if cause.root_cause().to_string().contains("not established after") => {}
                Err(cause) if refused.len() + 1 == children.len() => return Err(cause),
                Err(cause) => {
                    warn!(tunnel = self.name, "child {child:?}: {cause:#}");
                    refused.insert(child.into());
                }
                Ok(_) => {}
            }
        }
        self.children().refused = refused;
        Ok(())
    }

    /// A restart of strongSwan removes the guard, and so does `swanctl --load-all`.
    async fn guard(&self) -> Result<()> {
        let connection = Section::default()
            // So that no caller matches it.
            .and("remote_addrs", Value::List(vec![b"127.0.0.1".into()]))
            .with_section("children", self.settings.guards());
        self.charon
            .change("load-conn", Section::default().with_section(&self.guards_name(), connection))
            .await
    }

    /// Ends each child that can take this tunnel's traffic under no key of an agent's. strongSwan sends by the newest
    /// child, and a session outlives its connection's settings.
    async fn end_rivals(&self, loaded: &Loaded) {
        let ours = Vec::from_iter(self.settings.children().map(|(_, child)| self.settings.selectors(child)));
        let is_rival =
            |child: &&Child| ours.iter().any(|it| it.loses_to(&child.selectors, &self.settings.except));
        for session in &loaded.sessions {
            let Session { connection, children, .. } = session;
            if session.is_under_ppk && connection.split_once('@').is_some_and(|(_, mark)| Key::is_mark(mark))
            {
                continue;
            }
            let rivals = Vec::from_iter(children.iter().filter(is_rival));
            if rivals.is_empty() {
                continue;
            }
            warn!(
                tunnel = self.name,
                "ending {connection:?}, which takes this tunnel's traffic without its key"
            );
            // Each may be gone already. One that is not is found again at the next look.
            if rivals.len() == children.len() {
                let _ = self.charon.change("unload-conn", Section::default().with("name", connection)).await;
                let _ = self.charon.terminate("ike-id", &session.id).await;
            } else {
                for child in rivals {
                    let _ = self.charon.terminate("child-id", &child.id).await;
                }
            }
        }
    }

    /// Ends each session of this tunnel that began with wider subnets, if those are now another tunnel's.
    async fn end_trespassers(&self, loaded: &Loaded) {
        let trespasses =
            |child: &Child| !child.selectors.is_steered() && self.layout.trespasses(&self.name, &child.flow);
        let own = loaded.sessions.iter().filter(|it| self.is_a_keys(&it.connection));
        for session in own.filter(|it| it.children.iter().any(trespasses)) {
            warn!(tunnel = self.name, "ending its session, which takes another tunnel's traffic");
            // One that is not gone is found again at the next look.
            let _ = self.charon.terminate("ike-id", &session.id).await;
        }
    }

    fn guards_name(&self) -> String {
        format!("{}@guard", self.name)
    }
}

impl Device for Ipsec {
    const MAX_ROUNDS: usize = 16;

    async fn load(&self, trial: &Trial) -> Result<()> {
        let (name, key) = (name_of(&self.name, &trial.held.key), trial.held.key.expose());
        let ppk = Section::default().with("id", &name).with("type", "ppk").with("data", key);
        self.charon.change("load-shared", ppk.and("owners", Value::List(vec![name.clone().into()]))).await?;
        let life_s = clock::until(trial.held.since + self.max_age).as_secs() + GRACE_S + OVER_TIME_S;
        let life_s = life_s.min(LONGEST_LIFE_S);
        let connection = self.settings.with_files()?.with("ppk_id", &name);
        let connection =
            connection.with("reauth_time", life_s.to_string()).with("over_time", OVER_TIME_S.to_string());
        let connection =
            FIXED.iter().fold(connection, |connection, (name, value)| connection.with(name, value));
        self.charon.change("load-conn", Section::default().with_section(&name, connection)).await?;
        // Then the master has given up no child that the old session carries.
        if trial.follows_common_key {
            self.children().refused.clear();
        }
        if trial.starts_session {
            self.start_children(&name).await?;
        }
        Ok(())
    }

    /// It waits for what an older session carries, until the master ends that.
    async fn try_out(&self, trial: &Trial) -> Result<bool> {
        let loaded = self.charon.look().await?;
        let up = loaded.children_up(&self.name, &self.settings, &trial.held.key);
        let carried = loaded.working(|it| self.is_a_keys(it));
        let is_whole = self.is_whole(&up, carried.map(|it| &it.flow));
        if is_whole {
            *self.children() = Children { in_use: up, ..Children::default() };
        }
        Ok(is_whole)
    }

    async fn settle(&self, keep: Option<&Key>, withdrawn: Option<&Key>) -> Result<()> {
        // Every IPsec tunnel's lease waits for the stale sessions to end, so they do so even if this fails.
        let guarded = self.guard().await;
        let loaded = self.charon.look().await?;
        self.end_rivals(&loaded).await;
        self.end_trespassers(&loaded).await;
        for name in loaded.connections.iter().filter(|name| self.is_a_keys(name)) {
            self.charon.change("unload-conn", Section::default().with("name", name)).await?;
        }
        for name in loaded.keys.iter().filter(|name| self.is_a_keys(name)) {
            self.charon.change("unload-shared", Section::default().with("id", name)).await?;
        }
        let kept = keep.map(|key| name_of(&self.name, key));
        if keep.is_some() {
            sleep(LINGER).await;
        }
        let is_stale = |session: &Session| {
            self.is_a_keys(&session.connection) && Some(&session.connection) != kept.as_ref()
        };
        let loaded = self.charon.look().await?;
        self.note_children(&loaded, keep);
        // The master may have given those up, and its word that the old session has ended may be lost.
        let up = withdrawn.map(|key| loaded.children_up(&self.name, &self.settings, key));
        if let Some(up) = up.filter(|up| !up.is_empty()) {
            let missing =
                self.settings.children().filter(|(child, _)| up.iter().all(|it| it.child != *child));
            self.children().refused = missing.map(|(child, _)| child.into()).collect();
        }
        let stale: Vec<&Session> = loaded.sessions.iter().filter(|session| is_stale(session)).collect();
        let mut failure = Ok(());
        for session in stale {
            failure = failure.and(self.charon.terminate("ike-id", &session.id).await);
        }
        // The other end may have been quicker.
        if failure.is_err() && self.charon.look().await?.sessions.iter().any(is_stale) {
            failure
        } else {
            guarded.context(Unguarded)
        }
    }

    fn children_in_use(&self) -> BTreeSet<Flow> {
        self.children().in_use.clone()
    }

    /// A session goes on without its key.
    async fn is_stalled(&self) -> Result<bool> {
        Ok(false)
    }

    async fn audit(&self, keep: Option<&Key>) -> Result<bool> {
        let loaded = self.charon.look().await?;
        if !loaded.connections.contains(&self.guards_name()) {
            self.guard().await?;
        }
        let up = self.note_children(&loaded, keep);
        self.end_rivals(&loaded).await;
        self.end_trespassers(&loaded).await;
        Ok(match keep {
            Some(_) => self.is_whole(&up, self.children_in_use().iter()),
            None => !loaded.sessions.iter().any(|session| self.is_a_keys(&session.connection)),
        })
    }
}
