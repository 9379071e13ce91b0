// Two copies of this share their working folder, and take turns over TCP: `sharing CASE 0 ADDRESS` and `sharing CASE 1 ADDRESS`.
#include "../guest/check.h"
#include <arpa/inet.h>
#include <poll.h>
#include <sys/file.h>
#include <sys/inotify.h>
#include <sys/ioctl.h>
#include <sys/mman.h>
#include <sys/sendfile.h>
#include <sys/stat.h>
#include <sys/xattr.h>

static int side, peer;

// Both sides have got this far.
static void meet(void) {
    char byte = 0;
    EQ(write(peer, &byte, 1), 1);
    EQ(read(peer, &byte, 1), 1);
}

#define BY(who, ...) ({ if (side == (who)) { __VA_ARGS__; } meet(); })

// Prints what each of its random calls on one open file answers.
static void drawn(void) {
    int file = OK(open("file", O_RDWR | O_CREAT, 0644)), ends[2];
    OK(pipe2(ends, O_NONBLOCK));
    for (int step = 0; step < 600; step++) {
        int who = random() % 2, call = random() % 17;
        off_t at = random() % 6;
        char letter = 'a' + step % 26, name[] = "user.0", got[32] = "";
        struct stat status;
        name[5] += at % 2;
        long answer = 0;
        switch (side == who ? call : -1) {
            case 0: answer = pwrite(file, &letter, 1, at); break;
            case 1: answer = ftruncate(file, at + 1); break;
            case 2: answer = fsetxattr(file, name, &letter, 1, 0); break;
            case 3: answer = fremovexattr(file, name); break;
            case 4: answer = fchmod(file, 0600 + at); break;
            case 5: answer = fchown(file, at % 2 ? at : -1, at % 2 ? -1 : at); break;
            case 6: answer = write(ends[1], &letter, 1) + splice(ends[0], NULL, file, &at, 1, 0); break;
            case 7: answer = pread(file, got, 8, at); break;
            case 8: answer = splice(file, &at, ends[1], NULL, 8, 0), answer += read(ends[0], got, 8); break;
            case 9: answer = sendfile(ends[1], file, &at, 8), answer += read(ends[0], got, 8); break;
            case 10: answer = fgetxattr(file, name, got, 8); break;
            case 11: answer = flistxattr(file, got, 30); break;
            case 12: OK(ioctl(file, FIONREAD, &answer)); break;
            case 13: answer = lseek(file, 0, SEEK_END); break;
            case 14: OK(fstat(file, &status)), sprintf(got, "%o %d %d", status.st_mode & 0777, status.st_uid % 10, status.st_gid % 10); break;
            case 15: answer = syscall(SYS_faccessat2, file, "", X_OK, AT_EMPTY_PATH); break;
            case 16: {
                char *mapped = OK(mmap(NULL, 8, PROT_READ, MAP_SHARED, file, 0));
                if (step > 60) memcpy(got, mapped + at, 1);
                munmap(mapped, 8);
            }
        }
        BY(who, dprintf(1, "%03d: %d gives %ld %s\n", step, call, answer, got));
    }
}

static int lock(int file, int command, int type, int at) {
    return fcntl(file, command, &(struct flock){.l_type = type, .l_start = at, .l_len = 1});
}

static void unnamed(void) {
    int file = -1;
    BY(0, file = OK(open(".", O_TMPFILE | O_RDWR, 0644)), OK(flock(file, LOCK_EX)), OK(lock(file, F_SETLK, F_WRLCK, 0)));
    BY(0, OK(linkat(file, "", AT_FDCWD, "leader", AT_EMPTY_PATH)));
    BY(1, file = OK(open("leader", O_RDWR)), FAILS(flock(file, LOCK_EX | LOCK_NB), EAGAIN), FAILS(lock(file, F_SETLK, F_RDLCK, 0), EAGAIN));
    BY(0, close(file));
    BY(1, OK(flock(file, LOCK_EX | LOCK_NB)), OK(lock(file, F_SETLK, F_WRLCK, 0)));
}

static void deadlock(void) {
    int files[] = {OK(open("one", O_RDWR | O_CREAT, 0644)), OK(open("/w/other", O_RDWR | O_CREAT, 0644))};
    // On one volume and on two, at one moment and one after the other.
    for (int round = 0; round < 6; round++) {
        int own = files[side & round], others = files[(1 - side) & round];
        OK(lock(own, F_SETLKW, F_WRLCK, side));
        meet();
        struct timespec then = {now_ns(CLOCK_REALTIME) / SECOND + 1 + (round / 2 == side)};
        clock_nanosleep(CLOCK_REALTIME, TIMER_ABSTIME, &then, NULL);
        char refused = lock(others, F_SETLKW, F_WRLCK, !side) < 0, other_refused;
        CHECK(!refused || errno == EDEADLK);
        OK(lock(own, F_SETLK, F_UNLCK, side)), OK(lock(others, F_SETLK, F_UNLCK, !side));
        EQ(write(peer, &refused, 1), 1), EQ(read(peer, &other_refused, 1), 1), EQ(refused + other_refused, 1);
    }
    // One that has let go of what the other waits for is in no deadlock.
    OK(lock(files[0], F_SETLKW, F_WRLCK, side));
    meet();
    if (side) sleep(1), OK(lock(files[0], F_SETLK, F_UNLCK, side));
    OK(lock(files[0], F_SETLKW, F_WRLCK, !side));
    close(files[0]);
}

static void expect_events(int events, int wanted) {
    struct { struct inotify_event event; char name[16]; } one;
    int heard = 0;
    while (poll(&(struct pollfd){events, POLLIN}, 1, 60)) OK(read(events, &one, sizeof one)), heard |= one.event.mask;
    EQ(heard, wanted);
}

static void watched(void) {
    int file = OK(open("config", O_RDWR | O_CREAT, 0644)), events = OK(inotify_init());
    struct timespec fixed[] = {{1}, {1}};
    BY(0, OK(futimens(file, fixed)));
    BY(1, OK(inotify_add_watch(events, ".", IN_MODIFY | IN_ATTRIB | IN_CLOSE_WRITE)));
    BY(0, OK(write(file, "new", 3)), OK(futimens(file, fixed)));
    BY(1, expect_events(events, IN_MODIFY | IN_ATTRIB));
    BY(0, OK(futimens(file, NULL)));
    BY(1, expect_events(events, IN_ATTRIB));
    BY(0, OK(fsetxattr(file, "user.a", "", 0, 0)), close(file));
    BY(1, expect_events(events, IN_ATTRIB | IN_CLOSE_WRITE));
}

static void running(void) {
    int file = -1, child = -1;
    BY(0, EQ(system("cp /bin/busybox sleep"), 0), file = OK(open("sleep", O_WRONLY)));
    BY(1, FAILS(execl("./sleep", "false", NULL), ETXTBSY));
    BY(0, close(file));
    BY(1, child = CHILD(OK(execl("./sleep", "sleep", "9", NULL))), sleep(1));
    BY(0, FAILS(open("sleep", O_WRONLY), ETXTBSY), FAILS(truncate("sleep", 0), ETXTBSY));
    BY(1, EQ(wait_status(child), 0));
    BY(0, OK(open("sleep", O_WRONLY)));
}

int main(int count, char **words) {
    struct sockaddr_in first = {AF_INET, htons(80), {inet_addr(words[3])}};
    side = atoi(words[2]), peer = OK(socket(AF_INET, SOCK_STREAM, 0));
    if (side) sleep(1), OK(connect(peer, &first, sizeof first));
    else OK(bind(peer, &first, sizeof first)), OK(listen(peer, 1)), peer = OK(accept(peer, NULL, NULL));
#define CASE(name) if (!strcmp(words[1], #name)) return name(), meet(), 0
    CASE(drawn);
    CASE(unnamed);
    CASE(deadlock);
    CASE(watched);
    CASE(running);
    return 1;
}
