// execve, scripts, vfork and posix_spawn.
#include "check.h"
#include <spawn.h>
#include <sys/auxv.h>
#include <sys/prctl.h>
#include <sys/stat.h>

static char self[4096];

static void write_file(const char *path, mode_t mode, const char *text) {
    int file = OK(open(path, O_WRONLY | O_CREAT | O_TRUNC, mode));
    OK(write(file, text, strlen(text)));
    close(file);
}

static void refusals(void) {
    char *args[] = {"x", 0};
    FAILS(execv("missing", args), ENOENT);
    FAILS(execv(".", args), EACCES);
    write_file("plain", 0644, "#!/bin/sh\n");
    FAILS(execv("plain", args), EACCES);
    write_file("garbage", 0755, "\177ELF is not enough");
    FAILS(execv("garbage", args), ENOEXEC);
    write_file("lost", 0755, "#!/no/such/shell\n");
    FAILS(execv("lost", args), ENOENT);
    write_file("loop", 0755, "#!./loop\n");
    FAILS(execv("loop", args), ELOOP);
    FAILS(syscall(SYS_execve, self, 8, 0), EFAULT);
    static char huge[200000];
    memset(huge, 'x', sizeof huge - 1);
    FAILS(execl(self, "x", huge, NULL), E2BIG);
}

static void scripts(void) {
    write_file("inner", 0755, "#!  /bin/echo  one  argument \nignored\n");
    write_file("outer", 0755, "#!./inner");
    EQ(wait_status(CHILD(OK(execl("./outer", "dropped", "a", "b", NULL)))), 0);
}

static void by_descriptor(void) {
    char *args[] = {"echo", "by descriptor", 0};
    EQ(wait_status(CHILD(OK(fexecve(OK(open("/bin/echo", O_PATH | O_CLOEXEC)), args, environ)))), 0);
}

static void nothing(int signal) {}

static void after_exec(char **argv) {
    struct sigaction action;
    sigset_t set;
    char name[16];
    CHECK(!strcmp(getenv("ONLY"), "this") && !environ[1]);
    EQ(getpid(), atoi(argv[2]));
    EQ(gettid(), getpid());
    OK(sigaction(SIGUSR1, 0, &action));
    CHECK(action.sa_handler == SIG_DFL);
    OK(sigaction(SIGUSR2, 0, &action));
    CHECK(action.sa_handler == SIG_IGN);
    OK(sigpending(&set));
    CHECK(sigismember(&set, SIGHUP));
    CHECK(alarm(0) > 900);
    OK(fcntl(50, F_GETFD));
    FAILS(fcntl(51, F_GETFD), EBADF);
    OK(prctl(PR_GET_NAME, name));
    CHECK(!strcmp(name, "process_exec"));
    CHECK(!strcmp((char *)getauxval(AT_EXECFN), self));
    CHECK(getauxval(AT_SYSINFO_EHDR) && getauxval(AT_RANDOM) && getauxval(AT_PAGESZ) == 4096);
}

static void *exec_self(void *unused) {
    char pid[16], *env[] = {"ONLY=this", 0};
    sprintf(pid, "%d", getpid());
    OK(execle(self, "renamed", "after-exec", pid, NULL, env));
    return 0;
}

static void what_survives_an_exec_by_a_second_thread(void) {
    EQ(wait_status(CHILD({
        sigset_t set;
        pthread_t thread;
        sigemptyset(&set);
        sigaddset(&set, SIGHUP);
        sigprocmask(SIG_BLOCK, &set, 0);
        kill(getpid(), SIGHUP);
        signal(SIGUSR1, nothing);
        signal(SIGUSR2, SIG_IGN);
        alarm(1000);
        OK(dup3(1, 50, 0));
        OK(dup3(1, 51, O_CLOEXEC));
        pthread_create(&thread, 0, exec_self, 0);
        for (;;) pause();
    })), 0);
}

static void vfork_shares_memory_and_holds_the_parent(void) {
    static volatile int step;
    pid_t child = vfork();
    if (!child) {
        sleep_ms(20);
        step = 1;
        execl("/bin/true", "true", NULL);
        _exit(1);
    }
    EQ(step, 1);
    EQ(wait_status(child), 0);
}

static void spawning(void) {
    pid_t child;
    char *args[] = {"sh", "-c", "/bin/true && exit 6", 0};
    EQ(posix_spawn(&child, "/no/such/program", 0, 0, args, environ), ENOENT);
    EQ(posix_spawnp(&child, "dash", 0, 0, args, environ), 0);
    EQ(wait_status(child), 6 << 8);
    EQ(system("busybox sh -c 'echo static | busybox cat'"), 0);
}

static void check_and_set_segments(void) {
    long base;
    int selector;
    __asm__ volatile("rdgsbase %0; mov %%es, %1" : "=r"(base), "=r"(selector));
    EQ(base, 0);
    EQ(selector, 0);
    __asm__ volatile("wrgsbase %0; mov %%ss, %%eax; mov %%eax, %%es" : : "r"(self) : "rax");
}

// Later ones are loaded in the host processes of earlier ones.
static void no_program_gets_the_segments_of_another(void) {
    for (int i = 0; i < 6; i++) EQ(wait_status(CHILD(OK(execl(self, "x", "segments", NULL)))), 0);
}

int main(int argc, char **argv) {
    OK(readlink("/proc/self/exe", self, sizeof self - 1));
    if (argc == 2) return check_and_set_segments(), 0;
    if (argc > 1) return after_exec(argv), 0;
    RUN(refusals);
    RUN(scripts);
    RUN(by_descriptor);
    RUN(what_survives_an_exec_by_a_second_thread);
    RUN(vfork_shares_memory_and_holds_the_parent);
    RUN(spawning);
    RUN(no_program_gets_the_segments_of_another);
}
