//! What accounts owe for their rejected sends.

mod agreement;
mod cases;
mod one_price;
