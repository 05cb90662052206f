/* Each sync of the books, of a backup or of a folder takes a byte off the file `fuse`. The process that takes the last one dies. */
#define _GNU_SOURCE
#include <signal.h>
#include <stdio.h>
#include <string.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

int fsync(int file) {
    char link[64], path[4096] = "";
    struct stat synced, fuse;
    snprintf(link, sizeof link, "/proc/self/fd/%d", file);
    if (readlink(link, path, sizeof path - 1) > 0 && !fstat(file, &synced) && !stat("fuse", &fuse) && fuse.st_size > 0) {
        int counts = S_ISDIR(synced.st_mode) || strstr(path, "office") || strstr(path, ".books") || strstr(path, "ledger.sqlite");
        if (counts && !truncate("fuse", fuse.st_size - 1) && fuse.st_size == 1) raise(SIGKILL);
    }
    return syscall(SYS_fsync, file);
}

int fdatasync(int file) { return fsync(file); }
