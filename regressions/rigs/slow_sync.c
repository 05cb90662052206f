/* Each sync first takes as many milliseconds as the file that SLOW_SYNC names has bytes. */
#define _GNU_SOURCE
#include <stdlib.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

int fsync(int file) {
    struct stat delay;
    if (!stat(getenv("SLOW_SYNC"), &delay)) usleep(1000 * delay.st_size);
    return syscall(SYS_fsync, file);
}

int fdatasync(int file) { return fsync(file); }
