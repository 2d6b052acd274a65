//! Sends one machine a change: in one request if it is small, and otherwise only the pieces that the machine asks for.

use std::collections::BTreeMap;
use std::time::Duration;

use anyhow::{Context, Result};
use keybraid_config::admin_api::{CONFIGURATION_PATH, DELTAS_PATH, UPLOAD_PATH, Upload};
use keybraid_config::{Delta, Edition, Piece, Revision, SharedFile, Update};
use keybraid_etsi::{ApiError, Reply, Request, StatusCode};

/// For each request.
pub(crate) const UPDATE_LIMIT: Duration = Duration::from_secs(30);

/// With their digests.
pub(crate) type SharedTexts = BTreeMap<SharedFile, (String, String)>;

/// `own` has the machine's own files, and `in_force` is what it has now. Only a success of `send` is `Ok`.
pub(crate) async fn deliver(
    mut send: impl AsyncFnMut(Request) -> Result<Reply>,
    (edition, files): (Option<&Edition>, &SharedTexts),
    own: Update,
    in_force: &Revision,
) -> Result<()> {
    let Some(last) = edition.filter(|it| it.deltas_bytes() > 0) else {
        return deliver_whole(send, (edition, files), own, in_force).await;
    };
    let base = Some(last.base())
        .filter(|_| in_force.editions.first().and_then(|id| last.deltas_after(id)).is_none());
    deliver_whole(&mut send, (base.as_ref(), files), own, in_force).await?;
    anyhow::ensure!(
        deliver_deltas(send, last).await?,
        "it has changes that this directory lacks; run `keybraid admin pull`"
    );
    Ok(())
}

/// Whether the machine then has the edition in force. If not, it has another base or other deltas.
pub(crate) async fn deliver_deltas(
    mut send: impl AsyncFnMut(Request) -> Result<Reply>,
    edition: &Edition,
) -> Result<bool> {
    // Most lack only the last.
    let mut deltas = Vec::from_iter(edition.deltas().next_back().cloned());
    for _ in 0..2 {
        let reached: Option<String> =
            send(Request::post(DELTAS_PATH, serde_json::to_vec(&deltas)?)).await?.json()?;
        match reached.as_ref().and_then(|id| edition.deltas_after(id)) {
            Some(rest) if !rest.is_empty() => deltas = rest,
            // They have lost a race. The machine has kept the heads of those that revoke, and waits for their edition,
            // which perhaps no other machine has. It sets that aside, and refuses it.
            None if deltas.iter().any(Delta::revokes)
                && reached.is_some_and(|id| !edition.has_passed(&id)) =>
            {
                let rival = Update::shared(vec![edition.clone()], []);
                let _ = send(Request::post(CONFIGURATION_PATH, serde_json::to_vec(&rival)?)).await;
                break;
            }
            rest => return Ok(rest.is_some()),
        }
    }
    Ok(false)
}

async fn deliver_whole(
    mut send: impl AsyncFnMut(Request) -> Result<Reply>,
    (edition, files): (Option<&Edition>, &SharedTexts),
    own: Update,
    in_force: &Revision,
) -> Result<()> {
    if let Some((edition, head)) = edition.filter(|it| it.is_large()).and_then(|it| Some((it, it.head()?))) {
        let mut upload = Upload { head: head.clone(), piece: None, own };
        let of_files = Vec::from_iter(files.iter().map(|(file, (_, text))| (text, edition.pieces(*file))));
        // A race with another change can make the machine ask for some again.
        for _ in 0..=3 * (head.pieces.len() + of_files.iter().map(|(_, pieces)| pieces.len()).sum::<usize>())
        {
            let reply = send(Request::post(UPLOAD_PATH, serde_json::to_vec(&upload)?)).await?;
            let Some(name) = reply.json::<Option<String>>()? else { return Ok(()) };
            let of_file = of_files.iter().find_map(|(text, pieces)| Piece::cut(text, pieces, &name));
            upload.piece = of_file.map(Into::into).or_else(|| edition.piece(&name));
            upload.piece.as_ref().context("it asks for a piece that the change does not have")?;
        }
        anyhow::bail!("it keeps asking for the same pieces");
    }
    let request = |in_force: &Revision| {
        let mut update = Update { editions: edition.into_iter().cloned().collect(), ..own.clone() };
        for (file, (digest, text)) in files {
            *update.file_mut(*file) = (digest != in_force.digest(*file)).then(|| text.clone());
        }
        serde_json::to_vec(&update).map(|body| Request::post(CONFIGURATION_PATH, body))
    };
    match send(request(in_force)?).await {
        // A file that is in force has been damaged on the node's disk.
        Err(cause) if has_status(&cause, StatusCode::PRECONDITION_FAILED) => {
            send(request(&Revision::default())?).await
        }
        reply => reply,
    }
    .map(drop)
}

pub(crate) fn has_status(cause: &anyhow::Error, status: StatusCode) -> bool {
    cause.downcast_ref().is_some_and(|error: &ApiError| error.status == status)
}
