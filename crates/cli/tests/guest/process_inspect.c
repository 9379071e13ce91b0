// Looking at another process: its registers, its memory and its files in /proc.
#include "check.h"
#include <sys/mman.h>
#include <sys/ptrace.h>
#include <sys/resource.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/uio.h>
#include <sys/user.h>

static long secret;
static volatile long *progress;

static void count_with_a_marked_register(void) {
    secret = 42;
    __asm__ volatile("mov $0x1234, %%r12; 1: incq (%0); jmp 1b" ::"r"(progress) : "r12", "memory");
}

static void a_held_thread_can_be_read(void) {
    progress = OK(mmap(0, 4096, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0));
    pid_t child = CHILD(count_with_a_marked_register());
    while (!*progress) sleep_ms(1);
    struct user_regs_struct registers;
    FAILS(ptrace(PTRACE_GETREGS, child, 0, &registers), ESRCH);
    OK(ptrace(PTRACE_ATTACH, child, 0, 0));
    FAILS(ptrace(PTRACE_ATTACH, child, 0, 0), EPERM);
    EQ(wait_status(child), SIGSTOP << 8 | 0x7f);

    long held_at = *progress, copied = 0;
    OK(ptrace(PTRACE_GETREGS, child, 0, &registers));
    CHECK(registers.r12 == 0x1234 && registers.fs_base == pthread_self());
    EQ(ptrace(PTRACE_PEEKDATA, child, &secret, 0), 42);
    EQ(process_vm_readv(child, &(struct iovec){&copied, 8}, 1, &(struct iovec){&secret, 8}, 1, 0), 8);
    EQ(copied, 42);
    FAILS(process_vm_readv(child, &(struct iovec){&copied, 8}, 1, &(struct iovec){0, 8}, 1, 0), EFAULT);
    sleep_ms(20);
    EQ(*progress, held_at);

    OK(ptrace(PTRACE_DETACH, child, 0, 0));
    while (*progress == held_at) sleep_ms(1);
    kill(child, SIGKILL);
    EQ(wait_status(child), SIGKILL);
}

static void a_copy_between_processes_ends_at_the_first_bad_page(void) {
    static char own[3 * 4096];
    char *shared = OK(mmap(NULL, 4096, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0));
    // It has no pages past its first length.
    shared = OK(mremap(shared, 4096, sizeof own, MREMAP_MAYMOVE));
    pid_t child = CHILD(pause());
    struct iovec good = {own, sizeof own}, cut[] = {{shared, 10}, {shared + 4000, 200}}, bad = {shared + 4096, 1};
    shared[4095] = 7;
    EQ(process_vm_readv(child, &good, 1, cut, 2, 0), 106);
    EQ(own[105]++, 7);
    EQ(process_vm_writev(child, &good, 1, cut, 2, 0), 106);
    EQ(shared[4095], 8);
    FAILS(process_vm_readv(child, &good, 1, &bad, 1, 0), EFAULT);
    FAILS(process_vm_writev(child, &good, 1, &bad, 1, 0), EFAULT);
    kill(child, SIGKILL);
    EQ(wait_status(child), SIGKILL);
}

static void has_line(const char *path, const char *start) {
    char line[512];
    FILE *file = fopen(path, "r");
    do CHECK(file && fgets(line, sizeof line, file)); while (strncmp(line, start, strlen(start)));
}

static void a_monitor_finds_what_it_reads(void) {
    has_line("/proc/stat", "softirq ");
    has_line("/proc/self/status", "voluntary_ctxt_switches:\t");
    has_line("/proc/1/task/1/status", "nonvoluntary_ctxt_switches:\t");
    struct stat status;
    OK(lstat("/proc/1/cwd", &status));
    OK(lstat("/proc/1/smaps", &status));
    OK(syscall(SYS_getpriority, PRIO_PROCESS, 1));
    OK(syscall(SYS_ioprio_get, 1, 1));
    CHECK(!prlimit(1, RLIMIT_NOFILE, 0, &(struct rlimit){0}) || errno == EPERM);
}

int main(void) {
    RUN(a_held_thread_can_be_read);
    RUN(a_copy_between_processes_ends_at_the_first_bad_page);
    RUN(a_monitor_finds_what_it_reads);
}
