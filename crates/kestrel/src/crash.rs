//! How the program ends on a bug: at once in every build, and with no core file, since its memory holds a key.

use rustix::process::{Resource, Rlimit, setrlimit};

/// Call it first of all.
pub fn abort_on_panic_without_core() {
    _ = setrlimit(Resource::Core, Rlimit { current: Some(0), maximum: Some(0) });
    // A release build aborts anyway. A debug build would go on without the thread, and hide the bug from tests.
    let report = std::panic::take_hook();
    std::panic::set_hook(Box::new(move |panic| {
        report(panic);
        std::process::abort();
    }));
}
