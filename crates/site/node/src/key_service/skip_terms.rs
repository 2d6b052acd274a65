//! Who may call by SKIP, whose replies cannot say that a key took one path.
//!
//! A master's node must know whether the slave can have such a key before that has ever called. So only those are served
//! that are enrolled to accept or to refuse one path.

use std::sync::Arc;
use std::time::{Duration, Instant};

use keybraid_config::Loaded;
use keybraid_core::wire::AFTER_0_4;
use keybraid_core::{AppName, CollectRequest, Denied, Refusal};
use keybraid_store::audit::Caller;

use super::finality::Needs;
use super::{KeyService, Rejection};
use crate::engine::KeyRequest;

impl KeyService {
    /// For an application that has been [admitted](Self::admit).
    pub async fn admit_to_skip(&self, caller: &AppName, waited: Duration) -> Result<(), Rejection> {
        let (config, came): (Arc<Loaded>, _) = (self.config.borrow().clone(), Instant::now() - waited);
        if config.directory.find(caller).is_some_and(|own| own.accept_single_path || own.refuse_single_path) {
            return Ok(());
        }
        let why = format!(
            "SKIP cannot mark a key that took one path: enrol {caller:?} with accept_single_path or refuse_single_path"
        );
        let rejection = if config.formats.allows(AFTER_0_4) {
            self.confirm(&config, waited, Needs::AnyOther, &[caller]).await?;
            self.audit.refused(Caller::Known(format!("application {caller:?}")), &why);
            Rejection::Forbidden(why.clone())
        } else {
            match self.check_has_called_0_4(&config, caller, came).await {
                // A node that has lost its disk may have yet to hear that it has.
                Err(Denied::SinglePath) => Rejection::Refused(Refusal::CatchingUp),
                known => return Ok(known?),
            }
        };
        self.shut_out.note(Instant::now(), caller.clone(), why);
        Err(rejection)
    }

    async fn check_has_called_0_4(
        &self,
        config: &Loaded,
        caller: &AppName,
        came: Instant,
    ) -> Result<(), Denied> {
        let revoked = config.core.revocations.of("", caller);
        let holder = (caller.clone(), revoked[1]);
        if !self.earlier_skip_callers.lock().expect("no holder panics").contains(&holder) {
            let question = CollectRequest {
                slave: caller.clone(),
                revoked,
                is_blind: true,
                ..CollectRequest::default()
            };
            self.engine.call(KeyRequest::Collect(question), came).await?;
            self.earlier_skip_callers.lock().expect("no holder panics").insert(holder);
        }
        Ok(())
    }
}
