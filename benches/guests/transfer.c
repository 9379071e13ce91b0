// `transfer` serves downloads. `transfer ADDRESS BYTES TIMES` times them, each on a new connection, and prints the seconds.
#include <arpa/inet.h>
#include <stdio.h>
#include <stdlib.h>
#include <time.h>
#include <unistd.h>

static char buffer[1 << 17];

static double now(void) {
    struct timespec time;
    clock_gettime(CLOCK_MONOTONIC, &time);
    return time.tv_sec + time.tv_nsec / 1e9;
}

static void serve(struct sockaddr_in *address) {
    int listener = socket(AF_INET, SOCK_STREAM, 0);
    if (bind(listener, (void *)address, sizeof *address) || listen(listener, 16)) exit(1);
    for (;;) {
        int peer = accept(listener, NULL, NULL);
        long left = 0, sent = read(peer, &left, sizeof left);
        for (; left > 0 && sent > 0; left -= sent)
            sent = send(peer, buffer, left < (long)sizeof buffer ? left : (long)sizeof buffer, MSG_NOSIGNAL);
        close(peer);
    }
}

static double download(struct sockaddr_in *address, long left) {
    double began = now();
    int peer = socket(AF_INET, SOCK_STREAM, 0);
    if (connect(peer, (void *)address, sizeof *address) || write(peer, &left, sizeof left) < 0) exit(1);
    for (long got; left > 0; left -= got)
        if ((got = read(peer, buffer, sizeof buffer)) <= 0) exit(1);
    close(peer);
    return now() - began;
}

int main(int count, char **words) {
    struct sockaddr_in address = {.sin_family = AF_INET, .sin_port = htons(7000)};
    if (count == 1) serve(&address);
    inet_pton(AF_INET, words[1], &address.sin_addr);
    for (int nth = 0; nth < atoi(words[3]); nth++) {
        printf("%.6f\n", download(&address, atol(words[2])));
        sleep(5);
    }
}
