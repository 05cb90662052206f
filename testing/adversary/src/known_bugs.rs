//! Expected failures whose outcome depends on timing. One that always fails uses `#[should_panic]` instead.

const LIST: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../regressions/expected-failures.txt");

/// The last assertion of a test of an open bug. It is an ordinary assertion, unless the list of expected failures names
/// the running test: then it only prints the outcome. `KESTREL_STRICT=1` ignores the list.
#[track_caller]
pub fn assert_unless_listed(holds: bool, message: impl std::fmt::Display) {
    let thread = std::thread::current();
    let test = thread.name().unwrap_or_default();
    let Some(bug) = listed_bug(test) else {
        assert!(holds, "{message}");
        return;
    };
    let outcome = if holds { "passed, though listed".to_owned() } else { format!("failed as expected: {message}") };
    // The test harness hides what `eprintln!` prints.
    _ = std::io::Write::write_all(&mut std::io::stderr(), format!("{bug} {test}: {outcome}\n").as_bytes());
}

fn listed_bug(test: &str) -> Option<String> {
    if std::env::var_os("KESTREL_STRICT").is_some() {
        return None;
    }
    for line in std::fs::read_to_string(LIST).unwrap().lines() {
        if let [bug, module, name] = line.split_whitespace().collect::<Vec<_>>()[..]
            && format!("{module}::{name}") == test
        {
            return Some(bug.to_owned());
        }
    }
    None
}
