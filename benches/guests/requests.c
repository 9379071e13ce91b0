// 100,000 requests in a row. With a member's name it is the client, and without one the server.
#include <netdb.h>
#include <sys/socket.h>
#include <unistd.h>
int main(int count, char **args) {
    struct addrinfo *at, wanted = {.ai_family = AF_INET, .ai_socktype = SOCK_STREAM, .ai_flags = AI_PASSIVE};
    char bytes[64] = {0};
    int fd = socket(AF_INET, SOCK_STREAM, 0);
    if (getaddrinfo(args[1], "7000", &wanted, &at)) return 1;
    if (count == 1) {
        if (bind(fd, at->ai_addr, at->ai_addrlen) || listen(fd, 1)) return 1;
        for (fd = accept(fd, 0, 0); read(fd, bytes, 64) > 0 && write(fd, bytes, 64) > 0;) {}
        return 0;
    }
    sleep(1);
    if (connect(fd, at->ai_addr, at->ai_addrlen)) return 1;
    for (int i = 0; i < 100000; i++) if (write(fd, bytes, 64) != 64 || read(fd, bytes, 64) != 64) return 1;
}
