//! An export's table for people: every final mint and send, with its date, its payee and its programme.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;

use kestrel_lattice::debts::{is_forfeit_payout, is_return};
use kestrel_lattice::{Address, Block, Body, FORWARDING_MINUTE, Network, Posting, Purpose};
use kestrel_wallet::name_key::{ENCRYPTED_EXCLUSION, ENCRYPTED_LOST_PHONE, ENCRYPTED_PROGRAMME, NameKey};
use kestrel_wallet::names::{PaymentName, Series};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::cash_out;
use crate::catalogue::Catalogue;
use crate::grants::{Kind, Name};
use crate::spreadsheet::{self, Spreadsheet};

/// What the table needs from the agency's books.
#[derive(Debug, Clone, Default, Serialize, Deserialize, ToSchema)]
pub struct Labels {
    /// Three letters, such as `KES`, or nothing.
    pub currency: String,
    /// The names of programmes.
    pub programmes: Vec<String>,
    /// The names of mints.
    pub mints: Vec<String>,
    /// The names of programmes by the 24 bytes, in hex, that their grants' names start with. Those are encrypted, so this
    /// is the agency's word.
    #[serde(default)]
    pub encrypted: BTreeMap<String, String>,
    /// Rising numbers of checkpoints, each with the time by which the exporting node had counted all up to it, in seconds since
    /// 1970 and to the minute. That is null if the node does not know. An earlier version's export has no such list or column.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub settled_by: Option<Vec<(u64, Option<u64>)>>,
    /// Whether an export's table tells refunds and inheritances from payments. An earlier version's does not.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub tells_refunds: bool,
}

/// Writes that table, a checkpoint at a time.
pub struct PaymentTable {
    network: Network,
    currency: String,
    names: BTreeMap<Series, String>,
    settled_by: Option<BTreeMap<u64, Option<u64>>>,
    tells_refunds: bool,
}

impl Labels {
    /// All the names in a catalogue.
    pub fn new(currency: String, catalogue: &Catalogue, key: &NameKey) -> Self {
        let names = |kind| catalogue.entries.iter().filter(|it| it.kind == kind).map(|it| it.name.clone()).collect();
        let programmes: Vec<String> = names(Kind::Programme);
        let on_chain = |name| hex::encode(key.encrypt(Name::new(Kind::Programme, name).series()).0);
        let encrypted = programmes.iter().map(|name| (on_chain(name), name.clone())).collect();
        Self { currency, programmes, mints: names(Kind::Mint), encrypted, ..Self::default() }
    }

    /// Drops the dates that say nothing of these checkpoints.
    pub(crate) fn keep_dates_of(&mut self, checkpoints: &RangeInclusive<u64>) {
        let Some(dates) = &mut self.settled_by else { return };
        dates.retain(|(number, _)| number >= checkpoints.start());
        dates.truncate(dates.partition_point(|(number, _)| number < checkpoints.end()) + 1);
    }
}

impl PaymentTable {
    /// One with these labels.
    pub fn new(network: &Network, labels: &Labels) -> Self {
        let programmes = labels.programmes.iter().map(|name| Name::new(Kind::Programme, name));
        let mints = labels.mints.iter().map(|name| Name::new(Kind::Mint, name));
        let mut names =
            BTreeMap::from_iter(programmes.chain(mints).map(|name| (name.series(), name.text().to_owned())));
        for (series, name) in &labels.encrypted {
            let mut bytes = [0; _];
            if hex::decode_to_slice(series, &mut bytes).is_ok() && bytes[0] == ENCRYPTED_PROGRAMME {
                names.insert(Series(bytes), name.clone());
            }
        }
        let settled_by = labels.settled_by.clone().map(BTreeMap::from_iter);
        Self {
            network: network.clone(),
            currency: labels.currency.clone(),
            names,
            settled_by,
            tells_refunds: labels.tells_refunds,
        }
    }

    /// The file's first lines.
    pub fn header(&self) -> Vec<u8> {
        let mut columns = vec![
            ("checkpoint", "#meta+checkpoint"),
            ("date", "#date"),
            ("kind", "#activity+type"),
            ("programme", "#activity+name"),
            ("payer", "#beneficiary+code+payer"),
            ("payee", "#beneficiary+code+payee"),
            ("amount", "#value+ordered"),
            ("moved", "#value+moved"),
            ("currency", "#currency+code"),
            ("payment", "#meta+payment"),
        ];
        if self.settled_by.is_some() {
            columns.push(("settled_by", "#date+settled"));
        }
        Spreadsheet::new(&columns).finish()
    }

    /// The lines of one checkpoint's blocks, by payer and sequence number.
    pub fn lines(&self, blocks: &[(Block, Posting)]) -> Vec<u8> {
        let (mut sorted, mut sheet) = (Vec::from_iter(blocks), Spreadsheet::continued());
        sorted.sort_unstable_by_key(|(_, posting)| posting.id);
        for (block, posting) in sorted {
            let (payee, amount, minute) = match block.body {
                Body::Mint { amount, .. } => (block.account, amount, 0),
                Body::Send { to, amount, minute, .. } => (to, amount, minute),
                _ => continue,
            };
            // Mints, repayments and the ledger's sends have no date.
            let date = if minute == 0 { String::new() } else { spreadsheet::date(u64::from(minute) * 60) };
            let series = match block.body.purpose() {
                Some(Purpose::Name(name)) => Some(PaymentName::from(name).series),
                _ => None,
            };
            let settled_by = self.settled_by(posting.checkpoint);
            sheet.row(
                [
                    posting.checkpoint.to_string().as_str(),
                    &date,
                    self.kind(block, payee, series),
                    series.and_then(|series| self.names.get(&series)).map_or("", String::as_str),
                    &block.account.to_string(),
                    &payee.to_string(),
                    &spreadsheet::amount(amount.cents()),
                    &spreadsheet::amount(posting.change.unsigned_abs()),
                    &self.currency,
                    &posting.id.to_string(),
                ]
                .into_iter()
                .chain(settled_by.as_deref()),
            );
        }
        sheet.finish()
    }

    /// The cell of that column, if there is one.
    fn settled_by(&self, checkpoint: u64) -> Option<String> {
        let time = self.settled_by.as_ref()?.range(checkpoint..).next().and_then(|(_, time)| *time);
        Some(time.map(spreadsheet::date).unwrap_or_default())
    }

    fn kind(&self, block: &Block, payee: Address, series: Option<Series>) -> &'static str {
        let is_forwarded = matches!(block.body, Body::Send { minute: FORWARDING_MINUTE, .. });
        match (block.body.purpose(), series) {
            _ if matches!(block.body, Body::Mint { .. }) => "mint",
            (purpose, _) if is_return(&self.network, &block.account, &payee, purpose) => "return",
            (Some(Purpose::Repays { .. }), _) => "repayment",
            (Some(Purpose::Discharges(_)), _) => "discharge",
            (Some(Purpose::Waives(_)), _) => "waiver",
            (Some(Purpose::Upholds(_)), _) => "ruling",
            (_, Some(cash_out::SERIES)) => "retirement",
            (_, Some(series)) if Kind::Programme.includes(&series) => "grant",
            (_, Some(series)) if series.0[0] == ENCRYPTED_LOST_PHONE => "lost-phone",
            (_, Some(series)) if series.0[0] == ENCRYPTED_EXCLUSION && payee == block.account => "exclusion",
            (Some(purpose), _) if is_forfeit_payout(&purpose) => "forfeit",
            (Some(Purpose::Name(_)), _) => "reimbursement",
            _ if payee == self.network.agency_address() => "to-agency",
            (Some(Purpose::Refunds(_)), _) if self.tells_refunds => "refund",
            (None, _) if is_forwarded && self.tells_refunds => "inheritance",
            _ => "payment",
        }
    }
}
