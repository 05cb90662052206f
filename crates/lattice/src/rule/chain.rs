//! An account's winners in order, of which the archived ones take almost no heap.
//!
//! Each block names the one before it. So of the archived winners only every sixteenth stays on the heap, and the
//! others are found by walking back from the next of those.

use crate::{BlockStore, Ref};

/// The winners whose sequence numbers are multiples of this always stay on the heap.
pub(super) const STRIDE: u32 = 16;

#[derive(Default)]
pub(super) struct WinnerChain {
    /// Every [`STRIDE`]th winner below `sparse`, and then all from there on.
    pub refs: Vec<Ref>,
    /// A multiple of [`STRIDE`]. Unless it is 0, the winner there is anchored.
    pub sparse: u32,
    /// How many winners, from the first, each arrived after the one before. On a node all do.
    pub in_order: u32,
}

impl WinnerChain {
    #[inline]
    pub fn len(&self) -> u32 {
        self.refs.len() as u32 + skipped(self.sparse)
    }

    /// The winners from `seq` on, none of which is below the last anchored one.
    #[inline]
    pub fn tail(&self, seq: u32) -> &[Ref] {
        assert!(seq >= self.sparse, "only what is anchored leaves the heap");
        &self.refs[(seq - skipped(self.sparse)) as usize..]
    }

    /// `is_in_order` says whether its record names the block before it, or it is an `open`.
    #[inline]
    pub fn push(&mut self, at: Ref, is_in_order: bool) {
        self.in_order += u32::from(is_in_order && self.in_order == self.len());
        if self.refs.len() == self.refs.capacity() {
            // Doubling would waste a quarter of the heap on hundreds of thousands of short chains.
            self.refs.reserve_exact(4 + self.refs.len() / 4);
        }
        self.refs.push(at);
    }

    pub fn pop(&mut self) -> Option<Ref> {
        let last = self.refs.pop();
        self.in_order = self.in_order.min(self.len());
        last
    }

    /// Takes most winners below `seq` off the heap. That is an anchored place, and a multiple of [`STRIDE`].
    pub fn thin_below(&mut self, seq: u32) {
        // All that follows them has to move, so a long chain is thinned in larger steps.
        if seq >= self.in_order || seq <= self.sparse + self.refs.len() as u32 / 256 {
            return;
        }
        let (start, count) = ((self.sparse / STRIDE) as usize, (seq - self.sparse) as usize);
        let kept = count / STRIDE as usize;
        (0..kept).for_each(|index| self.refs[start + index] = self.refs[start + index * STRIDE as usize]);
        self.refs.drain(start + kept..start + count);
        self.sparse = seq;
        if self.refs.capacity() > 2 * self.refs.len() {
            self.refs.shrink_to_fit();
        }
    }

    #[inline]
    pub fn view<'a, S>(&'a self, store: &'a S) -> Winners<'a, S> {
        Winners { store, refs: &self.refs, sparse: self.sparse, len: self.len() }
    }
}

/// How many of the winners below `sparse` are not on the heap.
#[inline]
fn skipped(sparse: u32) -> u32 {
    sparse - sparse / STRIDE
}

/// The first so many of an account's winners, by sequence number. Finding an archived one takes up to 15 reads.
pub struct Winners<'a, S> {
    store: &'a S,
    refs: &'a [Ref],
    sparse: u32,
    len: u32,
}

impl<S> Clone for Winners<'_, S> {
    fn clone(&self) -> Self {
        *self
    }
}

impl<S> Copy for Winners<'_, S> {}

impl<'a, S: BlockStore> Winners<'a, S> {
    /// How many there are.
    #[inline]
    pub fn len(self) -> u32 {
        self.len
    }

    /// Whether there are none.
    pub fn is_empty(self) -> bool {
        self.len == 0
    }

    /// The one with this sequence number.
    #[inline]
    pub fn get(self, seq: u32) -> Option<Ref> {
        if seq >= self.len {
            None
        } else if seq >= self.sparse {
            Some(self.refs[(seq - skipped(self.sparse)) as usize])
        } else {
            let next = seq.div_ceil(STRIDE);
            Some((seq..next * STRIDE).fold(self.refs[next as usize], |at, _| self.before(at)))
        }
    }

    /// The account's `open`.
    #[inline]
    pub fn first(self) -> Option<Ref> {
        self.get(0)
    }

    /// The last.
    #[inline]
    pub fn last(self) -> Option<Ref> {
        self.get(self.len.checked_sub(1)?)
    }

    /// The first `len`, or all if there are fewer.
    #[inline]
    pub fn take(self, len: u32) -> Self {
        Self { len: self.len.min(len), ..self }
    }

    /// How many of the first satisfy `is_before`, given that no later one does. It is a binary search.
    pub fn partition_point(self, is_before: impl Fn(Ref) -> bool) -> u32 {
        let samples = self.sparse / STRIDE;
        let on_heap = if self.len > self.sparse { self.len - skipped(self.sparse) } else { self.len.div_ceil(STRIDE) };
        let index = self.refs[..on_heap as usize].partition_point(|at| is_before(*at)) as u32;
        if index == 0 || index > samples {
            return if index == 0 { 0 } else { index + skipped(self.sparse) };
        }
        let stride = self.take(index * STRIDE).iter_from((index - 1) * STRIDE);
        (index - 1) * STRIDE + stride.take_while(|at| is_before(*at)).count() as u32
    }

    /// The first ones, as long as they satisfy `keeps`, which no later one does. Most often that is all.
    #[inline]
    pub fn take_while(self, keeps: impl Fn(Ref) -> bool) -> Self {
        if self.last().is_none_or(&keeps) { self } else { self.take(self.partition_point(keeps)) }
    }

    /// All, in order.
    pub fn iter(self) -> impl DoubleEndedIterator<Item = Ref> + use<'a, S> {
        self.iter_from(0)
    }

    /// Those from `seq` on, in order. Each archived one takes about one read.
    pub fn iter_from(self, seq: u32) -> impl DoubleEndedIterator<Item = Ref> + use<'a, S> {
        let (start, end) = (seq.min(self.len), self.len.min(self.sparse));
        let strides = if start < end { start / STRIDE..end.div_ceil(STRIDE) } else { 0..0 };
        let archived = strides.flat_map(move |index| {
            let (mut stride, mut at) = ([Ref(0); STRIDE as usize], self.refs[index as usize + 1]);
            let wanted = start.saturating_sub(index * STRIDE) as usize..STRIDE.min(end - index * STRIDE) as usize;
            for place in stride[wanted.start..].iter_mut().rev() {
                at = self.before(at);
                *place = at;
            }
            wanted.map(move |place| stride[place])
        });
        let on_heap = |seq: u32| (seq.max(self.sparse) - skipped(self.sparse)) as usize;
        archived.chain(self.refs[on_heap(start)..on_heap(self.len)].iter().copied())
    }

    /// How many of the first are archived in such a way that most are not on the heap.
    pub fn archived(self) -> u32 {
        self.sparse.min(self.len)
    }

    #[inline]
    fn before(self, at: Ref) -> Ref {
        self.store.previous(at).expect("only winners that arrived in order leave the heap")
    }
}
