//! A lone machine over a core that holds the pads which the test says. It shows what real nodes would need hours for.

use std::time::Duration;

use futures_util::future::BoxFuture;
use keybraid_etsi::{ClientError, Endpoint};
use keybraid_types::Secret;
use uuid::Uuid;

use super::*;
use crate::book::Change;

type Keys = BoxFuture<'static, Result<Vec<(Uuid, Secret)>, Failure>>;

/// `None` if it is not active.
struct Core(Option<Vec<Uuid>>);

impl Host for Core {
    fn route(&self, pair: Pair) -> Result<Route, Failure> {
        let gateway = vec![Machine { name: "border".into(), url: String::new(), is_this_one: true }];
        let (peer, keepers, former, terms, revoked) = Default::default();
        let home = gateway.clone();
        Ok(Route {
            pair,
            peer,
            is_inward: true,
            gateway,
            home,
            keepers,
            former,
            terms,
            revoked,
            key_lifetime_s: 1,
            version_4_ids: false,
        })
    }

    fn whereabouts(&self, pair: Pair) -> Option<Route> {
        self.route(pair).ok()
    }

    fn pads(self: Arc<Self>, _: Pair, mut ids: Vec<Uuid>) -> BoxFuture<'static, Option<Pads>> {
        Box::pin(async move {
            let held = self.0.as_ref()?;
            ids.retain(|id| held.contains(id));
            let unfinished = ids.into_iter().map(|id| Pad { id, time_left: None, bytes: Secret::default() });
            Some(Pads { unfinished: unfinished.collect(), is_slave_blind: false })
        })
    }

    fn registers(&self) -> Vec<Register> {
        Vec::new()
    }

    fn peer_of_revoked(&self, _: &Pair) -> Option<String> {
        None
    }

    fn is_revoked(&self, _: &Pair, _: Revoked) -> bool {
        false
    }
    fn haunts(&self, _: &Pair) -> Vec<Machine> {
        unreachable!()
    }
    fn is_finalised(&self) -> bool {
        true
    }
    fn company(&self) -> Option<Company> {
        unreachable!()
    }
    fn move_on(&self, _: &Pair) {
        unreachable!()
    }
    fn endpoint(&self, _: &Machine) -> Result<Endpoint, ClientError> {
        unreachable!()
    }
    fn is_machine(&self, _: &keybraid_tls::Identity, _: &Machine) -> bool {
        unreachable!()
    }
    fn issue(self: Arc<Self>, _: Pair, _: u32, _: u32, _: bool) -> Keys {
        unreachable!()
    }
    fn collect(self: Arc<Self>, _: Pair, _: Vec<Uuid>, _: bool) -> Keys {
        unreachable!()
    }
    fn give_up(&self, _: Pair, _: Vec<Uuid>) {
        unreachable!()
    }
    fn pass(&self, _: Vec<Uuid>) {
        unreachable!()
    }
    fn record(&self, _: &Route, _: Vec<Crossing>) -> BoxFuture<'static, Result<(), Failure>> {
        unreachable!()
    }
    fn note_refused(&self, _: String, _: &str) {
        unreachable!()
    }
}

/// L784.
#[tokio::test]
async fn a_row_outlives_its_time_unless_its_pad_is_known_to_have_ended() {
    let [first, second] = [1, 2].map(Uuid::from_u128);
    for (held, expected) in [(Some(vec![first]), vec![first]), (None, vec![first, second])] {
        let folder = tempfile::tempdir().unwrap();
        let gateway = Gateway {
            state: State::with(
                BTreeMap::new(),
                book::Book::new(folder.path(), Sealing::new(b"", true)),
                None,
            )
            .into(),
            host: Arc::new(Core(held)),
        };
        let route = gateway.host.route(Pair { master: "zoe".into(), slave: "alice".into() }).unwrap();
        let apply = async |change| gateway.state.book.apply(&route, change, true).await.unwrap();
        let entries = [first, second].map(|id| Entry { id, pad: id, ..Entry::default() }).into();
        let mut rows = apply(Change::Put { entries, keep_s: 0 }).await;
        gateway.start().unwrap();
        let sweeping = async {
            while rows.iter().any(|row| row.keep_s == 0) {
                tokio::time::sleep(Duration::from_millis(50)).await;
                rows = apply(Change::Look(vec![first, second])).await;
            }
        };
        tokio::time::timeout(Duration::from_secs(60), sweeping).await.unwrap();
        assert_eq!(Vec::from_iter(rows.iter().map(|row| row.id)), expected);
    }
}
