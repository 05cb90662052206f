//! Showing a person that a command is still at work.

use std::io::{self, Read, Write};
use std::time::Duration;

use anyhow::Result;
use indicatif::{ProgressBar, ProgressFinish, ProgressStyle};

/// Says what it is `doing` on a terminal, until `work` returns.
pub fn busy<T>(doing: &'static str, work: impl FnOnce() -> Result<T>) -> Result<T> {
    let _spinner = start(doing, "{spinner} {msg}");
    work()
}

/// The same with a bar. `work` says now and then how much it has done, and of how much.
pub fn measured<T>(doing: &'static str, work: impl FnOnce(&dyn Fn(u64, u64)) -> T) -> T {
    let bar = start(doing, "{msg} {wide_bar} {percent}%, {eta} left");
    work(&|done, total| {
        bar.set_length(total);
        bar.set_position(done);
    })
}

/// Copies a stream of unknown length, and says how much has come.
pub fn copy(doing: &'static str, from: &mut impl Read, to: &mut impl Write) -> io::Result<u64> {
    io::copy(&mut start(doing, "{spinner} {msg}: {decimal_bytes}").wrap_read(from), to)
}

fn start(doing: &'static str, template: &str) -> ProgressBar {
    let style = ProgressStyle::with_template(template).expect("the templates are this file's own");
    let bar = ProgressBar::no_length().with_style(style).with_message(doing).with_finish(ProgressFinish::AndClear);
    bar.enable_steady_tick(Duration::from_millis(100));
    bar
}
