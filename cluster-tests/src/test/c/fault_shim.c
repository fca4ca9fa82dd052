/*
 * An LD_PRELOAD library that injects disk, network and clock faults into one node. It maps the file
 * named by FAULT_SHIM_CONTROL_FILE, which FaultShim.java writes while the node runs.
 */
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <fcntl.h>
#include <limits.h>
#include <pthread.h>
#include <stdarg.h>
#include <stdbool.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <sys/statvfs.h>
#include <sys/syscall.h>
#include <sys/uio.h>
#include <time.h>
#include <unistd.h>

/* In the order of FaultShim.DiskState. benchmarks/replicas.sh uses SLOW and the receive delay. */
enum disk_state { HEALTHY, SYNC_STALLED, STALLED, SYNC_FAILING, FULL, SLOW, ROW_SYNC_STALLED };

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
static bool is_data_path(const char *path) {
    return strncmp(path, data_directory, strlen(data_directory)) == 0;
}

static bool is_data_file(int fd) {
    char link[32], path[PATH_MAX] = "";
    snprintf(link, sizeof link, "/proc/self/fd/%d", fd);
    return readlink(link, path, sizeof path - 1) > 0 && is_data_path(path);
}

static void wait_while_stalled(int fd) {
    while (control->disk_state == STALLED && is_data_file(fd)) usleep(1000);
    if (control->disk_state == SLOW && is_data_file(fd)) usleep(5000);
}

static void wait_while_path_stalled(const char *path) {
    char resolved[PATH_MAX];
    while (control->disk_state == STALLED && realpath(path, resolved) && is_data_path(resolved)) usleep(1000);
}

static bool is_row_file(int fd) {
    char link[32], path[PATH_MAX] = "";
    snprintf(link, sizeof link, "/proc/self/fd/%d", fd);
    return readlink(link, path, sizeof path - 1) > 0 && is_data_path(path)
        && strncmp(path + strlen(data_directory), "rows/", strlen("rows/")) == 0;
}

static bool admit_sync(int fd) {
    while (control->disk_state == ROW_SYNC_STALLED && is_row_file(fd)) usleep(1000);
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
    return admit_sync(fd) ? CALL_NEXT(fsync, fd) : -1;
}

int fdatasync(int fd) {
    return admit_sync(fd) ? CALL_NEXT(fdatasync, fd) : -1;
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

ssize_t read(int fd, void *buffer, size_t count) {
    wait_while_stalled(fd);
    return CALL_NEXT(read, fd, buffer, count);
}

ssize_t readv(int fd, const struct iovec *buffers, int buffer_count) {
    wait_while_stalled(fd);
    return CALL_NEXT(readv, fd, buffers, buffer_count);
}

ssize_t writev(int fd, const struct iovec *buffers, int buffer_count) {
    size_t count = 0;
    for (int index = 0; index < buffer_count; index++) count += buffers[index].iov_len;
    return admit_write(fd, -1, count) ? CALL_NEXT(writev, fd, buffers, buffer_count) : -1;
}

/* The wait follows the call, since only the descriptor gives the real path of a new file. */
int open(const char *path, int flags, ...) {
    va_list arguments;
    va_start(arguments, flags);
    bool has_mode = (flags & O_CREAT) || (flags & O_TMPFILE) == O_TMPFILE;
    int fd = openat(AT_FDCWD, path, flags, has_mode ? va_arg(arguments, mode_t) : 0);
    va_end(arguments);
    if (fd >= 0) wait_while_stalled(fd);
    return fd;
}

int open64(const char *path, int flags, ...) __attribute__((alias("open")));

int rename(const char *old_path, const char *new_path) {
    wait_while_path_stalled(old_path);
    return CALL_NEXT(rename, old_path, new_path);
}

int unlink(const char *path) {
    wait_while_path_stalled(path);
    return CALL_NEXT(unlink, path);
}

int ftruncate(int fd, off_t length) {
    wait_while_stalled(fd);
    return CALL_NEXT(ftruncate, fd, length);
}

int ftruncate64(int fd, off64_t length) {
    return ftruncate(fd, length);
}

/*
 * No library can stall a page fault, so a mapped file stalls when it is mapped. A memory allocator
 * calls this before dlsym works.
 */
void *mmap(void *address, size_t length, int protection, int flags, int fd, off_t offset) {
    if (fd >= 0) wait_while_stalled(fd);
    return (void *) syscall(SYS_mmap, address, length, protection, flags, fd, offset);
}

void *mmap64(void *address, size_t length, int protection, int flags, int fd, off64_t offset) {
    return mmap(address, length, protection, flags, fd, offset);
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

/*
 * The kernel's wall clock has not moved, so a deadline on the node's has to be moved back. After a
 * backward jump every such wait would otherwise end at once, and its thread would spin. A condition
 * variable does not tell its clock, but no monotonic deadline is 30 years after the boot.
 */
int pthread_cond_timedwait(pthread_cond_t *condition, pthread_mutex_t *mutex, const struct timespec *deadline) {
    bool is_wall_clock = deadline->tv_sec > 1000000000;
    return pthread_cond_clockwait(condition, mutex, is_wall_clock ? CLOCK_REALTIME : CLOCK_MONOTONIC, deadline);
}

int pthread_cond_clockwait(pthread_cond_t *condition, pthread_mutex_t *mutex, clockid_t clock,
                           const struct timespec *deadline) {
    struct timespec kernel_deadline = *deadline;
    if (clock == CLOCK_REALTIME) kernel_deadline.tv_sec -= control->clock_offset_seconds;
    return CALL_NEXT(pthread_cond_clockwait, condition, mutex, clock, &kernel_deadline);
}
