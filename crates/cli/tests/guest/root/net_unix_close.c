// What a peer hears of a close with empty packets unread. It needs no root, but older kernels answer otherwise than Debian's.
#include "../sockets.h"

static int error_after_close(int empty_packets, int others) {
    int ends[2];
    OK(socketpair(AF_UNIX, SOCK_SEQPACKET, 0, ends));
    while (empty_packets--) EQ(send(ends[0], "", 0, 0), 0);
    while (others--) WRITES(ends[0], "x");
    OK(close(ends[1]));
    return option(ends[0], SOL_SOCKET, SO_ERROR);
}

static void one_empty_packet_is_overlooked(void) {
    EQ(error_after_close(1, 0), 0);
    EQ(error_after_close(2, 0), ECONNRESET);
    EQ(error_after_close(1, 1), ECONNRESET);
    EQ(error_after_close(0, 1), ECONNRESET);
}

int main(void) { RUN(one_empty_packet_is_overlooked); }
