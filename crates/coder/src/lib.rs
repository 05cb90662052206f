//! The entropy coder for the bodies of a bundle, and the small adaptive models that the rest of a bundle uses.
//!
//! ```
//! use kestrel_coder::{Coder, Number, Reader, Writer};
//!
//! let (mut writer, mut heights) = (Writer::new(), Number::default());
//! heights.code(&mut writer, 7);
//! let bytes = writer.finish();
//!
//! let (mut reader, mut heights) = (Reader::new(&bytes), Number::default());
//! assert_eq!(heights.code(&mut reader, 0), 7);
//! assert!(reader.check().is_ok());
//! ```

mod adaptive;
mod range;

pub use adaptive::{Bit, Number};
pub use range::{CERTAIN, Coder, Reader, Writer};

/// New blocks, grouped into lanes.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Bodies {
    /// Accounts are `0..accounts`. Some have no lane.
    pub accounts: u32,
    /// Sorted by account. A forked account has several.
    pub lanes: Vec<Lane>,
    /// Lane after lane.
    pub steps: Vec<Step>,
}

/// Consecutive blocks of one account.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Lane {
    /// Whose blocks they are.
    pub account: u32,
    /// How many steps: at least 1.
    pub len: u32,
}

/// The body of one block.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Step {
    /// A payment.
    Send {
        /// The payee.
        to: u32,
        /// In `1..=2^63-1`.
        amount: u64,
        /// The signer's clock.
        minute: u32,
    },
    /// New money.
    Mint {
        /// In `1..=2^63-1`.
        amount: u64,
    },
    /// A claim on a step of these bodies: usually a send to this account, but it may be any.
    Receive {
        /// An index into the steps.
        source: u32,
    },
    /// A claim on a block that is not among these. The caller codes which.
    ReceiveOutside,
}

/// Why bytes were refused.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Error {
    /// No encoder makes these bytes.
    #[error("the coded bytes are corrupt or cut short")]
    Corrupt,
    /// They hold more steps than the caller allows.
    #[error("the bodies hold too many steps")]
    TooLarge,
}

/// Codes `bodies`, the same on every processor. Lane order and sources must form no cycle.
pub fn encode(bodies: &Bodies) -> Vec<u8> {
    let mut writer = Writer::new();
    code(&mut writer, bodies, usize::MAX).expect("a writer never fails");
    writer.finish()
}

/// The inverse of [`encode`].
pub fn decode(bytes: &[u8], most_steps: usize) -> Result<Bodies, Error> {
    code(&mut Reader::new(bytes), &Bodies::default(), most_steps)
}

fn code(coder: &mut impl Coder, given: &Bodies, most_steps: usize) -> Result<Bodies, Error> {
    let [mut sizes, mut gaps, mut lens, mut kinds, mut amounts, mut minutes] = <[Number; 6]>::default();
    let small = |number: u64| u32::try_from(number).map_err(|_| Error::Corrupt);
    let accounts = small(sizes.code(coder, given.accounts.into()))?;
    let total = small(sizes.code(coder, given.steps.len() as u64))?;
    if total as usize > most_steps {
        return Err(Error::TooLarge);
    }
    let mut out = Bodies { accounts, ..Bodies::default() };
    let (mut account, mut clock) = (0u32, 0u32);
    while out.steps.len() < total as usize {
        let lane = given.lanes.get(out.lanes.len()).copied().unwrap_or(Lane { account, len: 1 });
        account = account.saturating_add(small(gaps.code(coder, (lane.account - account).into()))?);
        let len = small(lens.code(coder, lane.len.into()))?;
        if account >= accounts || len == 0 || len as usize > total as usize - out.steps.len() {
            return Err(Error::Corrupt);
        }
        out.lanes.push(Lane { account, len });
        for _ in 0..len {
            let (kind, index, amount, minute) = match given.steps.get(out.steps.len()) {
                Some(&Step::Send { to, amount, minute }) => (0, to, amount, minute),
                Some(&Step::Receive { source }) => (1, source, 0, 0),
                Some(&Step::Mint { amount }) => (2, 0, amount, 0),
                _ => (3, 0, 0, 0),
            };
            out.steps.push(match kinds.code(coder, kind) {
                0 => {
                    clock = clock
                        .wrapping_add(minutes.code_signed(coder, (minute.wrapping_sub(clock) as i32).into()) as u32);
                    let to = coder.below(accounts.into(), index.into()) as u32;
                    Step::Send { to, amount: amounts.code(coder, amount), minute: clock }
                }
                1 => Step::Receive { source: coder.below(total.into(), index.into()) as u32 },
                2 => Step::Mint { amount: amounts.code(coder, amount) },
                _ => Step::ReceiveOutside,
            });
            coder.check()?;
        }
    }
    Ok(out)
}
