//! A batch asks about its moves beside its later changes, so that no revocation waits for those round trips. The next
//! delta saves what was found.

use std::time::Duration;

use anyhow::Result;
use futures_util::future::LocalBoxFuture;
use futures_util::stream::FuturesUnordered;
use futures_util::{FutureExt, StreamExt};
use keybraid_cluster::{Deployment, Finding, Layout, OpenStay, Operator};

use crate::commands::moves;

/// An old node that does not answer has every machine asked.
const ASK_AGAIN_AFTER: Duration = Duration::from_secs(5);

type Found = Vec<(OpenStay, Finding)>;
type Inquiry = LocalBoxFuture<'static, Result<Found>>;

#[derive(Default)]
pub struct Errands {
    /// Those being asked about, and those in `found`.
    open: Vec<OpenStay>,
    found: Vec<Result<Found>>,
    inquiries: FuturesUnordered<Inquiry>,
}

/// What one delta of a batch does about moves.
#[derive(Default)]
pub struct Turn {
    found: Found,
    left_open: Vec<OpenStay>,
    /// It was made as a delta, of which most machines have yet to be told.
    pub has_saved: bool,
}

impl Errands {
    /// Returns once there is something to save.
    pub async fn have_news(&mut self) {
        if self.found.is_empty() {
            let Some(found) = self.inquiries.next().await else { return std::future::pending().await };
            self.found.push(found);
        }
    }

    /// Goes on asking until `work` is done.
    pub async fn until<T>(&mut self, work: impl Future<Output = T>) -> T {
        let mut work = std::pin::pin!(work);
        loop {
            tokio::select! {
                done = &mut work => return done,
                Some(found) = self.inquiries.next() => self.found.push(found),
            }
        }
    }

    /// Has `make` save one edition, and then asks about the moves that it leaves open.
    pub async fn beside<T>(
        &mut self,
        layout: &Layout,
        make: impl AsyncFnOnce(&mut Turn) -> Result<T>,
    ) -> Result<T> {
        let found: Vec<Found> = self.found.drain(..).collect::<Result<_>>()?;
        let mut turn = Turn { found: found.into_iter().flatten().collect(), ..Turn::default() };
        let made = self.until(make(&mut turn)).await?;
        let was_asked = |stay: &OpenStay| turn.found.iter().any(|(asked, _)| asked == stay);
        self.open.retain(|stay| !was_asked(stay));
        turn.left_open.retain(|stay| !self.open.contains(stay));
        let (again, new): (Vec<OpenStay>, _) = turn.left_open.into_iter().partition(was_asked);
        for (stays, wait) in [(new, Duration::ZERO), (again, ASK_AGAIN_AFTER)] {
            self.open.extend(stays.clone());
            self.inquiries
                .extend((!stays.is_empty()).then(|| inquire(layout.clone(), stays, wait).boxed_local()));
        }
        Ok(made)
    }

    /// The applications whose moves are not finished.
    pub fn give_up(self) -> Vec<String> {
        self.open.into_iter().map(|stay| stay.application).collect()
    }
}

async fn inquire(layout: Layout, stays: Vec<OpenStay>, wait: Duration) -> Result<Found> {
    tokio::time::sleep(wait).await;
    let findings = Operator::shared(&layout)?.inquire(&stays, |_| false, &[], false).await?;
    Ok(stays.into_iter().zip(findings).collect())
}

impl Turn {
    /// The directory must be opened for these too.
    pub fn names(&self) -> Vec<String> {
        self.found.iter().map(|(stay, _)| stay.application.clone()).collect()
    }

    /// Saves the edits, with each finding whose stay is still as it was when the nodes were asked.
    pub fn save(&mut self, deployment: &mut Deployment) -> Result<()> {
        let open = deployment.open_stays();
        moves::conclude(
            deployment,
            self.found.iter().filter(|(stay, _)| open.contains(stay)).map(|it| (&it.0, &it.1)),
        )?;
        (self.left_open, self.has_saved) = (deployment.open_stays(), true);
        deployment.save()
    }
}
