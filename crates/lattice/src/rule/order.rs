//! A topological order of winners: each after the one before it, and after the sends whose money it may spend.

use std::collections::HashMap;

use super::Lattice;
use crate::{Acct, BlockStore, Ref};

/// A list of winners that grows by depth-first search, one goal at a time.
pub(super) struct CausalOrder<'a, S> {
    lattice: &'a Lattice<S>,
    /// How many of an account's blocks came before the list began.
    start: Box<dyn Fn(Acct) -> u32 + 'a>,
    /// The sends that those earlier blocks claim, and whose money may not have come by then.
    late_sends: Box<dyn Fn(Acct) -> Vec<Ref> + 'a>,
    /// Whether a claimed send is to be listed.
    is_included: Box<dyn Fn(Ref) -> bool + 'a>,
    /// The next sequence number of each account that the search has entered.
    heights: HashMap<Acct, u32>,
    blocks: Vec<Ref>,
}

impl<'a, S: BlockStore> CausalOrder<'a, S> {
    pub fn new(
        lattice: &'a Lattice<S>,
        start: impl Fn(Acct) -> u32 + 'a,
        late_sends: impl Fn(Acct) -> Vec<Ref> + 'a,
        is_included: impl Fn(Ref) -> bool + 'a,
    ) -> Self {
        let (start, late_sends, is_included) = (Box::new(start), Box::new(late_sends), Box::new(is_included));
        Self { lattice, start, late_sends, is_included, heights: HashMap::new(), blocks: Vec::new() }
    }

    /// A list that follows all that is anchored now.
    pub fn after_anchored(lattice: &'a Lattice<S>, is_included: impl Fn(Ref) -> bool + 'a) -> Self {
        let late_sends =
            |account| lattice.unsettled_receives_of_held(account).filter_map(|at| lattice.claimed_send(at)).collect();
        Self::new(lattice, |account| lattice.anchored(account), late_sends, is_included)
    }

    /// Lists an account's winners below `end`, each after what it needs, but stops once the list has `most` blocks.
    /// A list that has stopped must not be extended again.
    pub fn extend_to(&mut self, account: Acct, end: u32, most: usize) {
        let lattice = self.lattice;
        let goal_of = |send| {
            let fields = lattice.fields(send);
            (fields.account, fields.seq + 1)
        };
        // Hashes rule out cycles, so no goal needs a block that a goal below it on the stack is waiting to list.
        let mut goals = vec![(account, end)];
        while self.blocks.len() < most
            && let Some(&(account, end)) = goals.last()
        {
            let seq = self.height(account);
            if seq >= end {
                goals.pop();
            } else if self.heights.insert(account, seq).is_none() {
                goals.extend(
                    (self.late_sends)(account).into_iter().filter(|send| (self.is_included)(*send)).map(goal_of),
                );
            } else {
                let at = lattice.winner(account, seq).expect("a goal is a winner");
                let send = lattice.claimed_send(at).filter(|send| (self.is_included)(*send));
                match send.map(goal_of).filter(|(payer, end)| self.height(*payer) < *end) {
                    Some(goal) => goals.push(goal),
                    None => {
                        self.blocks.push(at);
                        self.heights.insert(account, seq + 1);
                    }
                }
            }
        }
    }

    /// How many of an account's blocks are listed, or came before the list.
    pub fn height(&self, account: Acct) -> u32 {
        self.heights.get(&account).copied().unwrap_or_else(|| (self.start)(account))
    }

    /// The last listed block of each account that has one, in order of account.
    pub fn heads(&self) -> impl Iterator<Item = Ref> {
        let mut advanced =
            Vec::from_iter(self.heights.iter().filter(|(account, height)| **height > (self.start)(**account)));
        advanced.sort_unstable();
        advanced.into_iter().filter_map(|(account, height)| self.lattice.winner(*account, height - 1))
    }

    pub fn len(&self) -> usize {
        self.blocks.len()
    }

    pub fn into_blocks(self) -> Vec<Ref> {
        self.blocks
    }
}
