/* Preloaded into each node of catchment.py, so that a power cut can drop what the node has not synced.
 *
 * A sync leaves the file's durable length in its attribute `user.synced`. The nanoseconds that all syncs have taken are in
 * `user.sync_ns` of the node's log, which is its standard error. Both are 64-bit numbers. */
#define _GNU_SOURCE
#include <pthread.h>
#include <stdint.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/xattr.h>
#include <time.h>
#include <unistd.h>

static pthread_mutex_t lock = PTHREAD_MUTEX_INITIALIZER;
static int64_t total_ns;

static int64_t now_ns(void) {
    struct timespec now;
    clock_gettime(CLOCK_MONOTONIC, &now);
    return now.tv_sec * 1000000000LL + now.tv_nsec;
}

static int sync_and_mark(long call, int file) {
    struct stat before, after;
    if (fstat(file, &before)) return -1;
    int64_t began = now_ns(), synced = 0;
    if (syscall(call, file)) return -1;
    int64_t took = now_ns() - began;
    pthread_mutex_lock(&lock);
    total_ns += took;
    fsetxattr(STDERR_FILENO, "user.sync_ns", &total_ns, sizeof total_ns, 0);
    if (S_ISREG(before.st_mode) && !fstat(file, &after)) {
        /* Another thread may have synced more meanwhile, and the file may have been cut. */
        fgetxattr(file, "user.synced", &synced, sizeof synced);
        if (synced < before.st_size) synced = before.st_size;
        if (synced > after.st_size) synced = after.st_size;
        fsetxattr(file, "user.synced", &synced, sizeof synced, 0);
    }
    pthread_mutex_unlock(&lock);
    return 0;
}

int fsync(int file) { return sync_and_mark(SYS_fsync, file); }

int fdatasync(int file) { return sync_and_mark(SYS_fdatasync, file); }
