// What programs read from /dev, /proc and /sys.
#include "files.h"
#include <mntent.h>
#include <netdb.h>
#include <pwd.h>
#include <sys/prctl.h>
#include <sys/sysmacros.h>
#include <sys/vfs.h>

static void devices(void) {
    char bytes[64], zeroes[64] = {0};
    put("/dev/null", "gone");
    SAME(get("/dev/null"), "");
    EQ(status("/dev/null").st_rdev, makedev(1, 3));
    int zero = OK(open("/dev/zero", O_RDWR));
    EQ(read(OK(open("/dev/urandom", O_RDONLY)), bytes, sizeof bytes), sizeof bytes);
    CHECK(memcmp(bytes, zeroes, sizeof bytes));
    EQ(read(zero, bytes, sizeof bytes), sizeof bytes);
    CHECK(!memcmp(bytes, zeroes, sizeof bytes));
    EQ(lseek(zero, 10, SEEK_SET), 0);
    CHECK(!isatty(zero));
    char *shared = OK(mmap(NULL, 4096, PROT_READ | PROT_WRITE, MAP_SHARED, zero, 0));
    EQ(wait_status(CHILD(shared[0] = 1)), 0);
    EQ(shared[0], 1);
    FAILS(write(OK(open("/dev/full", O_WRONLY)), "x", 1), ENOSPC);
    struct statfs shm;
    OK(statfs("/dev/shm", &shm));
    EQ(shm.f_type, 0x01021994);
}

static void descriptors(void) {
    int ends[2];
    OK(pipe(ends));
    put(PATH("/dev/fd/%d", ends[1]), "piped");
    CHECK(!strncmp(target(PATH("/proc/self/fd/%d", ends[0])), "pipe:[", 6));
    OK(close(ends[1]));
    char text[8];
    EQ(read(ends[0], text, sizeof text), 5);
    EQ(read(ends[0], text, sizeof text), 0);
    OK(dup2(ends[0], 200));
    CHECK(strstr(listing("/proc/self/fd"), " 200 "));
    OK(close(200));
    FAILS(access("/proc/self/fd/200", F_OK), ENOENT);
}

static void *check_thread(void *unused) {
    CHECK(strstr(get("/proc/self/status"), "\nThreads:\t2\n"));
    SAME(target("/proc/thread-self"), PATH("%d/task/%d", getpid(), gettid()));
    EQ(atoi(get("/proc/thread-self/stat")), gettid());
    CHECK(strstr(listing("/proc/self/task"), PATH(" %d ", gettid())));
    return NULL;
}

static void this_process(const char *program) {
    EQ(atoi(target("/proc/self")), getpid());
    CHECK(strstr(listing("/proc"), PATH(" %d ", getpid())));
    SAME(get("/proc/self/cmdline"), program);
    CHECK(!memcmp(get("/proc/self/exe"), "\177ELF", 4));
    EQ(status("/proc/self/cwd/").st_ino, status(".").st_ino);
    OK(prctl(PR_SET_NAME, "renamed"));
    SAME(get("/proc/self/comm"), "renamed\n");
    const char *line = get("/proc/self/stat"), *start = PATH("%d (renamed) R %d %d ", getpid(), getppid(), getpgrp());
    CHECK(!strncmp(line, start, strlen(start)));
    int fields = 1;
    while ((line = strchr(line + 1, ' '))) fields++;
    EQ(fields, 52);
    pthread_t thread;
    EQ(pthread_create(&thread, NULL, check_thread, NULL), 0);
    EQ(pthread_join(thread, NULL), 0);
    pid_t gone = CHILD();
    EQ(wait_status(gone), 0);
    FAILS(open(PATH("/proc/%d/stat", gone), O_RDONLY), ENOENT);
}

// glibc finds the main thread's stack in /proc/self/maps.
static void main_stack(void) {
    pthread_attr_t attributes;
    void *low;
    size_t size;
    EQ(pthread_getattr_np(pthread_self(), &attributes), 0);
    EQ(pthread_attr_getstack(&attributes, &low, &size), 0);
    CHECK((char *)&size > (char *)low && (char *)&size < (char *)low + size);
}

static void this_machine(void) {
    long pages = 0;
    EQ(sscanf(get("/proc/meminfo"), "MemTotal: %ld kB", &pages), 1);
    EQ(pages / 4, sysconf(_SC_PHYS_PAGES));
    CHECK(sysconf(_SC_NPROCESSORS_ONLN) >= 1);
    CHECK(llabs((long long)atof(get("/proc/uptime")) - now_ns(CLOCK_BOOTTIME) / SECOND) < 30);
    CHECK(strstr(get("/proc/stat"), "\nbtime "));
    char name[65];
    OK(gethostname(name, sizeof name));
    SAME(get("/proc/sys/kernel/hostname"), PATH("%s\n", name));
    EQ(strlen(get("/proc/sys/kernel/random/uuid")), 37);
    CHECK(getmntent(setmntent("/proc/mounts", "r")));
    CHECK(gethostbyname("localhost"));
    SAME(getpwuid(0)->pw_name, "root");
}

int main(int count, char **arguments) {
    RUN(devices);
    RUN(descriptors);
    this_process(arguments[0]);
    RUN(main_stack);
    RUN(this_machine);
}
