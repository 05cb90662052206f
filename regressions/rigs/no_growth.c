/* A disk that is over its quota: no write makes a file in FOLDER longer while FOLDER.full exists. */
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <stdio.h>
#include <string.h>
#include <sys/stat.h>
#include <unistd.h>
#define REAL(name) ((__typeof__(&name))dlsym(RTLD_NEXT, #name))

static int is_refused(int fd, off64_t end) {
    char link[64], path[4200] = {0};
    struct stat file;
    snprintf(link, sizeof link, "/proc/self/fd/%d", fd);
    if (fstat(fd, &file) || !S_ISREG(file.st_mode) || end <= file.st_size || readlink(link, path, 4096) < 0) return 0;
    strcpy(strrchr(path, '/'), ".full");
    return access(path, F_OK) ? 0 : (errno = ENOSPC);
}

ssize_t write(int fd, const void *bytes, size_t length) {
    return is_refused(fd, lseek64(fd, 0, SEEK_CUR) + length) ? -1 : REAL(write)(fd, bytes, length);
}

ssize_t pwrite64(int fd, const void *bytes, size_t length, off64_t at) {
    return is_refused(fd, at + length) ? -1 : REAL(pwrite64)(fd, bytes, length, at);
}
