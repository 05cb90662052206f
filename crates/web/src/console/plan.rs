//! Holds a file of grants against what the agency has signed, and signs nothing.

use std::collections::BTreeMap;

use axum::body::Bytes;
use axum::http::StatusCode;
use kestrel_agency::compensation::Compensation;
use kestrel_agency::grants::{Fault, Grant, GrantFile};
use kestrel_lattice::{Address, Amount, Verdict};
use kestrel_node::Device;
use kestrel_node::api::{Problem, minute};
use kestrel_store::Folder;
use kestrel_wallet::{Order, Refusal};

use super::{Console, SLICE};

/// What paying a file would do.
#[derive(Default)]
pub(super) struct Plan {
    pub due: Vec<Order>,
    pub paid: Vec<Amount>,
    /// By line.
    pub faults: Vec<(u64, Fault)>,
    pub reserve: u64,
    /// For each cheat in the file, what has been paid from his cap, and what is due from it.
    from_caps: BTreeMap<Address, u64>,
}

impl Plan {
    pub async fn of(console: &Console, programme: &str, even_if_doubtful: bool, file: Bytes) -> Result<Self, Problem> {
        console.require_agency()?;
        let (programme, agency) = (named(programme)?.to_owned(), console.agency);
        console.handle.with(|device| is_ready(device)).await??;
        let rows = super::aside(move || GrantFile::read(&programme, &file)).await?;
        let rows = rows.map_err(|why| Problem::new(StatusCode::UNPROCESSABLE_ENTITY, why).code("no-header"))?;
        let mut plan = Self { faults: rows.faults, ..Self::default() };
        for grants in rows.grants.chunks(SLICE).map(<[Grant]>::to_vec) {
            let turn = console.handle.with(move |device| {
                grants.iter().try_for_each(|grant| plan.sort(device, grant, even_if_doubtful)).map(|()| plan)
            });
            plan = turn.await??;
        }
        let reserve =
            move |device: &mut Device<Folder>| device.lattice().account(&agency).map(|it| device.lattice().balance(it));
        plan.reserve = console.handle.with(reserve).await?.unwrap_or(0);
        plan.faults.sort_by_key(|(line, _)| *line);
        Ok(plan)
    }

    fn sort(&mut self, device: &mut Device<Folder>, grant: &Grant, even_if_doubtful: bool) -> Result<(), Refusal> {
        let mut order = Order { request: grant.request, to: grant.to, amount: grant.amount, minute: minute() };
        let owner = device.owner().ok_or(Refusal::NotReady)?;
        let paid_under = |prefix: &[u8]| owner.paid_under(prefix);
        let mut from_cap = None;
        if let Some(compensation @ Compensation { cheat, cap }) = grant.compensation {
            let paid = compensation.paid_to(&grant.to, paid_under);
            let Ok(rest) = Amount::try_from(grant.amount.cents().saturating_sub(paid)) else {
                self.paid.push(grant.amount);
                return Ok(());
            };
            (order.request, order.amount) = (compensation.request(&grant.to, paid), rest);
            let used = || compensation.paid_from_cap(paid_under);
            from_cap = cap.map(|cap| (self.from_caps.entry(cheat).or_insert_with(used), cap));
        }

        let is_doubtful = !even_if_doubtful && device.maybe_paid(&order)?.is_some();
        let (lattice, cents) = (device.lattice(), order.amount.cents());
        let is_rejected = |at| matches!(lattice.status(at).verdict, Verdict::Lost | Verdict::Unfunded);
        let fault = match device.already_paid(&order) {
            Err(_) => Fault::Changed,
            Ok(Some(id)) if lattice.find(&id).is_some_and(is_rejected) => Fault::Rejected,
            Ok(Some(_)) => {
                self.paid.push(order.amount);
                return Ok(());
            }
            Ok(None) if lattice.enrolled(&order.to).is_none() => Fault::UnknownPayee,
            Ok(None) if is_doubtful => Fault::Doubtful,
            Ok(None) if from_cap.as_ref().is_some_and(|(used, cap)| cents > cap.saturating_sub(**used)) => {
                Fault::OverCap
            }
            Ok(None) => {
                from_cap.into_iter().for_each(|(used, _)| *used += cents);
                self.due.push(order);
                return Ok(());
            }
        };
        self.faults.push((grant.line, fault));
        Ok(())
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
