//! A set of piece numbers.

use serde::{Deserialize, Serialize};

/// One bit a piece.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Pieces(Vec<u8>);

impl Pieces {
    pub(super) fn all(pieces: u32) -> Self {
        let mut all = Self(vec![u8::MAX; pieces as usize / 8]);
        (pieces / 8 * 8..pieces).for_each(|piece| all.insert(piece));
        all
    }

    pub(super) fn contains(&self, piece: u32) -> bool {
        self.0.get(piece as usize / 8).is_some_and(|byte| byte >> (piece % 8) & 1 == 1)
    }

    pub(super) fn insert(&mut self, piece: u32) {
        self.0.resize(self.0.len().max(piece as usize / 8 + 1), 0);
        self.0[piece as usize / 8] |= 1 << (piece % 8);
    }

    pub(super) fn remove(&mut self, piece: u32) {
        if let Some(byte) = self.0.get_mut(piece as usize / 8) {
            *byte &= !(1 << (piece % 8));
        }
    }

    pub(super) fn count(&self) -> u32 {
        self.0.iter().map(|byte| byte.count_ones()).sum()
    }

    pub(super) fn and(&self, other: &Self) -> Self {
        Self(self.0.iter().zip(&other.0).map(|(ours, theirs)| ours & theirs).collect())
    }

    pub(super) fn without(mut self, other: &Self) -> Self {
        self.0.iter_mut().zip(&other.0).for_each(|(ours, theirs)| *ours &= !theirs);
        self
    }

    /// The piece that a throw of the dice picks, each being as likely as any other.
    pub(super) fn pick(&self, dice: u32) -> Option<u32> {
        let bytes = (0..).zip(&self.0).filter(|(_, byte)| **byte != 0);
        let mut pieces = bytes.flat_map(|(at, _)| 8 * at..8 * at + 8).filter(|piece| self.contains(*piece));
        pieces.nth(dice.checked_rem(self.count())? as usize)
    }
}
