//! Showing a person that a command is still at work.

use std::time::Duration;

use anyhow::Result;
use indicatif::ProgressBar;

/// Says what it is `doing` on a terminal, until `work` returns.
pub fn busy<T>(doing: &'static str, work: impl FnOnce() -> Result<T>) -> Result<T> {
    let spinner = ProgressBar::new_spinner().with_message(doing);
    spinner.enable_steady_tick(Duration::from_millis(100));
    let outcome = work();
    spinner.finish_and_clear();
    outcome
}
