// Makes system calls at random, with arguments near enough to right to get past the first checks.
// It would wreck a real machine, so it refuses to run anywhere but in a guest.
#include "../guest/check.h"
#include <netinet/in.h>
#include <sys/epoll.h>
#include <sys/eventfd.h>
#include <sys/inotify.h>
#include <sys/mman.h>
#include <sys/signalfd.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <sys/timerfd.h>
#include <sys/time.h>
#include <sys/un.h>

enum { CALLS_PER_THREAD = 400, THREADS = 3, ARENA_BYTES = 1 << 16, LAST_CALL = 452, DESCRIPTORS = 32, ENDINGS = 16 };
#define PICK(list) (list)[draw() % (sizeof(list) / sizeof *(list))]

static __thread uint64_t dice;
static char *arena, *playground;
// For each call and each way that it has ended, the latest arguments that got there. Later rounds vary them.
static long (*tried)[ENDINGS][6];

static uint64_t draw(void) {
    dice = dice * 6364136223846793005u + 1442695040888963407u;
    return dice >> 24;
}

static long any_value(void) {
    static const char *const paths[] = {
        "a", "b", "c/d", "c", "c/", "link", "fifo", "leased", ".", "", "user.x", "/dev/shm/a", "/dev/ptmx", "/dev/zero",
        "/dev/pts/0", "/proc/self/fd/5", "/proc/self/fd/12", "/proc/self/maps", "/proc/self/task", "/proc/self/stat",
        "/proc/net/tcp", "/bin/true"};
    static const long edges[] = {
        -1, -2, -100, -4096, INT32_MAX, INT32_MIN, UINT32_MAX, INT64_MAX, INT64_MIN, 1L << 40, (1L << 40) - 1,
        4095, 4096, 8192, 65536, 1 << 20, 999999999, 16, 28, 110, 128, 0x7ecfffffdff8, 0x7eefffffeff8};
    static const long requests[] = {1024, 1025, 1026, 1030, 1031, 1033, 0x5401, 0x5402, 0x540e, 0x541b, 0x5421, 0x5452, 0x8912};
    switch (draw() % 16) {
    case 0 ... 2: return 0;
    case 3 ... 4: return draw() % 4;
    case 5 ... 7: return draw() % DESCRIPTORS;
    case 8: return 1L << draw() % 32 | (draw() % 2 ? 1L << draw() % 12 : 0);
    case 9: return PICK(edges);
    case 10: return (long)PICK(paths);
    case 11: return draw() % 2 ? (long)playground + draw() % 16 * 4096 : draw() % 2 ? PICK(requests) : draw() % 64;
    default: return (long)arena + draw() % (ARENA_BYTES / 128) * 64;
    }
}

// Fills the arena with what could be a vector, a time, an address or a message that carries descriptors.
static void fill_arena(void) {
    for (char *at = arena; at < arena + ARENA_BYTES; at += 64) {
        long *words = (long *)at;
        for (int i = 0; i < 8; i++) words[i] = any_value();
        switch (draw() % 8) {
        case 0: *(struct sockaddr_in *)at = (struct sockaddr_in){AF_INET, htons(draw() % 3), {htonl(INADDR_LOOPBACK)}}; break;
        case 1: words[0] = AF_UNIX | ('a' + draw() % 3) << (draw() % 2 ? 16 : 24); break;
        case 2: for (int i = 0; i < 8; i += 2) words[i] = (long)playground, words[i + 1] = draw() % 20000; break;
        case 3: for (int i = 0; i < 8; i++) words[i] = draw() % 3 * (i % 2 ? 1000 : 0); break;
        case 4:
            words[0] = 20, words[1] = SOL_SOCKET | (long)SCM_RIGHTS << 32, words[2] = draw() % DESCRIPTORS;
            words[4] = (long)playground, words[5] = 100;
            at += at + 64 < arena + ARENA_BYTES ? 64 : 0;
            *(struct msghdr *)at = (struct msghdr){NULL, 0, (struct iovec *)(words + 4), 1, words, 24};
        }
    }
}

static void open_one_of_each(void) {
    int pair[2];
    sigset_t all;
    sigfillset(&all);
    mkdir("c", 0777), mkfifo("fifo", 0666);
    if (symlink("c/d", "link")) errno = 0;
    close(0), close(1), close(2);
    open("a", O_RDWR | O_CREAT, 0666), open(".", O_RDONLY), open("b", O_RDWR | O_CREAT | O_APPEND, 0666);
    if (pipe(pair)) _exit(0);
    for (int kind = SOCK_STREAM; kind <= SOCK_DGRAM; kind++) {
        socketpair(AF_UNIX, kind, 0, pair);
        socket(AF_UNIX, kind, 0), socket(AF_INET, kind, 0), socket(AF_INET6, kind, 0);
    }
    struct sockaddr address;
    int listener = socket(AF_INET, SOCK_STREAM, 0);
    listen(listener, 1), getsockname(listener, &address, &(socklen_t){sizeof address});
    if (!connect(socket(AF_INET, SOCK_STREAM, 0), &address, sizeof address)) accept(listener, NULL, NULL);
    epoll_create1(0), epoll_create1(0), eventfd(0, 0), timerfd_create(CLOCK_MONOTONIC, 0), signalfd(-1, &all, 0);
    inotify_init(), memfd_create("m", MFD_ALLOW_SEALING), socket(AF_NETLINK, SOCK_RAW, 0);
    // Opening it for writing breaks the lease, and waits.
    fcntl(open("leased", O_RDONLY | O_CREAT, 0666), F_SETLEASE, F_RDLCK);
    socket(AF_INET, SOCK_RAW, IPPROTO_ICMP), socket(AF_INET6, SOCK_RAW, IPPROTO_ICMPV6), socket(AF_INET, SOCK_DGRAM, IPPROTO_ICMP);
    int terminal = posix_openpt(O_RDWR);
    unlockpt(terminal), open(ptsname(terminal) ?: "", O_RDWR);
}

// Whether a call would end the round at once, or could reach the process that runs the rounds.
static int is_left_out(long number, long first) {
    switch (number) {
    case SYS_exit: case SYS_exit_group: case SYS_rt_sigreturn: case SYS_arch_prctl: case SYS_rt_sigaction:
    case SYS_clone: case SYS_clone3: case SYS_vfork: case SYS_fork: case SYS_ptrace: case SYS_brk:
        return draw() % 32 || number == SYS_ptrace;
    case SYS_kill: case SYS_tkill: case SYS_tgkill: case SYS_rt_sigqueueinfo: case SYS_rt_tgsigqueueinfo:
    case SYS_pidfd_open: case SYS_prlimit64:
        return abs((int)first) == 2 || (int)first == -1;
    }
    return number > 334 && number < 424;
}

// Few random calls are good mappings. These lie side by side, show one file, and each holds the last use of its opening.
static void map_the_file(void) {
    int page = draw() % 16, fd = open("a", O_RDWR | (draw() % 4 ? 0 : O_TRUNC));
    char *at = playground + page * 4096;
    if (ftruncate(fd, draw() % 20 * 4000)) errno = 0;
    mmap(at, (1 + draw() % 2) * 4096, PROT_READ | PROT_WRITE, MAP_FIXED | (draw() % 3 ? MAP_SHARED : MAP_PRIVATE), fd, page * 4096);
    if (pread(fd, at, 1, 0)) errno = 0;
    close(fd);
}

static void *make_calls(void *seed) {
    dice = (uint64_t)seed;
    for (int i = 0; i < CALLS_PER_THREAD; i++) {
        if (draw() % 16 == 0) map_the_file();
        // The oldest calls have the most state behind them.
        long number = draw() % (draw() % 2 ? 96 : LAST_CALL + 1), a[6];
        for (int k = 0; k < 6; k++) a[k] = any_value();
        if (draw() % 2 && (number < SYS_mmap || number > SYS_brk)) a[0] = draw() % DESCRIPTORS;
        if (draw() % 4) {
            long *earlier = tried[number][draw() % ENDINGS];
            for (int k = 0; k < 6; k++) a[k] = draw() % 4 ? earlier[k] : a[k];
        }
        if (is_left_out(number, a[0])) continue;
        long result = syscall(number, a[0], a[1], a[2], a[3], a[4], a[5]);
        int ending = result == -1 ? errno % (ENDINGS / 2) : ENDINGS / 2 + (result ? 1 + draw() % (ENDINGS / 2 - 1) : 0);
        memcpy(tried[number][ending], a, sizeof a);
    }
    return NULL;
}

static void nothing(int signal) {}

static void play(uint64_t seed) {
    dice = seed;
    setsid();
    arena = mmap(NULL, ARENA_BYTES, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    playground = mmap((void *)(1L << 36), 1 << 20, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    fill_arena();
    open_one_of_each();
    for (int signal = 1; signal < NSIG; signal++)
        if (signal > SIGSEGV || signal < SIGILL) sigaction(signal, &(struct sigaction){.sa_handler = nothing}, NULL);
    pthread_t threads[THREADS];
    for (int i = 0; i < THREADS; i++) pthread_create(&threads[i], NULL, make_calls, (void *)draw());
    // Signals get the threads out of their waits.
    for (int round = 0; round < 40; round++) {
        usleep(2000);
        for (int i = 0; i < THREADS; i++) pthread_kill(threads[i], SIGUSR2);
    }
}

// The rounds ignore all errors, so they would not notice that they had nothing to work on.
static void check_the_setting(void) {
    enum { LEASED = 26 };
    CHECK(!mkdir("/tmp/setting", 0777) && !chdir("/tmp/setting"));
    open_one_of_each();
    CHECK(fcntl(LEASED, F_GETLEASE) == F_RDLCK && isatty(DESCRIPTORS - 1));
    playground = OK(mmap(NULL, 1 << 20, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0));
    map_the_file();
    static char maps[1 << 16];
    CHECK(read(open("/proc/self/maps", O_RDONLY), maps, sizeof maps - 1) > 0 && strstr(maps, "/tmp/setting/a"));
}

int main(int count, char **arguments) {
    CHECK(count == 3 && access("/run/lockstep/branch", R_OK) == 0);
    EQ(wait_status(CHILD(check_the_setting())), 0);
    tried = OK(mmap(NULL, (LAST_CALL + 1) * sizeof *tried, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0));
    sigset_t all, none;
    sigfillset(&all), sigemptyset(&none);
    OK(sigprocmask(SIG_SETMASK, &all, NULL));
    for (long seed = atol(arguments[1]); seed < atol(arguments[2]); seed++) {
        char folder[32];
        sprintf(folder, "/tmp/%ld", seed / 8);
        printf("%ld\n", seed);
        pid_t child = CHILD(sigprocmask(SIG_SETMASK, &none, NULL); mkdir(folder, 0777); OK(chdir(folder)); play(seed));
        sleep_ms(100);
        OK(kill(-1, SIGKILL));
        wait_status(child);
    }
}
