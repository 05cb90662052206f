//! The file of grants that is made from the register, and the places that it covers.

use std::collections::BTreeMap;

use serde::Serialize;
use utoipa::ToSchema;

use super::likeness::Phrase;
use super::{Books, Result, Status};
use crate::spreadsheet::{self, Spreadsheet};

const ADDRESS_TAG: &str = "#beneficiary+code";

/// What each household is to get.
#[derive(Debug, Clone, Default)]
pub struct GrantScale {
    /// Cents for the household.
    pub each: u64,
    /// Further cents for each of its members.
    pub per_member: u64,
    /// Only the households of this place. If it is blank, all.
    pub place: String,
}

/// One spelling of a place in the register.
#[derive(Debug, PartialEq, Eq, Serialize, ToSchema)]
pub struct Place {
    /// As it was typed.
    pub place: String,
    /// How many households gave it, and are paid or wait for a decision.
    pub households: u64,
    /// Whether a file for the wanted place has them. If not, it has the wanted words in another order.
    pub included: bool,
}

/// A household that is paid, or that waits for a decision.
struct Payee {
    address: String,
    shared_account: Option<String>,
    members: u64,
    place: String,
}

impl Books {
    /// A file of grants for the households. The doubtful ones are in it, so that the dry run shows them as held back.
    ///
    /// Households that share an account have one row. So a second household counts only once a person has decided to pay it.
    pub fn grants_file(&self, scale: &GrantScale) -> Result<Vec<u8>> {
        let (_reading, statuses) = (self.one_moment()?, self.statuses()?);
        let (wanted, mut is_wanted) = (Phrase::of(&scale.place), BTreeMap::new());
        let (mut rows, mut shares) = (Vec::new(), BTreeMap::<String, u64>::new());
        for Payee { address, shared_account, members, place } in self.payees()? {
            let is_there =
                wanted.is_blank() || *is_wanted.entry(place).or_insert_with_key(|it| Phrase::of(it).reads_as(&wanted));
            if !is_there {
                continue;
            }
            let cents = scale.each.saturating_add(scale.per_member.saturating_mul(members));
            match shared_account {
                None => rows.push((address, cents)),
                Some(account) if statuses.of(&address) == Status::Ok => {
                    let share = shares.entry(self.latest_phone(&statuses, &account)?).or_default();
                    *share = share.saturating_add(cents);
                }
                Some(_) => {}
            }
        }
        for (address, cents) in &mut rows {
            *cents = cents.saturating_add(shares.remove(address).unwrap_or(0));
        }
        let mut sheet = Spreadsheet::new(&[("address", ADDRESS_TAG), ("amount", "#value")]);
        for (address, cents) in rows.into_iter().chain(shares) {
            sheet.row([address, spreadsheet::amount(cents)]);
        }
        Ok(sheet.finish())
    }

    /// The places that a file for this one covers, and those that it leaves out although they have the same words.
    pub fn places(&self, wanted: &str) -> Result<Vec<Place>> {
        let (_reading, wanted, mut counts) = (self.one_moment()?, Phrase::of(wanted), BTreeMap::new());
        for payee in self.payees()? {
            *counts.entry(payee.place).or_default() += 1;
        }
        let mut places = Vec::new();
        for (place, households) in counts {
            let phrase = Phrase::of(&place);
            let included = wanted.is_blank() || phrase.reads_as(&wanted);
            if included || phrase.matches(&wanted) {
                places.push(Place { place, households, included });
            }
        }
        Ok(places)
    }

    /// Whether a file has the tags of [`Self::grants_file`]. A spreadsheet may have saved it again.
    pub fn is_grants_file(file: &[u8]) -> bool {
        let (start, ..) = encoding_rs::UTF_8.decode(&file[..file.len().min(512)]);
        start.split(['\r', '\n']).any(|line| line.trim_start_matches('"').starts_with(ADDRESS_TAG))
    }

    /// In the order of their enrolment.
    fn payees(&self) -> Result<Vec<Payee>> {
        let query = "SELECT address, account, members, place
                     FROM households NOT INDEXED LEFT JOIN second_households ON listed_as = address
                     WHERE members > 0 ORDER BY time, position, address";
        let mut payees = self.list(query, [], |row| {
            let (address, shared_account, members, place) = row.try_into()?;
            Ok(Payee { address, shared_account, members, place })
        })?;
        let statuses = self.statuses()?;
        payees.retain(|payee| matches!(statuses.of(&payee.address), Status::Ok | Status::Doubtful));
        Ok(payees)
    }
}
