// Helpers for the tests of mounts.
#pragma once
#include "../files.h"
#include <sched.h>
#include <sys/mount.h>
#include <sys/statfs.h>
#include <sys/statvfs.h>

#define BIND(from, to, flags) mount(from, to, NULL, MS_BIND | (flags), NULL)
#define MARK(path, flags) mount(NULL, path, NULL, flags, NULL)
#define TMPFS(path, flags, options) mount("tmp", path, "tmpfs", flags, options)
#define FOLDERS(...) ({ const char *names_[] = {__VA_ARGS__}; \
    for (size_t i_ = 0; i_ < sizeof names_ / sizeof *names_; i_++) OK(mkdir(names_[i_], 0755)); })

// Runs a test in a child with private mounts of its own, in an empty folder under /work.
#define RUN_ALONE(test) EQ(wait_status(CHILD( \
    OK(unshare(CLONE_NEWNS)); OK(MARK("/", MS_REC | MS_PRIVATE)); FOLDERS(#test); OK(chdir(#test)); RUN(test))), 0)

static inline int exists(const char *path) { return access(path, F_OK) == 0; }

// The last line of the mount table for a path under the working folder, from its sixth field on.
static inline const char *mount_line(const char *path) {
    char wanted[2 * PATH_MAX];
    int length = snprintf(wanted, sizeof wanted, " %s/%s ", target("/proc/self/cwd"), path);
    const char *found = "";
    for (char *line = strtok((char *)get("/proc/self/mountinfo"), "\n"); line; line = strtok(NULL, "\n"))
        if (strstr(line, wanted)) found = strstr(line, wanted) + length;
    return found;
}

// The same numbers below `bound` on every machine.
static inline unsigned draw(unsigned bound) {
    static uint64_t state = 1;
    state = state * 6364136223846793005u + 1442695040888963407u;
    return (state >> 33) % bound;
}
