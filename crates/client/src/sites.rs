//! The connections to an application's home and to its recovery site, and the choice between the two.

use std::pin::pin;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::{Mutex, MutexGuard, PoisonError};
use std::time::Duration;

use keybraid_etsi::{ClientError, Connection, Reply, Request, Site, StatusCode};
use keybraid_types::Refusal;
use scopeguard::ScopeGuard;
use tokio::time::{Instant, timeout};

/// After this much silence a connection is taken for dead if its call is abandoned, and the other site is asked too.
const SUSPECT_AFTER: Duration = Duration::from_millis(500);

type Outcome = Result<Reply, ClientError>;

/// At most one of them serves the application at a time, so asking both costs no key.
pub struct Sites {
    pools: Vec<Pool>,
    /// The one that served it last.
    usual: AtomicUsize,
}

impl Sites {
    pub fn new(home: Site, recovery: Option<Site>) -> Self {
        let pools = [home].into_iter().chain(recovery).map(|site| Pool { site, idle: Mutex::default() });
        Self { pools: pools.collect(), usual: AtomicUsize::new(0) }
    }

    pub fn were_asked(&self) -> bool {
        self.pools.iter().any(|pool| pool.site.was_asked())
    }

    pub fn into_connections(self) -> impl Iterator<Item = Connection> {
        self.pools
            .into_iter()
            .flat_map(|pool| std::mem::take(&mut *pool.idle()))
            .flat_map(Site::into_connections)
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
            Standing::CatchingUp => {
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
    Serves,
}

fn standing(outcome: &Outcome) -> Standing {
    match outcome.as_ref().map(Reply::success) {
        Err(cause) if cause.is_passing() => Standing::Unreachable,
        Err(_) => Standing::Unusable,
        Ok(Err(error)) if error.reason == Some(Refusal::CatchingUp) => Standing::CatchingUp,
        Ok(Err(error)) if error.status == StatusCode::UNAUTHORIZED => Standing::Forbids,
        Ok(_) => Standing::Serves,
    }
}

struct Pool {
    site: Site,
    idle: Mutex<Vec<Site>>,
}

impl Pool {
    async fn ask(&self, request: &Request) -> Outcome {
        let mut site = self.idle().pop().unwrap_or_else(|| self.site.twin());
        // If this one is dead, so most likely are the others.
        let silence = scopeguard::guard(Instant::now(), |began| {
            if began.elapsed() >= SUSPECT_AFTER {
                self.idle().clear();
            }
        });
        let reply = site.send(request).await.inspect_err(|_| self.idle().clear())?;
        ScopeGuard::into_inner(silence);
        // Only a later request on it shows the node that this reply was read.
        self.idle().push(site);
        Ok(reply)
    }

    fn idle(&self) -> MutexGuard<'_, Vec<Site>> {
        self.idle.lock().unwrap_or_else(PoisonError::into_inner)
    }
}
