// Waits in one thread, and crashes in another after ten seconds. With an argument, it gets stuck instead.
#include <pthread.h>
#include <stdlib.h>
#include <unistd.h>

struct account {
    int balance;
    int *ledger;
};

static void *wait_for_work(void *unused) {
    pause();
    return unused;
}

static void settle(struct account *account) {
    sleep(10);
    *account->ledger = account->balance;
}

static void search_for_ever(void) {
    for (volatile long tries = 0;; tries++) {}
}

int main(int count, char **arguments) {
    if (count > 1) search_for_ever();
    pthread_t waiter;
    pthread_create(&waiter, NULL, wait_for_work, NULL);
    // It lies deep in memory that is otherwise untouched, which a core leaves out.
    struct account *accounts = calloc(1 << 24, sizeof *accounts);
    accounts[1 << 23].balance = 4711;
    settle(&accounts[1 << 23]);
}
