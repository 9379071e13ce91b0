// pool COUNT SECONDS: after that long, becomes COUNT more processes that do nothing.
#include <stdlib.h>
#include <unistd.h>

int main(int argc, char **argv) {
    sleep(atoi(argv[2]));
    for (int left = atoi(argv[1]); left > 0 && fork() != 0; left--) {}
    pause();
}
