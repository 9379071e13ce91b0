// At the limit on processes, each child that is reaped makes room for another at once.
#include "../guest/check.h"

static pid_t start(void) {
    pid_t child = fork();
    while (child == 0) pause();
    return child;
}

int main(void) {
    // These leave the kernel a spare process.
    for (int nth = 0; nth < 8; nth++) EQ(system("/bin/true"), 0);
    pid_t last = 0;
    int count = 1;
    for (pid_t child; (child = start()) > 0; count++) last = child;
    EQ(errno, EAGAIN), EQ(count, 1023);
    for (int round = 0; round < 100; round++) {
        OK(kill(last, SIGKILL)), wait_status(last);
        last = OK(start());
    }
}
