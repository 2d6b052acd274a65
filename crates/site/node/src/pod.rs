//! A pod's bundle is a read-only Secret, so a renewal is saved in its volume. Without that it would go back to a
//! certificate that may have been revoked since. So it also writes the renewal to its Secret.

use std::env::var;
use std::path::Path;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use base64::prelude::{BASE64_STANDARD, Engine};
use hyper::Method;
use keybraid_config::{EDITION_FILE, Folder, Loaded, SharedFile};
use keybraid_etsi::{Endpoint, Request};
use keybraid_tls::{Role, Trust, api_client};
use serde_json::{Map, Value};
use tokio::task::spawn_blocking;
use tokio::time::timeout;
use zeroize::Zeroizing;

use crate::current::Current;

/// The manifests set it to the Secret's name.
const VARIABLE: &str = "KEYBRAID_SECRET";
const ACCOUNT: &str = "/var/run/secrets/kubernetes.io/serviceaccount";
const SECRET_BYTES: usize = 1 << 20;
/// A Secret that is applied from an old directory takes a renewal out again.
const LOOK_EVERY: Duration = Duration::from_secs(10);

pub(crate) async fn keep_secret_current(mut current: Current) {
    let Ok(secret) = var(VARIABLE) else { return };
    let mut last_complaint = None;
    loop {
        let config = current.borrow_and_update().clone();
        let outcome = timeout(LOOK_EVERY, write(config, &secret)).await.context("it took too long").flatten();
        let complaint = outcome.err().map(|cause| format!("{cause:#}"));
        if let Some(new) = complaint.as_ref().filter(|_| complaint != last_complaint) {
            tracing::warn!("cannot save the renewal in the Secret {secret:?}, so apply that again: {new}");
        }
        last_complaint = complaint;
        if let Ok(Err(_)) = timeout(LOOK_EVERY, current.changed()).await {
            return;
        }
    }
}

/// A file of the bundle whose text in force is another.
struct Stale {
    name: String,
    mounted: Option<String>,
    in_force: String,
}

/// None, unless the machine could not be admitted with the Secret's files. Any other change reaches it from a neighbour.
fn stale_files(config: &Loaded) -> Result<Vec<Stale>> {
    let settings = &config.settings;
    let identity = [&settings.cert, &settings.key, &settings.ca].map(|it| it.as_path());
    let is_behind = |folder: &Folder| identity.iter().any(|path| folder.is_stale(path));
    // The mount may be the later one. Only reading all that is saved shows that, and it can be large.
    let reopened = is_behind(&config.folder).then(|| config.folder.reopen()).transpose()?;
    let Some(folder) = reopened.filter(is_behind) else { return Ok(Vec::new()) };
    // The edition vouches for the CAs, and shows which of two bundles is the later.
    let signed = SharedFile::ALL.map(SharedFile::name).into_iter().chain([EDITION_FILE]).map(Path::new);
    let paths = identity[..2].iter().copied().chain(signed).filter(|path| folder.is_stale(path));
    let stale = |path: &Path| {
        let mounted =
            std::fs::read(folder.join(path)).ok().map(|it| BASE64_STANDARD.encode(Zeroizing::new(it)));
        let in_force = BASE64_STANDARD.encode(Zeroizing::new(folder.text(path)?));
        Ok(Stale { name: path.display().to_string(), mounted, in_force })
    };
    paths.map(stale).collect()
}

/// Whether it changed anything. A Secret that the mount has yet to follow may be a later one, so that is left alone.
fn renew(data: &mut Map<String, Value>, stale: &[Stale]) -> bool {
    let is_as_mounted = |it: &Stale| data.get(&it.name).and_then(Value::as_str) == it.mounted.as_deref();
    if !stale.iter().all(is_as_mounted) {
        return false;
    }
    let renewed = |left_out: &[&str]| {
        let mut data = data.clone();
        let files = stale.iter().filter(|it| !left_out.contains(&&*it.name));
        data.extend(files.map(|it| (it.name.clone(), it.in_force.clone().into())));
        data
    };
    let whole = renewed(&[]);
    let fits =
        whole.values().filter_map(Value::as_str).map(|it| it.len() / 4 * 3).sum::<usize>() <= SECRET_BYTES;
    // A node takes what it lacks of the signed files from its neighbours.
    *data = if fits { whole } else { renewed(&[SharedFile::Directory.name(), SharedFile::Records.name()]) };
    true
}

async fn write(config: std::sync::Arc<Loaded>, secret: &str) -> Result<()> {
    let own = config.clone();
    let stale = spawn_blocking(move || stale_files(&own)).await??;
    if stale.is_empty() {
        return Ok(());
    }
    let read = |name: &str| {
        let path = Path::new(ACCOUNT).join(name);
        std::fs::read_to_string(&path).map(Zeroizing::new).with_context(|| path.display().to_string())
    };
    let (token, namespace) = (read("token")?, read("namespace")?);
    let (host, port) = (var("KUBERNETES_SERVICE_HOST")?, var("KUBERNETES_SERVICE_PORT")?);
    let host = if host.contains(':') { format!("[{host}]") } else { host };
    let tls =
        api_client(&config.credentials, &Trust::load([Path::new(ACCOUNT).join("ca.crt")])?, Role::Node)?;
    let server = Endpoint::new(&format!("https://{host}:{port}"), tls)?.with_reply_limit(4 * SECRET_BYTES);
    let path = format!("/api/v1/namespaces/{}/secrets/{secret}", namespace.trim());
    let call = async |method, body: Vec<u8>| {
        let reply = server.send(&Request::new(method, &path, body).with_bearer(token.trim())).await?;
        ensure!(reply.status.is_success(), "the API server answered {}: {}", reply.status, reply.words());
        Ok(reply.json::<Value>()?)
    };
    // It goes back with its `resourceVersion`, so a change in between is not overwritten.
    let mut object = call(Method::GET, Vec::new()).await?;
    if renew(object["data"].as_object_mut().context("it has no data")?, &stale) {
        call(Method::PUT, serde_json::to_vec(&object)?).await?;
        tracing::info!("the Secret {secret:?} now has this machine's certificate and CAs");
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use serde_json::json;

    use super::*;

    fn after(mut secret: Value, applications: usize) -> Value {
        let stale = [("node.pem", "new!".into()), ("applications.jsonl", "a".repeat(applications))]
            .map(|(name, in_force)| Stale { name: name.into(), mounted: Some("old!".into()), in_force });
        renew(secret.as_object_mut().unwrap(), &stale);
        secret
    }

    #[test]
    fn a_secret_is_renewed_as_far_as_it_fits_unless_someone_has_applied_another() {
        let secret = |cert, applications| json!({ "node.pem": cert, "applications.jsonl": applications, "storage.key": "same" });
        assert_eq!(after(secret("old!", "old!"), 4), secret("new!", "aaaa"));
        assert_eq!(after(secret("old!", "old!"), 2 * SECRET_BYTES), secret("new!", "old!"));
        assert_eq!(after(secret("next", "old!"), 4), secret("next", "old!"));
    }
}
