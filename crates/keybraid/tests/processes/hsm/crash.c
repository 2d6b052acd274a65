// Preloaded into a node, it kills that just before its $CRASH_AT'th write to disk in a change of storage key.
// The change begins when the file $NEXT_KEY is synced, and runs on the threads that may block.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <signal.h>
#include <stdatomic.h>
#include <stdlib.h>
#include <string.h>
#include <sys/prctl.h>
#include <sys/stat.h>

static atomic_int steps;

static void step(int descriptor) {
    char thread[16];
    struct stat next, this;
    prctl(PR_GET_NAME, thread);
    int begins = !stat(getenv("NEXT_KEY"), &next) && !fstat(descriptor, &this) && next.st_ino == this.st_ino;
    if ((begins || steps) && !strncmp(thread, "tokio", 5) && ++steps == atoi(getenv("CRASH_AT"))) raise(SIGKILL);
}

int fsync(int descriptor) {
    step(descriptor);
    return ((int (*)(int))dlsym(RTLD_NEXT, "fsync"))(descriptor);
}

int fdatasync(int descriptor) {
    step(descriptor);
    return ((int (*)(int))dlsym(RTLD_NEXT, "fdatasync"))(descriptor);
}
