// Preloaded into a node, this holds up the saving of its configuration while the file HUNG_WHILE exists.

#define _GNU_SOURCE
#include <stdlib.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

int fchmod(int file, mode_t mode) {
    while (access(getenv("HUNG_WHILE"), F_OK) == 0) {
        usleep(5000);
    }
    return syscall(SYS_fchmod, file, mode);
}
