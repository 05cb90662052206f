//! Values of a type that between them have every variant of every enum in it, so that no list of them can go stale.
//!
//! They come from a deserialiser that makes its data up: each list has one item, each option is present, and numbers
//! count upwards. `serde-reflection` does much the same, but must be told of each nested enum, and some are private.

use std::collections::BTreeSet;

use serde::de::value::{Error, U32Deserializer};
use serde::de::{DeserializeOwned, DeserializeSeed, EnumAccess, SeqAccess, VariantAccess, Visitor};
use serde::{Deserializer, forward_to_deserialize_any};

/// Each value, after the names of its variants and fields in the order of its bytes.
pub fn of_every_variant<T: DeserializeOwned>() -> Vec<(String, T)> {
    let (mut samples, mut seen, mut choices) = (Vec::new(), BTreeSet::new(), Vec::new());
    let mut exhausted = BTreeSet::new();
    loop {
        let mut maker = Maker { choices, ..Maker::default() };
        match T::deserialize(&mut maker) {
            Ok(value) if maker.variants.iter().filter(|variant| seen.insert(**variant)).count() > 0 => {
                samples.push((maker.names.join(" "), value))
            }
            Ok(_) => {}
            // A list of one node cannot be a Merkle proof with a branch. That has a golden test of its own.
            Err(_) if maker.names.last() == Some(&"Branch") => {}
            Err(error) => panic!("{error}, after {:?}", maker.names),
        }
        // The next combination of variants, in the way of an odometer. An enum that has been through all of its own is skipped.
        choices = maker.choices;
        while let Some((_, all)) = choices.pop_if(|(chosen, all)| *chosen + 1 == all.len() || exhausted.contains(all)) {
            exhausted.insert(all);
        }
        let Some((chosen, _)) = choices.last_mut() else { return samples };
        *chosen += 1;
    }
}

#[derive(Default)]
struct Maker {
    /// For each enum in turn, which variant it is to have, and all that it has.
    choices: Vec<(usize, &'static [&'static str])>,
    /// Each variant so far. Enums of different modules may share a name, so one is known by all its variants.
    variants: Vec<(&'static [&'static str], usize)>,
    names: Vec<&'static str>,
    number: u8,
}

/// The items of a list, a tuple or a struct.
struct Items<'a> {
    maker: &'a mut Maker,
    left: usize,
    fields: &'static [&'static str],
}

impl<'de> Deserializer<'de> for &mut Maker {
    type Error = Error;

    forward_to_deserialize_any!(i8 i16 i32 i64 i128 u8 u16 u32 u64 u128 f32 f64 char str bytes byte_buf);
    forward_to_deserialize_any!(unit unit_struct identifier ignored_any);

    /// Serde widens this to any type of number.
    fn deserialize_any<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        // A standing has three flags in one byte. They are all set, as a `bool` is.
        if self.names.last() == Some(&"flags") {
            return visitor.visit_u8(0b111);
        }
        self.number = self.number % u8::MAX + 1;
        visitor.visit_u8(self.number)
    }

    fn deserialize_bool<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        visitor.visit_bool(true)
    }

    fn deserialize_option<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        visitor.visit_some(self)
    }

    fn deserialize_string<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        visitor.visit_str("text")
    }

    fn deserialize_newtype_struct<V: Visitor<'de>>(self, _: &str, visitor: V) -> Result<V::Value, Error> {
        visitor.visit_newtype_struct(self)
    }

    fn deserialize_seq<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        self.deserialize_tuple(1, visitor)
    }

    fn deserialize_map<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        visitor.visit_map(Items { maker: self, left: 1, fields: &[] })
    }

    fn deserialize_tuple<V: Visitor<'de>>(self, left: usize, visitor: V) -> Result<V::Value, Error> {
        visitor.visit_seq(Items { maker: self, left, fields: &[] })
    }

    fn deserialize_tuple_struct<V: Visitor<'de>>(self, _: &str, len: usize, visitor: V) -> Result<V::Value, Error> {
        self.deserialize_tuple(len, visitor)
    }

    fn deserialize_struct<V: Visitor<'de>>(
        self,
        _: &str,
        fields: &'static [&'static str],
        visitor: V,
    ) -> Result<V::Value, Error> {
        visitor.visit_seq(Items { maker: self, left: fields.len(), fields })
    }

    fn deserialize_enum<V: Visitor<'de>>(
        self,
        _: &str,
        variants: &'static [&'static str],
        visitor: V,
    ) -> Result<V::Value, Error> {
        if self.choices.len() == self.variants.len() {
            self.choices.push((0, variants));
        }
        let (chosen, _) = self.choices[self.variants.len()];
        self.variants.push((variants, chosen));
        self.names.push(variants[chosen]);
        visitor.visit_enum(self)
    }

    fn is_human_readable(&self) -> bool {
        false
    }
}

impl<'de> SeqAccess<'de> for Items<'_> {
    type Error = Error;

    fn next_element_seed<T: DeserializeSeed<'de>>(&mut self, seed: T) -> Result<Option<T::Value>, Error> {
        let Some(left) = self.left.checked_sub(1) else { return Ok(None) };
        self.left = left;
        self.maker.names.extend(self.fields.split_off_first());
        seed.deserialize(&mut *self.maker).map(Some)
    }
}

impl<'de> serde::de::MapAccess<'de> for Items<'_> {
    type Error = Error;

    fn next_key_seed<T: DeserializeSeed<'de>>(&mut self, seed: T) -> Result<Option<T::Value>, Error> {
        self.next_element_seed(seed)
    }

    fn next_value_seed<T: DeserializeSeed<'de>>(&mut self, seed: T) -> Result<T::Value, Error> {
        seed.deserialize(&mut *self.maker)
    }
}

impl<'de> EnumAccess<'de> for &mut Maker {
    type Error = Error;
    type Variant = Self;

    fn variant_seed<T: DeserializeSeed<'de>>(self, seed: T) -> Result<(T::Value, Self), Error> {
        let (_, chosen) = self.variants[self.variants.len() - 1];
        Ok((seed.deserialize(U32Deserializer::new(chosen as u32))?, self))
    }
}

impl<'de> VariantAccess<'de> for &mut Maker {
    type Error = Error;

    fn unit_variant(self) -> Result<(), Error> {
        Ok(())
    }

    fn newtype_variant_seed<T: DeserializeSeed<'de>>(self, seed: T) -> Result<T::Value, Error> {
        seed.deserialize(self)
    }

    fn tuple_variant<V: Visitor<'de>>(self, len: usize, visitor: V) -> Result<V::Value, Error> {
        self.deserialize_tuple(len, visitor)
    }

    fn struct_variant<V: Visitor<'de>>(self, fields: &'static [&'static str], visitor: V) -> Result<V::Value, Error> {
        self.deserialize_struct("", fields, visitor)
    }
}
