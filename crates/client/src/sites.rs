//! The connections to an application's home and to its recovery site, and the choice between the two.

use std::pin::pin;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::Duration;

use keybraid_etsi::{ClientError, Reply, Request, Site, StatusCode};
use keybraid_types::Refusal;
use scopeguard::ScopeGuard;
use tokio::runtime::Handle;
use tokio::task::JoinSet;
use tokio::time::{Instant, timeout};

/// After this much silence a connection is taken for dead if its call is abandoned, and the other site is asked too.
const SUSPECT_AFTER: Duration = Duration::from_millis(500);

type Outcome = Result<Answer, ClientError>;

pub struct Answer {
    pub reply: Reply,
    pub connection: Borrowed,
}

/// Dropping it leaves it for the next call, whose request shows the node that this reply was read.
pub struct Borrowed {
    site: Option<Site>,
    idle: Arc<Mutex<Vec<Site>>>,
}

impl Borrowed {
    /// Ends it with a reset, which shows nothing.
    pub fn reset(mut self) {
        self.site = None;
    }
}

impl Drop for Borrowed {
    fn drop(&mut self) {
        self.idle.lock().unwrap_or_else(PoisonError::into_inner).extend(self.site.take());
    }
}

/// At most one of them serves the application at a time, so asking both costs no key.
pub struct Sites {
    pools: Vec<Pool>,
    /// The one that served it last.
    usual: AtomicUsize,
}

impl Sites {
    pub fn new(home: Site, recovery: Option<Site>) -> Self {
        let pools = [home].into_iter().chain(recovery).map(Pool::new);
        Self { pools: pools.collect(), usual: AtomicUsize::new(0) }
    }

    pub fn were_asked(&self) -> bool {
        self.pools.iter().any(|pool| pool.site.was_asked())
    }

    /// Ends once the nodes have been shown that every reply so far was read.
    pub async fn part(self) {
        self.pools.iter().for_each(Pool::part);
        for pool in self.pools {
            let mut partings = pool.partings.into_inner().unwrap_or_else(PoisonError::into_inner);
            while partings.join_next().await.is_some() {}
        }
    }

    pub async fn ask(&self, request: &Request) -> Outcome {
        let usual = self.usual.load(Ordering::Relaxed);
        let ask = async |place: usize| {
            let outcome = self.pools[place].ask(request).await;
            if standing(&outcome) == Standing::Serves {
                self.usual.store(place, Ordering::Relaxed);
            }
            outcome
        };
        let (mut first, mut second) = (pin!(ask(usual)), pin!(ask(1 - usual)));
        if self.pools.len() == 1 {
            return first.await;
        }
        let (earlier, rest) = match timeout(SUSPECT_AFTER, &mut first).await {
            Ok(outcome) => (outcome, second),
            Err(_) => tokio::select! {
                outcome = &mut first => (outcome, second),
                outcome = &mut second => (outcome, first),
            },
        };
        let later = match standing(&earlier) {
            Standing::Serves => return earlier,
            // It may be about to serve, so a site that has burnt must not hold up the next try.
            Standing::CatchingUp | Standing::Unable => {
                timeout(2 * SUSPECT_AFTER, rest).await.unwrap_or_else(|late| Err(late.into()))
            }
            _ => rest.await,
        };
        if standing(&later) > standing(&earlier) { later } else { earlier }
    }
}

/// What an outcome says of its site, from the weakest. A denial is final only if the other site cannot be the one.
#[derive(PartialEq, PartialOrd)]
enum Standing {
    Unusable,
    Forbids,
    Unreachable,
    CatchingUp,
    /// It may serve the application, or may not have found out.
    Unable,
    Serves,
}

fn standing(outcome: &Outcome) -> Standing {
    let reply = match outcome {
        Ok(answer) => &answer.reply,
        Err(cause) if cause.is_passing() => return Standing::Unreachable,
        Err(_) => return Standing::Unusable,
    };
    match reply.success().err().map(|error| (error.status, error.reason)) {
        Some((_, Some(Refusal::CatchingUp))) => Standing::CatchingUp,
        Some((_, Some(Refusal::PeerUnreachable | Refusal::Overloaded))) => Standing::Unable,
        Some((StatusCode::UNAUTHORIZED, _)) if !reply.is_served_here() => Standing::Forbids,
        _ => Standing::Serves,
    }
}

struct Pool {
    site: Site,
    idle: Arc<Mutex<Vec<Site>>>,
    partings: Mutex<JoinSet<()>>,
}

impl Pool {
    fn new(site: Site) -> Self {
        Self { site, idle: Arc::default(), partings: Mutex::default() }
    }

    /// Gives up the idle connections, with a last request on each to show that its last reply was read.
    fn part(&self) {
        let Ok(runtime) = Handle::try_current() else { return };
        let mut partings = self.partings.lock().unwrap_or_else(PoisonError::into_inner);
        while partings.try_join_next().is_some() {}
        for mut connection in std::mem::take(&mut *self.idle()).into_iter().flat_map(Site::into_connections) {
            partings.spawn_on(async move { drop(connection.send(&Request::get("/")).await) }, &runtime);
        }
    }

    async fn ask(&self, request: &Request) -> Outcome {
        let mut site = self.idle().pop().unwrap_or_else(|| self.site.twin());
        // If this one is dead, so most likely are the others.
        let silence = scopeguard::guard(Instant::now(), |began| {
            if began.elapsed() >= SUSPECT_AFTER {
                self.part();
            }
        });
        let reply = site.send(request).await.inspect_err(|_| self.part())?;
        ScopeGuard::into_inner(silence);
        Ok(Answer { reply, connection: Borrowed { site: Some(site), idle: self.idle.clone() } })
    }

    fn idle(&self) -> MutexGuard<'_, Vec<Site>> {
        self.idle.lock().unwrap_or_else(PoisonError::into_inner)
    }
}
