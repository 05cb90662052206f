//! Holds a file of grants against what the agency has signed, and signs nothing.

use std::sync::Arc;

use axum::body::Bytes;
use axum::http::StatusCode;
use kestrel_agency::grants::{Fault, Grant, GrantFile, Purpose, RequestKeys};
use kestrel_agency::payout::{Payouts, Totals};
use kestrel_lattice::{Address, Amount, BlockId, Verdict};
use kestrel_node::Device;
use kestrel_node::api::{Problem, minute};
use kestrel_store::Folder;
use kestrel_wallet::{Order, Refusal};

use super::{Console, SLICE};

/// What paying some rows would do. It holds only until the device next signs or hears of a block.
pub(super) struct Plan {
    pub due: Vec<(Grant, Order)>,
    pub paid: Vec<Amount>,
    /// By line.
    pub faults: Vec<(u64, Fault)>,
    pub rules: Rules,
    /// The compensation that is signed or due. It is added up at the first row that needs it.
    payouts: Option<Payouts>,
    /// Whether any payment at all has no record, once a row has asked.
    is_any_unrecorded: Option<bool>,
}

/// What every row of one call is held to.
#[derive(Clone)]
pub(super) struct Rules {
    even_if_doubtful: bool,
    forged_blocks: u32,
    lost: Arc<Totals>,
}

impl Plan {
    pub fn new(rules: Rules) -> Self {
        Self { due: Vec::new(), paid: Vec::new(), faults: Vec::new(), rules, payouts: None, is_any_unrecorded: None }
    }

    /// Plans a whole file, a slice in each turn.
    pub async fn of(console: &Console, programme: &str, even_if_doubtful: bool, file: Bytes) -> Result<Self, Problem> {
        console.require_agency()?;
        let programme = named(programme)?.to_owned();
        let network = console.handle.with(|device| is_ready(device).map(|()| device.network().clone())).await??;
        let rows = super::aside(move || GrantFile::read(&network, &programme, &file)).await?;
        let rows = rows.map_err(|why| Problem::new(StatusCode::UNPROCESSABLE_ENTITY, why).code("no-header"))?;
        let mut lost = Totals::default();
        if rows.grants.iter().any(|grant| !matches!(&grant.purpose, Purpose::Programme(keys) if keys.send.is_none())) {
            lost = Totals::lost(&rows.grants, &*console.search(true).await?);
        }
        let rules = Rules { even_if_doubtful, forged_blocks: console.forged_blocks, lost: Arc::new(lost) };
        let mut plan = Self { faults: rows.faults, ..Self::new(rules) };
        for grants in rows.grants.chunks(SLICE).map(<[Grant]>::to_vec) {
            plan = console.handle.with(move |device| plan.add(device, &grants).map(|()| plan)).await??;
        }
        plan.faults.sort_by_key(|(line, _)| *line);
        Ok(plan)
    }

    /// Sorts these rows into due, paid and faulty.
    pub fn add(&mut self, device: &mut Device<Folder>, grants: &[Grant]) -> Result<(), Refusal> {
        for grant in grants {
            match self.unpaid(device, grant) {
                Ok(None) => self.paid.push(grant.amount),
                Ok(Some(_)) if self.is_doubtful(device, grant)? => self.faults.push((grant.line, Fault::Doubtful)),
                Ok(Some(order)) => {
                    if let Some(payouts) = &mut self.payouts {
                        let Order { request, to, amount, .. } = order;
                        match grant.purpose {
                            Purpose::Compensation(_) => payouts.add(&request, to, amount, None),
                            Purpose::Programme(_) => payouts.add_grant(&request, to, amount, &self.rules.lost),
                        }
                    }
                    self.due.push((grant.clone(), order));
                }
                Err(fault) => self.faults.push((grant.line, fault)),
            }
        }
        Ok(())
    }

    /// The payment that the row still needs, going by the wallet log.
    fn unpaid(&mut self, device: &Device<Folder>, grant: &Grant) -> Result<Option<Order>, Fault> {
        let order = match &grant.purpose {
            Purpose::Programme(keys) => {
                let order = order_for(device, keys, grant.to, grant.amount);
                if let Some(id) = device.already_paid(&order).map_err(|_| Fault::Changed)? {
                    return rejection(device, &id).map_or(Ok(None), Err);
                }
                if let Some(send) = &keys.send {
                    let payouts = self.payouts.get_or_insert_with(|| signed_payouts(device, &self.rules.lost));
                    payouts.check_grant(send, grant.to, grant.amount, &self.rules.lost, device.lattice())?;
                }
                order
            }
            Purpose::Compensation(row) => {
                let payouts = self.payouts.get_or_insert_with(|| signed_payouts(device, &self.rules.lost));
                let Some((request, amount)) = payouts.due(row, grant.to, grant.amount, &self.rules.lost)? else {
                    return Ok(None);
                };
                Order { request, to: grant.to, amount, minute: minute() }
            }
        };
        if device.lattice().enrolled(&order.to).is_none() {
            return Err(Fault::UnknownPayee);
        }
        Ok(Some(order))
    }

    /// Whether a payment from a disk that is since lost could have been for this row, or have used up its cap. The
    /// amount tells nothing, since a row can be corrected, or be paid in parts.
    fn is_doubtful(&mut self, device: &mut Device<Folder>, grant: &Grant) -> Result<bool, Refusal> {
        if self.rules.even_if_doubtful {
            return Ok(false);
        }
        let has_cap = matches!(grant.purpose, Purpose::Compensation(row) if row.cap.is_some());
        if !has_cap {
            return device.has_unrecorded_payment(Some(grant.to), self.rules.forged_blocks);
        }
        if self.is_any_unrecorded.is_none() {
            self.is_any_unrecorded = Some(device.has_unrecorded_payment(None, self.rules.forged_blocks)?);
        }
        Ok(self.is_any_unrecorded == Some(true))
    }
}

fn signed_payouts(device: &Device<Folder>, lost: &Totals) -> Payouts {
    let mut payouts = Payouts::default();
    for (request, (id, to, amount)) in device.owner().into_iter().flat_map(|owner| owner.recorded_payments()) {
        if Payouts::is_compensation(request, to) {
            payouts.add(request, *to, *amount, rejection(device, id));
        } else if lost.is_made_good_by(request) && rejection(device, id).is_none() {
            payouts.add_grant(request, *to, *amount, lost);
        }
    }
    payouts.trace(lost);
    payouts
}

/// The order for a grant or a mint, under the key that an earlier version used if that has signed anything.
pub(super) fn order_for(device: &Device<Folder>, keys: &RequestKeys, to: Address, amount: Amount) -> Order {
    let order = |request| Order { request, to, amount, minute: minute() };
    let mut earlier = keys.earlier.iter().copied().map(order);
    earlier.find(|order| device.already_paid(order) != Ok(None)).unwrap_or_else(|| order(keys.current))
}

/// Call this before signing under these keys. An earlier build that would not find them must refuse the folder, and not pay again.
pub(super) fn prevent_downgrade<'a>(
    device: &mut Device<Folder>,
    mut keys: impl Iterator<Item = &'a RequestKeys>,
) -> Result<(), Problem> {
    if keys.any(|keys| keys.is_new_form) {
        let refusal = |error| Problem::new(StatusCode::SERVICE_UNAVAILABLE, format!("the disk failed: {error}"));
        device.mark_new_keys().map_err(refusal)?;
    }
    Ok(())
}

/// Why one of the agency's own blocks was rejected, if it was.
pub(super) fn rejection(device: &Device<Folder>, id: &BlockId) -> Option<Fault> {
    let lattice = device.lattice();
    match lattice.status(lattice.find(id)?).verdict {
        Verdict::Lost => Some(Fault::Rejected),
        Verdict::Unfunded => Some(Fault::Unfunded),
        _ => None,
    }
}

/// The agency's node must have its whole chain before it can say what has been paid.
pub(super) fn is_ready(device: &Device<Folder>) -> Result<(), Problem> {
    super::has_history(device)?;
    Ok(device.may_sign().then_some(()).ok_or(Refusal::NotReady)?)
}

/// The name of a programme or a mint, which must not be blank.
pub(super) fn named(name: &str) -> Result<&str, Problem> {
    let refusal = || Problem::new(StatusCode::UNPROCESSABLE_ENTITY, "give it a name, so that it is never paid twice");
    Some(name).filter(|name| !name.trim().is_empty()).ok_or_else(|| refusal().code("no-name"))
}
