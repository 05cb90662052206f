//! Holds a file of grants against what the agency has signed, and signs nothing.

use std::collections::BTreeSet;
use std::sync::Arc;

use axum::body::Bytes;
use axum::http::StatusCode;
use kestrel_agency::grants::{Fault, Grant, Sheet};
use kestrel_lattice::{Address, Amount, LocalBody, Verdict};
use kestrel_node::Device;
use kestrel_node::api::{Problem, minute};
use kestrel_store::Folder;
use kestrel_wallet::{Order, Refusal};

use super::{Console, SLICE};

/// Sends, by payee and amount, and mints, which have no payee.
type Forgotten = BTreeSet<(Option<Address>, Amount)>;

/// What paying a file would do.
#[derive(Default)]
pub(super) struct Plan {
    pub due: Vec<Order>,
    pub paid: Vec<Amount>,
    /// By line.
    pub faults: Vec<(u64, Fault)>,
    pub reserve: u64,
}

impl Plan {
    pub async fn of(console: &Console, programme: &str, even_if_doubtful: bool, file: Bytes) -> Result<Self, Problem> {
        console.require_agency()?;
        let (programme, agency) = (named(programme)?.to_owned(), console.agency);
        let forgotten = Arc::new(Some(forgotten(console).await?).filter(|_| !even_if_doubtful).unwrap_or_default());
        let sheet = super::aside(move || Sheet::read(&programme, &file)).await?;
        let sheet = sheet.map_err(|why| Problem::new(StatusCode::UNPROCESSABLE_ENTITY, why).code("no-header"))?;
        let mut plan = Self { faults: sheet.faults, ..Self::default() };
        for grants in sheet.grants.chunks(SLICE).map(<[Grant]>::to_vec) {
            let forgotten = forgotten.clone();
            let turn = console.handle.with(move |device| {
                grants.iter().for_each(|grant| plan.sort(device, grant, &forgotten));
                plan
            });
            plan = turn.await?;
        }
        let reserve =
            move |device: &mut Device<Folder>| device.lattice().account(&agency).map(|it| device.lattice().balance(it));
        plan.reserve = console.handle.with(reserve).await?.unwrap_or(0);
        plan.faults.sort_by_key(|(line, _)| *line);
        Ok(plan)
    }

    fn sort(&mut self, device: &Device<Folder>, &Grant { line, request, to, amount }: &Grant, forgotten: &Forgotten) {
        let (lattice, order) = (device.lattice(), Order { request, to, amount, minute: minute() });
        let fault = match device.already_paid(&order) {
            Err(_) => Fault::Changed,
            Ok(Some(id)) => match lattice.find(&id).map(|at| lattice.status(at).verdict) {
                Some(Verdict::Lost | Verdict::Unfunded) => Fault::Rejected,
                _ => return self.paid.push(amount),
            },
            Ok(None) if lattice.enrolled(&to).is_none() => Fault::UnknownPayee,
            Ok(None) if forgotten.contains(&(Some(to), amount)) => Fault::Doubtful,
            Ok(None) => return self.due.push(order),
        };
        self.faults.push((line, fault));
    }
}

/// What the agency has signed that its diary does not know. Only the diary has the idempotency keys, so after the
/// loss of a disk this is all that stands between a second run and a second payment.
pub(super) async fn forgotten(console: &Console) -> Result<Forgotten, Problem> {
    let (agency, mut forgotten) = (console.agency, Forgotten::new());
    for from in (0..u32::MAX).step_by(SLICE) {
        let turn = console.handle.with(move |device| {
            super::has_history(device)?;
            let lattice = device.lattice();
            let account = lattice.account(&agency).filter(|_| device.may_sign()).ok_or(Refusal::NotReady)?;
            let chain: Vec<_> = (from..).take(SLICE).map_while(|seq| lattice.at_seq(account, seq).next()).collect();
            let unknown = chain.iter().filter(|at| device.is_saved(&lattice.id(**at)).is_none());
            let bodies = unknown.filter_map(|at| match lattice.record(*at).body {
                LocalBody::Send { to, amount, .. } => Some((Some(lattice.address(to)), amount)),
                LocalBody::Mint { amount } => Some((None, amount)),
                LocalBody::Open | LocalBody::Receive { .. } => None,
            });
            Ok::<_, Problem>((bodies.collect::<Vec<_>>(), chain.len() < SLICE))
        });
        let (bodies, is_last) = turn.await??;
        forgotten.extend(bodies);
        if is_last {
            break;
        }
    }
    Ok(forgotten)
}

/// The name of a programme or a mint, which must not be blank.
pub(super) fn named(name: &str) -> Result<&str, Problem> {
    let refusal = || Problem::new(StatusCode::UNPROCESSABLE_ENTITY, "give it a name, so that it is never paid twice");
    Some(name).filter(|name| !name.trim().is_empty()).ok_or_else(|| refusal().code("no-name"))
}
