//! Lets a test see, drop, change and delay the items that a device sends, before they become bytes and take credit.
//!
//! **Invariant.** Without the feature `planted`, every item passes untouched.

use crate::LinkId;
use crate::wire::{Item, Stream};

/// Returns the next item of a link's stream. The closure gives what the device would send.
#[cfg(feature = "planted")]
pub type Tap = Box<dyn FnMut(LinkId, Stream, &mut dyn FnMut() -> Option<Item>) -> Option<Item>>;

#[cfg(feature = "planted")]
thread_local! {
    static TAP: std::cell::RefCell<Option<Tap>> = const { std::cell::RefCell::new(None) };
}

/// Taps every device that `work` polls on this thread.
#[cfg(feature = "planted")]
pub fn with_tap<T>(tap: Tap, work: impl FnOnce() -> T) -> T {
    TAP.set(Some(tap));
    let result = work();
    TAP.set(None);
    result
}

#[cfg(feature = "planted")]
pub(crate) fn next_item(link: LinkId, stream: Stream, mut next: impl FnMut() -> Option<Item>) -> Option<Item> {
    TAP.with_borrow_mut(|tap| match tap {
        Some(tap) => tap(link, stream, &mut next),
        None => next(),
    })
}

#[cfg(not(feature = "planted"))]
pub(crate) fn next_item(_: LinkId, _: Stream, mut next: impl FnMut() -> Option<Item>) -> Option<Item> {
    next()
}
