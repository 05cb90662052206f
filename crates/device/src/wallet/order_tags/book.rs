//! The order tags that a device keeps for its neighbours.
//!
//! The file is never synced for a tag's sake, and a full disk is ignored. If a tag is lost, its payer is asked instead.

use std::collections::BTreeMap;
use std::io;

use kestrel_lattice::{Address, BlockId};
use kestrel_store::{Disk, Error, File, ListFile};
use kestrel_wallet::order_tag::OrderTag;

/// The file of order tags.
pub const ORDER_TAGS_FILE: &str = "order-tags.log";
/// When it has more than the first number of tags, it keeps the second.
const MOST_TAGS: usize = 8192;
const KEPT_TAGS: usize = 6144;
/// A payer repeats a tag on each new link until its payment is saved, so a new one is compared with so many of the latest.
/// The tag of a recovery comes on every link, and is compared with all.
const RECENT_TAGS: usize = 1024;

pub(super) struct TagBook<F> {
    file: ListFile<(u64, OrderTag), F>,
    /// Oldest first, each with the address prefix of its payer.
    tags: Vec<(u64, OrderTag)>,
}

impl<F: File> TagBook<F> {
    pub fn open(disk: &mut impl Disk<File = F>) -> Result<Self, Error> {
        let (file, stored) = ListFile::open(disk, ORDER_TAGS_FILE)?;
        Ok(Self { file, tags: stored.readable().unwrap_or_default() })
    }

    pub fn tags(&self) -> impl Iterator<Item = &OrderTag> {
        self.tags.iter().map(|(_, tag)| tag)
    }

    /// The secret that a send's payer has left for it.
    pub fn secret_of(&self, send: &BlockId) -> Option<&OrderTag> {
        let mut tags = self.tags.iter().filter(|(prefix, _)| *prefix == send.account.prefix()).map(|(_, tag)| tag);
        tags.rfind(|tag| tag.is_secret() && tag.send == send.hash.into())
    }

    /// One account's tags of what it has recovered, latest first.
    pub fn recoveries_of(&self, payee: &Address) -> impl Iterator<Item = OrderTag> {
        let is_wanted = |(prefix, tag): &&(u64, OrderTag)| *prefix == payee.prefix() && tag.recovered().is_some();
        self.tags.iter().rev().filter(is_wanted).map(|(_, tag)| *tag)
    }

    /// After an error the device must stop.
    pub fn keep(&mut self, disk: &mut impl Disk<File = F>, payer: &Address, tags: &[OrderTag]) -> io::Result<()> {
        let recent = &self.tags[self.tags.len().saturating_sub(RECENT_TAGS)..];
        let is_new = |it: &(u64, OrderTag)| !if it.1.recovered().is_some() { &self.tags } else { recent }.contains(it);
        let new = Vec::from_iter(tags.iter().map(|tag| (payer.prefix(), *tag)).filter(is_new));
        if new.is_empty() {
            return Ok(());
        }
        self.tags.extend(&new);
        if self.tags.len() > MOST_TAGS {
            self.trim();
            _ = self.file.replace(disk, &self.tags)?;
        } else {
            _ = self.file.append(disk, &new)?;
        }
        Ok(())
    }

    /// Keeps each payer's latest tags, so that one who sends many pushes out only his own.
    fn trim(&mut self) {
        let (mut counts, mut ranked) = (BTreeMap::<u64, usize>::new(), Vec::new());
        for (age, entry) in self.tags.drain(..).rev().enumerate() {
            let count = counts.entry(entry.0).or_default();
            *count += 1;
            ranked.push((*count, age, entry));
        }
        ranked.sort_by_key(|(count, age, _)| (*count, *age));
        ranked.truncate(KEPT_TAGS);
        ranked.sort_by_key(|(_, age, _)| *age);
        self.tags.extend(ranked.into_iter().rev().map(|(.., entry)| entry));
    }
}

#[cfg(test)]
mod tests {
    use kestrel_lattice::Hash;
    use kestrel_lattice::fixture::Fixture;
    use kestrel_store::MemoryDisk;

    use super::*;

    #[test]
    fn a_flood_of_tags_pushes_out_no_other_payers() {
        let (mut disk, key) = (MemoryDisk::default(), Fixture::new(1).key(1));
        let tag = |seq| OrderTag::new(&key, &BlockId { seq, ..BlockId::FIRST }, Hash::default().into(), None);
        let mut book = TagBook::open(&mut disk).unwrap();
        book.keep(&mut disk, &Address([1; 32]), &[tag(0)]).unwrap();
        for seq in 1..10_000 {
            book.keep(&mut disk, &Address([2; 32]), &[tag(seq)]).unwrap();
        }
        let tags = Vec::from_iter(TagBook::open(&mut disk).unwrap().tags().copied());
        assert!(tags.len() <= MOST_TAGS && tags.contains(&tag(0)) && tags.contains(&tag(9_999)));
    }
}
