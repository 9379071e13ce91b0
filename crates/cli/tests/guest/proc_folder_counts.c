// Programs count their threads and descriptors by the status of folders in /proc.
#include "check.h"
#include <glob.h>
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

static void *count_once_the_first_has_gone(void *unused) {
    char state = 0, line[256], path[64];
    int threads;
    while (state != 'Z') {
        sleep_ms(1);
        FILE *stat = fopen("/proc/self/stat", "r");
        CHECK(stat && fscanf(stat, "%*d %*s %c", &state) == 1);
        for (int field = 4; field <= 20; field++) EQ(fscanf(stat, "%s", line), 1);
        threads = atoi(line);
        fclose(stat);
    }
    EQ(threads, 2);
    FILE *file = fopen("/proc/self/status", "r");
    do CHECK(fgets(line, sizeof line, file));
    while (sscanf(line, "Threads: %d", &threads) != 1);
    EQ(threads, 2);
    EQ(status("/proc/self/task").st_nlink, 4);
    glob_t listed;
    EQ(glob("/proc/self/task/*/stat", 0, NULL, &listed), 0);
    EQ(listed.gl_pathc, 2);
    sprintf(path, "/proc/self/task/%d/stat", getpid());
    CHECK(!strcmp(listed.gl_pathv[0], path) || !strcmp(listed.gl_pathv[1], path));
    // Programs signal each thread that is listed.
    OK(syscall(SYS_tgkill, getpid(), getpid(), SIGUSR1));
    _exit(7);
}

static void a_first_thread_that_has_exited_still_counts(void) {
    pthread_t thread;
    pid_t child = CHILD(EQ(pthread_create(&thread, NULL, count_once_the_first_has_gone, NULL), 0); syscall(SYS_exit, 0));
    EQ(wait_status(child), 7 << 8);
}

int main(void) {
    RUN(a_first_thread_that_has_exited_still_counts);
    RUN(the_task_folder_has_a_link_for_each_thread);
    RUN(the_size_of_the_fd_folder_counts_descriptors);
}
