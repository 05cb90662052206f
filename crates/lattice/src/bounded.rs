//! Lists whose items take far more memory than bytes. A mint is two bytes on a link, and eighty once it is read.

use std::fmt;
use std::marker::PhantomData;

use serde::de::{Error, SeqAccess, Visitor};
use serde::{Deserialize, Deserializer};

/// A list that is refused as soon as it has over `N` items.
pub struct AtMost<T, const N: usize>(pub Vec<T>);

/// For `#[serde(deserialize_with)]`.
pub fn at_most<'de, D: Deserializer<'de>, T: Deserialize<'de>, const N: usize>(input: D) -> Result<Vec<T>, D::Error> {
    Ok(AtMost::<T, N>::deserialize(input)?.0)
}

impl<'de, T: Deserialize<'de>, const N: usize> Deserialize<'de> for AtMost<T, N> {
    fn deserialize<D: Deserializer<'de>>(input: D) -> Result<Self, D::Error> {
        input.deserialize_seq(Reader(PhantomData))
    }
}

struct Reader<T, const N: usize>(PhantomData<T>);

impl<'de, T: Deserialize<'de>, const N: usize> Visitor<'de> for Reader<T, N> {
    type Value = AtMost<T, N>;

    fn expecting(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "at most {N} items")
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut input: A) -> Result<Self::Value, A::Error> {
        let mut items = Vec::new();
        while let Some(item) = input.next_element()? {
            if items.len() == N {
                return Err(A::Error::invalid_length(N + 1, &self));
            }
            items.push(item);
        }
        Ok(AtMost(items))
    }
}
