// Preloaded into a node, this holds up each read whose bytes contain the text BAD_SECTOR, while the
// file HUNG_WHILE exists.

#define _GNU_SOURCE
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>

ssize_t pread64(int file, void *bytes, size_t length, off64_t offset) {
    ssize_t got = syscall(SYS_pread64, file, bytes, length, offset);
    const char *mark = getenv("BAD_SECTOR");
    while (got > 0 && access(getenv("HUNG_WHILE"), F_OK) == 0 &&
           memmem(bytes, got, mark, strlen(mark))) {
        usleep(5000);
    }
    return got;
}
