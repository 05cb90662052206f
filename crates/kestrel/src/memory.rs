//! Keeping a process small. Both of these are only hints, and do nothing on other systems.
#![allow(unsafe_code)]

use std::time::Duration;

/// By then a node has usually shaken hands with its neighbours and compared blocks.
const STARTING: Duration = Duration::from_secs(10);

/// Left to itself, glibc soon keeps freed buffers of up to 32 MB, in a heap for each thread. A merge then takes a fifth
/// more memory. Call it before any other thread exists.
pub fn give_back_large_buffers() {
    #[cfg(all(target_os = "linux", target_env = "gnu"))]
    // SAFETY: it sets one number in the allocator, and no other thread exists yet.
    unsafe {
        libc::mallopt(libc::M_MMAP_THRESHOLD, 256 << 10);
    }
}

/// Starting runs much code that is seldom needed again, and Linux maps 64 KB around each page that is touched. This
/// lets go of all the program's pages, once. Those that are still used come back from the page cache.
pub fn let_go_of_starting_code() {
    _ = std::thread::Builder::new().spawn(|| {
        std::thread::sleep(STARTING);
        unmap_code();
    });
}

fn unmap_code() {
    #[cfg(all(target_os = "linux", target_env = "gnu"))]
    {
        unsafe extern "C" {
            static __executable_start: u8;
            static etext: u8;
        }
        let (start, end) = (&raw const __executable_start, &raw const etext);
        // A whole number of pages of any size, so that no writable one is reached.
        let length = (end.addr() - start.addr()) & !0xffff;
        // SAFETY: between these two, linkers put only code and constants. Those pages are never written, so the file
        // gives the same bytes again.
        unsafe { libc::madvise(start.cast_mut().cast(), length, libc::MADV_DONTNEED) };
    }
}
