//! Blocks and the rule, kept up incrementally.
