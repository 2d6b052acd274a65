//! A list that is usually short enough to be held in place.
//!
//! An audit entry has four, and is copied for several disks and dropped by other threads.

use std::fmt;
use std::marker::PhantomData;

use serde::de::{SeqAccess, Visitor};
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use smallvec::SmallVec;

/// Up to `N` items take no allocation. It is encoded as a `Vec` is.
#[derive(Clone, PartialEq, Eq)]
pub struct ShortList<T, const N: usize>(SmallVec<[T; N]>);

impl<T, const N: usize> Default for ShortList<T, N> {
    fn default() -> Self {
        Self(SmallVec::new())
    }
}

impl<T: fmt::Debug, const N: usize> fmt::Debug for ShortList<T, N> {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        self.0[..].fmt(out)
    }
}

impl<T, const N: usize> std::ops::Deref for ShortList<T, N> {
    type Target = [T];

    fn deref(&self) -> &[T] {
        &self.0
    }
}

impl<T, const N: usize> FromIterator<T> for ShortList<T, N> {
    fn from_iter<Items: IntoIterator<Item = T>>(items: Items) -> Self {
        Self(items.into_iter().collect())
    }
}

impl<T: Clone, const N: usize> From<&[T]> for ShortList<T, N> {
    fn from(items: &[T]) -> Self {
        Self(items.into())
    }
}

impl<T, const N: usize, const LEN: usize> From<[T; LEN]> for ShortList<T, N> {
    fn from(items: [T; LEN]) -> Self {
        items.into_iter().collect()
    }
}

impl<T: Serialize, const N: usize> Serialize for ShortList<T, N> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        self.0[..].serialize(serializer)
    }
}

impl<'de, T: Deserialize<'de>, const N: usize> Deserialize<'de> for ShortList<T, N> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_seq(Items(PhantomData))
    }
}

struct Items<T, const N: usize>(PhantomData<T>);

impl<'de, T: Deserialize<'de>, const N: usize> Visitor<'de> for Items<T, N> {
    type Value = ShortList<T, N>;

    fn expecting(&self, out: &mut fmt::Formatter) -> fmt::Result {
        out.write_str("a list")
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut items: A) -> Result<Self::Value, A::Error> {
        let mut list = SmallVec::new();
        while let Some(item) = items.next_element()? {
            list.push(item);
        }
        Ok(ShortList(list))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::encoding::{decode, encode};

    #[test]
    fn it_is_encoded_as_a_vec_is_whether_or_not_it_fits_in_place() {
        for len in 0..6 {
            let items = Vec::from_iter((0..len).map(|n| 100 * n));
            let list = ShortList::<u32, 2>::from(&items[..]);
            assert_eq!((encode(&list), decode(&encode(&items))), (encode(&items), Ok(list)));
        }
    }
}
