//! Replays each fuzz target's seeds, some mutants of those, and its kept inputs. One test, because the allocator counts for the whole process.
#![allow(clippy::unwrap_used)]

use std::fs;
use std::path::Path;
use std::sync::atomic::{AtomicBool, Ordering};

use kestrel_adversary::fuzz_targets::TARGETS;
use peak_alloc::PeakAlloc;

#[global_allocator]
static HEAP: PeakAlloc = PeakAlloc;

/// What a target may allocate: its own small world and the coder's tables, and so much for each byte of input.
const FIXED: usize = 4 << 20;
const A_BYTE: usize = 1024;
const MUTANTS: usize = 50;

#[test]
fn no_input_panics_or_takes_memory_out_of_proportion() {
    static PANICKED: AtomicBool = AtomicBool::new(false);
    let report = std::panic::take_hook();
    std::panic::set_hook(Box::new(move |panic| {
        PANICKED.store(true, Ordering::SeqCst);
        report(panic);
    }));

    for target in TARGETS {
        let kept =
            fs::read_dir(Path::new(env!("CARGO_MANIFEST_DIR")).join("corpus").join(target.name)).into_iter().flatten();
        let kept =
            kept.map(|file| file.unwrap().path()).map(|path| (path.display().to_string(), fs::read(path).unwrap()));
        let seeds =
            (target.seeds)().into_iter().enumerate().map(|(at, seed)| (format!("{} seed {at}", target.name), seed));
        let mutants =
            target.mutants(MUTANTS).into_iter().map(|it| (format!("{} mutant {}", target.name, hex::encode(&it)), it));
        (target.run)(&[]);
        for (name, input) in seeds.chain(kept).chain(mutants) {
            let before = HEAP.current_usage();
            HEAP.reset_peak_usage();
            _ = std::panic::catch_unwind(|| (target.run)(&input));
            assert!(!PANICKED.load(Ordering::SeqCst), "{name} caused a panic");
            let took = HEAP.peak_usage().saturating_sub(before);
            assert!(took <= FIXED + A_BYTE * input.len(), "{name} has {} bytes, and took {took}", input.len());
        }
    }
}
