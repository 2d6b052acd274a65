//! A view is inside other records, so no field can be added at its end. The tag of its last `Option` has a third value
//! instead, which only a view with an heir takes.

use serde::{Deserialize, Deserializer, Serialize, Serializer};

use super::{Member, View};
use crate::Recovery;

#[derive(Serialize, Deserialize)]
struct Encoded(#[serde(with = "View")] View, Tail);

#[derive(Serialize, Deserialize)]
enum Tail {
    Empty,
    Recovery(Box<Recovery>),
    Heir(Member, Option<Box<Recovery>>),
}

impl Serialize for View {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let tail = match (self.heir, self.recovery.clone()) {
            (None, None) => Tail::Empty,
            (None, Some(recovery)) => Tail::Recovery(recovery),
            (Some(heir), recovery) => Tail::Heir(heir, recovery),
        };
        Encoded(self.clone(), tail).serialize(serializer)
    }
}

impl<'de> Deserialize<'de> for View {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let Encoded(view, tail) = Encoded::deserialize(deserializer)?;
        Ok(match tail {
            Tail::Empty => view,
            Tail::Recovery(recovery) => Self { recovery: Some(recovery), ..view },
            Tail::Heir(heir, recovery) => Self { heir: Some(heir), recovery, ..view },
        })
    }
}
