//! Calls to a token. Each has a thread of its own, so that one which hangs can be given up on. After a failure the
//! next finds the token afresh, so one that has been away needs no restart.

use std::collections::HashMap;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex, MutexGuard, RwLock, Weak, mpsc};
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use cryptoki::context::{CInitializeArgs, CInitializeFlags, Pkcs11};
use cryptoki::error::{Error as Failure, RvError};
use cryptoki::object::{ObjectClass, ObjectHandle};
use cryptoki::slot::Slot;

use super::handshake::is_awaited;
use super::pin::log_in;
use super::queue::Queue;
use super::uri::{TokenName, Uri};
use crate::Error;

/// For a signature, which a handshake waits for.
pub(super) const QUICK: Duration = Duration::from_secs(3);
/// For a first use, which may have to reach an HSM across a network.
pub(super) const SLOW: Duration = Duration::from_secs(30);
/// For making a key. RSA can take this long on a smart card.
pub(super) const VERY_SLOW: Duration = Duration::from_secs(300);
const CLOSE_LIMIT: Duration = Duration::from_secs(1);
/// Once this many calls are overdue with none answered since, most fail at once. Each further one waits a second longer.
const MAX_OVERDUE: usize = 8;
/// Of calls that have never returned from one module.
const MAX_THREADS: usize = 512;
/// Some modules see that a token is back only when they are initialised.
const REINITIALISE_AFTER: Duration = Duration::from_secs(1);

/// By process, since a forked one may not use its parent's sessions.
type Modules = Vec<((u32, PathBuf), Arc<Module>)>;
static MODULES: Mutex<Modules> = Mutex::new(Vec::new());

static MAY_FINALISE: AtomicBool = AtomicBool::new(false);

/// For a program that uses tokens only through this crate. Finalising a module ends every session in the process, so a
/// library never does.
pub fn own_the_modules() {
    MAY_FINALISE.store(true, Ordering::Relaxed);
}

/// If so, an ordinary exit runs its destructors, which crash any thread that is still in it.
pub fn has_loaded_a_module() -> bool {
    !lock(&MODULES).is_empty()
}

/// For a process that is ending, since some tokens keep a session until it times out. A module with a call under way is
/// left alone, and one that does not answer is not waited for.
pub fn close_sessions() {
    let (modules, (done, closed)) = (lock(&MODULES).clone(), mpsc::channel());
    let close = move || {
        for (_, module) in modules.iter().filter(|((process, _), _)| *process == std::process::id()) {
            if let Ok(_alone) = module.in_use.try_write() {
                lock(&module.idle).clear();
            }
        }
        let _ = done.send(());
    };
    if thread::Builder::new().name("pkcs11".into()).spawn(close).is_ok() {
        let _ = closed.recv_timeout(CLOSE_LIMIT);
    }
}

/// Shared by all that can sign. A library has no last moment, so it closes its sessions when the last of them goes.
#[derive(Debug)]
pub(super) struct InUse(());

impl InUse {
    pub fn new() -> Arc<Self> {
        static SHARED: Mutex<Weak<InUse>> = Mutex::new(Weak::new());
        let mut shared = lock(&SHARED);
        let it = shared.upgrade().unwrap_or_else(|| Arc::new(Self(())));
        *shared = Arc::downgrade(&it);
        it
    }
}

impl Drop for InUse {
    fn drop(&mut self) {
        if !MAY_FINALISE.load(Ordering::Relaxed) {
            close_sessions();
        }
    }
}

pub(super) enum Fault {
    /// A fresh start may cure it.
    Passing(String),
    Final(String),
}

impl std::fmt::Display for Fault {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let (Self::Passing(cause) | Self::Final(cause)) = self;
        f.write_str(cause)
    }
}

impl From<Failure> for Fault {
    fn from(failure: Failure) -> Self {
        Self::Passing(match failure {
            // The library's own text is a paragraph from the standard.
            Failure::Pkcs11(code, function) => format!("{function:?} failed with {code:?}"),
            Failure::LibraryLoading(cause) => cause.to_string(),
            other => other.to_string(),
        })
    }
}

/// One that is logged in.
pub(super) struct Session {
    pub inner: cryptoki::session::Session,
    /// The keys that have been found and checked. A handle is trusted no longer than its session.
    pub found: HashMap<Uri, ObjectHandle>,
}

impl Session {
    pub fn find(&self, uri: &Uri, class: ObjectClass) -> Result<Option<ObjectHandle>, Fault> {
        match self.inner.find_objects(&uri.template(class))?[..] {
            [] => Ok(None),
            [one] => Ok(Some(one)),
            ref all => Err(Fault::Final(format!("{} keys match. Name one with `id=`", all.len()))),
        }
    }

    pub fn require_private(&self, uri: &Uri) -> Result<ObjectHandle, Fault> {
        self.find(uri, ObjectClass::PRIVATE_KEY)?
            .ok_or_else(|| Fault::Passing("the token has no such private key".into()))
    }
}

/// `work` may be done more than once.
pub(super) fn call<T: Send + 'static>(
    uri: &Uri,
    limit: Duration,
    work: impl Fn(&mut Session, &Uri) -> Result<T, Fault> + Send + 'static,
) -> Result<T, Error> {
    let module = Module::at(&uri.token.module);
    if !lock(&module.overdue).admits(Instant::now()) {
        return Err(uri.error("the token does not answer"));
    }
    let ((answer, outcome), own, its_uri) = (mpsc::channel(), module.clone(), uri.clone());
    let run = move || drop(answer.send(own.run(&its_uri.token, &|session| work(session, &its_uri))));
    let thread = thread::Builder::new().name("pkcs11".into()).spawn(run).map_err(|cause| uri.error(cause))?;
    match outcome.recv_timeout(limit) {
        Ok(outcome) => {
            let _ = thread.join();
            lock(&module.overdue).since_an_answer = 0;
            outcome.map_err(|cause| uri.error(cause))
        }
        Err(_) => {
            let mut overdue = lock(&module.overdue);
            overdue.calls.push(thread);
            overdue.since_an_answer += 1;
            Err(uri.error(format!("the token did not answer within {:.0} s", limit.as_secs_f64())))
        }
    }
}

/// The same for a signature, which waits its turn.
pub(super) fn call_in_turn<T: Send + 'static>(
    uri: &Uri,
    work: impl Fn(&mut Session, &Uri) -> Result<T, Fault> + Send + 'static,
) -> Result<T, Error> {
    let module = Module::at(&uri.token.module);
    let queue = lock(&module.queues).entry(uri.token.clone()).or_default().clone();
    let outcome = queue.in_turn(is_awaited, |limit| call(uri, limit, work));
    outcome.unwrap_or_else(|| Err(uri.error("the token did not answer in time")))
}

/// A call that an outage has caught may never return, although later ones do.
#[derive(Default)]
struct Overdue {
    calls: Vec<JoinHandle<()>>,
    since_an_answer: usize,
    next_trial: Option<Instant>,
}

impl Overdue {
    fn admits(&mut self, now: Instant) -> bool {
        self.calls.retain(|call| !call.is_finished());
        self.since_an_answer = self.since_an_answer.min(self.calls.len());
        let excess = self.since_an_answer.checked_sub(MAX_OVERDUE);
        if self.calls.len() >= MAX_THREADS || excess.is_some() && self.next_trial.is_some_and(|at| now < at) {
            return false;
        }
        self.next_trial = excess.map(|excess| now + Duration::from_secs(excess as u64 + 1));
        true
    }
}

type Work<'a, T> = &'a dyn Fn(&mut Session) -> Result<T, Fault>;

/// A vendor's library. It is never unloaded.
#[derive(Default)]
struct Module {
    path: PathBuf,
    state: Mutex<State>,
    /// Shared by calls, and taken whole to finalise the library.
    in_use: RwLock<()>,
    idle: Mutex<HashMap<TokenName, Vec<Session>>>,
    overdue: Mutex<Overdue>,
    queues: Mutex<HashMap<TokenName, Arc<Queue>>>,
}

#[derive(Default)]
enum State {
    #[default]
    Unloaded,
    Loaded(Pkcs11),
    Initialised(Pkcs11, Instant),
}

impl Module {
    fn at(path: &Path) -> Arc<Self> {
        let (name, mut all) = ((std::process::id(), path.to_owned()), lock(&MODULES));
        if let Some((_, module)) = all.iter().find(|(other, _)| *other == name) {
            return module.clone();
        }
        // Two names may lead to one library.
        let path = path.canonicalize().unwrap_or_else(|_| path.into());
        let same = all.iter().find(|((process, _), module)| *process == name.0 && module.path == path);
        let module = same.map_or_else(|| Arc::new(Self { path, ..Self::default() }), |(_, it)| it.clone());
        all.push((name, module.clone()));
        module
    }

    fn run<T>(&self, token: &TokenName, work: Work<T>) -> Result<T, Fault> {
        match self.run_once(token, work) {
            Err(Fault::Passing(_)) if self.restart() => self.run_once(token, work),
            outcome => outcome,
        }
    }

    fn run_once<T>(&self, token: &TokenName, work: Work<T>) -> Result<T, Fault> {
        let _in_use = self.in_use.read().expect("never poisoned");
        let run_in = |mut session: Session| {
            let done = work(&mut session)?;
            lock(&self.idle).entry(token.clone()).or_default().push(session);
            Ok(done)
        };
        let idle = lock(&self.idle).get_mut(token).and_then(Vec::pop);
        match idle.map(run_in) {
            None => {}
            Some(Err(Fault::Passing(_))) => {
                let stale = lock(&self.idle).remove(token);
                drop(stale);
            }
            Some(outcome) => return outcome,
        }
        let library = self.library()?;
        let slot = find_slot(&library, token)?;
        let is_read_only = library.get_token_info(slot)?.write_protected();
        let inner = if is_read_only { library.open_ro_session(slot) } else { library.open_rw_session(slot) }?;
        log_in(&inner, token.pin.as_ref(), || library.get_token_info(slot))?;
        run_in(Session { inner, found: HashMap::new() })
    }

    fn library(&self) -> Result<Pkcs11, Fault> {
        let mut state = lock(&self.state);
        let unusable = |cause: Failure| {
            Fault::Final(format!(
                "cannot use the PKCS#11 module {}: {}",
                self.path.display(),
                Fault::from(cause)
            ))
        };
        let library = match &*state {
            State::Initialised(library, _) => return Ok(library.clone()),
            State::Loaded(library) => library.clone(),
            State::Unloaded => Pkcs11::new(&self.path).map_err(unusable)?,
        };
        *state = State::Loaded(library.clone());
        *state = match library.initialize(CInitializeArgs::new(CInitializeFlags::OS_LOCKING_OK)) {
            Ok(()) | Err(Failure::Pkcs11(RvError::CryptokiAlreadyInitialized, _)) => {
                State::Initialised(library.clone(), Instant::now())
            }
            Err(cause) => return Err(unusable(cause)),
        };
        Ok(library)
    }

    /// Has the next call initialise the library again. Returns whether it did.
    fn restart(&self) -> bool {
        let Ok(_alone) = self.in_use.try_write() else { return false };
        let mut state = lock(&self.state);
        let library = match &*state {
            State::Initialised(library, at) if at.elapsed() >= REINITIALISE_AFTER => library.clone(),
            _ => return false,
        };
        lock(&self.idle).clear();
        *state = State::Loaded(library.clone());
        if MAY_FINALISE.load(Ordering::Relaxed) {
            // If this fails, the next restart tries again.
            let _ = library.finalize();
        }
        true
    }
}

/// A PIN is offered only if exactly one token matches.
fn find_slot(library: &Pkcs11, wanted: &TokenName) -> Result<Slot, Fault> {
    let (about, mut matching, mut labels) = (library.get_library_info()?, Vec::new(), Vec::new());
    for slot in library.get_slots_with_token()? {
        // Another token's fault is not this one's.
        let (Ok(place), Ok(token)) = (library.get_slot_info(slot), library.get_token_info(slot)) else {
            continue;
        };
        let version = about.library_version();
        let is_met = |(name, value): (&&str, &String)| match *name {
            "token" => value == token.label(),
            "manufacturer" => value == token.manufacturer_id(),
            "model" => value == token.model(),
            "serial" => value == token.serial_number(),
            "slot-id" => value.parse() == Ok(slot.id()),
            "slot-description" => value == place.slot_description(),
            "slot-manufacturer" => value == place.manufacturer_id(),
            "library-manufacturer" => value == about.manufacturer_id(),
            "library-description" => value == about.library_description(),
            _ => [value.clone(), format!("{value}.0")].contains(&format!(
                "{}.{}",
                version.major(),
                version.minor()
            )),
        };
        if token.token_initialized() {
            labels.push(token.label().to_owned());
            matching.extend(wanted.attributes.iter().all(is_met).then_some(slot));
        }
    }
    match matching[..] {
        [slot] => Ok(slot),
        [] => Err(Fault::Passing(format!("no such token is present. The module has these: {labels:?}"))),
        _ => Err(Fault::Final(format!(
            "several tokens match, of {labels:?}. Name one with `token=` or `serial=`"
        ))),
    }
}

pub(super) fn lock<T>(shared: &Mutex<T>) -> MutexGuard<'_, T> {
    shared.lock().expect("never poisoned")
}
