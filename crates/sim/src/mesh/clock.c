// A preloaded library that moves a process's clocks. CLOCK_FILE names a file of two 64-bit numbers: the seconds to add
// to every clock, and more to add to the calendar alone. Rust's timed waits name a moment, so those are moved back again.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <fcntl.h>
#include <linux/futex.h>
#include <stdarg.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <time.h>
static volatile long *ahead;
static int (*real_clock)(clockid_t, struct timespec *);
static long (*real_syscall)(long, ...);
__attribute__((constructor)) static void start(void) {
    real_clock = dlsym(RTLD_NEXT, "clock_gettime");
    real_syscall = dlsym(RTLD_NEXT, "syscall");
    ahead = mmap(0, 2 * sizeof(long), PROT_READ, MAP_SHARED, open(getenv("CLOCK_FILE"), O_RDONLY), 0);
}
int clock_gettime(clockid_t clock, struct timespec *time) {
    if (!ahead) start();
    int result = real_clock(clock, time);
    if (clock == CLOCK_MONOTONIC || clock == CLOCK_REALTIME) time->tv_sec += *ahead;
    if (clock == CLOCK_REALTIME) time->tv_sec += ahead[1];
    return result;
}
long syscall(long number, ...) {
    long a[6];
    struct timespec until;
    va_list list;
    if (!ahead) start();
    va_start(list, number);
    for (int i = 0; i < 6; i++) a[i] = va_arg(list, long);
    va_end(list);
    if (number == SYS_futex && (a[1] & FUTEX_CMD_MASK) == FUTEX_WAIT_BITSET && a[3]) {
        until = *(struct timespec *)a[3];
        until.tv_sec = until.tv_sec > *ahead ? until.tv_sec - *ahead : 0;
        a[3] = (long)&until;
    }
    return real_syscall(number, a[0], a[1], a[2], a[3], a[4], a[5]);
}
