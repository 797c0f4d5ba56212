// Adds 30 ms to each read and each write of a store in a local folder, which opens one file for each.
//
//     cc -shared -fPIC -o /tmp/slow-store.so scripts/slow-store.c
//     SLOW_STORE=/path/to/store LD_PRELOAD=/tmp/slow-store.so freshet worker --store /path/to/store ...
#define _GNU_SOURCE
#include <fcntl.h>
#include <stdarg.h>
#include <stdlib.h>
#include <string.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

int open64(const char *path, int flags, ...) {
    va_list rest;
    va_start(rest, flags);
    mode_t mode = va_arg(rest, mode_t);
    va_end(rest);

    // A write also opens its folder, to sync it. That is not a request of its own.
    const char *store = getenv("SLOW_STORE");
    struct stat found;
    if (store && strncmp(path, store, strlen(store)) == 0 && !(stat(path, &found) == 0 && S_ISDIR(found.st_mode))) {
        usleep(30 * 1000);
    }
    return syscall(SYS_openat, AT_FDCWD, path, flags, mode);
}
