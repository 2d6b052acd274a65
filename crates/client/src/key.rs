//! Keys, each with what the node said about it.

use crate::{ContainerExtension, Secret, Uuid};

/// Its bytes are wiped when it is dropped. The marks are those of the whole reply that it came in.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Key {
    pub id: Uuid,
    pub bytes: Secret,
    /// It took only one path, so only its hybrid layer hides it from each relay on that.
    pub single_path: bool,
    /// It may have been collected before, so what it opens may be a recording.
    pub possible_repeat: bool,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct KeyContainer {
    pub keys: Vec<Key>,
    pub extension: ContainerExtension,
}

impl From<keybraid_etsi::KeyContainer> for KeyContainer {
    fn from(keybraid_etsi::KeyContainer { keys, extension }: keybraid_etsi::KeyContainer) -> Self {
        let ContainerExtension { single_path, possible_repeat, .. } = extension;
        let marked = |keybraid_etsi::Key { id, bytes }| Key { id, bytes, single_path, possible_repeat };
        Self { keys: keys.into_iter().map(marked).collect(), extension }
    }
}
