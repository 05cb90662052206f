//! How two devices come to hold the same blocks.
