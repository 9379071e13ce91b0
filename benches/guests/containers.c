// Repeats one thing that containers make dearer. usage: containers WHAT COUNT [ARGUMENT...]
#define _GNU_SOURCE
#include <arpa/inet.h>
#include <err.h>
#include <fcntl.h>
#include <linux/filter.h>
#include <linux/seccomp.h>
#include <sched.h>
#include <stdlib.h>
#include <string.h>
#include <sys/prctl.h>
#include <sys/syscall.h>
#include <sys/wait.h>
#include <unistd.h>

#define OK(call) ({ long result_ = (call); if (result_ == -1) err(1, #call); result_; })

// As long as containerd's, and like it a list of calls.
static void filter(void) {
    static struct sock_filter code[983] = {BPF_STMT(BPF_LD | BPF_W | BPF_ABS, 0)};
    for (int at = 1; at < 982; at++) code[at] = (struct sock_filter)BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, 1000 + at, 0, 0);
    code[982] = (struct sock_filter)BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ALLOW);
    OK(prctl(PR_SET_SECCOMP, SECCOMP_MODE_FILTER, &(struct sock_fprog){983, code}));
}

// The client is in this namespace, and the server in the other.
static void round_trips(long count, const char *namespace, const char *ip) {
    struct sockaddr_in address = {AF_INET, htons(7), {inet_addr(ip)}};
    int client = OK(socket(AF_INET, SOCK_STREAM, 0));
    OK(setns(OK(open(namespace, O_RDONLY)), CLONE_NEWNET));
    int listener = OK(socket(AF_INET, SOCK_STREAM, 0));
    OK(bind(listener, &address, sizeof address)), OK(listen(listener, 1)), OK(connect(client, &address, sizeof address));
    int server = OK(accept(listener, NULL, NULL));
    for (char byte; count--;) OK(write(client, "", 1)), OK(read(server, &byte, 1)), OK(write(server, "", 1)), OK(read(client, &byte, 1));
}

int main(int, char **arguments) {
    long count = atol(arguments[2]);
    if (!strcmp(arguments[1], "round-trips")) return round_trips(count, arguments[3], arguments[4]), 0;
    if (!strcmp(arguments[1], "forks")) {
        int flags = arguments[3] ? CLONE_NEWCGROUP | CLONE_NEWIPC | CLONE_NEWNET | CLONE_NEWNS | CLONE_NEWPID | CLONE_NEWUTS : 0;
        while (count--) OK(syscall(SYS_clone, flags | SIGCHLD, 0, 0, 0, 0)) ? (void)OK(wait(NULL)) : _exit(0);
        return 0;
    }
    volatile char *held = malloc(100 << 20);
    for (int at = 0; at < 100 << 20; at += 4096) held[at] = 1;
    if (!strcmp(arguments[1], "filtered-calls")) filter();
    while (count--) getppid();
}
