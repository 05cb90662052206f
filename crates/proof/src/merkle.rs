//! A sparse Merkle tree, and proofs of what is and is not in it.
//!
//! A key's bits are its path from the root. An empty subtree hashes to zeros, and one with a single item to that item's
//! hash, as in Diem's Jellyfish tree. So a path is only as long as it takes to tell a key from the others.

use kestrel_lattice::Hash;
use serde::{Deserialize, Serialize};

const EMPTY: Hash = Hash([0; 32]);
const KEY_BITS: usize = 256;
/// A subtree with up to this many items is one sorted list, and its inner hashes are computed when needed.
const BUCKET: usize = 8;

/// Something that a tree commits to.
pub trait Item {
    /// Its place in the tree.
    fn key(&self) -> Hash;
    /// Covers all of it, the key too. It must come from [`hash_item`].
    fn hash(&self) -> Hash;
}

/// Hashes the contents of an item, in a domain apart from that of inner nodes.
pub(crate) fn hash_item(contents: &impl Serialize) -> Hash {
    let mut buffer = [0; 512];
    let bytes = postcard::to_slice(contents, &mut buffer).expect("an item has no list, and is half as long at most");
    Hash(blake3::keyed_hash(b"kestrel 2027 Merkle tree: item..", bytes).into())
}

fn hash_pair(pair: [Hash; 2]) -> Hash {
    Hash(blake3::keyed_hash(b"kestrel 2027 Merkle tree: pair..", pair.map(|hash| hash.0).as_flattened()).into())
}

fn bit(key: &Hash, depth: usize) -> usize {
    usize::from(key.0[depth / 8] >> (7 - depth % 8) & 1)
}

/// Splits things that are in order of key, and alike in their first `depth` bits, by the next bit.
fn split<T>(sorted: &[T], depth: usize, key: impl Fn(&T) -> &Hash) -> [&[T]; 2] {
    sorted.split_at(sorted.partition_point(|it| bit(key(it), depth) == 0)).into()
}

/// The root of a tree that has `item` at the end of these siblings, which are listed from the root down.
pub(crate) fn root_of_path(item: &impl Item, siblings: &[Hash]) -> Option<Hash> {
    let key = item.key();
    let parent = |below, (depth, sibling): (usize, &Hash)| match bit(&key, depth) {
        0 => hash_pair([below, *sibling]),
        _ => hash_pair([*sibling, below]),
    };
    (siblings.len() <= KEY_BITS).then(|| siblings.iter().enumerate().rev().fold(item.hash(), parent))
}

#[derive(Clone, Copy)]
struct Entry<V> {
    key: Hash,
    hash: Hash,
    value: V,
}

/// The whole tree. For each item it keeps the key, the hash, and a `V` from which the item can be made again.
pub struct MerkleMap<V> {
    len: u32,
    /// Forgotten when anything below changes.
    hash: Option<Hash>,
    below: Below<V>,
}

enum Below<V> {
    Bucket(Vec<Entry<V>>),
    Branch(Box<[MerkleMap<V>; 2]>),
}

impl<V> Default for MerkleMap<V> {
    fn default() -> Self {
        Self { len: 0, hash: Some(EMPTY), below: Below::Bucket(Vec::new()) }
    }
}

impl<V: Copy> MerkleMap<V> {
    /// How many items it has.
    pub fn len(&self) -> usize {
        self.len as usize
    }

    /// Whether it has none.
    pub fn is_empty(&self) -> bool {
        self.len == 0
    }

    /// Adds or replaces an item.
    pub fn insert(&mut self, item: &impl Item, value: V) {
        let key = item.key();
        self.set(0, &key, Some(Entry { key, hash: item.hash(), value }));
    }

    /// Adds or replaces many items, whose keys differ. That is quickest if they are all in one small part of the tree.
    pub fn insert_all(&mut self, items: &[impl Item], value: V) {
        let mut entries = Vec::from_iter(items.iter().map(|item| Entry { key: item.key(), hash: item.hash(), value }));
        entries.sort_unstable_by_key(|entry| entry.key);
        self.set_all(0, &entries);
    }

    /// Removes an item, if it is there.
    pub fn remove(&mut self, key: &Hash) {
        self.set(0, key, None);
    }

    /// Its root, after hashing whatever has changed.
    pub fn root(&mut self) -> Hash {
        self.rehash(0)
    }

    /// The keys, in order.
    pub fn keys(&self) -> impl Iterator<Item = Hash> {
        self.entries().map(|entry| entry.key)
    }

    /// Its keys with their values, in order.
    pub fn iter(&self) -> impl Iterator<Item = (Hash, V)> {
        self.entries().map(|entry| (entry.key, entry.value))
    }

    /// The siblings from the root down to a key's place. Nothing may have changed since [`MerkleMap::root`].
    pub fn path(&self, key: &Hash) -> Vec<Hash> {
        let (mut node, mut siblings) = (self, Vec::new());
        let mut entries = loop {
            match &node.below {
                Below::Bucket(entries) => break entries.as_slice(),
                Below::Branch(halves) => {
                    let side = bit(key, siblings.len());
                    siblings.push(halves[1 - side].known_hash());
                    node = &halves[side];
                }
            }
        };
        while entries.len() > 1 {
            let (halves, side) = (split(entries, siblings.len(), |entry| &entry.key), bit(key, siblings.len()));
            siblings.push(hash_of(halves[1 - side], siblings.len() + 1));
            entries = halves[side];
        }
        siblings
    }

    /// Shows whether each of these keys is there. Nothing may have changed since [`MerkleMap::root`].
    pub fn prove<T>(&self, mut keys: Vec<Hash>, item: impl Fn(V) -> T) -> MerkleProof<T> {
        keys.sort_unstable();
        self.prove_at(0, &keys, &item)
    }

    fn prove_at<T>(&self, depth: usize, keys: &[Hash], item: &impl Fn(V) -> T) -> MerkleProof<T> {
        match &self.below {
            _ if keys.is_empty() && !self.is_empty() => MerkleProof::Hidden(self.known_hash()),
            Below::Bucket(entries) => prove_in(entries, depth, keys, item),
            Below::Branch(halves) => {
                let keys = split(keys, depth, |key| key);
                MerkleProof::Branch(Box::new([0, 1].map(|side| halves[side].prove_at(depth + 1, keys[side], item))))
            }
        }
    }

    fn known_hash(&self) -> Hash {
        self.hash.expect("a tree is hashed before it proves")
    }

    fn entries(&self) -> impl Iterator<Item = &Entry<V>> {
        let mut stack = vec![self];
        let next_bucket = move || loop {
            match &stack.pop()?.below {
                Below::Bucket(entries) => return Some(entries),
                Below::Branch(halves) => stack.extend(halves.iter().rev()),
            }
        };
        std::iter::from_fn(next_bucket).flatten()
    }

    fn set(&mut self, depth: usize, key: &Hash, entry: Option<Entry<V>>) {
        self.hash = None;
        self.len = match &mut self.below {
            Below::Bucket(entries) => {
                entries.retain(|held| held.key != *key);
                entries.reserve_exact(usize::from(entry.is_some()));
                entry.into_iter().for_each(|it| entries.insert(entries.partition_point(|held| held.key < *key), it));
                entries.len() as u32
            }
            Below::Branch(halves) => {
                halves[bit(key, depth)].set(depth + 1, key, entry);
                halves[0].len + halves[1].len
            }
        };
        if matches!(self.below, Below::Bucket(_)) != (self.len() <= BUCKET) {
            *self = Self::of(&self.entries().copied().collect::<Vec<_>>(), depth);
        }
    }

    fn set_all(&mut self, depth: usize, sorted: &[Entry<V>]) {
        match &mut self.below {
            _ if sorted.is_empty() => {}
            Below::Bucket(held) if held.is_empty() => *self = Self::of(sorted, depth),
            Below::Bucket(_) => sorted.iter().for_each(|entry| self.set(depth, &entry.key, Some(*entry))),
            Below::Branch(halves) => {
                for (half, sorted) in halves.iter_mut().zip(split(sorted, depth, |entry| &entry.key)) {
                    half.set_all(depth + 1, sorted);
                }
                (self.len, self.hash) = (halves[0].len + halves[1].len, None);
            }
        }
    }

    fn of(entries: &[Entry<V>], depth: usize) -> Self {
        let below = match entries.len() {
            ..=BUCKET => Below::Bucket(entries.to_vec()),
            _ => {
                Below::Branch(Box::new(split(entries, depth, |entry| &entry.key).map(|half| Self::of(half, depth + 1))))
            }
        };
        Self { len: entries.len() as u32, hash: None, below }
    }

    fn rehash(&mut self, depth: usize) -> Hash {
        *self.hash.get_or_insert_with(|| match &mut self.below {
            Below::Bucket(entries) => hash_of(entries, depth),
            Below::Branch(halves) => hash_pair(halves.each_mut().map(|half| half.rehash(depth + 1))),
        })
    }
}

fn hash_of<V>(entries: &[Entry<V>], depth: usize) -> Hash {
    match entries {
        [] => EMPTY,
        [only] => only.hash,
        _ => hash_pair(split(entries, depth, |entry| &entry.key).map(|half| hash_of(half, depth + 1))),
    }
}

fn prove_in<V: Copy, T>(entries: &[Entry<V>], depth: usize, keys: &[Hash], item: &impl Fn(V) -> T) -> MerkleProof<T> {
    match entries {
        [] => MerkleProof::Empty,
        _ if keys.is_empty() => MerkleProof::Hidden(hash_of(entries, depth)),
        [only] => MerkleProof::Item(Box::new(item(only.value))),
        _ => {
            let (halves, keys) = (split(entries, depth, |entry| &entry.key), split(keys, depth, |key| key));
            MerkleProof::Branch(Box::new([0, 1].map(|side| prove_in(halves[side], depth + 1, keys[side], item))))
        }
    }
}

/// A tree in which some subtrees are replaced by their hashes. It is true if its root is.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "Vec<Node<T>>", into = "Vec<Node<T>>", bound(serialize = "T: Clone + Serialize"))]
pub enum MerkleProof<T> {
    /// No item.
    Empty,
    /// Items that are not shown.
    Hidden(Hash),
    /// One item.
    Item(Box<T>),
    /// Those whose next bit is 0, and those whose next bit is 1.
    Branch(Box<[Self; 2]>),
}

/// What a proof says of one key.
#[derive(Debug, PartialEq, Eq)]
pub enum Lookup<'a, T> {
    /// This is its item.
    Present(&'a T),
    /// The tree has no such item.
    Absent,
    /// That part of the tree is hidden.
    Unknown,
}

impl<T: Item> MerkleProof<T> {
    /// The root of the whole tree.
    pub fn root(&self) -> Hash {
        match self {
            Self::Empty => EMPTY,
            Self::Hidden(hash) => *hash,
            Self::Item(item) => item.hash(),
            Self::Branch(halves) => hash_pair(halves.each_ref().map(Self::root)),
        }
    }

    /// Looks a key up.
    pub fn get(&self, key: &Hash) -> Lookup<'_, T> {
        let (mut node, mut depth) = (self, 0);
        loop {
            match node {
                Self::Branch(halves) => (node, depth) = (&halves[bit(key, depth)], depth + 1),
                Self::Item(item) if item.key() == *key => return Lookup::Present(item),
                Self::Item(_) | Self::Empty => return Lookup::Absent,
                Self::Hidden(_) => return Lookup::Unknown,
            }
        }
    }

    /// The items that it shows, in order of key.
    pub fn items(&self) -> impl Iterator<Item = &T> {
        self.nodes().filter_map(|node| if let Self::Item(item) = node { Some(&**item) } else { None })
    }

    /// Whether it hides nothing.
    pub fn is_complete(&self) -> bool {
        !self.nodes().any(|node| matches!(node, Self::Hidden(_)))
    }

    /// How many nodes it has.
    pub fn size(&self) -> usize {
        self.nodes().count()
    }

    /// Shows also what another proof with the same root shows.
    pub fn merge(&mut self, other: Self) {
        match (self, other) {
            (Self::Branch(ours), Self::Branch(theirs)) => ours.iter_mut().zip(*theirs).for_each(|(a, b)| a.merge(b)),
            (ours @ Self::Hidden(_), theirs) => *ours = theirs,
            _ => {}
        }
    }

    /// The same tree, showing only what this proof shows of these keys.
    pub fn showing(&self, mut keys: Vec<Hash>) -> Self
    where
        T: Clone,
    {
        keys.sort_unstable();
        self.showing_at(0, &keys)
    }

    fn showing_at(&self, depth: usize, keys: &[Hash]) -> Self
    where
        T: Clone,
    {
        match self {
            Self::Item(_) | Self::Branch(_) if keys.is_empty() => Self::Hidden(self.root()),
            Self::Branch(halves) => {
                let keys = split(keys, depth, |key| key);
                Self::Branch(Box::new([0, 1].map(|side| halves[side].showing_at(depth + 1, keys[side]))))
            }
            other => other.clone(),
        }
    }

    fn nodes(&self) -> impl Iterator<Item = &Self> {
        let mut stack = vec![self];
        std::iter::from_fn(move || {
            let node = stack.pop()?;
            if let Self::Branch(halves) = node {
                stack.extend(halves.iter().rev());
            }
            Some(node)
        })
    }
}

/// A proof travels as its nodes in preorder, so that a peer's bytes cannot make the decoder recurse without end.
#[derive(Serialize, Deserialize)]
pub enum Node<T> {
    Empty,
    Hidden(Hash),
    Item(Box<T>),
    Branch,
}

impl<T> From<MerkleProof<T>> for Vec<Node<T>> {
    fn from(proof: MerkleProof<T>) -> Self {
        let (mut nodes, mut stack) = (Vec::new(), vec![proof]);
        while let Some(node) = stack.pop() {
            nodes.push(match node {
                MerkleProof::Empty => Node::Empty,
                MerkleProof::Hidden(hash) => Node::Hidden(hash),
                MerkleProof::Item(item) => Node::Item(item),
                MerkleProof::Branch(halves) => {
                    stack.extend(<[_; 2]>::into_iter(*halves).rev());
                    Node::Branch
                }
            });
        }
        nodes
    }
}

impl<T> TryFrom<Vec<Node<T>>> for MerkleProof<T> {
    type Error = &'static str;

    fn try_from(nodes: Vec<Node<T>>) -> Result<Self, Self::Error> {
        fn read<T>(nodes: &mut impl Iterator<Item = Node<T>>, depth: usize) -> Option<MerkleProof<T>> {
            Some(match nodes.next()? {
                Node::Empty => MerkleProof::Empty,
                Node::Hidden(EMPTY) => return None,
                Node::Hidden(hash) => MerkleProof::Hidden(hash),
                Node::Item(item) => MerkleProof::Item(item),
                Node::Branch if depth == KEY_BITS => return None,
                Node::Branch => match [read(nodes, depth + 1)?, read(nodes, depth + 1)?] {
                    [MerkleProof::Empty, MerkleProof::Empty] => return None,
                    halves => MerkleProof::Branch(Box::new(halves)),
                },
            })
        }
        let mut nodes = nodes.into_iter();
        read(&mut nodes, 0).filter(|_| nodes.next().is_none()).ok_or("not a Merkle proof")
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use proptest::prelude::*;

    use super::*;

    #[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
    struct Pair(u8, u8);

    impl Item for Pair {
        /// Odd keys differ only in their last byte, so they lie as deep as any can.
        fn key(&self) -> Hash {
            Hash(std::array::from_fn(|i| if self.0.is_multiple_of(2) || i == 31 { self.0 } else { 0 }))
        }

        fn hash(&self) -> Hash {
            hash_item(self)
        }
    }

    proptest! {
        #[test]
        fn the_root_depends_only_on_the_contents_and_proofs_tell_the_truth(changes: Vec<(u8, Option<u8>)>, asked: Vec<u8>) {
            let (mut tree, mut model) = (MerkleMap::default(), BTreeMap::new());
            for (key, value) in changes.into_iter().map(|(key, value)| (key / 4, value)) {
                match value {
                    Some(value) => _ = (tree.insert(&Pair(key, value), (key, value)), model.insert(key, value)),
                    None => _ = (tree.remove(&Pair(key, 0).key()), model.remove(&key)),
                }
                tree.root();
            }
            let mut fresh = MerkleMap::default();
            model.iter().for_each(|(key, value)| fresh.insert(&Pair(*key, *value), ()));
            prop_assert_eq!(fresh.root(), tree.root());
            let (items, mut in_parts) = (Vec::from_iter(model.iter().map(|(key, value)| Pair(*key, *value))), MerkleMap::default());
            for part in items.chunks(1 + asked.len()).chain([&items[..items.len() / 2]]) {
                in_parts.insert_all(part, ());
                in_parts.root();
            }
            prop_assert_eq!((in_parts.root(), in_parts.len()), (tree.root(), tree.len()));

            let keys = |keys: &[u8]| keys.iter().map(|key| Pair(key / 4, 0).key()).collect();
            let (first, second) = asked.split_at(asked.len() / 2);
            let mut proof = tree.prove(keys(first), |(key, value)| Pair(key, value));
            proof.merge(tree.prove(keys(&asked), |(key, value)| Pair(key, value)).showing(keys(second)));
            let proof: MerkleProof<Pair> = postcard::from_bytes(&postcard::to_stdvec(&proof)?)?;
            prop_assert_eq!(proof.root(), tree.root());
            for key in 0..64 {
                let item = model.get(&key).map(|value| Pair(key, *value));
                let (said, due) = (proof.get(&Pair(key, 0).key()), item.as_ref().map_or(Lookup::Absent, Lookup::Present));
                prop_assert!(said == due || said == Lookup::Unknown && asked.iter().all(|asked| asked / 4 != key));
                prop_assert!(item.is_none_or(|item| root_of_path(&item, &tree.path(&item.key())) == Some(tree.root())));
            }
        }
    }

    #[test]
    fn golden_proof() {
        let mut tree = MerkleMap::default();
        [2, 128].into_iter().for_each(|key| tree.insert(&Pair(key, 9), key));
        let root = tree.root();
        let bytes = postcard::to_stdvec(&tree.prove(vec![Pair(2, 0).key()], |key| Pair(key, 9))).unwrap();
        assert_eq!(bytes, [&[3, 3, 2, 2, 9, 1][..], &Pair(128, 9).hash().0].concat());
        assert_eq!(root, hash_pair([2, 128].map(|key| Pair(key, 9).hash())));
    }

    #[test]
    fn an_endless_proof_is_refused() {
        let endless: Vec<Node<Pair>> = (0..100_000).map(|_| Node::Branch).collect();
        assert!(postcard::from_bytes::<MerkleProof<Pair>>(&postcard::to_stdvec(&endless).unwrap()).is_err());
    }
}
