// Preloaded into a node, this stands in for DNS. While the file SLOW_WHILE exists, a lookup takes
// LOOKUP_SECONDS. A name with two.test in it has two addresses, and any other has one, on loopback.
// Only alias.test, which no test dials, has an address elsewhere.

#define _GNU_SOURCE
#include <dlfcn.h>
#include <netdb.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

int getaddrinfo(const char *name, const char *service, const struct addrinfo *hints,
                struct addrinfo **found) {
    __typeof__(getaddrinfo) *real = dlsym(RTLD_NEXT, "getaddrinfo");
    if (getenv("SLOW_WHILE") && access(getenv("SLOW_WHILE"), F_OK) == 0) {
        sleep(atoi(getenv("LOOKUP_SECONDS")));
    }
    if (strcmp(name, "alias.test") == 0) {
        return real("192.0.2.1", service, hints, found);
    }
    if (strstr(name, "two.test") && real("127.0.0.2", service, hints, found) == 0) {
        found = &(*found)->ai_next;
    }
    return real("127.0.0.1", service, hints, found);
}
