/*
 * An LD_PRELOAD library that injects disk, network and clock faults into one node. It maps the file
 * named by FAULT_SHIM_CONTROL_FILE, which FaultShim.java writes while the node runs.
 */
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <fcntl.h>
#include <limits.h>
#include <stdbool.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <sys/statvfs.h>
#include <time.h>
#include <unistd.h>

/* In the order of FaultShim.DiskState. benchmarks/replicas.sh uses SLOW and the receive delay. */
enum disk_state { HEALTHY, SYNC_STALLED, STALLED, SYNC_FAILING, FULL, SLOW };

struct control {
    int32_t disk_state;
    int32_t clock_offset_seconds;
    int32_t receive_delay_millis;
};

static const char *data_directory;
static struct control no_faults;
static volatile struct control *control = &no_faults;

/* Calls the C library's definition of the function. */
#define CALL_NEXT(function, ...)                      \
    ({                                                \
        static typeof(function) *next;                \
        if (!next) next = dlsym(RTLD_NEXT, #function); \
        next(__VA_ARGS__);                            \
    })

__attribute__((constructor)) static void map_control_file(void) {
    const char *path = getenv("FAULT_SHIM_CONTROL_FILE");
    data_directory = getenv("FAULT_SHIM_DATA_DIRECTORY");
    int fd = path && data_directory ? open(path, O_RDONLY) : -1;
    void *mapping = mmap(NULL, sizeof(struct control), PROT_READ, MAP_SHARED, fd, 0);
    if (mapping == MAP_FAILED) {
        perror("cannot map FAULT_SHIM_CONTROL_FILE");
        _exit(1);
    }
    close(fd);
    control = mapping;
}

/* Only the data directory is on the faulty disk: not sockets, the JDK or the node's own output. */
static bool is_data_file(int fd) {
    char link[32], path[PATH_MAX] = "";
    snprintf(link, sizeof link, "/proc/self/fd/%d", fd);
    return readlink(link, path, sizeof path - 1) > 0 &&
           strncmp(path, data_directory, strlen(data_directory)) == 0;
}

static void wait_while_stalled(int fd) {
    while (control->disk_state == STALLED && is_data_file(fd)) usleep(1000);
    if (control->disk_state == SLOW && is_data_file(fd)) usleep(5000);
}

static bool admit_sync(void) {
    while (control->disk_state == STALLED || control->disk_state == SYNC_STALLED) usleep(1000);
    if (control->disk_state == SLOW) usleep(200000);
    if (control->disk_state != SYNC_FAILING) return true;
    errno = EIO;
    return false;
}

/* A full disk still permits overwrites. An offset of -1 is the file's position. */
static bool admit_write(int fd, off_t offset, size_t count) {
    struct stat status;
    wait_while_stalled(fd);
    if (control->disk_state != FULL || !is_data_file(fd) || fstat(fd, &status) != 0) return true;
    if (offset < 0) offset = lseek(fd, 0, SEEK_CUR);
    if (offset + (off_t) count <= status.st_size) return true;
    errno = ENOSPC;
    return false;
}

int fsync(int fd) {
    return admit_sync() ? CALL_NEXT(fsync, fd) : -1;
}

int fdatasync(int fd) {
    return admit_sync() ? CALL_NEXT(fdatasync, fd) : -1;
}

ssize_t write(int fd, const void *buffer, size_t count) {
    return admit_write(fd, -1, count) ? CALL_NEXT(write, fd, buffer, count) : -1;
}

ssize_t pwrite(int fd, const void *buffer, size_t count, off_t offset) {
    return admit_write(fd, offset, count) ? CALL_NEXT(pwrite, fd, buffer, count, offset) : -1;
}

ssize_t pwrite64(int fd, const void *buffer, size_t count, off64_t offset) {
    return pwrite(fd, buffer, count, offset);
}

ssize_t pread(int fd, void *buffer, size_t count, off_t offset) {
    wait_while_stalled(fd);
    return CALL_NEXT(pread, fd, buffer, count, offset);
}

ssize_t pread64(int fd, void *buffer, size_t count, off64_t offset) {
    return pread(fd, buffer, count, offset);
}

ssize_t recv(int fd, void *buffer, size_t count, int flags) {
    if (control->receive_delay_millis > 0) usleep(control->receive_delay_millis * 1000);
    return CALL_NEXT(recv, fd, buffer, count, flags);
}

int statvfs64(const char *path, struct statvfs64 *status) {
    int result = CALL_NEXT(statvfs64, path, status);
    if (result == 0 && control->disk_state == FULL) status->f_bavail = status->f_bfree = 0;
    return result;
}

/* The JVM reads the wall clock here. Monotonic clocks do not jump. */
int clock_gettime(clockid_t clock, struct timespec *time) {
    int result = CALL_NEXT(clock_gettime, clock, time);
    if (result == 0 && clock == CLOCK_REALTIME) time->tv_sec += control->clock_offset_seconds;
    return result;
}
