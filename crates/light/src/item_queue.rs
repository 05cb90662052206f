//! Items in order of urgency, and those of one kind in the order in which they came.

use std::collections::BTreeMap;

use crate::Item;

/// An item's kind, and its turn among those of that kind.
type Place = (u8, i64);

/// A queue that has each item once, with a value.
#[derive(Default)]
pub(crate) struct ItemQueue<V> {
    queue: BTreeMap<Place, (Item, V)>,
    places: BTreeMap<Item, Place>,
    pushes: i64,
}

impl<V: Default> ItemQueue<V> {
    /// Puts an item after the others of its kind, unless it has a place already.
    pub fn push_back(&mut self, item: Item) -> &mut V {
        self.pushes += 1;
        self.push(item, self.pushes)
    }

    /// Puts an item before the others of its kind, unless it has a place already.
    pub fn push_front(&mut self, item: Item) -> &mut V {
        self.pushes += 1;
        self.push(item, -self.pushes)
    }

    fn push(&mut self, item: Item, turn: i64) -> &mut V {
        let kind = match item {
            Item::Conflict(_) => 0,
            Item::Payment(_) | Item::Proof(..) | Item::ProofPage(_) => 1,
            Item::Tail(..) | Item::Claims(_) | Item::RejectedIncomes(_) => 2,
            Item::Leaf(_) | Item::NewerLeaf(..) => 3,
            Item::Chain(_) => 4,
        };
        let place = *self.places.entry(item).or_insert((kind, turn));
        &mut self.queue.entry(place).or_insert_with(|| (item, V::default())).1
    }

    pub fn remove(&mut self, item: &Item) {
        if let Some(place) = self.places.remove(item) {
            self.queue.remove(&place);
        }
    }

    pub fn contains(&self, item: &Item) -> bool {
        self.places.contains_key(item)
    }

    pub fn iter(&self) -> impl Iterator<Item = &(Item, V)> {
        self.queue.values()
    }

    pub fn len(&self) -> usize {
        self.queue.len()
    }

    pub fn is_empty(&self) -> bool {
        self.queue.is_empty()
    }
}
