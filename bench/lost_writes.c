/* Each sync copies its file, or its folder's listing, into the folder $SYNCED, named by its inode. See lost_writes.py. */
#define _GNU_SOURCE
#include <dirent.h>
#include <errno.h>
#include <fcntl.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/file.h>
#include <sys/sendfile.h>
#include <sys/stat.h>
#include <unistd.h>

/* A sync takes up to this long, so that a kill often falls between a write and its sync. */
#define MOST_MICROSECONDS 20000

static void list_folder(const char *path, int copy) {
    DIR *folder = opendir(path);
    if (!folder) abort();
    for (struct dirent *entry; (entry = readdir(folder));)
        dprintf(copy, "%lu %d %s\n", entry->d_ino, entry->d_type == DT_DIR, entry->d_name);
    closedir(folder);
}

/* Closing a second descriptor would drop SQLite's locks, so only a file that cannot be read is opened again. */
static void copy_file(int file, const char *path, int copy) {
    int source = (fcntl(file, F_GETFL) & O_ACCMODE) == O_WRONLY ? open(path, O_RDONLY | O_CLOEXEC) : file;
    off_t offset = 0;
    ssize_t sent;
    while ((sent = sendfile(copy, source, &offset, 1 << 30)))
        if (sent < 0 && errno != EINTR) abort();
    if (source != file) close(source);
}

/* To show that a check notices a missing sync, $NEVER_SYNCED names a part of the paths whose syncs do nothing. */
static int is_never_synced(const char *path) {
    char target[4096] = "";
    const char *part = getenv("NEVER_SYNCED");
    return part && readlink(path, target, sizeof target - 1) > 0 && strstr(target, part);
}

int fsync(int file) {
    char path[64], name[32];
    struct stat facts;
    if (fstat(file, &facts)) return -1;
    snprintf(path, sizeof path, "/proc/self/fd/%d", file);
    snprintf(name, sizeof name, "%lu", facts.st_ino);
    if (is_never_synced(path)) return 0;

    int synced = open(getenv("SYNCED"), O_RDONLY | O_CLOEXEC);
    while (flock(synced, LOCK_EX))
        if (errno != EINTR) abort();
    int copy = openat(synced, "draft", O_WRONLY | O_CREAT | O_TRUNC | O_CLOEXEC, 0600);
    if (S_ISDIR(facts.st_mode)) list_folder(path, copy);
    else copy_file(file, path, copy);
    close(copy);
    usleep(random() % MOST_MICROSECONDS);
    if (renameat(synced, "draft", synced, name)) abort();
    close(synced);
    return 0;
}

int fdatasync(int file) { return fsync(file); }
