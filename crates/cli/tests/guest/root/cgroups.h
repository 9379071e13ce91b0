// Helpers for the tests of control groups, which work in /sys/fs/cgroup. Include this first.
#pragma once
#include "../check.h"
#include <poll.h>
#include <sched.h>
#include <stdarg.h>
#include <sys/stat.h>

#define PUT(...) OK(put(__VA_ARGS__))
#define READS(path, expected) ({ const char *text_ = get(path); \
    if (strcmp(text_, expected)) FAIL("%s reads \"%s\", not \"%s\"", path, text_, expected); })

static inline int put(const char *path, const char *format, ...) {
    char text[256];
    va_list arguments;
    va_start(arguments, format);
    int len = vsprintf(text, format, arguments), fd = open(path, O_WRONLY);
    if (fd == -1) return -1;
    int result = write(fd, text, len), error = errno;
    close(fd);
    return errno = error, result;
}

// The contents stand until the next call.
static inline const char *get(const char *path) {
    static char text[8192];
    int fd = open(path, O_RDONLY);
    if (fd == -1) FAIL("cannot open %s", path);
    text[OK(read(fd, text, sizeof text - 1))] = 0;
    close(fd);
    return text;
}

// The number on the line that starts with `name`.
static inline long long field(const char *path, const char *name) {
    for (const char *line = get(path); *line; line = strchr(line, '\n') + 1)
        if (!strncmp(line, name, strlen(name)) && strchr(" \t", line[strlen(name)])) return atoll(line + strlen(name));
    FAIL("%s has no %s", path, name);
}

static inline const char *format(const char *format, ...) {
    char *text;
    va_list arguments;
    va_start(arguments, format);
    OK(vasprintf(&text, format, arguments));
    return text;
}

static inline void join(const char *group) { PUT(format("%s/cgroup.procs", group), "0"); }

// Runs statements in a child that has joined a group by the time that this gives its pid.
#define CHILD_IN(group, ...) ({ int joined_[2]; OK(pipe(joined_)); \
    pid_t member_ = CHILD(join(group); close(joined_[1]); __VA_ARGS__); \
    close(joined_[1]); EQ(read(joined_[0], &(char){0}, 1), 0); close(joined_[0]); member_; })

static inline void end(pid_t child) {
    OK(kill(child, SIGKILL));
    EQ(wait_status(child), SIGKILL);
}

// Waits as a manager does, by polling the file, until it has this value.
static inline void await_field(const char *path, const char *name, long long value) {
    struct pollfd changed = {OK(open(path, O_RDONLY)), POLLPRI};
    char text[256];
    while (OK(pread(changed.fd, text, sizeof text, 0)), field(path, name) != value) EQ(poll(&changed, 1, 10000), 1);
    close(changed.fd);
}

static inline void start_in_root(void) {
    OK(chdir("/sys/fs/cgroup"));
    PUT("cgroup.subtree_control", "+cpu +cpuset +memory +pids");
}
