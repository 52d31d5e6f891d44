// Preloaded into a node, this fills what is written to a log segment with rubbish until that file is
// synced. So killing the node is the worst of power cuts. Syncs hang while the file HUNG_WHILE exists.

#define _GNU_SOURCE
#include <pthread.h>
#include <stdbool.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

struct unsynced {
    ino_t inode;
    int file;
    void *bytes;
    size_t length;
    off64_t offset;
    struct unsynced *next;
};

// Oldest first.
static struct unsynced *writes;
static pthread_mutex_t lock = PTHREAD_MUTEX_INITIALIZER;

// Zero for any other file.
static ino_t segment_inode(int file) {
    char link[32], path[4096] = {0};
    struct stat found;
    snprintf(link, sizeof link, "/proc/self/fd/%d", file);
    bool is_segment = readlink(link, path, sizeof path - 1) > 0 && strstr(path, "/log/");
    return is_segment && fstat(file, &found) == 0 ? found.st_ino : 0;
}

ssize_t pwrite64(int file, const void *bytes, size_t length, off64_t offset) {
    ino_t inode = segment_inode(file);
    if (!inode) {
        return syscall(SYS_pwrite64, file, bytes, length, offset);
    }
    struct unsynced *write = malloc(sizeof *write), **end = &writes;
    *write = (struct unsynced){inode, file, aligned_alloc(4096, length), length, offset, 0};
    pthread_mutex_lock(&lock);
    long done = syscall(SYS_pwrite64, file, memset(write->bytes, 0xee, length), length, offset);
    memcpy(write->bytes, bytes, length);
    while (*end) {
        end = &(*end)->next;
    }
    *end = write;
    pthread_mutex_unlock(&lock);
    return done;
}

int fdatasync(int file) {
    ino_t inode = segment_inode(file);
    // The wait gives a cut something to meet.
    do {
        usleep(5000);
    } while (getenv("HUNG_WHILE") && access(getenv("HUNG_WHILE"), F_OK) == 0);
    pthread_mutex_lock(&lock);
    for (struct unsynced **link = &writes, *it; (it = *link);) {
        if (it->inode != inode) {
            link = &it->next;
            continue;
        }
        if (syscall(SYS_pwrite64, it->file, it->bytes, it->length, it->offset) != it->length) {
            abort();
        }
        *link = it->next;
        free(it->bytes);
        free(it);
    }
    pthread_mutex_unlock(&lock);
    return 0;
}
