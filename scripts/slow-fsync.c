// Adds 100 ms to each write to a store in a local folder, which syncs the file and then its folder.
//
//     cc -shared -fPIC -o /tmp/slow-fsync.so scripts/slow-fsync.c
//     LD_PRELOAD=/tmp/slow-fsync.so freshet bench --spawn ...
#include <sys/syscall.h>
#include <unistd.h>

int fsync(int fd) {
    usleep(50 * 1000);
    return syscall(SYS_fsync, fd);
}
