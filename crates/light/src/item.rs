//! What one device can ask another to prove, directly or in a query.

use kestrel_lattice::{Address, BlockId, Body, Network, Purpose, Verdict};
use kestrel_proof::{Builder, Conflict, Evidence, HeldChains, Prover, Sources, TooLarge, prove};
use serde::{Deserialize, Serialize};

/// The bytes that the evidence for one item may take by the builder's count, which leaves room for its error.
const SUPPLY_BYTES: usize = Evidence::MOST_BYTES * 3 / 4;
/// The bytes that a page of a chain may take, with an aggregate signature at its end.
const PAGE_BYTES: usize = 160 << 10;
/// The bytes of a proof of funds that is sent in pages. A larger one would not fit in a wallet's heap.
const PAGED_PROOF_BYTES: usize = 1536 << 10;
/// The bytes that the leaves about one send may take.
const LEAVES_BYTES: usize = 6 << 10;
/// So many items of each list are shown of a leaf that a carrier takes back to its owner.
const SHOWN: usize = 16;

/// Something that evidence can show. The more urgent kinds sort first.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Item {
    /// That an account has this conflict.
    Conflict(Conflict),
    /// The verdict on this send, by a proof of funds.
    Payment(BlockId),
    /// The last so many blocks up to this one, for their owner, who has lost them. See also [`Item::unsigned`].
    Tail(BlockId, u16),
    /// The newest leaf of this block's account, and the blocks that lead up to its head.
    Leaf(BlockId),
    /// This block, with its account's chain back to a base. A long chain comes a page at a time.
    Chain(BlockId),
    /// The newest leaf of this account, which is under the root with this number. Its head may not have changed.
    NewerLeaf(Address, u64),
    /// A send's proof of funds if that takes at most so many kilobytes, and otherwise the signed send alone.
    Proof(BlockId, u8),
    /// The bare sends that the receives name in a [page](Item::CLAIM_PAGE) of the asker's chain, up to this block. A certified
    /// node gives their verdicts in [`crate::Statement::claims`].
    Claims(BlockId),
    /// The next page of a send's proof of funds, without the chains that the asker has just said that it holds.
    ProofPage(BlockId),
    /// A [page](Item::REJECTED_PAGE) of the ids that follow this one, among the rejected payments to the asker that she has not
    /// claimed. It takes no evidence: a certified node gives it in [`crate::Statement::rejected_page`].
    RejectedIncomes(BlockId),
}

/// A request for an item.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Want {
    /// The item.
    pub item: Item,
    /// A block that the asker holds with its chain, so that the evidence can start there.
    pub known: Option<BlockId>,
}

impl Item {
    /// The blocks in a page of [`Item::Claims`].
    pub const CLAIM_PAGE: usize = 512;
    /// The ids in a page of [`Item::RejectedIncomes`].
    pub const REJECTED_PAGE: usize = 64;

    /// One block with no signature, for an asker who only wants to know what its id stands for. It is a tail of no signed blocks.
    pub fn unsigned(id: BlockId) -> Self {
        Self::Tail(id, 0)
    }

    /// Whose blocks it is about.
    pub fn account(&self) -> Address {
        match self {
            Self::Conflict(conflict) => conflict.account(),
            Self::NewerLeaf(account, _) => *account,
            Self::Payment(id) | Self::Tail(id, _) | Self::Leaf(id) | Self::Chain(id) => id.account,
            Self::Proof(id, _) | Self::Claims(id) | Self::ProofPage(id) | Self::RejectedIncomes(id) => id.account,
        }
    }
}

impl Want {
    /// The evidence for a neighbour's request of anything but the proof of a conflict.
    pub fn evidence(&self, prover: &impl Prover, proof_bytes: usize) -> Evidence {
        let mut builder = Builder::new(prover, SUPPLY_BYTES);
        self.add_to(&mut builder, prover, proof_bytes);
        let evidence = builder.finish_message();
        let Item::Payment(send) = self.item else { return evidence };

        // The builder can only estimate the size of a leaf, so the finished proof is measured too.
        let most = payment_cap(prover, &send, proof_bytes);
        if evidence.bytes() <= most {
            return evidence;
        }
        let mut builder = Builder::new(prover, SUPPLY_BYTES);
        builder.skip(|id| Some(*id) == self.known);
        _ = add_without_funds(&mut builder, &send, most);
        builder.finish_message()
    }

    /// Adds the evidence for it, if that is held and fits. Proofs of conflicts stand alone, and are not made here.
    ///
    /// A proof of funds of over `proof_bytes` is left out, and the payer's own chain goes in its place.
    pub(crate) fn add_to<P: Prover>(&self, builder: &mut Builder<'_, P>, prover: &P, proof_bytes: usize) {
        let known = self.known;
        builder.skip(move |id| Some(*id) == known);
        _ = match self.item {
            Item::Conflict(_) | Item::ProofPage(_) | Item::RejectedIncomes(_) => Err(TooLarge),
            Item::Payment(send) => add_payment(builder, prover, &send, proof_bytes),
            Item::Proof(send, kilobytes) => {
                let most = payment_cap(prover, &send, proof_bytes.min(usize::from(kilobytes) << 10));
                add_proof_or_send(builder, prover, send, known, most)
            }
            Item::Claims(last) => {
                let mut held = sources_in_page(prover, last).filter(|send| send.account != last.account);
                held.try_for_each(|send| builder.add_unsigned(&send))
            }
            Item::Tail(id, 0) => builder.add_unsigned(&id),
            Item::Tail(id, count) => builder.whole(PAGE_BYTES, |builder| builder.add_tail(&id, count.into())),
            Item::Leaf(BlockId { account, .. }) | Item::NewerLeaf(account, _) => {
                builder.whole(PAGE_BYTES, |builder| add_leaf(builder, prover, account, known))
            }
            Item::Chain(id) => {
                let most_known = known.map_or(0, |known| known.seq);
                builder.whole(PAGE_BYTES, |builder| builder.add_chain_page_within(&id, most_known).map(drop))
            }
        };
    }
}

/// The evidence for [`Item::ProofPage`]. It is empty if the prover cannot judge the send herself.
pub fn proof_page(network: &Network, prover: &impl Prover, send: &BlockId, held: &HeldChains) -> Evidence {
    if prover.judge(&payee_of(prover, send), send).verdict == Verdict::Waiting {
        return Evidence::default();
    }
    prove(prover, send, PAGED_PROOF_BYTES).map(|proof| held.next_page(network, &proof)).unwrap_or_default()
}

fn add_payment<P: Prover>(
    builder: &mut Builder<'_, P>,
    prover: &P,
    send: &BlockId,
    proof_bytes: usize,
) -> Result<(), TooLarge> {
    let (payee, most) = (payee_of(prover, send), payment_cap(prover, send, proof_bytes));
    let proved = builder.whole(most, |builder| builder.add_payment(&payee, send, Sources::Fewest));
    proved.or_else(|TooLarge| add_without_funds(builder, send, most))
}

/// The ids that the receives name in a page of [`Item::Claims`], the latest first.
pub(crate) fn sources_in_page(prover: &impl Prover, last: BlockId) -> impl Iterator<Item = BlockId> {
    let page = std::iter::successors(prover.block(&last), |block| prover.block(&block.prev_id()?));
    page.take(Item::CLAIM_PAGE).filter_map(|block| block.source_id())
}

fn add_proof_or_send<P: Prover>(
    builder: &mut Builder<'_, P>,
    prover: &P,
    send: BlockId,
    known: Option<BlockId>,
    most: usize,
) -> Result<(), TooLarge> {
    if builder.whole(most, |builder| builder.add_payment(&payee_of(prover, &send), &send, Sources::Fewest)).is_ok() {
        return Ok(());
    }
    // An asker who has some of the payer's chain may have its sources too.
    if known.is_some() && builder.whole(most, |builder| builder.add_chain(&send)).is_ok() {
        return Ok(());
    }
    // A repayment is listed only with its chain.
    if prover.block(&send).is_some_and(|block| matches!(block.body.purpose(), Some(Purpose::Repays { .. }))) {
        return add_without_funds(builder, &send, PAGE_BYTES);
    }
    builder.whole(PAGE_BYTES, |builder| {
        builder.add_alone(&send)?;
        // The payer's leaf shows a payee whether the send is later than all that she may have forgotten.
        builder.add_base(prover.newest(&send.account).ok_or(TooLarge)?.id(), &[], 0)
    })
}

/// The payer's own chain, or if even that is too long, the send alone. The payee can then fetch the rest in pages.
fn add_without_funds<P: Prover>(builder: &mut Builder<'_, P>, send: &BlockId, most: usize) -> Result<(), TooLarge> {
    let chain = builder.whole(most, |builder| builder.add_chain(send));
    chain.or_else(|TooLarge| builder.whole(most, |builder| builder.add_alone(send)))
}

/// The cap is on proofs of funds, and the payee has no other way to learn how a send was settled. Leaves alone show that it
/// was applied. That it has lost may take the blocks from its rival up to a leaf.
fn payment_cap(prover: &impl Prover, send: &BlockId, proof_bytes: usize) -> usize {
    let payee = payee_of(prover, send);
    match prover.judge(&payee, send).verdict {
        _ if !prover.is_settled(&payee, send) => proof_bytes,
        Verdict::Applied => proof_bytes.max(LEAVES_BYTES),
        _ => proof_bytes.max(PAGE_BYTES),
    }
}

/// Of an id that nobody ever signed, all that can be shown is what has its sequence number in its own account.
fn payee_of(prover: &impl Prover, send: &BlockId) -> Address {
    match prover.block(send).map(|block| block.body) {
        Some(Body::Send { to, .. }) => to,
        _ => send.account,
    }
}

fn add_leaf<P: Prover>(
    builder: &mut Builder<'_, P>,
    prover: &P,
    account: Address,
    known: Option<BlockId>,
) -> Result<(), TooLarge> {
    builder.add_base(prover.newest(&account).ok_or(TooLarge)?.id(), &[], SHOWN)?;
    // Without these the asker cannot tell whether its own blocks were anchored, or a rival was.
    if let Some(known) = known.filter(|known| known.account == account) {
        _ = builder.add_links(&prover.rival(&known).unwrap_or(known));
    }
    Ok(())
}
