//! A delta: an edition that differs from the one before it only in some applications, and holds just those.
//!
//! Its ID is the digest of its body, which names the edition before it. So the last one's head vouches for all.

use std::collections::BTreeMap;
use std::sync::Arc;

use anyhow::{Result, ensure};
use keybraid_core::AppName;
use keybraid_tls::Credentials;
use serde::{Deserialize, Serialize, Serializer};
use serde_json::value::{RawValue, to_raw_value};

use super::chains::note_signed;
use super::directory::Application;
use super::edition::{Change, Edition, id_of, signer_name};
use super::head::{self, Head, OfDelta};
use super::revocations::Revocations;
use super::text::is_default;
use super::vouched::Vouched;

#[derive(Serialize, Deserialize)]
pub struct DeltaBody {
    /// The ID of the edition before it.
    after: String,
    pub change: Change,
    /// Each takes the place of the line with its name.
    pub applications: Vec<Application>,
    /// What the operator's directory knows of each, by name. Nodes only keep it for other operators.
    pub records: BTreeMap<String, Box<RawValue>>,
    /// Of applications alone.
    #[serde(default, skip_serializing_if = "is_default")]
    pub revocations: Revocations,
}

#[derive(Serialize, Deserialize)]
struct Parts<'a> {
    #[serde(borrow)]
    head: &'a RawValue,
    body: &'a RawValue,
}

/// A node holds thousands, so it keeps their applications as text, and reads that when it must.
#[derive(Debug)]
struct Line {
    id: String,
    after: String,
    change: Change,
    revocations: Revocations,
    names: Vec<AppName>,
    text: Box<RawValue>,
}

/// Nothing vouches for it until [`head`](Self::head) has passed, for it or a later one.
#[derive(Clone, Debug, Deserialize)]
#[serde(try_from = "Box<RawValue>")]
pub struct Delta(Arc<Line>);

impl Delta {
    pub fn sign(
        operator: &Credentials,
        last: &Edition,
        what: Vec<String>,
        (applications, records): (Vec<Application>, BTreeMap<String, Box<RawValue>>),
        revocations: Revocations,
    ) -> Result<Self> {
        let change = Change::by(operator, last.number().saturating_add(1), what, Some(last));
        let body = DeltaBody { after: last.id().into(), change, applications, records, revocations };
        let text = to_raw_value(&body)?;
        let delta =
            OfDelta { network: last.network(), base: last.base().id().into(), revocations: body.revocations };
        let (id, Change { number, unix_ms, chain, .. }, (pieces, introductions)) =
            (id_of(text.get()), body.change, Default::default());
        note_signed(&id, chain.as_deref());
        let head = Head::sign(
            operator,
            &head::Contents { id, number, unix_ms, chain, pieces, introductions, delta: Some(delta) },
        )?;
        to_raw_value(&Parts { head: &to_raw_value(&head)?, body: &text })?.try_into()
    }

    pub fn parse(line: &str) -> Result<Self> {
        Ok(serde_json::from_str(line)?)
    }

    /// One line, without its end.
    pub fn text(&self) -> &str {
        self.0.text.get()
    }

    pub fn id(&self) -> &str {
        &self.0.id
    }

    pub fn after(&self) -> &str {
        &self.0.after
    }

    pub fn number(&self) -> u64 {
        self.0.change.number
    }

    pub fn revokes(&self) -> bool {
        !is_default(self.revocations())
    }

    pub fn change(&self) -> &Change {
        &self.0.change
    }

    pub fn revocations(&self) -> &Revocations {
        &self.0.revocations
    }

    /// Of its applications.
    pub fn names(&self) -> impl Iterator<Item = &str> {
        self.0.names.iter().map(AppName::as_str)
    }

    fn parts(&self) -> Parts<'_> {
        serde_json::from_str(self.text()).expect("it has been read once")
    }

    pub fn body(&self) -> DeltaBody {
        serde_json::from_str(self.parts().body.get()).expect("it has been read once")
    }

    pub fn head_text(&self) -> &str {
        self.parts().head.get()
    }

    /// Checks the signature, which is slow.
    pub fn head(&self) -> Result<Head> {
        let (head, body): (Head, _) = (serde_json::from_str(self.head_text())?, &self.0);
        let fits = (&*head.id, head.number, head.unix_ms) == (self.id(), self.number(), body.change.unix_ms)
            && head.chain == body.change.chain
            && head.delta.as_ref().is_some_and(|delta| delta.revocations == body.revocations);
        ensure!(fits, "its head is another edition's");
        ensure!(
            body.change.by == signer_name(head.signer()),
            "{} signed it in another's name",
            head.signer()
        );
        Ok(head)
    }
}

/// As in `deltas.jsonl`.
pub fn deltas_text<'a>(deltas: impl IntoIterator<Item = &'a Delta>) -> String {
    deltas.into_iter().flat_map(|delta| [delta.text(), "\n"]).collect()
}

impl TryFrom<Box<RawValue>> for Delta {
    type Error = anyhow::Error;

    fn try_from(text: Box<RawValue>) -> Result<Self> {
        ensure!(!text.get().contains('\n'), "a delta is one line");
        let body = serde_json::from_str::<Parts>(text.get())?.body.get();
        let (id, DeltaBody { after, change, revocations, applications, .. }) =
            (id_of(body), serde_json::from_str(body)?);
        ensure!(revocations.are_of_applications(), "a delta revokes only applications");
        let names = applications.iter().map(|application| AppName::new(&application.name)).collect();
        Ok(Self(Arc::new(Line { id, after, change, revocations, names, text })))
    }
}

impl Serialize for Delta {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        self.0.text.serialize(serializer)
    }
}
