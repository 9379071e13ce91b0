// A call takes about as long beside many things that it does not concern as beside few. usage: bystanders NAME
// A busy host only adds to a time, so the quickest of many rounds counts.
#include "../guest/check.h"
#include <netinet/in.h>
#include <sched.h>
#include <sys/epoll.h>
#include <sys/mman.h>
#include <sys/resource.h>
#include <sys/stat.h>

#define TIMES(count) for (long round = 0; round < (count); round++)

static long long quickest_ns(void (*call)(void)) {
    long long least_ns = SECOND;
    sleep_ms(100);
    TIMES(7) {
        long long began_ns = now_ns(CLOCK_MONOTONIC);
        TIMES(200) call();
        // Work is paid for before a write.
        OK(write(1, "", 0));
        long long took_ns = (now_ns(CLOCK_MONOTONIC) - began_ns) / 200;
        if (took_ns < least_ns) least_ns = took_ns;
    }
    return least_ns;
}

static void compare(void (*call)(void), void (*add_one)(void), int many) {
    TIMES(2) add_one();
    long long few_ns = quickest_ns(call);
    TIMES(many) add_one();
    long long many_ns = quickest_ns(call);
    fprintf(stderr, "%lld ns beside few, and %lld beside many\n", few_ns, many_ns);
    CHECK(many_ns < 8 * few_ns + 80000);
}

static void (*job)(void);
static int requests[2], answers[2], poller, server;
static struct sockaddr_in address = {.sin_family = AF_INET};

static void *work(void *_) { for (;;) job(); return _; }
static void add_worker(void) { EQ(pthread_create(&(pthread_t){0}, 0, work, 0), 0); }
static void ask(void) { OK(write(requests[1], "", 1)), OK(read(answers[0], &(char){0}, 1)); }
static void answer(void) { OK(read(requests[0], &(char){0}, 1)), OK(write(answers[1], "", 1)); }
static void pipe_readers(void) { job = answer, compare(ask, add_worker, 1000); }

static void await_and_answer(void) { OK(epoll_wait(poller, &(struct epoll_event){0}, 1, -1)), answer(); }

static void epoll_waiters(void) {
    poller = OK(epoll_create1(0));
    OK(epoll_ctl(poller, EPOLL_CTL_ADD, requests[0], &(struct epoll_event){EPOLLIN | EPOLLET}));
    job = await_and_answer, compare(ask, add_worker, 1000);
}

static void bind_server(int kind) {
    server = OK(socket(AF_INET, kind, 0)), address.sin_addr.s_addr = htonl(INADDR_LOOPBACK);
    OK(bind(server, &address, sizeof address)), OK(getsockname(server, &address, &(socklen_t){sizeof address}));
}

static void hang_up(void) { close(OK(accept(server, 0, 0))); }

static void dial(void) {
    int client = OK(socket(AF_INET, SOCK_STREAM, 0));
    OK(connect(client, &address, sizeof address)), OK(read(client, &(char){0}, 1)), close(client);
}

static void acceptors(void) { bind_server(SOCK_STREAM), OK(listen(server, 9)), job = hang_up, compare(dial, add_worker, 1000); }

static void datagram_receivers(void) {
    bind_server(SOCK_DGRAM), OK(connect(server, &address, sizeof address));
    requests[0] = requests[1] = server, pipe_readers();
}

static void idle(void) { pause(); }
static void ignore(int signal) {}
static void send_signals(void) { raise(SIGUSR1), raise(SIGRTMIN), kill(getpid(), SIGUSR1), raise(SIGCHLD); }

static void signals(void) {
    signal(SIGUSR1, ignore), signal(SIGRTMIN, ignore);
    job = idle, compare(send_signals, add_worker, 3000);
}

static void add_file(void) {
    static int count;
    char name[32];
    sprintf(name, "/spool/job%d", count++), close(OK(creat(name, 0600)));
}

static void read_first_names(void) {
    int folder = OK(open("/spool", O_RDONLY));
    OK(syscall(SYS_getdents64, folder, (char[256]){0}, 256)), close(folder);
}

static void names(void) { OK(mkdir("/spool", 0700)), compare(read_first_names, add_file, 10000); }

static char *map(int pages) { return OK(mmap(0, pages * 4096, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0)); }
static void add_two_regions(void) { OK(mprotect(map(2), 4096, PROT_READ)); }
static void map_and_unmap(void) { OK(munmap(map(1), 4096)); }

static void regions_under_a_limit(void) {
    OK(setrlimit(RLIMIT_DATA, &(struct rlimit){1L << 40, 1L << 40}));
    compare(map_and_unmap, add_two_regions, 5000);
}

static pthread_barrier_t start;
static void *repeat_job(void *_) { pthread_barrier_wait(&start); TIMES(10) job(); return _; }

// For 2,000 threads to do the job ten times each.
static long long crowd_ns(void (*each)(void)) {
    static pthread_t threads[2000];
    long long least_ns = 1000 * SECOND;
    job = each, pthread_barrier_init(&start, 0, 2001);
    TIMES(3) {
        TIMES(2000) EQ(pthread_create(threads + round, 0, repeat_job, 0), 0);
        long long began_ns = now_ns(CLOCK_MONOTONIC);
        pthread_barrier_wait(&start);
        TIMES(2000) EQ(pthread_join(threads[round], 0), 0);
        long long took_ns = now_ns(CLOCK_MONOTONIC) - began_ns;
        if (took_ns < least_ns) least_ns = took_ns;
    }
    return fprintf(stderr, "%lld ms\n", least_ns / MS), least_ns;
}

static void put(const char *path, const char *text) { OK(write(OK(open(path, O_WRONLY)), text, strlen(text))); }
static void nap(void) { sleep_ms(10); }

static void nappers_in_a_group(void) {
    long long in_root_ns = crowd_ns(nap);
    OK(mkdir("/sys/fs/cgroup/pod", 0755));
    put("/sys/fs/cgroup/cgroup.subtree_control", "+cpu"), put("/sys/fs/cgroup/pod/cgroup.procs", "0");
    CHECK(crowd_ns(nap) < 4 * in_root_ns);
}

static void read_affinity(void) { OK(sched_getaffinity(0, sizeof(cpu_set_t), &(cpu_set_t){0})), sched_yield(); }
static void set_affinity(void) { OK(sched_setaffinity(0, sizeof(long), (cpu_set_t *)&(long){1})), sched_yield(); }

static void threads_that_set_their_affinity(void) {
    long long reading_ns = crowd_ns(read_affinity);
    CHECK(crowd_ns(set_affinity) < 4 * reading_ns);
}

int main(int count, char **arguments) {
    OK(pipe(requests)), OK(pipe(answers));
#define OFFER(check) if (!strcmp(arguments[1], #check)) return check(), 0
    OFFER(pipe_readers);
    OFFER(epoll_waiters);
    OFFER(acceptors);
    OFFER(datagram_receivers);
    OFFER(signals);
    OFFER(names);
    OFFER(regions_under_a_limit);
    OFFER(nappers_in_a_group);
    OFFER(threads_that_set_their_affinity);
    return 2;
}
