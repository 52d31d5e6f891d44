// Preloaded into a node, this fails the call FAILING_CALL with the error number FAILING_WITH,
// while the file FAILING_WHILE exists.

#define _GNU_SOURCE
#include <errno.h>
#include <stdbool.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>

static bool fails(const char *call) {
    if (strcmp(getenv("FAILING_CALL"), call) != 0 || access(getenv("FAILING_WHILE"), F_OK) != 0) {
        return false;
    }
    errno = atoi(getenv("FAILING_WITH"));
    return true;
}

int fdatasync(int file) {
    return fails("fdatasync") ? -1 : syscall(SYS_fdatasync, file);
}

ssize_t pwrite64(int file, const void *bytes, size_t length, off64_t offset) {
    return fails("pwrite64") ? -1 : syscall(SYS_pwrite64, file, bytes, length, offset);
}
