// Seccomp: what filters see, what their verdicts do, and which programs are accepted.
#include "../check.h"
#include <linux/audit.h>
#include <linux/filter.h>
#include <linux/seccomp.h>
#include <stddef.h>
#include <sys/prctl.h>
#include <sys/resource.h>
#include <ucontext.h>

#define LOAD(field) BPF_STMT(BPF_LD | BPF_W | BPF_ABS, offsetof(struct seccomp_data, field))
#define RETURN(verdict) BPF_STMT(BPF_RET | BPF_K, verdict)
#define UNLESS(value, skip) BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, value, 0, skip)
#define INSTALL(flags, ...) ({ struct sock_filter code_[] = {__VA_ARGS__}; install(flags, code_, sizeof code_ / sizeof *code_); })
#define ON(call, verdict) LOAD(nr), UNLESS(SYS_##call, 1), RETURN(verdict), RETURN(SECCOMP_RET_ALLOW)

static long install(int flags, struct sock_filter *code, int len) {
    return syscall(SYS_seccomp, SECCOMP_SET_MODE_FILTER, flags, &(struct sock_fprog){len, code});
}

static long probe(long argument) { return syscall(SYS_getppid, argument, 1L << 40); }

static void verdicts_change_results(void) {
    OK(INSTALL(0, LOAD(nr), UNLESS(SYS_getppid, 6), LOAD(arch), UNLESS(AUDIT_ARCH_X86_64, 4),
               BPF_STMT(BPF_LD | BPF_W | BPF_ABS, offsetof(struct seccomp_data, args[1]) + 4), UNLESS(1 << 8, 2),
               LOAD(args[0]), BPF_STMT(BPF_RET | BPF_A, 0), RETURN(SECCOMP_RET_ALLOW)));
    EQ(prctl(PR_GET_SECCOMP), SECCOMP_MODE_FILTER);
    // Often enough for the site to be patched, and for any memory of the first verdict to show.
    for (int round = 0; round < 50; round++) {
        CHECK(probe(SECCOMP_RET_ALLOW) > 0);
        FAILS(probe(SECCOMP_RET_ERRNO | EMLINK), EMLINK);
    }
    EQ(probe(SECCOMP_RET_ERRNO), 0);
    FAILS(probe(SECCOMP_RET_ERRNO | 512), 512);
    FAILS(probe(SECCOMP_RET_ERRNO | 0xffff), 4095);
    FAILS(probe(SECCOMP_RET_TRACE), ENOSYS);
    FAILS(probe(SECCOMP_RET_USER_NOTIF), ENOSYS);
    EQ(WTERMSIG(wait_status(CHILD(signal(SIGSYS, SIG_IGN); probe(SECCOMP_RET_KILL_THREAD)))), SIGSYS);
    EQ(WTERMSIG(wait_status(CHILD(probe(0x12340000)))), SIGSYS);
    EQ(WTERMSIG(wait_status(CHILD(signal(SIGSYS, SIG_IGN); probe(SECCOMP_RET_TRAP)))), SIGSYS);
}

static void emulate(int signal, siginfo_t *info, void *context) {
    greg_t *registers = ((ucontext_t *)context)->uc_mcontext.gregs;
    EQ(info->si_code, 1), EQ(info->si_errno, 9), EQ(info->si_syscall, SYS_getppid), EQ(info->si_arch, AUDIT_ARCH_X86_64);
    EQ(info->si_call_addr, registers[REG_RIP]), EQ(registers[REG_RAX], SYS_getppid);
    registers[REG_RAX] = registers[REG_RDI] + 1;
}

static void a_trap_can_stand_in_for_the_call(void) {
    OK(sigaction(SIGSYS, &(struct sigaction){.sa_sigaction = emulate, .sa_flags = SA_SIGINFO}, NULL));
    OK(INSTALL(0, ON(getppid, SECCOMP_RET_TRAP | 9)));
    for (int round = 0; round < 50; round++) EQ(probe(round), round + 1);
}

static void the_harshest_and_then_the_newest_wins(void) {
    OK(INSTALL(0, ON(getppid, SECCOMP_RET_ERRNO | EIO)));
    OK(INSTALL(0, ON(getppid, SECCOMP_RET_ERRNO | EDOM)));
    OK(INSTALL(0, ON(getppid, SECCOMP_RET_TRACE)));
    FAILS(probe(0), EDOM);
    EQ(wait_status(CHILD(execl("/proc/self/exe", "test", "after exec", NULL); _exit(1))), 0);
}

static int go[2], done[2], result;

// Waits to be told, and sets `result` to the errno of a probe. With an argument it first adds a filter of its own.
static void *other_thread(void *own_filter) {
    pid_t tid = gettid();
    if (own_filter) OK(INSTALL(0, RETURN(SECCOMP_RET_ALLOW)));
    OK(write(done[1], &tid, sizeof tid));
    OK(read(go[0], &tid, 1));
    result = probe(0) == -1 ? errno : 1000;
    return NULL;
}

static long with_other_thread(void *own_filter, int flags, int verdict) {
    pthread_t thread;
    pid_t tid;
    result = 0;
    OK(pipe(go)), OK(pipe(done));
    EQ(pthread_create(&thread, NULL, other_thread, own_filter), 0);
    OK(read(done[0], &tid, sizeof tid));
    EQ(INSTALL(flags, ON(getppid, verdict)), own_filter ? tid : 0);
    if (own_filter) FAILS(INSTALL(flags | SECCOMP_FILTER_FLAG_TSYNC_ESRCH, ON(getppid, verdict)), ESRCH);
    OK(write(go[1], "", 1));
    EQ(pthread_join(thread, NULL), 0);
    return result;
}

static void filters_belong_to_threads(void) {
    const int all = SECCOMP_FILTER_FLAG_TSYNC;
    EQ(with_other_thread("own", all, SECCOMP_RET_ERRNO | EIO), 1000);
    EQ(with_other_thread(NULL, 0, SECCOMP_RET_ERRNO | EIO), 1000);
    EQ(with_other_thread(NULL, all, SECCOMP_RET_ERRNO | EDOM), EDOM);
    EQ(with_other_thread(NULL, all, SECCOMP_RET_KILL_THREAD), 0);
    EQ(WTERMSIG(wait_status(CHILD(with_other_thread(NULL, all, SECCOMP_RET_KILL_PROCESS)))), SIGSYS);
}

static void the_vdso_is_not_filtered(void) {
    OK(INSTALL(0, ON(clock_gettime, SECCOMP_RET_ERRNO | EPERM)));
    FAILS(clock_gettime(CLOCK_PROCESS_CPUTIME_ID, &(struct timespec){0}), EPERM);
    for (int round = 0; round < 200000; round++) now_ns(CLOCK_MONOTONIC_COARSE);
}

static void strict_mode(void) {
    EQ(wait_status(CHILD(OK(prctl(PR_SET_SECCOMP, SECCOMP_MODE_STRICT)); OK(write(1, "", 0)); syscall(SYS_exit, 3))), 3 << 8);
    EQ(wait_status(CHILD(OK(prctl(PR_SET_SECCOMP, SECCOMP_MODE_STRICT)); probe(0))), SIGKILL);
}

static void bad_requests(void) {
    FAILS(prctl(PR_SET_SECCOMP, SECCOMP_MODE_FILTER, NULL), EFAULT);
    FAILS(prctl(PR_SET_SECCOMP, 7, NULL), EINVAL);
    FAILS(install(0, NULL, 0), EINVAL);
    FAILS(install(0, NULL, 1), EINVAL);
    FAILS(INSTALL(1 << 20, RETURN(SECCOMP_RET_ALLOW)), EINVAL);
    FAILS(INSTALL(0, LOAD(nr)), EINVAL);
    FAILS(syscall(SYS_seccomp, SECCOMP_SET_MODE_STRICT, 1, NULL), EINVAL);
    OK(syscall(SYS_seccomp, SECCOMP_GET_ACTION_AVAIL, 0, &(unsigned){SECCOMP_RET_KILL_PROCESS}));
    FAILS(syscall(SYS_seccomp, SECCOMP_GET_ACTION_AVAIL, 0, &(unsigned){1}), EOPNOTSUPP);
    static struct sock_filter longest[BPF_MAXINSNS + 1];
    for (int at = 0; at <= BPF_MAXINSNS; at++) longest[at] = (struct sock_filter)RETURN(SECCOMP_RET_ALLOW);
    FAILS(install(0, longest, BPF_MAXINSNS + 1), EINVAL);
    for (int count = 0; install(0, longest, BPF_MAXINSNS) == 0; count++) CHECK(count < 8);
    EQ(errno, ENOMEM);
}

static unsigned draw(unsigned bound) { return random() % bound; }

// Prints which random programs are accepted and what they compute, for the two kernels' outputs to be compared.
static void random_programs(void) {
    static const unsigned short codes[] = {0x00, 0x01, 0x02, 0x03, 0x04, 0x05, 0x07, 0x0c, 0x14, 0x15, 0x1c, 0x1d, 0x20,
        0x24, 0x25, 0x2c, 0x2d, 0x34, 0x35, 0x3c, 0x3d, 0x44, 0x45, 0x4c, 0x4d, 0x54, 0x5c, 0x60, 0x61, 0x64, 0x6c, 0x74,
        0x7c, 0x80, 0x81, 0x84, 0x87, 0xa4, 0xac};
    for (int round = 0; round < 400; round++) {
        struct sock_filter code[] = {LOAD(nr), BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, SYS_getppid, 1, 0), RETURN(SECCOMP_RET_ALLOW),
            LOAD(args[0]), BPF_STMT(BPF_ST, 1), BPF_STMT(BPF_LDX | BPF_IMM, random()), [12] = BPF_STMT(BPF_ALU | BPF_AND, 0xfff),
            BPF_STMT(BPF_ALU | BPF_OR, SECCOMP_RET_ERRNO), BPF_STMT(BPF_RET | BPF_A, 0)};
        for (int at = 6; at < 12; at++) {
            unsigned short opcode = draw(20) ? codes[draw(sizeof codes / sizeof *codes)] : draw(256);
            unsigned constant = draw(3) ? draw(3) : draw(2) ? draw(40) : random();
            // The address of the call differs between the kernels, and so would a return or a jump past the `or`.
            if (opcode == 0x20 && constant >= 8 && constant < 64) constant = 16;
            if ((opcode & 7) == BPF_RET || (opcode == 0x05 && at + constant > 11 && constant < 4)) opcode = 0x84;
            code[at] = (struct sock_filter){opcode, draw(12 - at), draw(30) ? 0 : 9, constant};
        }
        long argument = random();
        int status = wait_status(CHILD(
            if (install(0, code, sizeof code / sizeof *code)) printf("refused with %d", errno);
            else printf("%d", probe(argument) ? errno : 0)));
        printf(" %d\n", WTERMSIG(status));
    }
}

int main(int count, char **arguments) {
    if (count > 1) return probe(0) != -1 || errno != EDOM;
    OK(setrlimit(RLIMIT_CORE, &(struct rlimit){0}));
    EQ(wait_status(CHILD(OK(setuid(1000)); FAILS(INSTALL(0, RETURN(SECCOMP_RET_ALLOW)), EACCES))), 0);
    OK(prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0));
    RUN_APART(verdicts_change_results);
    RUN_APART(a_trap_can_stand_in_for_the_call);
    RUN_APART(the_harshest_and_then_the_newest_wins);
    RUN_APART(filters_belong_to_threads);
    RUN_APART(the_vdso_is_not_filtered);
    RUN(strict_mode);
    RUN_APART(bad_requests);
    RUN(random_programs);
}
