// Preloaded into a node, this gives it a machine of its own: a clock, a disk and an address. See machine.py.
#define _GNU_SOURCE
#include <arpa/inet.h>
#include <dirent.h>
#include <dlfcn.h>
#include <errno.h>
#include <fcntl.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <time.h>
#include <unistd.h>

#define REAL(name) ((__typeof__(&name))dlsym(RTLD_NEXT, #name))

// The audit changes these while the node runs.
static volatile struct { long skew_s, write_errno, sync_errno, sync_delay_ms; } *knobs;
static __typeof__(&clock_gettime) real_clock_gettime;
static __typeof__(&write) real_write;
static int synced;

__attribute__((constructor)) static void attach(void) {
    if (knobs) return;
    real_clock_gettime = REAL(clock_gettime);
    real_write = REAL(write);
    synced = open(getenv("AUDIT_SYNCED"), O_WRONLY | O_APPEND | O_CREAT, 0600);
    knobs = mmap(NULL, sizeof *knobs, PROT_READ, MAP_SHARED, open(getenv("AUDIT_KNOBS"), O_RDONLY), 0);
}

int clock_gettime(clockid_t clock, struct timespec *now) {
    attach();
    int result = real_clock_gettime(clock, now);
    if (clock == CLOCK_REALTIME) now->tv_sec += knobs->skew_s;
    return result;
}

// A failing disk takes the first half of each write, until one byte is left.
ssize_t write(int file, const void *bytes, size_t length) {
    attach();
    struct stat about;
    int failure = knobs->write_errno;
    if (!failure || file <= STDERR_FILENO || fstat(file, &about) || !S_ISREG(about.st_mode))
        return real_write(file, bytes, length);
    if (length > 1) return real_write(file, bytes, length / 2);
    errno = failure;
    return -1;
}

// Notes what the call makes durable: the names that a directory had when it began, or a file's contents.
int fsync(int file) {
    if ((errno = knobs->sync_errno)) return -1;
    struct stat about;
    char *note;
    size_t length;
    FILE *lines = open_memstream(&note, &length);
    fstat(file, &about);
    if (S_ISDIR(about.st_mode)) {
        DIR *directory = fdopendir(openat(file, ".", O_RDONLY));
        for (struct dirent *entry; (entry = readdir(directory));)
            fprintf(lines, "name %lu %s\n", about.st_ino, entry->d_name);
        closedir(directory);
    } else {
        fprintf(lines, "contents %lu %ld %ld%09ld\n", about.st_ino, about.st_size, about.st_mtim.tv_sec,
                about.st_mtim.tv_nsec);
    }
    fclose(lines);
    usleep(knobs->sync_delay_ms * 1000);
    real_write(synced, note, length);
    free(note);
    return 0;
}

int fdatasync(int file) { return fsync(file); }

// Dials from the node's own address, by which a relay tells its peers apart.
int connect(int socket, const struct sockaddr *to, socklen_t length) {
    struct sockaddr_in from = {.sin_family = AF_INET, .sin_addr.s_addr = inet_addr(getenv("AUDIT_ADDRESS"))};
    if (to->sa_family == AF_INET) bind(socket, (struct sockaddr *)&from, sizeof from);
    return REAL(connect)(socket, to, length);
}
