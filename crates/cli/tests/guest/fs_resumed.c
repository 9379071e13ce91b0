// Calls that go on after their file or folder has changed: a listing, and a wait for a lock.
#include "files.h"

enum { FILES = 300 };

static void a_position_outlasts_its_descriptor_and_the_entries_before_it(void) {
    char seen[FILES] = {};
    OK(mkdir("folder", 0755));
    for (int i = 0; i < FILES; i++) put(PATH("folder/%d", i), "");
    for (long position = 0, more = 1; more;) {
        DIR *folder = opendir("folder");
        seekdir(folder, position);
        struct dirent *entry;
        for (int count = 0; count < 7 && (more = !!(entry = readdir(folder))); count++) {
            position = telldir(folder);
            if (*entry->d_name == '.') continue;
            EQ(seen[atoi(entry->d_name)]++, 0);
            if (atoi(entry->d_name) % 3) OK(unlinkat(dirfd(folder), entry->d_name, 0));
        }
        OK(closedir(folder));
    }
    CHECK(!memchr(seen, 0, FILES));
}

static int lock(int fd, int command, short kind) { return fcntl(fd, command, &(struct flock){.l_type = kind}); }

static _Atomic pid_t waiter;

static void *wait_for_lock(void *fd) {
    waiter = gettid();
    FAILS(lock((long)fd, F_SETLKW, F_WRLCK), EBADF);
    return NULL;
}

static void a_lock_is_not_granted_through_a_closed_descriptor(void) {
    long holder = OK(open("locked", O_RDWR | O_CREAT, 0600)), closed = OK(open("locked", O_RDWR));
    OK(lock(holder, F_OFD_SETLK, F_WRLCK));
    pthread_t thread;
    EQ(pthread_create(&thread, NULL, wait_for_lock, (void *)closed), 0);
    while (!waiter) sleep_ms(1);
    await_sleep(waiter);
    OK(close(closed));
    OK(lock(holder, F_OFD_SETLK, F_UNLCK));
    EQ(pthread_join(thread, NULL), 0);
    OK(lock(holder, F_OFD_SETLK, F_WRLCK));
}

static void a_stopped_waiter_is_in_no_deadlock(void) {
    int first = OK(open("first", O_RDWR | O_CREAT, 0600)), second = OK(open("second", O_RDWR | O_CREAT, 0600));
    OK(lock(first, F_SETLK, F_WRLCK));
    pid_t self = getpid(), child = CHILD(OK(lock(second, F_SETLK, F_WRLCK)); lock(first, F_SETLKW, F_WRLCK));
    await_sleep(child);
    OK(kill(child, SIGSTOP));
    EQ(waitpid(child, NULL, WUNTRACED), child);
    pid_t killer = CHILD(await_sleep(self); OK(kill(child, SIGKILL)));
    OK(lock(second, F_SETLKW, F_WRLCK));
    EQ(wait_status(killer), 0);
}

// Any order that came from the kernel's addresses would differ in a replay.
static void the_first_holder_is_the_one_that_is_named(void) {
    int fd = OK(open("shared", O_RDWR | O_CREAT, 0600)), ready[2];
    OK(pipe(ready));
    for (int round = 0; round < 20; round++) {
        pid_t holders[6];
        for (int i = 0; i < 6; i++) {
            holders[i] = CHILD(OK(lock(fd, F_SETLK, F_RDLCK)); EQ(write(ready[1], "", 1), 1); pause());
            EQ(read(ready[0], (char[1]){}, 1), 1);
        }
        struct flock asked = {F_WRLCK};
        OK(fcntl(fd, F_GETLK, &asked));
        for (int i = 0; i < 6; i++) OK(kill(holders[i], SIGKILL)), wait_status(holders[i]);
        EQ(asked.l_pid, holders[0]);
    }
}

int main(void) {
    RUN(the_first_holder_is_the_one_that_is_named);
    RUN(a_position_outlasts_its_descriptor_and_the_entries_before_it);
    RUN(a_lock_is_not_granted_through_a_closed_descriptor);
    RUN(a_stopped_waiter_is_in_no_deadlock);
}
