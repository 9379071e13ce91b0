// Handlers, masks, frames, faults and queued signals.
#include "check.h"
#include <poll.h>
#include <setjmp.h>
#include <sys/epoll.h>
#include <sys/mman.h>
#include <sys/resource.h>
#include <sys/signalfd.h>
#include <ucontext.h>

static volatile int calls;
static siginfo_t seen;
static sigset_t mask_inside;
static sigjmp_buf escape;

static void handle(int signal, void (*handler)(int, siginfo_t *, void *), int flags) {
    calls = 0;
    OK(sigaction(signal, &(struct sigaction){.sa_sigaction = handler, .sa_flags = SA_SIGINFO | flags}, 0));
}

static sigset_t block(int signal) {
    sigset_t set;
    sigemptyset(&set);
    sigaddset(&set, signal);
    OK(sigprocmask(SIG_BLOCK, &set, 0));
    return set;
}

static void record(int signal, siginfo_t *info, void *context) {
    seen = *info;
    sigprocmask(SIG_BLOCK, 0, &mask_inside);
    calls++;
}

static void flags_and_masks(void) {
    handle(SIGUSR1, record, 0);
    OK(kill(getpid(), SIGUSR1));
    CHECK(calls == 1 && seen.si_code == SI_USER && seen.si_pid == getpid() && sigismember(&mask_inside, SIGUSR1));
    handle(SIGUSR1, record, SA_NODEFER | SA_RESETHAND);
    raise(SIGUSR1);
    CHECK(seen.si_code == SI_TKILL && !sigismember(&mask_inside, SIGUSR1));
    CHECK(signal(SIGUSR1, SIG_DFL) == SIG_DFL);
    FAILS(signal(SIGKILL, SIG_IGN), EINVAL);
    FAILS(kill(getpid(), 65), EINVAL);

    sigset_t set = block(SIGUSR2);
    raise(SIGUSR2);
    signal(SIGUSR2, SIG_IGN);
    OK(sigpending(&set));
    CHECK(!sigismember(&set, SIGUSR2));
}

static void only_realtime_signals_queue(void) {
    block(SIGUSR1);
    block(SIGRTMIN);
    for (int value = 1; value <= 3; value++) {
        OK(sigqueue(getpid(), SIGRTMIN, (union sigval){value}));
        OK(sigqueue(getpid(), SIGUSR1, (union sigval){value}));
    }
    sigset_t all;
    sigfillset(&all);
    while (sigtimedwait(&all, &seen, &(struct timespec){0, 5 * MS}) > 0) printf("%d: %d\n", seen.si_signo, seen.si_int);
    EQ(errno, EAGAIN);
}

static void suspend_restores_the_mask(void) {
    sigset_t none, set = block(SIGUSR1);
    sigemptyset(&none);
    handle(SIGUSR1, record, SA_RESTART);
    raise(SIGUSR1);
    EQ(calls, 0);
    FAILS(sigsuspend(&none), EINTR);
    raise(SIGUSR1);
    FAILS(ppoll(0, 0, 0, &none), EINTR);
    EQ(calls, 2);
    OK(sigprocmask(SIG_BLOCK, 0, &set));
    CHECK(sigismember(&set, SIGUSR1));
}

static void signal_descriptors(void) {
    sigset_t set = block(SIGCHLD);
    struct signalfd_siginfo info[2];
    struct pollfd watch = {OK(signalfd(-1, &set, SFD_NONBLOCK)), POLLIN};
    FAILS(read(watch.fd, info, sizeof info), EAGAIN);
    pid_t child = CHILD(sleep_ms(5); _exit(4));
    EQ(poll(&watch, 1, -1), 1);
    FAILS(read(watch.fd, info, 8), EINVAL);
    EQ(read(watch.fd, info, sizeof info), sizeof *info);
    CHECK(info->ssi_signo == SIGCHLD && info->ssi_pid == child && info->ssi_status == 4 && info->ssi_code == CLD_EXITED);
    EQ(poll(&watch, 1, 0), 0);
}

static void an_epoll_hears_only_of_the_signals_of_the_process_that_added_the_descriptor(void) {
    sigset_t set = block(SIGUSR1);
    struct epoll_event event = {EPOLLIN};
    int epoll = OK(epoll_create1(0));
    OK(epoll_ctl(epoll, EPOLL_CTL_ADD, OK(signalfd(-1, &set, 0)), &event));
    EQ(wait_status(CHILD(raise(SIGUSR1); EQ(epoll_wait(epoll, &event, 1, 0), 0))), 0);
    raise(SIGUSR1);
    EQ(epoll_wait(epoll, &event, 1, 0), 1);
}

static __thread char *own_stack;

static void on_own_stack(int signal, siginfo_t *info, void *raw) {
    ucontext_t *context = raw;
    stack_t stack;
    CHECK((char *)&stack > own_stack && (char *)&stack < own_stack + 65536);
    CHECK(context->uc_stack.ss_sp == own_stack);
    OK(sigaltstack(0, &stack));
    EQ(stack.ss_flags, SS_ONSTACK);
    FAILS(sigaltstack(&(stack_t){.ss_flags = SS_DISABLE}, 0), EPERM);
    if (signal == SIGSEGV) siglongjmp(escape, 1);
    calls++;
}

static void *raise_on_own_stack(void *unused) {
    stack_t stack;
    OK(sigaltstack(0, &stack));
    EQ(stack.ss_flags, SS_DISABLE);
    FAILS(sigaltstack(&(stack_t){&stack, 0, 100}, 0), ENOMEM);
    OK(sigaltstack(&(stack_t){own_stack = malloc(65536), 0, 65536}, 0));
    raise(SIGUSR1);
    return 0;
}

static int recurse(int depth) {
    volatile char room[1000] = {depth};
    return depth < 0 ? 0 : recurse(depth + 1) + room[0];
}

static void each_thread_has_a_signal_stack(void) {
    pthread_t thread;
    handle(SIGUSR1, on_own_stack, SA_ONSTACK);
    raise_on_own_stack(0);
    pthread_create(&thread, 0, raise_on_own_stack, 0);
    pthread_join(thread, 0);
    EQ(calls, 2);
    handle(SIGSEGV, on_own_stack, SA_ONSTACK);
    if (!sigsetjmp(escape, 1)) recurse(0);
}

static void leave_the_loop(int signal, siginfo_t *info, void *raw) {
    mcontext_t *saved = &((ucontext_t *)raw)->uc_mcontext;
    __asm__ volatile("pxor %%xmm5, %%xmm5" ::: "xmm5");
    if (saved->gregs[REG_R12] != 0x1234) return;
    EQ(saved->fpregs->_xmm[5].element[0], 0x1234);
    EQ(__builtin_ia32_stmxcsr(), 0x1f80);
    saved->gregs[REG_R12] = 0;
    calls++;
}

static void a_loop_with_no_calls_keeps_its_registers(void) {
    handle(SIGALRM, leave_the_loop, 0);
    ualarm(5000, 5000);
    long vector, red_zone;
    __builtin_ia32_ldmxcsr(0x7f80);
    __asm__ volatile("mov $0x1234, %%eax; movq %%rax, %%xmm5; mov %%rax, -128(%%rsp); mov %%rax, %%r12;"
                     "1: test %%r12, %%r12; jnz 1b; movq %%xmm5, %0; mov -128(%%rsp), %1"
                     : "=r"(vector), "=r"(red_zone)::"rax", "r12", "xmm5", "memory");
    CHECK(calls == 1 && vector == 0x1234 && red_zone == 0x1234);
    EQ(__builtin_ia32_stmxcsr(), 0x7f80);
}

static void skip_two_bytes(int signal, siginfo_t *info, void *raw) {
    seen = *info;
    ((ucontext_t *)raw)->uc_mcontext.gregs[REG_RIP] += 2;
}

static void faults(void) {
    char *page = OK(mmap(0, 4096, PROT_READ, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0));
    handle(SIGSEGV, skip_two_bytes, 0);
    handle(SIGILL, skip_two_bytes, 0);
    handle(SIGFPE, skip_two_bytes, 0);
    __asm__ volatile("mov %%al, (%%rax)" ::"a"(page + 5) : "memory");
    CHECK(seen.si_signo == SIGSEGV && seen.si_code == SEGV_ACCERR && seen.si_addr == page + 5);
    __asm__ volatile("mov %%al, (%%rax)" ::"a"(8L) : "memory");
    CHECK(seen.si_code == SEGV_MAPERR && seen.si_addr == (void *)8);
    __asm__ volatile("ud2" ::: "memory");
    EQ(seen.si_signo, SIGILL);
    __asm__ volatile("div %%ecx" ::"c"(0) : "rax", "rdx", "memory");
    CHECK(seen.si_signo == SIGFPE && seen.si_code == FPE_INTDIV);

    OK(setrlimit(RLIMIT_CORE, &(struct rlimit){0, 0}));
    EQ(WTERMSIG(wait_status(CHILD(block(SIGSEGV); *(volatile char *)page = 1))), SIGSEGV);
    EQ(WTERMSIG(wait_status(CHILD(signal(SIGSEGV, SIG_DFL); abort()))), SIGABRT);
    EQ(WTERMSIG(wait_status(CHILD(recurse(0)))), SIGSEGV);
}

static void *take_one(void *set) {
    pthread_sigmask(SIG_UNBLOCK, set, 0);
    while (!calls) sleep_ms(1);
    return 0;
}

static void a_process_signal_finds_a_willing_thread(void) {
    pthread_t thread;
    sigset_t set = block(SIGUSR1);
    handle(SIGUSR1, record, 0);
    pthread_create(&thread, 0, take_one, &set);
    sleep_ms(5);
    OK(kill(getpid(), SIGUSR1));
    pthread_join(thread, 0);
    EQ(calls, 1);
}

static void a_full_queue_takes_only_what_kill_sends(void) {
    sigset_t all;
    sigfillset(&all);
    OK(sigprocmask(SIG_BLOCK, &all, NULL));
    OK(setrlimit(RLIMIT_SIGPENDING, &(struct rlimit){0, 0}));
    FAILS(tgkill(getpid(), gettid(), SIGRTMIN), EAGAIN);
    OK(kill(getpid(), SIGRTMIN));
    OK(kill(getpid(), SIGRTMIN));
    siginfo_t other = {.si_signo = SIGUSR1, .si_code = SI_QUEUE};
    FAILS(syscall(SYS_pidfd_send_signal, OK(syscall(SYS_pidfd_open, getpid(), 0)), SIGUSR2, &other, 0), EINVAL);
    EQ(sigtimedwait(&all, NULL, &(struct timespec){}), SIGRTMIN);
    FAILS(sigtimedwait(&all, NULL, &(struct timespec){}), EAGAIN);
}

static void *kill_the_first(void *first) {
    EQ(pthread_join(*(pthread_t *)first, NULL), 0);
    OK(tgkill(getpid(), getpid(), SIGTERM));
    OK(tgkill(getpid(), getpid(), SIGKILL));
    _exit(7);
}

static void a_signal_for_a_first_thread_that_has_exited_is_lost(void) {
    static pthread_t first, second;
    EQ(wait_status(CHILD(first = pthread_self(), pthread_create(&second, NULL, kill_the_first, &first), syscall(SYS_exit, 0))), 7 << 8);
}

int main(void) {
    RUN_APART(flags_and_masks);
    RUN_APART(only_realtime_signals_queue);
    RUN_APART(suspend_restores_the_mask);
    RUN_APART(signal_descriptors);
    RUN_APART(each_thread_has_a_signal_stack);
    RUN_APART(a_loop_with_no_calls_keeps_its_registers);
    RUN_APART(an_epoll_hears_only_of_the_signals_of_the_process_that_added_the_descriptor);
    RUN_APART(faults);
    RUN_APART(a_process_signal_finds_a_willing_thread);
    RUN_APART(a_full_queue_takes_only_what_kill_sends);
    RUN_APART(a_signal_for_a_first_thread_that_has_exited_is_lost);
}
