//! Expected failures whose outcome depends on timing. One that always fails uses `#[should_panic]` instead.

use std::fs::File;
use std::io::Write;

const LIST: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../regressions/expected-failures.txt");

/// The last assertion of a test of an open bug. It is an ordinary assertion, unless the list of expected failures names
/// the running test: then it prints the outcome, and adds it to the file that `KESTREL_LISTED_LOG` names. A listed test
/// that passes is a failure, unless its line ends with `timing`. `KESTREL_STRICT=1` ignores the list.
#[track_caller]
pub fn assert_unless_listed(holds: bool, message: impl std::fmt::Display) {
    let thread = std::thread::current();
    let test = thread.name().unwrap_or_default();
    let Some(Listed { bug, depends_on_timing }) = listed(test) else {
        assert!(holds, "{message}");
        return;
    };
    assert!(depends_on_timing || !holds, "this test passes, so expected-failures.txt must not list it");
    let outcome = if holds { "UNEXPECTED PASS" } else { "failed as expected" };
    let line = format!("{outcome} test {test} ({bug}): {message}\n");
    // The test harness hides what `eprintln!` prints, and nextest all the output of a test that passes.
    _ = std::io::stderr().write_all(line.as_bytes());
    if let Some(path) = std::env::var_os("KESTREL_LISTED_LOG") {
        File::options().create(true).append(true).open(path).unwrap().write_all(line.as_bytes()).unwrap();
    }
}

struct Listed {
    bug: String,
    depends_on_timing: bool,
}

fn listed(test: &str) -> Option<Listed> {
    if std::env::var_os("KESTREL_STRICT").is_some() {
        return None;
    }
    for line in std::fs::read_to_string(LIST).unwrap().lines() {
        if let [bug, module, name, ref rest @ ..] = line.split_whitespace().collect::<Vec<_>>()[..]
            && format!("{module}::{name}") == test
        {
            return Some(Listed { bug: bug.to_owned(), depends_on_timing: rest == ["timing"] });
        }
    }
    None
}
