//! Grants that are paid ahead keep their dates on the way to an heir.

use super::*;

/// The date and the cents of each send after an account's `close`.
fn forwards(office: &Office, account: u64) -> Vec<(Option<u32>, u64)> {
    let lattice = &office.ledger.lattice;
    let after_close = lattice.winners(office.account(account)).iter().filter(|at| lattice.is_past_close(*at));
    let sends = after_close.filter(|at| matches!(lattice.fields(*at).body, LocalBody::Send { .. }));
    sends.map(|at| (lattice.due(at), lattice.moved(at))).collect()
}

#[test]
fn each_date_is_forwarded_apart_along_a_line_of_heirs_and_none_goes_back_to_the_agency() {
    let mut office = Office::new();
    office.pay(0, STALL, 9);
    let source = office.head(0);
    office.sign(STALL, Body::Receive { source });
    let owner = office.fixture.address(OWNER);
    for (payer, cents, due) in
        [(0, 20, Some(70)), (0, 30, Some(60)), (0, 40, Some(70)), (0, 5, None), (STALL, 9, Some(80))]
    {
        office.sign(payer, send(owner, cents).with_due(due));
    }
    office.finish();
    office.order(OWNER, HEIR);
    office.finish();
    office.restart(10, MINUTE);
    assert_eq!(forwards(&office, OWNER), [(None, 500), (None, 14), (Some(60), 30), (Some(70), 60)]);

    office.order(HEIR, 4);
    office.finish();
    assert_eq!(forwards(&office, HEIR), [(None, 514), (Some(60), 30), (Some(70), 60)]);
    office.order(4, 0);
    office.finish();
    assert_eq!(forwards(&office, 4), [(None, 604)]);
}
