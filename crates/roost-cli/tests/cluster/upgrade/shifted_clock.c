// Preloaded into a process, this adds CLOCK_SHIFT_SECONDS to its wall clock.

#define _GNU_SOURCE
#include <dlfcn.h>
#include <stdlib.h>
#include <time.h>

static __typeof__(clock_gettime) *real;
static long shift;

int clock_gettime(clockid_t clock, struct timespec *time) {
    // An allocator may ask for the time before any constructor has run.
    if (!real) real = dlsym(RTLD_NEXT, "clock_gettime");
    int result = real(clock, time);
    if (clock == CLOCK_REALTIME) time->tv_sec += shift;
    return result;
}

__attribute__((constructor)) static void read_shift(void) {
    shift = atol(getenv("CLOCK_SHIFT_SECONDS"));
}
