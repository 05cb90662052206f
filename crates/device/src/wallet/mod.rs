//! What the owner does and is shown, whatever the role. Each method is lent the [`Node`] that she reads her account from.
//!
//! **Invariant.** She signs, and is shown a balance, only when [`kestrel_wallet::gates`] allows it. Her wallet log has each
//! block that she signs before the node's log or any peer does, so no crash makes her sign one sequence number twice.
//!
//! | Module | Is |
//! |---|---|
//! | `paying`, `batching`, `declaring`, `wallet_log` | signing, and the log of what she has signed |
//! | `own_chain`, `head_query`, `head_shortcut`, `waits`, `guard` | where her chain ends, which decides whether she may sign |
//! | `finality`, `role_change`, `stand_in`, `lost_news` | what she may have been shown before, which decides what she is shown now |
//! | `witness`, `settled_blocks`, `codes` | getting her payment saved, and to its payee |
//! | `requests`, `refunding`, `sales`, `notes`, `advising` | her till and its refunds, and the requests that she has paid |
//! | `order_tags`, `unpaid_sales` | whether a lost send was retried, as its payer and its payee find out |
//! | `issuing`, `lost_phones` | what only the agency signs |
//!
//! # Example
//! A phone starts with its key and an empty disk. The key may have signed elsewhere, so its owner waits for the ledger.
//!
//! ```
//! # use kestrel_lattice::town::Town;
//! # use kestrel_store::MemoryDisk;
//! # use kestrel_wallet::Identity;
//! use kestrel_device::Device;
//! use kestrel_lattice::Hash;
//! use kestrel_wallet::{Order, Readiness, Refusal};
//!
//! let Town { fixture, keys, .. } = Town::new(&[0, 500, 0]);
//! let identity = Identity { key: keys[1].clone(), enrolment: Some(fixture.vouch(&keys[1])) };
//! let mut device = Device::open_light(MemoryDisk::default(), &fixture.network, identity, [1; 32])?;
//! assert_eq!(device.readiness(), Some(Readiness::AwaitingLedger));
//!
//! let amount = 100.try_into().expect("it is not zero");
//! let order = Order { request: Hash([7; 32]), to: keys[2].public().address(), amount, minute: 0 };
//! assert_eq!(device.pay(&order), Err(Refusal::NotReady));
//! assert!(!device.has_compared(), "nor is she shown a balance");
//! # Ok::<(), Box<dyn std::error::Error>>(())
//! ```

mod advising;
mod batching;
pub(crate) mod book_records;
mod codes;
mod declaring;
mod finality;
pub(crate) mod guard;
mod head_query;
mod head_shortcut;
pub(crate) mod issuing;
mod lost_news;
mod notes;
pub(crate) mod order_tags;
pub(crate) mod own_chain;
mod paying;
mod refunding;
pub(crate) mod requests;
mod role_change;
mod sales;
mod settled_blocks;
mod stand_in;
mod unpaid_sales;
mod waits;
mod wallet_log;
mod witness;

use std::io;

use kestrel_lattice::{Domain, Network};
use kestrel_store::{Disk, Error, WalletLog};
use kestrel_sync::{Meter, Peer};
use kestrel_wallet::note::Sale;
use kestrel_wallet::{Identity, LogEntry};

use self::paying::Account;
use crate::node::any_role::AnyRole;
use crate::{Context, Node, Offence};

/// A device's owner, and all that is kept for her. [`Device`](crate::Device) has each public method too.
pub struct Wallet<D: Disk> {
    /// The ledger has none.
    pub(crate) account: Option<Account<D::File>>,
    pub(crate) notes: notes::Notes<D::File>,
    requests: requests::Requests<D::File>,
    order_tags: order_tags::OrderTags<D::File>,
    /// The last till's request that the owner has read, and the checkpoint that it names.
    last_read_sale: Option<(Sale, Option<u64>)>,
    guard: Option<guard::Guard<D>>,
    treasury: issuing::Treasury,
    /// How often neighbours have had the wallet log read for them lately.
    log_reads: Meter<()>,
    pub(crate) calendar: batching::Calendar,
    lost_sales: advising::LostSales,
    news: lost_news::News,
}

impl<D: Disk> Wallet<D> {
    /// It has no owner until [`Wallet::open_account`].
    pub(crate) fn open(disk: &mut D, identity: &Identity) -> Result<Self, Error> {
        Ok(Self {
            account: None,
            notes: notes::Notes::open(disk, identity.address())?,
            requests: requests::Requests::read(disk, &identity.address())?,
            order_tags: order_tags::OrderTags::open(disk)?,
            last_read_sale: None,
            guard: None,
            treasury: issuing::Treasury::default(),
            log_reads: settled_blocks::meter(),
            calendar: batching::Calendar::default(),
            lost_sales: advising::LostSales::None,
            news: lost_news::News::read(disk)?,
        })
    }
}

impl<D: Disk> Wallet<D> {
    /// Records durably that this key has never signed, so that its empty disk is not taken for a lost one.
    /// Call it before any link comes up, and at most once in the key's life.
    pub fn declare_new_key(&mut self, node: &mut Node<D>, cx: &mut Context<D>) -> io::Result<()> {
        let Some(account) = &mut self.account else { return Ok(()) };
        account.owner.declare_new_key();
        let network = node.role.network();
        account.write(network, LogEntry::Accepted(network.open_id(cx.identity.address())))?;
        if let AnyRole::Light(light) = &mut node.role {
            light.wallet.declare_new_key();
        }
        self.log_chain_state(node, cx)?;
        self.open_account(node, cx)
    }

    pub(crate) fn receive_for_owner(
        &mut self,
        node: &mut Node<D>,
        cx: &mut Context<D>,
        peer: Peer,
        message: kestrel_wallet::Message,
    ) -> Result<(), Offence> {
        match message {
            kestrel_wallet::Message::Keep(keep) => self.hear_keep(node, cx, peer, keep),
            kestrel_wallet::Message::Receipt(receipt) => self.hear_receipt(node, cx, peer, &receipt),
            kestrel_wallet::Message::HeadRequest(height) => {
                self.hear_head_request(node, cx, peer, height);
                Ok(())
            }
            kestrel_wallet::Message::NoRoom => self.hear_no_room(peer),
            kestrel_wallet::Message::HeadReply(reply) => self.hear_head_reply(node, cx, peer, reply),
        }
    }
}

/// Syncing. The wallet log always goes before the role's.
impl<D: Disk> Wallet<D> {
    /// Makes durable all the blocks held, and says whether that worked.
    pub fn keep_all(&mut self, node: &mut Node<D>, cx: &mut Context<D>) -> bool {
        self.commit(node, cx);
        // A note costs no time of its own beside the role's log.
        self.notes.begin_sync();
        node.role.sync(cx);
        self.notes.sync(cx);
        cx.is_sound()
    }

    /// Whether [`Wallet::sync_rest`] has anything to do.
    pub(crate) fn has_rest_to_sync(&self, node: &Node<D>, cx: &Context<D>) -> bool {
        self.has_new_block(node, cx)
            || self.notes.is_sync_due(&cx.clock, |send| node.role.view().payment(send).is_some())
    }

    /// Makes durable, all at once, what no message waits for and a client's answer may: the notes, and after a new block of
    /// the owner's, the role's log and the rest of the guard. None of the three depends on another.
    pub(crate) fn sync_rest(&mut self, node: &mut Node<D>, cx: &mut Context<D>) {
        if self.has_new_block(node, cx) {
            self.commit(node, cx);
            node.role.begin_sync();
            self.notes.begin_sync();
            self.complete_guard();
            node.role.sync(cx);
        }
        self.notes.sync(cx);
    }

    fn has_new_block(&self, node: &Node<D>, cx: &Context<D>) -> bool {
        self.is_guard_incomplete() || node.role.has_unsynced_own_block() && !cx.storage_full
    }

    /// Makes durable all that it calls final. Call it, and then flush, before telling a client any verdict or balance.
    ///
    /// False means that the disk has no room for that. A crash would then take a final verdict back, so show none.
    pub fn keep_final(&mut self, node: &mut Node<D>, cx: &mut Context<D>) -> bool {
        cx.count_transit_as_news();
        if node.role.has_unsynced_finality() {
            self.keep_all(node, cx);
        }
        if node.role.has_unsynced_finality() {
            // The ledger's checkpoints are durable in its database before they count.
            return !node.role.has_owner();
        }
        // After a failed sync the guard may have the only copy of the wallet log's last entries.
        cx.failure.is_none() && self.guard_finality(node)
    }

    /// Writes the role's log, once every block in it that was signed here is durable in the wallet log.
    pub(crate) fn commit(&mut self, node: &mut Node<D>, cx: &mut Context<D>) {
        self.sync_signed(cx);
        if cx.failure.is_none() {
            self.account.iter_mut().for_each(Account::begin_sync_of_saved);
            node.role.write(cx);
            if cx.storage_full {
                self.mark_unsaved_news(node, cx);
            }
        }
    }

    pub(crate) fn sync_signed(&mut self, cx: &mut Context<D>) {
        self.guard_beside_wallet_log(cx);
        if let Some(account) = &mut self.account {
            cx.note_sync(account.sync_signed());
        }
    }
}

/// Refuses a wallet log of another network, whose blocks would wait for ever for their parents. It names no network,
/// but a block's signature holds in only one.
pub(crate) fn check_wallet_log<D: Disk>(network: &Network, cx: &mut Context<D>) -> Result<(), Error> {
    let (_, entries) = WalletLog::open::<LogEntry>(&mut cx.disk, &cx.identity.address())?;
    for entry in entries {
        if let LogEntry::Signed { block, signature, .. } = entry {
            let (key, hash) = (cx.identity.key.public(), network.id(&block).hash);
            let is_ours = key.signed(Domain::Block, &hash, &signature.signature);
            return if is_ours { Ok(()) } else { Err(Error::OtherNetworkWalletLog) };
        }
    }
    Ok(())
}
