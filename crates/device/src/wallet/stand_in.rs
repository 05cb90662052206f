//! The owner's part in a full node's [stand-in](crate::node::full::stand_in). She changes her store only once both are durable.

use std::io;

use kestrel_store::Disk;

use crate::node::full::stand_in::Step;
use crate::node::role::Role;
use crate::{Context, Node, Wallet};

impl<D: Disk> Wallet<D> {
    /// Call it before the owner may sign in a flush.
    pub(crate) fn poll_stand_in(&mut self, node: &mut Node<D>, cx: &mut Context<D>) -> io::Result<()> {
        if !node.may_review_stand_in(cx) {
            return Ok(());
        }
        let is_level = self.is_level(node, cx);
        let has_changed_store = match node.review_stand_in(cx, is_level) {
            Some(Step::Start) => {
                let entries = self.read_wallet_log(cx)?;
                node.start_stand_in(cx, entries);
                return Ok(());
            }
            Some(Step::GoOver) => self.keep_all(node, cx) && node.go_over_to_stand_in(cx)?,
            Some(Step::GoBack) => self.keep_all(node, cx) && node.go_back_to_lattice(cx)?,
            None => false,
        };
        if has_changed_store {
            self.change_store(node, cx)?;
        }
        self.note_lattice_head(node, cx);
        Ok(())
    }

    /// A block of hers in the lattice stops her as one from a neighbour does, until the stand-in holds it too.
    pub(crate) fn note_lattice_head(&mut self, node: &mut Node<D>, cx: &Context<D>) {
        if let (Some(full), Some(account)) = (node.role.full_mut(), &mut self.account)
            && full.serving_stand_in().is_some()
            && let Some(head) = full.share_own_chain(&cx.clock)
        {
            account.owner.note_certified_block(&*full.view(), head);
        }
    }
}
