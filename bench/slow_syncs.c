/* Preloaded into each node of saved.py. A sync takes a millisecond for each byte of the file $SYNC_DELAY.
 *
 * It adds a line to $SYNC_LOG: when it began and ended on the monotonic clock, and its path.
 * With $SYNCS_QUEUE the disk does one sync at a time, so that overlapping them gains nothing. */
#define _GNU_SOURCE
#include <fcntl.h>
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

static pthread_mutex_t queue = PTHREAD_MUTEX_INITIALIZER;

static double now(void) {
    struct timespec now;
    clock_gettime(CLOCK_MONOTONIC, &now);
    return now.tv_sec + now.tv_nsec / 1e9;
}

static int slow_sync(long call, int file) {
    char link[64], path[4096] = "";
    struct stat delay;
    if (stat(getenv("SYNC_DELAY"), &delay) || !delay.st_size) return syscall(call, file);
    if (getenv("SYNCS_QUEUE")) pthread_mutex_lock(&queue);
    double began = now();
    usleep(1000 * delay.st_size);
    if (getenv("SYNCS_QUEUE")) pthread_mutex_unlock(&queue);

    snprintf(link, sizeof link, "/proc/self/fd/%d", file);
    int log = open(getenv("SYNC_LOG"), O_WRONLY | O_APPEND | O_CREAT | O_CLOEXEC, 0600);
    if (log < 0 || readlink(link, path, sizeof path - 1) < 0) abort();
    dprintf(log, "%.4f %.4f %s\n", began, now(), path);
    close(log);
    return syscall(call, file);
}

int fsync(int file) { return slow_sync(SYS_fsync, file); }

int fdatasync(int file) { return slow_sync(SYS_fdatasync, file); }
