//! Takes from an operator, piece by piece, a change that is too large for one request.

use std::sync::Arc;

use anyhow::anyhow;
use keybraid_config::admin_api::Upload;
use keybraid_config::{Edition, Part, Piece, PieceText, Refused, SharedFile, Text};

use crate::memory::spawn_blocking;
use crate::reconfigure::Reconfigurer;

/// Returns the piece to send next, unless the change is in force.
pub async fn upload(
    node: &Arc<Reconfigurer>,
    upload: Upload,
    from: String,
) -> Result<Option<Piece>, Refused> {
    let Upload { head, piece, own: mut update } = upload;
    let piece = spawn_blocking(|| piece.map(PieceText::from)).await?;
    node.expect(vec![head.clone()]).await?;
    let held = node.current().editions.clone();
    let edition = match held.all().find(|edition| edition.id() == head.id) {
        Some(edition) => edition.clone(),
        None if held.has_heard_of(&head.id) => {
            return Err(Refused::Stale(anyhow!("the node has a later edition; run `keybraid admin pull`")));
        }
        None if !held.awaits(&head) => {
            return Err(Refused::Invalid(anyhow!(
                "the edition is another network's, or its signer is not believed"
            )));
        }
        None => {
            let parts = match gather(node, &head.pieces, &piece).await {
                Ok(parts) => parts,
                Err(next) => return Ok(Some(next)),
            };
            let edition =
                spawn_blocking(move || Edition::parse_under(Some(head), &Text::join(parts)?.load()?)).await?;
            let edition = edition.map_err(Refused::Invalid)?;
            // Its revocations hold from here on.
            node.set_aside(edition.clone()).await?;
            edition
        }
    };
    let revision = node.current().revision.clone();
    let mut files =
        Vec::from_iter(SharedFile::ALL.into_iter().filter(|it| edition.digest(*it) != revision.digest(*it)));
    update.editions = vec![edition.clone()];
    // The second time is for files in force that have been damaged on the disk.
    for is_last in [false, true] {
        let mut texts = Vec::new();
        for file in files {
            match gather(node, &edition.pieces(file), &piece).await {
                Ok(parts) => texts.push((file, parts)),
                Err(next) => return Ok(Some(next)),
            }
        }
        let own = update.clone();
        let whole = spawn_blocking(move || own.with_parts(texts)).await?;
        match node.clone().apply(whole.map_err(|cause| Refused::Disk(cause.into()))?, from.clone()).await {
            Err(Refused::Lacks(_)) if !is_last => files = SharedFile::ALL.into(),
            answer => return answer.map(|_| None),
        }
    }
    unreachable!("the last turn returns")
}

/// All these pieces, from the one that was `sent`, those before it and the node's own files. Or else the next to send.
async fn gather(
    node: &Arc<Reconfigurer>,
    pieces: &[Piece],
    sent: &Option<PieceText>,
) -> Result<Vec<Part>, Piece> {
    let mut found = sent.clone();
    loop {
        found.map(|found| node.pieces().add(found, pieces.iter()));
        node.spool_pieces().await;
        let collected = node.pieces().collect(pieces);
        let Err(next) = collected else { return collected };
        found = Some(node.own_piece(next.sha256.clone()).await.filter(|own| own.is(&next)).ok_or(next)?);
    }
}
