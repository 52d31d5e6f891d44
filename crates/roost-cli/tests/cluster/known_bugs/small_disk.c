// Preloaded into a node, this gives the folder DISK_FOLDER a size of DISK_BYTES: a write that would
// pass that fails, and statfs says how much is left.

#define _GNU_SOURCE
#include <errno.h>
#include <ftw.h>
#include <linux/filter.h>
#include <linux/seccomp.h>
#include <signal.h>
#include <stdbool.h>
#include <stddef.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/prctl.h>
#include <sys/statfs.h>
#include <sys/syscall.h>
#include <ucontext.h>
#include <unistd.h>

#ifdef __x86_64__
#define SECOND_ARGUMENT gregs[REG_RSI]
#define RESULT gregs[REG_RAX]
#else
#define SECOND_ARGUMENT regs[1]
#define RESULT regs[0]
#endif

static __thread long used;

static int count(const char *path, const struct stat *file, int kind) {
    used += kind == FTW_F ? file->st_size : 0;
    return 0;
}

static long free_bytes(void) {
    used = 0;
    ftw(getenv("DISK_FOLDER"), count, 4);
    long left = atol(getenv("DISK_BYTES")) - used;
    return left > 0 ? left : 0;
}

static bool fits(int file, size_t length, off64_t offset) {
    char link[32], path[4096] = {0};
    struct stat now;
    snprintf(link, sizeof link, "/proc/self/fd/%d", file);
    if (readlink(link, path, sizeof path - 1) < 0 || !strstr(path, getenv("DISK_FOLDER")) ||
        fstat(file, &now) != 0) {
        return true;
    }
    long growth = (offset < 0 ? now.st_size : offset) + length - now.st_size;
    if (growth <= 0 || growth <= free_bytes()) {
        return true;
    }
    errno = ENOSPC;
    return false;
}

ssize_t write(int file, const void *bytes, size_t length) {
    return fits(file, length, -1) ? syscall(SYS_write, file, bytes, length) : -1;
}

ssize_t pwrite64(int file, const void *bytes, size_t length, off64_t offset) {
    return fits(file, length, offset) ? syscall(SYS_pwrite64, file, bytes, length, offset) : -1;
}

static void answer_statfs(int signal, siginfo_t *info, void *context) {
    mcontext_t *registers = &((ucontext_t *)context)->uc_mcontext;
    long size = atol(getenv("DISK_BYTES")) / 4096, left = free_bytes() / 4096;
    *(struct statfs *)registers->SECOND_ARGUMENT = (struct statfs){
        .f_bsize = 4096, .f_frsize = 4096, .f_blocks = size, .f_bfree = left, .f_bavail = left};
    registers->RESULT = 0;
}

// The node calls statfs without the C library, so the call itself is trapped.
__attribute__((constructor)) static void trap_statfs(void) {
    struct sock_filter rules[] = {
        BPF_STMT(BPF_LD | BPF_W | BPF_ABS, offsetof(struct seccomp_data, nr)),
        BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, SYS_statfs, 0, 1),
        BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_TRAP),
        BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ALLOW),
    };
    struct sock_fprog filter = {sizeof rules / sizeof *rules, rules};
    struct sigaction action = {.sa_sigaction = answer_statfs, .sa_flags = SA_SIGINFO};
    if (sigaction(SIGSYS, &action, NULL) || prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0) ||
        prctl(PR_SET_SECCOMP, SECCOMP_MODE_FILTER, &filter)) {
        perror("cannot trap statfs");
        abort();
    }
}
