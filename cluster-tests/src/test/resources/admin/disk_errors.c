/*
 * An LD_PRELOAD library that fails the I/O of files under DIRECTORY, where DIRECTORY is any path
 * that ends in /nodeN. While DIRECTORY.full exists, writes fail with ENOSPC. If DIRECTORY.sync-error
 * exists, the next fdatasync of a log segment deletes it and fails with EIO; as on Linux, a retry
 * would succeed. If DIRECTORY.unreadable is a hard link to a file, reads that cover byte 16,390 of
 * that file fail with EIO, as a bad sector does.
 */
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <limits.h>
#include <stdbool.h>
#include <stdio.h>
#include <string.h>
#include <sys/stat.h>
#include <unistd.h>

#define UNREADABLE_OFFSET 16390

/* Stores DIRECTORY + suffix in marker, if the descriptor's path starts with DIRECTORY + subpath. */
static bool find_marker(int descriptor, const char *subpath, const char *suffix, char *marker) {
    char link[32];
    snprintf(link, sizeof link, "/proc/self/fd/%d", descriptor);
    ssize_t length = readlink(link, marker, PATH_MAX - 32);
    marker[length < 0 ? 0 : length] = '\0';
    for (char *name = marker; (name = strstr(name, "/node")) != NULL; name++) {
        char *end = name + strlen("/node");
        if (*end >= '1' && *end <= '9' && strncmp(end + 1, subpath, strlen(subpath)) == 0) {
            strcpy(end + 1, suffix);
            return true;
        }
    }
    return false;
}

static bool is_disk_full(int descriptor) {
    char marker[PATH_MAX];
    bool full = find_marker(descriptor, "/", ".full", marker) && access(marker, F_OK) == 0;
    if (full) {
        errno = ENOSPC;
    }
    return full;
}

#define CALL_NEXT(name, ...) ((__typeof__(&name)) dlsym(RTLD_NEXT, #name))(__VA_ARGS__)

ssize_t write(int descriptor, const void *buffer, size_t size) {
    return is_disk_full(descriptor) ? -1 : CALL_NEXT(write, descriptor, buffer, size);
}

ssize_t pwrite64(int descriptor, const void *buffer, size_t size, off64_t offset) {
    return is_disk_full(descriptor) ? -1 : CALL_NEXT(pwrite64, descriptor, buffer, size, offset);
}

ssize_t pread64(int descriptor, void *buffer, size_t size, off64_t offset) {
    char marker[PATH_MAX];
    struct stat marked, opened;
    if (offset <= UNREADABLE_OFFSET && offset + (off64_t) size > UNREADABLE_OFFSET
            && find_marker(descriptor, "/", ".unreadable", marker) && stat(marker, &marked) == 0
            && fstat(descriptor, &opened) == 0 && marked.st_ino == opened.st_ino) {
        errno = EIO;
        return -1;
    }
    return CALL_NEXT(pread64, descriptor, buffer, size, offset);
}

ssize_t pread(int descriptor, void *buffer, size_t size, off_t offset) {
    return pread64(descriptor, buffer, size, offset);
}

int fdatasync(int descriptor) {
    char marker[PATH_MAX];
    if (find_marker(descriptor, "/log/", ".sync-error", marker) && unlink(marker) == 0) {
        errno = EIO;
        return -1;
    }
    return CALL_NEXT(fdatasync, descriptor);
}
