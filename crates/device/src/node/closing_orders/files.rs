//! The agency's orders on its own disk.

use std::collections::{BTreeMap, BTreeSet};

use kestrel_lattice::{
    Address, BlockStore, ClosingInstruction, ClosingOrder, ClosingTerms, Lattice, LocalBody, SecretKey,
};
use kestrel_store::{Disk, Error, RecordLog, Records};

use super::{ClosingRefusal, VALID_CHECKPOINTS};
use crate::Context;

/// Each has all the orders. A damaged order may have corrected any before it, so one file alone could not be trusted after that.
const FILES: [&str; 2] = ["closing-instructions.log", "closing-instructions-copy.log"];
/// Up to folder format 9, orders had no terms. Nothing is added to this file.
const FILE_WITHOUT_TERMS: &str = "closing-orders.log";

/// The stored orders, and whether any is lost.
pub fn read(
    disk: &mut impl Disk,
    lattice: &Lattice<impl BlockStore>,
    key: &SecretKey,
) -> Result<(Vec<ClosingInstruction>, bool), Error> {
    let copies = read_copies(disk)?;
    let stored = best_of(&copies);
    if stored.after_damage.is_some() {
        return Ok((trusted(stored).to_vec(), true));
    }
    let earlier = RecordLog::read(disk, FILE_WITHOUT_TERMS)?;
    let orders = [&with_terms(trusted(&earlier).to_vec(), lattice, key), trusted(stored)].concat();
    Ok((orders, earlier.after_damage.is_some()))
}

fn read_copies(disk: &mut impl Disk) -> Result<[Records<ClosingInstruction>; 2], Error> {
    Ok([RecordLog::read(disk, FILES[0])?, RecordLog::read(disk, FILES[1])?])
}

/// The one with more orders that can be trusted. A missing copy must not hide the damage to the other.
fn best_of<T>([one, other]: &[Records<T>; 2]) -> &Records<T> {
    std::cmp::max_by_key(one, other, |copy| {
        let is_damaged = copy.after_damage.is_some();
        (trusted(copy).len(), !is_damaged && !copy.sound.is_empty(), is_damaged)
    })
}

/// The orders that no damaged one can have corrected.
fn trusted<T>(file: &Records<T>) -> &[T] {
    file.after_damage.as_ref().unwrap_or(&file.sound)
}

/// Rewrites each of [`FILES`] that is damaged, or that a crash has left behind the other.
pub fn mend(disk: &mut impl Disk) -> Result<(), ClosingRefusal> {
    let copies = read_copies(disk).map_err(|_| ClosingRefusal::StorageFull)?;
    let best = best_of(&copies);
    if best.after_damage.is_some() {
        disk.remove(FILE_WITHOUT_TERMS);
    }
    for (name, copy) in FILES.into_iter().zip(&copies) {
        if copy.after_damage.is_some() || copy.sound != trusted(best) {
            let mut file = RecordLog::open_damaged(disk, name.into()).map_err(|_| ClosingRefusal::StorageFull)?;
            file.replace(disk, trusted(best)).map_err(|_| ClosingRefusal::StorageFull)?;
        }
    }
    Ok(())
}

/// An earlier version's recall looks like any order to close to the agency. So each of those becomes a recall of the grants that
/// were final when it was given, unless it corrects another heir. If its account is in use, a person must give it again.
fn with_terms(
    orders: Vec<(Address, ClosingOrder)>,
    lattice: &Lattice<impl BlockStore>,
    key: &SecretKey,
) -> Vec<ClosingInstruction> {
    let (network, granted) = (lattice.network(), uncollected_when_given(&orders, lattice));
    let (mut instructions, mut have_other_heirs) = (Vec::new(), BTreeSet::new());
    for (account, order) in orders {
        if order.heir != network.agency_address() {
            have_other_heirs.insert(account);
        }
        instructions.push(if have_other_heirs.contains(&account) {
            ClosingInstruction::without_terms(account, order)
        } else {
            let terms = ClosingTerms { given: 0, uncollected: Some(granted.get(&account).copied().unwrap_or(0)) };
            ClosingInstruction::sign(network, key, account, order, terms)
        });
    }
    instructions
}

/// For each account whose order still waits, the cents of its unclaimed grants that were anchored by then.
fn uncollected_when_given(
    orders: &[(Address, ClosingOrder)],
    lattice: &Lattice<impl BlockStore>,
) -> BTreeMap<Address, u64> {
    let (mut cents, mut heights) = (BTreeMap::<Address, u64>::new(), BTreeMap::new());
    let mut waiting = BTreeMap::from_iter(orders.iter().copied());
    waiting.retain(|account, order| lattice.check_closing(account, order).is_ok());
    let Some(agency) = lattice.account(&lattice.network().agency_address()) else { return cents };
    if waiting.is_empty() {
        return cents;
    }
    for send in lattice.unclaimed_sends() {
        let fields = lattice.fields(send);
        if let LocalBody::Send { to, .. } = fields.body
            && fields.account == agency
            && let Some(order) = waiting.get(&lattice.address(to))
        {
            let given_at = order.last_checkpoint.saturating_sub(VALID_CHECKPOINTS);
            if fields.seq < *heights.entry(given_at).or_insert_with(|| lattice.anchored_as_of(agency, given_at)) {
                *cents.entry(lattice.address(to)).or_default() += lattice.moved(send);
            }
        }
    }
    cents
}

/// Makes more orders durable.
pub fn save<D: Disk>(cx: &mut Context<D>, orders: &[ClosingInstruction]) -> Result<(), ClosingRefusal> {
    // Opening a damaged log would cut off the later orders, and so bring back those that they have corrected.
    mend(&mut cx.disk)?;
    let mut append = |name: &str| {
        let (mut file, _) = RecordLog::open::<ClosingInstruction>(&mut cx.disk, name.into())?;
        file.append(orders)?;
        cx.note_sync(file.sync());
        Ok::<_, Error>(())
    };
    append(FILES[0]).map_err(|_| ClosingRefusal::StorageFull)?;
    // The orders stand now, so they must not be reported as refused. A copy without them could bring a corrected heir back.
    if append(FILES[1]).is_err() {
        cx.disk.remove(FILES[1]);
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use kestrel_lattice::Body;
    use kestrel_lattice::town::Town;
    use kestrel_store::{File, MemoryDisk};

    use super::*;

    fn flip(disk: &mut MemoryDisk, file: &str, byte: usize) {
        disk.tamper(|name, bytes, _| {
            if name == file {
                bytes[byte] ^= 1;
            }
        });
    }

    #[test]
    fn a_changed_bit_in_either_copy_costs_no_order_and_one_in_both_brings_no_corrected_heir_back() {
        let (town, mut disk) = (Town::new(&[0, 5, 5, 5]), MemoryDisk::default());
        let (network, key, address) = (&town.fixture.network, &town.keys[0], |at: usize| town.heads[at].account);
        let orders = [(1, 2), (3, 2), (3, 4)].map(|(at, heir)| {
            let order = ClosingOrder::sign(network, key, address(at), address(heir), 99);
            ClosingInstruction::without_terms(address(at), order)
        });
        let (mut file, _) = RecordLog::open::<ClosingInstruction>(&mut disk, FILES[0].into()).unwrap();
        file.replace(&mut disk, &orders).unwrap();
        mend(&mut disk).unwrap();
        let len = disk.open(FILES[0]).unwrap().bytes().len();
        for byte in 0..len {
            let mut disk = disk.copy();
            for damaged in FILES {
                flip(&mut disk, damaged, byte);
                assert_eq!(
                    read(&mut disk, &town.lattice, key).unwrap(),
                    (orders.into(), false),
                    "{damaged}, byte {byte}"
                );
                mend(&mut disk).unwrap();
            }
        }
        FILES.into_iter().for_each(|file| flip(&mut disk, file, len - 20));
        assert_eq!(read(&mut disk, &town.lattice, key).unwrap(), (Vec::new(), true));
        mend(&mut disk).unwrap();
        assert_eq!(read(&mut disk, &town.lattice, key).unwrap().0, []);
    }

    #[test]
    fn an_earlier_versions_order_to_close_to_the_agency_spares_an_account_in_use() {
        let town = Town::new(&[0, 5, 5, 5]);
        let (network, key, address) = (&town.fixture.network, &town.keys[0], |at: usize| town.heads[at].account);
        let order = |(at, heir)| (address(at), ClosingOrder::sign(network, key, address(at), address(heir), 99));
        let orders = with_terms([(1, 0), (2, 0), (3, 1), (4, 1), (4, 0)].map(order).into(), &town.lattice, key);
        assert!(orders.iter().all(|order| order.is_authentic(network)));
        assert_eq!(town.lattice.outdated_recalls(&orders), [address(2)].into());
    }

    #[test]
    fn an_earlier_versions_order_to_close_takes_no_later_grant() {
        let mut town = Town::new(&[0]);
        let (network, key, account) = (town.fixture.network.clone(), town.keys[0].clone(), town.heads[1].account);
        let grant = |town: &mut Town| {
            town.sign(
                0,
                Body::Send {
                    to: account,
                    amount: 7.try_into().unwrap(),
                    minute: 0,
                    purpose: None,
                    tag: None,
                    due: None,
                },
            );
            town.anchor();
        };
        grant(&mut town);
        let last_checkpoint = town.lattice.last_checkpoint().0 + VALID_CHECKPOINTS;
        let order = ClosingOrder::sign(&network, &key, account, network.agency_address(), last_checkpoint);
        let holds = |town: &Town| {
            town.lattice.outdated_recalls(&with_terms(vec![(account, order)], &town.lattice, &key)).is_empty()
        };
        assert!(holds(&town));
        grant(&mut town);
        assert!(!holds(&town));
    }
}
