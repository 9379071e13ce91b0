// Programs count their threads and descriptors by the status of folders in /proc.
#include "check.h"
#include <sys/stat.h>

static struct stat status(const char *path) {
    struct stat status;
    OK(stat(path, &status));
    return status;
}

static void *wait_for_a_byte(void *pipe) { return (void *)OK(read(*(int *)pipe, &(char){0}, 1)); }

static void the_task_folder_has_a_link_for_each_thread(void) {
    int ends[2], folder = OK(open("/proc/self/task", O_RDONLY));
    EQ(status("/proc/self/task/").st_nlink, 3);
    CHECK(status("/proc/1/task").st_nlink >= 3);
    pthread_t thread;
    OK(pipe(ends));
    EQ(pthread_create(&thread, NULL, wait_for_a_byte, ends), 0);
    struct stat held;
    OK(fstat(folder, &held));
    EQ(held.st_nlink, 4);
    OK(write(ends[1], "x", 1));
    EQ(pthread_join(thread, NULL), 0);
    while (status("/proc/self/task").st_nlink != 3) sleep_ms(1);
}

// Before Linux 6.2 it is zero.
static void the_size_of_the_fd_folder_counts_descriptors(void) {
    long before = status("/proc/self/fd").st_size;
    OK(dup(1));
    EQ(status("/proc/self/fd").st_size, before ? before + 1 : 0);
    EQ(status("/proc/self/fdinfo").st_size, 0);
    EQ(status("/proc/self/fd").st_nlink, 2);
}

int main(void) {
    RUN(the_task_folder_has_a_link_for_each_thread);
    RUN(the_size_of_the_fd_folder_counts_descriptors);
}
