//! Whatever a wallet accepts, or signs a receipt for, must reach the ledger.

use kestrel_adversary::cheat::{Cheat, minute, send};
use kestrel_adversary::cluster::{Cluster, GRANT, Process, eventually};
use kestrel_adversary::wire::Wire;
use kestrel_lattice::{Aggregate, BlockId, BlsSignature, Enrolment, Hash, Proof, SecretKey};
use kestrel_node::Message;
use kestrel_proof::{Base, Evidence};
use kestrel_sync::Run;
use kestrel_wallet::{Keep, Message as Owner};

use super::nodes::{
    BYSTANDER, CHEAT, GATEWAY, MULE, STALL, account, after, answer_falsely, await_applied_for_good, await_signing,
    blocks, cluster, first_advice, invented, light, mainland, page, payment, ready, show_pages,
};

/// A payment of the whole grant, and then so many blocks that only their last has a signature.
fn with_tail(cheat: &Cheat, cluster: &Cluster, stall: usize, length: usize) -> (BlockId, Run) {
    let body = send(cluster.addresses[stall], GRANT, minute());
    let id = cheat.id(&cheat.head, &body);
    (id, cheat.sign(&cheat.head, [vec![body], invented(cheat, length)].concat()).1)
}

/// Makes a wallet compact several times, with a chain that is far too long to carry.
fn force_compaction(cluster: &Cluster, account: usize, wallet: &Process) {
    let flooder = Cheat::new(cluster, account);
    let mut wire = flooder.wire(wallet);
    for minute in 0..6 {
        let (_, runs) = flooder.sign_pages(&flooder.open(), vec![send(flooder.head.account, 1, minute); 6000]);
        show_pages(&flooder, &mut wire, runs);
    }
    assert!(blocks(wallet) < 18_000, "the wallet has not compacted");
}

/// The audit's payment has 18,000 blocks before its signature. Cheats also try one block too many, and pages of which
/// only the last is signed. Then one tries the longest tail that a message may have, at two stalls beside the gateway.
#[test]
fn tail_one_sum_buys_goods_once_beside_a_gateway() {
    let cluster = cluster();
    let [ledger, gateway] = mainland(&cluster);
    let stalls = ready(&cluster, [2, 3, 4], &[GATEWAY]);
    let cheat = Cheat::new(&cluster, CHEAT);
    let leaf = cheat.wire(&gateway).leaf(cheat.head);

    for (account, length) in [(13, 18_000), (14, Run::PAGE as usize)] {
        let cheat = Cheat::new(&cluster, account);
        let (leaf, mut wire) = (cheat.wire(&gateway).leaf(cheat.head), cheat.wire(&stalls[0]));
        let (id, whole) = with_tail(&cheat, &cluster, 2, length);
        let (_, mut pages) = cheat.sign_pages(&cheat.head, whole.bodies.clone());
        pages.iter_mut().rev().skip(1).for_each(|run| run.proof = None);
        pages.chunks(3).for_each(|runs| wire.keep(id, after(&leaf, runs.to_vec())));
        wire.keep(id, after(&leaf, [whole]));
        assert_eq!(stalls[0].get(&format!("payments/{id}")).0, 404, "a tail of {length}");
    }

    let (first, run) = with_tail(&cheat, &cluster, 3, Run::PAGE as usize - 1);
    cheat.wire(&stalls[1]).keep(first, after(&leaf, [run]));
    assert_eq!(first_advice(&stalls[1], &first)["advice"], "accept");
    assert_eq!(payment(&gateway, first)["verdict"], "applied", "she accepted what the gateway does not hold");
    await_applied_for_good(&ledger, first);

    let (second, run) = with_tail(&cheat, &cluster, 4, Run::PAGE as usize - 1);
    cheat.wire(&stalls[2]).keep(second, after(&leaf, [run]));
    assert_ne!(first_advice(&stalls[2], &second)["advice"], "accept");
    eventually("he is shown to have cheated", || account(&ledger, &second)["standing"] == "arrears");
}

/// The stall is cut off, so nothing but her own disk has the payment. The cheat hangs as much on it as he can, has her
/// compact, and spends the money again at the gateway. She restarts before she meets that.
#[test]
fn tail_an_accepted_payment_outlasts_compaction_and_exposes_the_cheat() {
    let cluster = cluster();
    let [ledger, gateway] = mainland(&cluster);
    ready(&cluster, [STALL], &[GATEWAY]);
    let (cheat, stall) = (Cheat::new(&cluster, CHEAT), light(&cluster, STALL, &[]));
    let (leaf, mut wire) = (cheat.wire(&gateway).leaf(cheat.head), cheat.wire(&stall));
    await_signing(&stall);

    // He asks for no receipt, since that would be a second reason to keep the payment.
    let (id, run) = with_tail(&cheat, &cluster, STALL, Run::PAGE as usize - 1);
    let end = run.last_id(&cluster.member(CHEAT).network).unwrap();
    wire.show(after(&leaf, [run]));
    assert_eq!(first_advice(&stall, &id)["advice"], "accept");
    show_pages(&cheat, &mut wire, cheat.sign_pages(&end, vec![send(id.account, 1, 0); 18_000]).1);
    force_compaction(&cluster, MULE, &stall);
    drop((wire, stall));

    let (elsewhere, run) = cheat.sign(&cheat.head, vec![send(cluster.addresses[BYSTANDER], GRANT, minute())]);
    cheat.give(&gateway, [run]);
    await_applied_for_good(&ledger, elsewhere);
    let stall = light(&cluster, STALL, &[GATEWAY]);
    eventually("the ledger has her payment", || payment(&ledger, id)["verdict"] == "lost");
    assert_eq!(account(&ledger, &id)["standing"], "arrears");
    eventually("she is told", || page(&stall, &id)["advice"] == "refuse");
    await_signing(&stall);
    assert_eq!(stall.get("wallet").1["money"]["lost"], GRANT);
}

/// How a second key under an aggregate signature is vouched for.
#[derive(Debug, Clone, Copy)]
enum Cosigner {
    /// It is made up, and has no `open`.
    Unnamed,
    /// It is made up, and its `open` has another key's voucher.
    FalselyEnrolled,
    /// The agency has enrolled it, but no full node has heard of it.
    Unopened,
}

/// Puts the run that ends at `last` under an aggregate of its owner's share and a cosigner's.
fn cosign(cluster: &Cluster, mut evidence: Evidence, last: BlockId, owner: usize, cosigner: Cosigner) -> Evidence {
    let run = evidence.runs.iter_mut().rfind(|run| run.account == last.account).unwrap();
    let Some(Proof::Signed(signed)) = run.proof else { panic!("the run is not signed") };
    let (key, owners) = (SecretKey::from_seed([owner as u8; 32]), cluster.member(owner).identity.enrolment.unwrap());
    let other = BlockId { account: key.public().address(), seq: 1, hash: Hash([7; 32]) };
    let sum = BlsSignature::sum([signed.bls.unwrap(), key.sign_block(&other).bls.unwrap()]).unwrap();
    let mut heads = vec![last, other];
    heads.sort();
    run.proof = Some(Proof::Aggregated(Aggregate { heads, sum }));
    let enrolment = match cosigner {
        Cosigner::Unnamed => None,
        Cosigner::FalselyEnrolled => Some(Enrolment { key: key.public(), ..owners.clone() }),
        Cosigner::Unopened => Some(cluster.enrol(&key)),
    };
    evidence.bases.extend(enrolment.into_iter().chain([owners]).map(|it| Base::Open(it.into())));
    evidence
}

/// The stall is cut off when she is paid, so no check can make up for what she admits.
#[test]
fn stranger_a_stall_accepts_an_aggregate_only_if_she_can_make_a_full_node_take_it() {
    let cluster = cluster();
    let [ledger, gateway] = mainland(&cluster);
    ready(&cluster, [STALL], &[GATEWAY]);
    let stall = light(&cluster, STALL, &[]);
    let pay = |account: usize, cosigner| {
        let cheat = Cheat::new(&cluster, account);
        let (leaf, mut wire) = (cheat.wire(&gateway).leaf(cheat.head), cheat.wire(&stall));
        await_signing(&stall);
        let (id, run) = cheat.sign(&cheat.head, vec![send(cluster.addresses[STALL], GRANT, minute())]);
        wire.keep(id, cosign(&cluster, after(&leaf, [run]), id, account, cosigner));
        id
    };
    for (account, cosigner) in [(13, Cosigner::Unnamed), (14, Cosigner::FalselyEnrolled)] {
        // Only a payment that is not listed is looked up. She has heard no gateway since her start, so she denies none.
        let (status, answer) = stall.get(&format!("payments/{}", pay(account, cosigner)));
        assert!(status == 503 && answer["code"] == "looking-up", "{cosigner:?}: {status} {answer}");
    }
    let id = pay(CHEAT, Cosigner::Unopened);
    assert_eq!(first_advice(&stall, &id)["advice"], "accept");
    force_compaction(&cluster, MULE, &stall);

    drop(stall);
    let stall = light(&cluster, STALL, &[GATEWAY]);
    await_applied_for_good(&ledger, id);
    await_applied_for_good(&stall, id);
}

/// An honest payer's first payment is saved by an honest witness. The payer walks on, pays the cheat a cent, and loses her
/// phone. The cheat shows the witness that second block under each kind of aggregate, has the witness compact, and then
/// poses as the ledger and says that all is final. He is still there when the gateway comes in reach.
#[test]
fn spoil_no_third_party_keeps_a_witness_from_delivering_what_it_saved() {
    const PAYER: usize = 3;
    const WITNESS: usize = 4;
    let cluster = cluster();
    let [ledger, gateway] = mainland(&cluster);
    ready(&cluster, [WITNESS, PAYER], &[GATEWAY]);
    drop(gateway);
    let witness = light(&cluster, WITNESS, &[]);
    let [payer] = ready(&cluster, [PAYER], &[WITNESS]);
    payer.read_code_of(&cluster.member(BYSTANDER));
    let (status, first) = payer.pay(1, cluster.addresses[BYSTANDER]);
    assert_eq!(status, 201, "{first}");
    drop(witness);

    let mut wire = Cheat::new(&cluster, CHEAT).wire(&payer);
    payer.pay(2, cluster.addresses[CHEAT]);
    let request =
        wire.wait_for(|it| if let Message::Owner(Owner::Keep(keep)) = it { Some(keep.clone()) } else { None });
    let Keep { id: second, evidence } = request.unwrap();
    drop((wire, payer));

    let witness = light(&cluster, WITNESS, &[GATEWAY]);
    for (account, cosigner) in (13..).zip([Cosigner::Unnamed, Cosigner::FalselyEnrolled, Cosigner::Unopened]) {
        let spoiled = cosign(&cluster, evidence.clone(), second, PAYER, cosigner);
        Wire::as_light_wallet(&cluster.member(account), &witness).show(spoiled);
    }
    let mut wire = Wire::as_light_wallet(&cluster.member(CHEAT), &witness);
    wire.claim_to_be_the_ledger();
    eventually("the witness asks him", || answer_falsely(&cluster, &mut wire) > 0);
    force_compaction(&cluster, MULE, &witness);

    let _gateway = cluster.start(GATEWAY, &[0]);
    eventually("the saved payment is final", || {
        answer_falsely(&cluster, &mut wire);
        payment(&ledger, first["id"].as_str().unwrap())["final"] == true
    });
    await_applied_for_good(&ledger, first["id"].as_str().unwrap());
}
