/* A disk that is over its quota: `write` makes no file in FOLDER longer while FOLDER.full exists. */
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <stdio.h>
#include <string.h>
#include <sys/stat.h>
#include <unistd.h>

ssize_t write(int fd, const void *bytes, size_t length) {
    char link[64], path[4200] = {0};
    struct stat file;
    snprintf(link, sizeof link, "/proc/self/fd/%d", fd);
    int grows = !fstat(fd, &file) && S_ISREG(file.st_mode) && lseek(fd, 0, SEEK_CUR) + (off_t)length > file.st_size;
    if (grows && readlink(link, path, 4096) > 0) {
        strcpy(strrchr(path, '/'), ".full");
        if (!access(path, F_OK)) {
            errno = ENOSPC;
            return -1;
        }
    }
    return ((__typeof__(&write))dlsym(RTLD_NEXT, "write"))(fd, bytes, length);
}
