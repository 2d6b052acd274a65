// Preloaded, this holds the folder $QUOTA_DIR to $QUOTA_BYTES. As with a user's quota, only a write shows the limit.
#define _GNU_SOURCE
#include <dirent.h>
#include <errno.h>
#include <stdlib.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

// How much of a write fits. A negative offset is the file's end.
static size_t fitting(int fd, size_t bytes, off_t offset) {
    struct stat own, each;
    DIR *folder = fstat(fd, &own) == 0 && S_ISREG(own.st_mode) ? opendir(getenv("QUOTA_DIR")) : NULL;
    if (!folder) return bytes;
    long left = atol(getenv("QUOTA_BYTES")), is_within = 0;
    for (struct dirent *entry; (entry = readdir(folder));) {
        if (fstatat(dirfd(folder), entry->d_name, &each, 0) || !S_ISREG(each.st_mode)) continue;
        left -= each.st_size;
        is_within |= each.st_ino == own.st_ino && each.st_dev == own.st_dev;
    }
    closedir(folder);
    long room = (left > 0 ? left : 0) + (offset < 0 ? 0 : own.st_size - offset);
    return !is_within || room >= (long)bytes ? bytes : room > 0 ? room : 0;
}

static ssize_t refuse(void) {
    errno = EDQUOT;
    return -1;
}

ssize_t write(int fd, const void *data, size_t bytes) {
    size_t fits = fitting(fd, bytes, -1);
    return bytes && !fits ? refuse() : syscall(SYS_write, fd, data, fits);
}

ssize_t pwrite64(int fd, const void *data, size_t bytes, off64_t offset) {
    size_t fits = fitting(fd, bytes, offset);
    return bytes && !fits ? refuse() : syscall(SYS_pwrite64, fd, data, fits, offset);
}
