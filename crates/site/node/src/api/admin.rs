//! What only an operator may do, and an auditor may read. The paths and JSON are in [`crate::admin_api`].

use std::sync::Arc;

use keybraid_https::{HttpError, HttpRequest, Method, Response, StatusCode, response};
use keybraid_store::{AuditReader, StoreError};
use keybraid_tls::{Identity, Role};
use serde::Serialize;
use serde::de::DeserializeOwned;
use tokio::task::spawn_blocking;

use super::Api;
use crate::admin_api::{
    AUDIT_EXPORT_PATH, AUDIT_PATH, CONFIGURATION_PATH, HEALTH_PATH, METRICS_PATH, READY_PATH, Revision,
    STATUS_PATH, Update,
};
use crate::config::{Loaded, finish_replacing, replace_files};

impl Api {
    pub(super) async fn serve_operator(
        self: Arc<Self>,
        caller: &Identity,
        request: HttpRequest,
    ) -> Result<Response, HttpError> {
        let (method, path) = (request.method(), request.uri().path());
        // Whatever is added later is for operators alone, unless it is listed here.
        let only_reads = matches!(
            (method, path),
            (&Method::GET, STATUS_PATH | METRICS_PATH | HEALTH_PATH | READY_PATH)
                | (&Method::POST, AUDIT_PATH | AUDIT_EXPORT_PATH)
        );
        let config = self.config();
        let admitted =
            if only_reads { config.admit_reader(caller) } else { config.admit(caller, Role::Operator) };
        admitted.map_err(|cause| HttpError::unauthorized(cause.to_string()))?;
        match (method, path) {
            (&Method::GET, STATUS_PATH) => Ok(response::json(StatusCode::OK, &self.status().await?)),
            (&Method::POST, AUDIT_PATH) => self.read_audit(request, AuditReader::query).await,
            (&Method::POST, AUDIT_EXPORT_PATH) => self.read_audit(request, AuditReader::export).await,
            (&Method::POST, CONFIGURATION_PATH) => {
                let update = blocking(move || json_body(&request)).await?;
                // A task of its own, so that a caller who hangs up cannot leave it half done.
                let revision =
                    tokio::spawn(self.reconfigure(update, caller.to_string())).await.map_err(failed)?;
                Ok(response::json(StatusCode::OK, &revision?))
            }
            (&Method::GET, path) => {
                let (status, text) = self.monitor(path).await?;
                Ok(response::bytes(status, super::monitor::TEXT, text.into_bytes()))
            }
            _ => Err(HttpError::new(StatusCode::NOT_FOUND, "no such method and path")),
        }
    }

    async fn read_audit<Query: DeserializeOwned + 'static, Page: Serialize + 'static>(
        &self,
        request: HttpRequest,
        read: fn(&AuditReader, &Query) -> Result<Page, StoreError>,
    ) -> Result<Response, HttpError> {
        let audit = self.audit.clone();
        blocking(move || {
            Ok(response::json(StatusCode::OK, &read(&audit, &json_body(&request)?).map_err(failed)?))
        })
        .await
    }

    /// Checks the new configuration, makes it durable, and only then puts it in force.
    pub async fn reconfigure(self: Arc<Self>, update: Update, by: String) -> Result<Revision, HttpError> {
        let settings_path = self.settings_path.lock().await;
        let (path, old) = (settings_path.clone(), self.config());
        let old_trust = old.trust_digest.clone();
        let new = blocking(move || {
            // An earlier change may have failed half way, as on a full disk.
            finish_replacing(&path).map_err(failed)?;
            let checked =
                Loaded::read(&path, &update).and_then(|read| read.0.check_follows(&old).map(|()| read));
            let (new, files) = checked.map_err(|cause| HttpError::bad_request(format!("{cause:#}")))?;
            replace_files(&path, &files).map_err(failed)?;
            Ok(Arc::new(new))
        });
        let new =
            new.await.inspect_err(|error| tracing::warn!("refused a change by {by}: {}", error.message))?;

        self.server.set_tls(new.api_tls.clone());
        self.engine.reconfigure(new.clone()).await;
        let revision = new.revision.clone();
        tracing::info!(
            "{by} changed the configuration: map {:.12}, directory {:.12}",
            revision.map,
            revision.directory
        );
        let server = self.server.clone();
        blocking(move || {
            server.close_where(|caller| {
                let admitted = new.admit_application(caller).is_ok() || new.admit_reader(caller).is_ok();
                !admitted || (new.trust_digest != old_trust && !new.trust.accepts(caller))
            });
            Ok(revision)
        })
        .await
    }
}

async fn blocking<T: Send + 'static>(
    work: impl FnOnce() -> Result<T, HttpError> + Send + 'static,
) -> Result<T, HttpError> {
    spawn_blocking(work).await.map_err(failed)?
}

fn json_body<T: DeserializeOwned>(request: &HttpRequest) -> Result<T, HttpError> {
    serde_json::from_slice(request.body())
        .map_err(|cause| HttpError::bad_request(format!("the body: {cause}")))
}

fn failed(cause: impl std::fmt::Display) -> HttpError {
    HttpError::new(StatusCode::INTERNAL_SERVER_ERROR, format!("{cause:#}"))
}
