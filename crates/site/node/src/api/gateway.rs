//! Joins the gateway to the node's API.

use std::sync::Arc;

use keybraid_gateway::errand::{Errand, PATH};
use keybraid_https::response::json;
use keybraid_https::{HttpError, HttpRequest, Response, StatusCode};
use keybraid_tls::Identity;

use super::Api;

impl Api {
    /// Listens for peers, and reads their certificates again whenever the node reads its own.
    pub fn start_gateway(&self) -> anyhow::Result<()> {
        let (gateway, mut current, mut tls) =
            (self.keys.gateway(), self.config.clone(), self.config().api_tls.clone());
        gateway.start()?;
        tokio::spawn(async move {
            while current.changed().await.is_ok() {
                let config = current.borrow().clone();
                if !Arc::ptr_eq(&std::mem::replace(&mut tls, config.api_tls.clone()), &config.api_tls) {
                    gateway.state.renew(&config.credentials);
                }
            }
        });
        Ok(())
    }

    pub(super) async fn serve_errand(
        &self,
        caller: &Identity,
        request: HttpRequest,
    ) -> Result<Response, HttpError> {
        self.config().admit_node(caller).map_err(|cause| HttpError::unauthorized(cause.to_string()))?;
        if request.path() != PATH {
            return Err(HttpError::new(StatusCode::NOT_FOUND, "no such path"));
        }
        let errand =
            Errand::parse(request.body()).map_err(|cause| HttpError::bad_request(cause.to_string()))?;
        Ok(json(StatusCode::OK, &self.keys.gateway().serve_machine(&caller.name, errand).await))
    }
}
