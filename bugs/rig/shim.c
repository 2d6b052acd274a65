// Preloaded, this gives a process a slow disk or a wrong clock. Each fault's size is the target of the
// symbolic link $FAULTS/PID.NAME, which can change at any time, or else the variable NAME.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

static long fault(const char *name) {
    char path[4096], size[32] = {0};
    int error = errno;
    snprintf(path, sizeof path, "%s/%d.%s", getenv("FAULTS"), getpid(), name);
    const char *text = readlink(path, size, sizeof size - 1) > 0 ? size : getenv(name);
    errno = error;
    return text ? atol(text) : 0;
}

// A negative delay lasts until it is changed.
static void linger(void) {
    long ms;
    while ((ms = fault("SYNC_MS")) < 0) usleep(5000);
    if (ms) usleep(1000 * ms);
}

int fsync(int fd) {
    linger();
    return syscall(SYS_fsync, fd);
}

int fdatasync(int fd) {
    linger();
    return syscall(SYS_fdatasync, fd);
}

int clock_gettime(clockid_t clock, struct timespec *time) {
    static int (*real)(clockid_t, struct timespec *);
    if (!real) real = dlsym(RTLD_NEXT, "clock_gettime");
    int outcome = real(clock, time);
    if (clock == CLOCK_REALTIME) time->tv_sec += fault("AHEAD_S");
    return outcome;
}
