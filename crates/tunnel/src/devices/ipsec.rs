//! strongSwan, with a post-quantum pre-shared key (PPK, RFC 8784) for each IKE session.
//!
//! Only a new session reads a PPK. So each key gets a connection of its own, `TUNNEL@MARK`, whose session comes up
//! beside the old one. Both are unloaded once used, so that neither can open another. `TUNNEL@guard` drops the
//! traffic that no session takes. strongSwan itself ends a session soon after its key's greatest age, since it then
//! has to authenticate again, and no longer can.

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use serde::Deserialize;
use tokio::sync::Semaphore;
use tokio::time::{sleep, timeout};

use super::rules::{Gate, Rules};
use super::vici::{self, Section, Value};
use super::{Device, MAX_CALLS, SharedLook, TIMEOUT};
use crate::clock;
use crate::protocol::{Key, Millis, Trial};

/// For packets that are still on their way under the old session.
const LINGER: Duration = Duration::from_millis(300);
/// How long a handshake keeps its turn.
const HANDSHAKE_MS: &str = "2000";
/// Each takes one of strongSwan's 16 threads.
const MAX_HANDSHAKES: usize = 6;
/// strongSwan ends a session this long after `reauth_time`. The master may try this much before the slave's.
const OVER_TIME_S: u64 = 5;
/// So that an agent that is running acts first.
const GRACE_S: u64 = 2;
/// strongSwan counts seconds in 32 bits.
const LONGEST_LIFE_S: u64 = 1 << 30;
/// New sessions take the place of IKE's rekeys, which both ends would begin at once.
const FIXED: [(&str, &str); 5] =
    [("version", "2"), ("ppk_required", "yes"), ("unique", "never"), ("rekey_time", "0"), ("rand_time", "0")];
/// With these, a child takes only what the operator steers to it, whatever its subnets.
const STEERING: [&str; 3] = ["mark_out", "if_id_out", "interface"];
/// These would open sessions behind the agent's back.
const ACTIONS: [&str; 3] = ["start_action", "close_action", "dpd_action"];
/// What says which packets a child is for.
const SELECTORS: [&str; 7] =
    ["local_ts", "remote_ts", "mark_in", "mark_out", "if_id_in", "if_id_out", "interface"];
/// strongSwan wants the contents of these files. Each list has the folder in which `swanctl` looks.
const FILES: [(&str, &str); 3] =
    [("certs", "/etc/swanctl/x509"), ("cacerts", "/etc/swanctl/x509ca"), ("pubkeys", "/etc/swanctl/pubkey")];

/// A connection, as in `swanctl.conf`.
#[derive(Clone, Debug, Deserialize)]
#[serde(try_from = "toml::Table")]
pub struct Settings(Section);

impl TryFrom<toml::Table> for Settings {
    type Error = anyhow::Error;

    fn try_from(table: toml::Table) -> Result<Self> {
        section_of(table).map(Self)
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
        let mut connection = self.0.clone();
        read_files(&mut connection).map(|()| connection)
    }

    pub(crate) fn check(&self) -> Result<()> {
        for name in FIXED.map(|(name, _)| name).into_iter().chain(["ppk_id", "reauth_time", "over_time"]) {
            ensure!(self.0.get(name).is_none(), "the agent sets `{name}` itself");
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
        self.0.encode(&mut Vec::new())
    }

    pub(crate) fn firewall_rules(&self) -> Result<Rules> {
        let is_steered = |section: &Section| STEERING.iter().any(|name| section.get(name).is_some());
        self.children()
            .filter(|(_, child)| !is_steered(&self.0) && !is_steered(child))
            .try_fold(Rules::new(Gate::Ipsec), |rules, (_, child)| {
                rules.between(child.list("local_ts"), child.list("remote_ts"))
            })
    }

    fn children(&self) -> impl Iterator<Item = (&str, &Section)> {
        self.0.section("children").into_iter().flat_map(Section::sections)
    }
}

struct Session {
    connection: String,
    id: String,
    /// Before 6.1, strongSwan as initiator goes on without a PPK that it was told to require.
    is_under_ppk: bool,
    children: Vec<String>,
}

struct Loaded {
    connections: Vec<String>,
    keys: Vec<String>,
    sessions: Vec<Session>,
}

pub(crate) struct Charon {
    socket: PathBuf,
    loaded: SharedLook<Loaded>,
    calls: Semaphore,
    handshakes: Semaphore,
}

impl Charon {
    pub fn new(socket: PathBuf) -> Self {
        Self {
            socket,
            loaded: SharedLook::new(),
            calls: Semaphore::new(MAX_CALLS),
            handshakes: Semaphore::new(MAX_HANDSHAKES),
        }
    }

    async fn ask(
        &self,
        command: &str,
        message: Section,
        event: Option<&str>,
    ) -> Result<(Vec<Section>, Section)> {
        let call = async { timeout(TIMEOUT, vici::call(&self.socket, command, &message, event)).await? };
        call.await.with_context(|| format!("strongSwan, {command}"))
    }

    async fn change(&self, command: &str, message: Section) -> Result<()> {
        let _turn = self.calls.acquire().await?;
        self.ask(command, message, None).await.map(drop)
    }

    async fn look(&self) -> Result<Arc<Loaded>> {
        self.loaded.get(self.list()).await
    }

    async fn list(&self) -> Result<Loaded> {
        let (_, connections) = self.ask("get-conns", Section::default(), None).await?;
        let (_, keys) = self.ask("get-shared", Section::default(), None).await?;
        let (events, _) = self.ask("list-sas", Section::default(), Some("list-sa")).await?;
        let session = |(connection, session): (&str, &Section)| {
            let children = session.section("child-sas").into_iter().flat_map(Section::sections);
            let working =
                children.filter(|(_, child)| matches!(child.text("state"), Some("INSTALLED" | "REKEYING")));
            Session {
                connection: connection.into(),
                id: session.text("uniqueid").unwrap_or_default().into(),
                is_under_ppk: session.text("ppk") == Some("yes"),
                children: working.filter_map(|(_, child)| child.text("name")).map(Into::into).collect(),
            }
        };
        Ok(Loaded {
            connections: connections.list("conns").map(Into::into).collect(),
            keys: keys.list("keys").map(Into::into).collect(),
            sessions: events.iter().flat_map(Section::sections).map(session).collect(),
        })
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
}

impl Ipsec {
    /// Of both the key and its connection.
    fn name_of(&self, key: &Key) -> String {
        format!("{}@{}", self.name, key.mark())
    }

    fn is_a_keys(&self, name: &str) -> bool {
        name.split_once('@').is_some_and(|(tunnel, mark)| tunnel == self.name && mark != "guard")
    }

    fn is_up(&self, loaded: &Loaded, key: &Key) -> bool {
        let name = self.name_of(key);
        let sessions =
            || loaded.sessions.iter().filter(|session| session.connection == name && session.is_under_ppk);
        self.settings
            .children()
            .all(|(child, _)| sessions().any(|session| session.children.iter().any(|up| up == child)))
    }

    /// A restart of strongSwan removes the guard, and so does `swanctl --load-all`.
    async fn guard(&self) -> Result<()> {
        let dropping = |guards: Section, (name, child): (&str, &Section)| {
            let selectors =
                child.0.iter().filter(|(name, _)| SELECTORS.contains(&&**name)).cloned().collect();
            guards.with_section(name, Section(selectors).with("mode", "drop").with("start_action", "trap"))
        };
        let connection = Section::default()
            // So that no caller matches it.
            .and("remote_addrs", Value::List(vec![b"127.0.0.1".into()]))
            .with_section("children", self.settings.children().fold(Section::default(), dropping));
        self.charon
            .change("load-conn", Section::default().with_section(&self.guards_name(), connection))
            .await
    }

    fn guards_name(&self) -> String {
        format!("{}@guard", self.name)
    }
}

impl Device for Ipsec {
    const MAX_ROUNDS: usize = 16;

    async fn load(&self, trial: &Trial) -> Result<()> {
        let (name, key) = (self.name_of(&trial.held.key), trial.held.key.expose());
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
        if trial.starts_session {
            let children: Vec<&str> = self.settings.children().map(|(child, _)| child).collect();
            for child in children {
                let start =
                    Section::default().with("ike", &name).with("child", child).with("timeout", HANDSHAKE_MS);
                let _turns = (self.handshakes.0.acquire().await?, self.charon.handshakes.acquire().await?);
                match self.charon.ask("initiate", start, None).await {
                    // A slow one goes on.
                    Err(cause) if !cause.root_cause().to_string().contains("not established after") => {
                        return Err(cause);
                    }
                    _ => {}
                }
            }
        }
        Ok(())
    }

    async fn try_out(&self, trial: &Trial) -> Result<bool> {
        Ok(self.is_up(&*self.charon.look().await?, &trial.held.key))
    }

    async fn settle(&self, keep: Option<&Key>, _withdrawn: Option<&Key>) -> Result<()> {
        self.guard().await?;
        let loaded = self.charon.look().await?;
        for name in loaded.connections.iter().filter(|name| self.is_a_keys(name)) {
            self.charon.change("unload-conn", Section::default().with("name", name)).await?;
        }
        for name in loaded.keys.iter().filter(|name| self.is_a_keys(name)) {
            self.charon.change("unload-shared", Section::default().with("id", name)).await?;
        }
        let keep = keep.map(|key| self.name_of(key));
        if keep.is_some() {
            sleep(LINGER).await;
        }
        let is_stale = |session: &Session| {
            self.is_a_keys(&session.connection) && Some(&session.connection) != keep.as_ref()
        };
        let loaded = self.charon.look().await?;
        let stale: Vec<&Session> = loaded.sessions.iter().filter(|session| is_stale(session)).collect();
        let mut failure = Ok(());
        for session in stale {
            let end =
                Section::default().with("ike-id", &session.id).with("force", "yes").with("timeout", "-1");
            failure = failure.and(self.charon.change("terminate", end).await);
        }
        // The other end may have been quicker.
        if failure.is_err() && self.charon.look().await?.sessions.iter().any(is_stale) {
            failure
        } else {
            Ok(())
        }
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
        Ok(match keep {
            Some(key) => self.is_up(&loaded, key),
            None => !loaded.sessions.iter().any(|session| self.is_a_keys(&session.connection)),
        })
    }
}
