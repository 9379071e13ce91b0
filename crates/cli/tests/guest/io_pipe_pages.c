// How much a pipe holds, where its packets end, and what a splice keeps others from.
#include "check.h"
#include <sys/socket.h>

static char data[1 << 18];

static void writes_take_whole_pages(void) {
    for (const int *size = (int[]){1, 100, 2048, 2049, 4096, 4097, 10000, 0}; *size; size++) {
        int ends[2], total = 0, more;
        OK(pipe2(ends, O_NONBLOCK));
        while ((more = write(ends[1], data, *size)) > 0) total += more;
        EQ(read(ends[0], data, 1), 1);
        printf("%d: %d, then %zd\n", *size, total, write(ends[1], data, *size));
    }
}

static void a_first_packet_joins_the_page_before_it(void) {
    int ends[2], copy[2];
    OK(pipe(ends));
    OK(pipe(copy));
    EQ(write(ends[1], "ab", 2), 2);
    OK(fcntl(ends[1], F_SETFL, O_DIRECT));
    EQ(write(ends[1], "cd", 2), 2);
    for (char letter = 'a'; letter <= 'd'; letter++) CHECK(read(ends[0], data, 1) == 1 && *data == letter);
    CHECK(write(ends[1], "ef", 2) == 2 && write(ends[1], "g", 1) == 1);
    EQ(splice(ends[0], NULL, copy[1], NULL, 9, 0), 3);
    EQ(read(copy[0], data, 9), 2);
}

static void bytes_that_a_splice_is_writing_go_to_nobody_else(void) {
    int ends[2], sockets[2], queued = 0, more;
    OK(pipe(ends));
    OK(socketpair(AF_UNIX, SOCK_STREAM, 0, sockets));
    while ((more = send(sockets[0], data, sizeof data, MSG_DONTWAIT)) > 0) queued += more;
    EQ(write(ends[1], "ab", 2), 2);
    pid_t splicer = CHILD(EQ(splice(ends[0], NULL, sockets[0], NULL, 1, 0), 1));
    await_sleep(splicer);
    pid_t reader = CHILD(EQ(read(ends[0], data, 1), 1); EQ(*data, 'b'));
    // On Linux its sleep is one that no signal ends, so it does not show as asleep.
    sleep_ms(20);
    while (queued) queued -= OK(read(sockets[1], data, queued));
    CHECK(read(sockets[1], data, 1) == 1 && *data == 'a');
    EQ(wait_status(splicer) | wait_status(reader), 0);
}

static void stop(pid_t child) {
    await_sleep(child);
    OK(kill(child, SIGSTOP));
    EQ(waitpid(child, NULL, WUNTRACED), child);
}

static void a_stopped_splice_lets_go_of_its_pipe_and_loses_nothing(void) {
    int ends[2], sockets[2];
    OK(pipe(ends));
    OK(socketpair(AF_UNIX, SOCK_STREAM, 0, sockets));
    pid_t splicer = CHILD(splice(sockets[0], NULL, ends[1], NULL, 9, 0));
    await_sleep(splicer);
    pid_t writer = CHILD(EQ(write(ends[1], "ab", 2), 2));
    sleep_ms(20);
    stop(splicer);
    EQ(wait_status(writer), 0);
    OK(kill(splicer, SIGKILL));
    EQ(wait_status(splicer), SIGKILL);

    while (send(sockets[0], data, sizeof data, MSG_DONTWAIT) > 0) {}
    stop(splicer = CHILD(splice(ends[0], NULL, sockets[0], NULL, 1, 0)));
    EQ(read(ends[0], data, 1), 1);
    OK(kill(splicer, SIGKILL));
    EQ(wait_status(splicer), SIGKILL);
    EQ(read(ends[0], data + 1, 9), 1);
    CHECK(!memcmp(data, "ab", 2));
}

static void a_splice_that_must_not_block_does_not_wait_for_a_unix_socket(void) {
    int ends[2], sockets[2];
    OK(pipe(ends));
    OK(socketpair(AF_UNIX, SOCK_STREAM, 0, sockets));
    FAILS(splice(sockets[0], NULL, ends[1], NULL, 9, SPLICE_F_NONBLOCK), EAGAIN);
    OK(fcntl(ends[1], F_SETFL, O_NONBLOCK));
    FAILS(splice(sockets[0], NULL, ends[1], NULL, 9, 0), EAGAIN);
}

static void a_file_can_be_sent_to_a_pipe_that_appends(void) {
    int ends[2], file = OK(open("sent", O_RDWR | O_CREAT, 0600));
    CHECK(!pipe(ends) && !fcntl(ends[1], F_SETFL, O_APPEND) && !ftruncate(file, 9));
    EQ(syscall(SYS_sendfile, ends[1], file, NULL, 9), 9);
}

static void a_page_that_is_moved_whole_takes_later_writes(void) {
    int from[2], to[2];
    CHECK(!pipe(from) && !pipe2(to, O_NONBLOCK) && fcntl(to[1], F_SETPIPE_SZ, 4096) == 4096);
    CHECK(write(from[1], "ab", 2) == 2 && splice(from[0], NULL, to[1], NULL, 2, 0) == 2);
    EQ(write(to[1], "c", 1), 1);
}

int main(void) {
    alarm(100);
    RUN(writes_take_whole_pages);
    RUN(a_first_packet_joins_the_page_before_it);
    RUN(bytes_that_a_splice_is_writing_go_to_nobody_else);
    RUN(a_stopped_splice_lets_go_of_its_pipe_and_loses_nothing);
    RUN(a_file_can_be_sent_to_a_pipe_that_appends);
    RUN(a_page_that_is_moved_whole_takes_later_writes);
    RUN(a_splice_that_must_not_block_does_not_wait_for_a_unix_socket);
}
