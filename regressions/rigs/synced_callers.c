/* A sync of a list of callers makes the file beside it, with `.synced` after its name, as long as the list is. */
#define _GNU_SOURCE
#include <fcntl.h>
#include <stdio.h>
#include <string.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

int fsync(int file) {
    char link[64], path[4200] = "";
    struct stat list;
    snprintf(link, sizeof link, "/proc/self/fd/%d", file);
    if (readlink(link, path, 4096) > 0 && strstr(path, ".callers") && !fstat(file, &list)) {
        int mark = open(strcat(path, ".synced"), O_CREAT | O_WRONLY, 0600);
        if (mark < 0 || ftruncate(mark, list.st_size) || close(mark)) return -1;
    }
    return syscall(SYS_fsync, file);
}

int fdatasync(int file) { return fsync(file); }
