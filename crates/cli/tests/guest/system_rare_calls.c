// Corners of calls that few programs reach.
#include "sockets.h"
#include <linux/capability.h>
#include <sys/mman.h>
#include <sys/ptrace.h>
#include <sys/resource.h>

static void the_first_process_has_capabilities_to_read(void) {
    struct __user_cap_data_struct sets[2];
    OK(syscall(SYS_capget, &(struct __user_cap_header_struct){_LINUX_CAPABILITY_VERSION_3, 1}, sets));
    EQ(sets->effective & ~sets->permitted, 0);
}

// Programs probe for advice with no pages.
static void advice_is_checked_before_its_pages(void) {
    OK(madvise(NULL, 0, MADV_DONTNEED));
    OK(madvise(NULL, 0, MADV_WIPEONFORK));
    FAILS(madvise(NULL, 4096, MADV_NORMAL), ENOMEM);
    for (int *unknown = (int[]){-1, 5, 7, 12345, 0}; *unknown; unknown++) {
        FAILS(madvise(NULL, 0, *unknown), EINVAL);
        FAILS(madvise(NULL, 4096, *unknown), EINVAL);
    }
}

static volatile sig_atomic_t warnings;
static void note_warning(int signal) { warnings++; }

static void soft_limit_after(int count, int seconds) {
    struct rlimit limit;
    while (warnings < count) {}
    OK(getrlimit(RLIMIT_CPU, &limit));
    EQ(limit.rlim_cur, seconds);
    EQ(limit.rlim_max, 100);
}

static void each_warning_raises_the_soft_cpu_limit(void) {
    signal(SIGXCPU, note_warning);
    OK(setrlimit(RLIMIT_CPU, &(struct rlimit){1, 100}));
    // A timer of the program's own does not.
    timer_t timer;
    OK(timer_create(CLOCK_PROCESS_CPUTIME_ID, &(struct sigevent){.sigev_notify = SIGEV_SIGNAL, .sigev_signo = SIGXCPU}, &timer));
    OK(timer_settime(timer, 0, &(struct itimerspec){.it_value = timespec_of(MS)}, NULL));
    soft_limit_after(1, 1);
    soft_limit_after(2, 2);
    soft_limit_after(3, 3);
}

static void *wait_for_own_children(void *others) {
    FAILS(waitpid(-1, NULL, __WNOTHREAD), ECHILD);
    FAILS(waitpid(*(pid_t *)others, NULL, __WNOTHREAD | WNOHANG), ECHILD);
    pid_t own = CHILD();
    EQ(waitpid(-1, NULL, __WNOTHREAD), own);
    return CHILD(), NULL;
}

static void a_thread_can_wait_for_its_own_children_alone(void) {
    pthread_t thread;
    pid_t first = CHILD();
    EQ(pthread_create(&thread, NULL, wait_for_own_children, &first), 0), EQ(pthread_join(thread, NULL), 0);
    EQ(waitpid(first, NULL, __WNOTHREAD), first);
    OK(wait(NULL));
}

static void *outlive_the_first_thread(void *unused) {
    for (int tries = 0; !access("/proc/self/fd/1", F_OK); tries++) CHECK(tries < 10000), sleep_ms(2);
    OK(access("/proc/thread-self/fd/1", F_OK));
    _exit(0);
}

static void a_first_thread_takes_the_folder_of_descriptors_with_it(void) {
    EQ(wait_status(CHILD(pthread_create(&(pthread_t){0}, NULL, outlive_the_first_thread, NULL); syscall(SYS_exit, 0))), 0);
}

static int ids[2], orders[2];

static void *be_traced(void *unused) {
    EQ(write(ids[1], &(pid_t){gettid()}, sizeof(pid_t)), sizeof(pid_t));
    EQ(TEMP_FAILURE_RETRY(read(orders[0], &(char){0}, 1)), 1);
    return syscall(SYS_exit, 7), NULL;
}

static pid_t attach(void) {
    pid_t tracee;
    int status;
    EQ(read(ids[0], &tracee, sizeof tracee), sizeof tracee);
    OK(ptrace(PTRACE_ATTACH, tracee, 0, 0));
    CHECK(waitpid(tracee, &status, __WALL) == tracee && WIFSTOPPED(status));
    return tracee;
}

static void a_tracer_hears_of_a_death_before_the_parent(void) {
    OK(pipe(ids)), OK(pipe(orders));
    pid_t child = CHILD(EQ(wait_status(CHILD(be_traced(NULL))), SIGKILL)), tracee = attach();
    siginfo_t info;
    OK(kill(tracee, SIGKILL));
    OK(waitid(P_PID, tracee, &info, WEXITED | WNOWAIT));
    CHECK(info.si_pid == tracee && info.si_code == CLD_KILLED);
    sleep_ms(10), EQ(waitpid(child, NULL, WNOHANG), 0);
    EQ(wait_status(tracee), SIGKILL), EQ(wait_status(child), 0);

    child = CHILD(pthread_create(&(pthread_t){0}, NULL, be_traced, NULL); pause()), tracee = attach();
    OK(ptrace(PTRACE_CONT, tracee, 0, 0));
    EQ(waitpid(tracee, NULL, WNOHANG), 0);
    WRITES(orders[1], "x");
    EQ(wait_status(tracee), 7 << 8);
    FAILS(waitpid(tracee, NULL, __WALL), ECHILD);
    OK(kill(child, SIGKILL)), EQ(wait_status(child), SIGKILL);

    child = CHILD(pthread_create(&(pthread_t){0}, NULL, be_traced, NULL); pause()), tracee = attach();
    OK(kill(child, SIGKILL));
    EQ(wait(NULL), tracee), EQ(wait(NULL), child);
}

static void an_error_after_the_first_of_several_messages_is_kept(void) {
    int listener = listening(SOCK_STREAM, address_of("127.0.0.1", 0));
    int client = connected(SOCK_STREAM, name_of(listener)), server = OK(accept(listener, NULL, NULL));
    char byte;
    struct iovec room = {&byte, 1};
    struct mmsghdr two[2] = {{{.msg_iov = &room, .msg_iovlen = 1}}, {{.msg_iov = &room, .msg_iovlen = 1}}};
    WRITES(server, "x"), await(client, POLLIN);
    OK(setsockopt(server, SOL_SOCKET, SO_LINGER, &(struct linger){1, 0}, sizeof(struct linger)));
    pid_t resetter = CHILD(await_sleep(getppid()));
    struct timespec left = {1000};
    close(server);
    EQ(recvmmsg(client, two, 2, 0, &left), 1);
    CHECK(left.tv_sec <= 1000 && (events(client) & POLLERR));
    FAILS(read(client, &byte, 1), ECONNRESET);
    EQ(wait_status(resetter), 0);
}

static void a_reader_under_a_mark_keeps_what_it_found(void) {
    int listener = listening(SOCK_STREAM, address_of("127.0.0.1", 0)), client = connected(SOCK_STREAM, name_of(listener));
    int server = OK(accept(listener, NULL, NULL));
    WRITES(server, "x"), await(client, POLLIN);
    OK(set_option(client, SOL_SOCKET, SO_RCVLOWAT, 10));
    pid_t dissolver = CHILD(await_sleep(getppid()); OK(connect(client, &(struct sockaddr){AF_UNSPEC}, sizeof(struct sockaddr))));
    READS(client, "x");
    EQ(wait_status(dissolver), 0);
}

int main(void) {
    RUN(the_first_process_has_capabilities_to_read);
    RUN(advice_is_checked_before_its_pages);
    RUN_APART(each_warning_raises_the_soft_cpu_limit);
    RUN(a_thread_can_wait_for_its_own_children_alone);
    RUN(a_first_thread_takes_the_folder_of_descriptors_with_it);
    RUN(a_tracer_hears_of_a_death_before_the_parent);
    RUN(an_error_after_the_first_of_several_messages_is_kept);
    RUN(a_reader_under_a_mark_keeps_what_it_found);
}
