//! Compares the rows that make losses good with the agency's wallet log.

use std::sync::Arc;

use axum::http::StatusCode;
use kestrel_agency::grants::{Fault, Grant, Purpose, RequestKeys};
use kestrel_agency::payout::{Payouts, Totals};
use kestrel_lattice::{Address, Amount, BlockId};
use kestrel_node::Device;
use kestrel_node::api::{Problem, minute};
use kestrel_store::Folder;
use kestrel_wallet::{Order, Refusal};

use super::{Console, SLICE};

/// What paying some rows would do. It holds only until the device next signs or hears of a block.
pub(super) struct PayoutPlan {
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

impl PayoutPlan {
    fn new(rules: Rules) -> Self {
        Self { due: Vec::new(), paid: Vec::new(), faults: Vec::new(), rules, payouts: None, is_any_unrecorded: None }
    }

    /// Plans all these rows, a slice in each turn.
    pub async fn of(console: &Console, rows: &[Grant], even_if_doubtful: bool) -> Result<Self, Problem> {
        let lost = if rows.is_empty() { Totals::default() } else { Totals::lost(rows, &*console.search(true).await?) };
        let mut plan =
            Self::new(Rules { even_if_doubtful, forged_blocks: console.forged_blocks, lost: Arc::new(lost) });
        for grants in rows.chunks(SLICE).map(<[Grant]>::to_vec) {
            plan = console.handle.with(move |device| plan.add(device, &grants).map(|()| plan)).await??;
        }
        Ok(plan)
    }

    /// Sorts these rows into due, paid and faulty.
    fn add(&mut self, device: &mut Device<Folder>, grants: &[Grant]) -> Result<(), Refusal> {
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

/// The order for a grant, under the key that an earlier version used if that has signed anything.
fn order_for(device: &Device<Folder>, keys: &RequestKeys, to: Address, amount: Amount) -> Order {
    let order = |request| Order { request, to, amount, minute: minute() };
    let mut earlier = keys.earlier.iter().copied().map(order);
    earlier.find(|order| device.already_paid(order) != Ok(None)).unwrap_or_else(|| order(keys.current))
}

/// Why one of the agency's own blocks was rejected, if it was.
fn rejection(device: &Device<Folder>, id: &BlockId) -> Option<Fault> {
    Fault::of_verdict(device.lattice().status(device.lattice().find(id)?).verdict)
}

/// Decides and signs in one turn, and returns how many it signed. Since the file was planned, another call may have
/// paid, or a peer may have brought back payments from a lost disk.
pub(super) fn pay_batch(device: &mut Device<Folder>, rules: Rules, batch: &[Grant]) -> Result<usize, Problem> {
    let mut plan = PayoutPlan::new(rules);
    plan.add(device, batch)?;
    if let Some((line, fault)) = plan.faults.first() {
        let why = format!("line {line} now has a fault: {fault}");
        return Err(Problem::new(StatusCode::UNPROCESSABLE_ENTITY, why).code("faults"));
    }
    let orders: Vec<Order> = plan.due.into_iter().map(|(_, order)| order).collect();
    let reserve = kestrel_agency::sure_reserve(device.lattice());
    if orders.iter().map(|order| order.amount.cents()).fold(0, u64::saturating_add) > reserve {
        return Err(Refusal::TooLittle { balance: reserve }.into());
    }
    device.grant(&orders)?;
    Ok(orders.len())
}
