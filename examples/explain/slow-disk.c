/* Preloaded, this adds DELAY_MS to each sync in the folder that the file `slow-disk` names, which lies beside the library. */
#define _GNU_SOURCE
#include <dlfcn.h>
#include <limits.h>
#include <stdio.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>

static int is_slow(int file) {
    char path[PATH_MAX] = "", folder[PATH_MAX] = "", name[PATH_MAX];
    Dl_info library;
    dladdr((void *)is_slow, &library);
    snprintf(name, sizeof name, "%.*s", (int)(strlen(library.dli_fname) - strlen(".so")), library.dli_fname);
    FILE *order = fopen(name, "re");
    if (!order) return 0;
    int length = fgets(folder, sizeof folder, order) ? strcspn(folder, "\n") : 0;
    fclose(order);
    snprintf(name, sizeof name, "/proc/self/fd/%d", file);
    return length > 0 && readlink(name, path, sizeof path - 1) > 0 && strncmp(path, folder, length) == 0;
}

static int slowly(long call, int file) {
    if (is_slow(file)) usleep(1000 * DELAY_MS);
    return syscall(call, file);
}

int fsync(int file) { return slowly(SYS_fsync, file); }
int fdatasync(int file) { return slowly(SYS_fdatasync, file); }
