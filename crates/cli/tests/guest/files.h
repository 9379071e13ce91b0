// Helpers for the file system tests.
#pragma once
#include "check.h"
#include <dirent.h>
#include <limits.h>
#include <sys/mman.h>
#include <sys/stat.h>

#define SAME(actual, expected) ({ \
    const char *actual_text_ = (actual); \
    if (strcmp(actual_text_, expected)) FAIL("%s is \"%s\", not \"%s\"", #actual, actual_text_, expected); })

static inline void put(const char *path, const char *text) {
    int fd = OK(open(path, O_WRONLY | O_CREAT | O_TRUNC, 0644));
    EQ(write(fd, text, strlen(text)), strlen(text));
    OK(close(fd));
}

// The start of a file, until the next call.
static inline const char *get(const char *path) {
    static char text[65536];
    int fd = OK(open(path, O_RDONLY));
    size_t length = 0;
    for (ssize_t got; (got = OK(read(fd, text + length, sizeof text - 1 - length)));) length += got;
    text[length] = 0;
    OK(close(fd));
    return text;
}

// A formatted path, until the next call.
#define PATH(...) ({ static char path_[PATH_MAX + 64]; snprintf(path_, sizeof path_, __VA_ARGS__); path_; })

static inline const char *target(const char *path) {
    static char text[PATH_MAX];
    text[OK(readlink(path, text, sizeof text - 1))] = 0;
    return text;
}

static inline struct stat status(const char *path) {
    struct stat result;
    OK(lstat(path, &result));
    return result;
}

static inline struct stat status_of(int fd) {
    struct stat result;
    OK(fstat(fd, &result));
    return result;
}

// The names in a folder, sorted, each followed by a space.
static inline const char *listing(const char *path) {
    static char text[65536];
    struct dirent **names;
    int count = OK(scandir(path, &names, NULL, alphasort));
    text[0] = 0;
    for (int i = 0; i < count; i++) strcat(strcat(text, names[i]->d_name), " ");
    return text;
}
