//! Keys that have been collected, and that no call has yet returned to the application. A call can be cancelled at any
//! moment. Their connections are kept out of use meanwhile, so that the node still has them if this process ends.

use std::collections::VecDeque;
use std::sync::{Mutex, MutexGuard};

use keybraid_client::{Client, ContainerExtension, Error, Key, KeyContainer, Receipt, Uuid};

/// Past this many collections, the oldest is forgotten.
const MAX_COLLECTIONS: usize = 4096;
/// Past this many, the oldest's connection is reset.
const MAX_CONNECTIONS: usize = 256;

pub type Collected = (Key, ContainerExtension);
/// Each with its master.
type Collections = VecDeque<(String, Vec<Collected>, Vec<Receipt>)>;

pub fn unpack(KeyContainer { keys, extension }: KeyContainer) -> Vec<Collected> {
    keys.into_iter().zip(std::iter::repeat(extension)).collect()
}

#[derive(Default)]
pub struct Unreturned(Mutex<Collections>);

impl Unreturned {
    /// Asks the node only for those that are not here. All stay here until they are taken.
    pub async fn collect(
        &self,
        client: &Client,
        master: &str,
        ids: &[Uuid],
    ) -> Result<Vec<Collected>, Error> {
        let mut keys = self.find(master, ids);
        let missing =
            Vec::from_iter(ids.iter().copied().filter(|id| keys.iter().all(|(key, _)| key.id != *id)));
        if keys.is_empty() || !missing.is_empty() {
            let (container, receipt) = client.collect_with_receipt(master, &missing).await?;
            let collected = unpack(container);
            self.add(master, collected.clone(), vec![receipt]);
            keys.extend(collected);
        }
        keys.sort_by_cached_key(|(key, _)| ids.iter().position(|id| *id == key.id));
        Ok(keys)
    }

    pub fn add(&self, master: &str, keys: Vec<Collected>, receipts: Vec<Receipt>) {
        let mut all = self.all();
        all.extend((!keys.is_empty()).then(|| (master.into(), keys, receipts)));
        if all.len() > MAX_COLLECTIONS {
            all.pop_front();
        }
        if let Some((.., receipts)) = all.iter_mut().nth_back(MAX_CONNECTIONS) {
            receipts.iter_mut().for_each(Receipt::reset_connection);
        }
    }

    /// Resets their connections.
    pub fn clear(&self) {
        self.all().clear();
    }

    /// One that another call has taken meanwhile is marked as a repeat. The receipts are those of the collections that this empties.
    pub fn take(&self, master: &str, keys: &[Collected]) -> (Vec<Collected>, Vec<Receipt>) {
        let (mut here, mut emptied) = (Vec::new(), Vec::new());
        self.all().retain_mut(|(of, kept, receipts)| {
            let is_wanted =
                |(it, _): &mut Collected| of == master && keys.iter().any(|(key, _)| key.id == it.id);
            here.extend(kept.extract_if(.., is_wanted).map(|(key, _)| key.id));
            if kept.is_empty() {
                emptied.append(receipts);
            }
            !kept.is_empty()
        });
        let mut keys = keys.to_vec();
        keys.iter_mut().for_each(|(key, _)| key.possible_repeat |= !here.contains(&key.id));
        (keys, emptied)
    }

    fn find(&self, master: &str, ids: &[Uuid]) -> Vec<Collected> {
        let all = self.all();
        let kept = all.iter().filter(|(of, ..)| of == master).flat_map(|(_, keys, _)| keys);
        ids.iter().filter_map(|id| kept.clone().find(|(key, _)| key.id == *id)).cloned().collect()
    }

    fn all(&self) -> MutexGuard<'_, Collections> {
        self.0.lock().expect("nothing panics under it")
    }
}
