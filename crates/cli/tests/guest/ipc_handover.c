// The call that lets a waiter go on also completes its call, unless it is stopped.
#include "check.h"
#include <mqueue.h>
#include <sys/epoll.h>
#include <sys/eventfd.h>
#include <sys/mman.h>
#include <sys/msg.h>
#include <sys/sem.h>

static pid_t asleep(pid_t child) { return await_sleep(child), child; }

static void stop(pid_t child) {
    OK(kill(child, SIGSTOP));
    EQ(waitpid(child, NULL, WUNTRACED), child);
}

static void a_message_reaches_its_receiver_before_the_queue_goes(void) {
    struct { long type; char text[8]; } message = {1, "last"};
    int queue = OK(msgget(IPC_PRIVATE, 0600));
    pid_t stopped = asleep(CHILD(EQ(msgrcv(queue, &message, 8, 0, 0), -1)));
    pid_t small = asleep(CHILD(FAILS(msgrcv(queue, &message, 4, 0, 0), E2BIG)));
    pid_t first = asleep(CHILD(EQ(msgrcv(queue, &message, 8, 0, 0), 8)));
    pid_t second = asleep(CHILD(FAILS(msgrcv(queue, &message, 8, 0, 0), EIDRM)));
    stop(stopped);
    OK(msgsnd(queue, &message, 8, 0));
    FAILS(msgrcv(queue, &message, 8, 0, IPC_NOWAIT), ENOMSG);
    OK(msgctl(queue, IPC_RMID, NULL));
    OK(kill(stopped, SIGCONT));
    EQ(wait_status(stopped) | wait_status(small) | wait_status(first) | wait_status(second), 0);
}

static void no_later_message_overtakes_on_a_named_queue(void) {
    char name[32], text[8];
    sprintf(name, "/handover%d", getpid());
    mqd_t queue = OK(mq_open(name, O_RDWR | O_CREAT | O_EXCL, 0600, &(struct mq_attr){.mq_maxmsg = 1, .mq_msgsize = 8}));
    OK(mq_unlink(name));
    pid_t receiver = asleep(CHILD(EQ(mq_receive(queue, text, 8, NULL), 1)));
    OK(mq_send(queue, "a", 1, 0));
    OK(mq_timedsend(queue, "bb", 2, 9, &(struct timespec){}));
    pid_t sender = asleep(CHILD(OK(mq_send(queue, "ccc", 3, 0))));
    EQ(mq_receive(queue, text, 8, NULL), 2);
    EQ(mq_timedreceive(queue, text, 8, NULL, &(struct timespec){}), 3);
    EQ(wait_status(receiver) | wait_status(sender), 0);

    sigset_t news = {};
    sigaddset(&news, SIGUSR1);
    OK(sigprocmask(SIG_BLOCK, &news, NULL));
    stop(receiver = asleep(CHILD(EQ(mq_receive(queue, text, 8, NULL), 1))));
    OK(mq_notify(queue, &(struct sigevent){.sigev_notify = SIGEV_SIGNAL, .sigev_signo = SIGUSR1}));
    OK(mq_send(queue, "d", 1, 0));
    EQ(sigtimedwait(&news, NULL, &(struct timespec){}), SIGUSR1);
    OK(kill(receiver, SIGCONT));
    EQ(wait_status(receiver), 0);
}

static int change(int set, int by, int flags) { return semop(set, &(struct sembuf){0, by, flags}, 1); }

static void a_semaphore_serves_its_waiters_at_each_change(void) {
    int set = OK(semget(IPC_PRIVATE, 1, 0600));
    OK(change(set, 1, 0));
    pid_t at_gate = asleep(CHILD(alarm(100); OK(change(set, 0, 0))));
    EQ(semctl(set, 0, GETZCNT), 1);
    OK(change(set, -1, 0));
    OK(change(set, 1, 0));
    EQ(semctl(set, 0, GETZCNT), 0);
    pid_t first = asleep(CHILD(OK(change(set, -2, 0)))), second = asleep(CHILD(OK(change(set, -2, 0))));
    pid_t third = asleep(CHILD(FAILS(change(set, -2, 0), EIDRM)));
    OK(change(set, 1, 0));
    FAILS(change(set, -1, IPC_NOWAIT), EAGAIN);
    OK(semctl(set, 0, SETVAL, 2));
    OK(semctl(set, 0, IPC_RMID));
    EQ(wait_status(at_gate) | wait_status(first) | wait_status(second) | wait_status(third), 0);
}

static void a_priority_inheriting_mutex_goes_to_its_waiter(void) {
    pthread_mutex_t *mutex = OK(mmap(NULL, 4096, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0));
    int *holders = (int *)(mutex + 1);
    pthread_mutexattr_t kind = {};
    EQ(pthread_mutexattr_setpshared(&kind, 1) | pthread_mutexattr_setprotocol(&kind, PTHREAD_PRIO_INHERIT), 0);
    EQ(pthread_mutex_init(mutex, &kind) | pthread_mutex_lock(mutex), 0);
    for (int round = 1; round <= 10; round++) {
        pid_t waiter = asleep(CHILD(EQ(pthread_mutex_lock(mutex), 0); ++*holders; EQ(pthread_mutex_unlock(mutex), 0)));
        EQ(pthread_mutex_unlock(mutex), 0);
        EQ(pthread_mutex_lock(mutex), 0);
        EQ(*holders, round);
        EQ(wait_status(waiter), 0);
    }
}

static void a_stopped_waiter_takes_no_exclusive_event(void) {
    for (int victim = 0; victim < 2; victim++) {
        int counter = OK(eventfd(0, 0));
        pid_t workers[2];
        for (int i = 0; i < 2; i++) {
            struct epoll_event event = {EPOLLIN | EPOLLEXCLUSIVE};
            int set = OK(epoll_create1(0));
            OK(epoll_ctl(set, EPOLL_CTL_ADD, counter, &event));
            workers[i] = asleep(CHILD(EQ(epoll_wait(set, &event, 1, -1), 1)));
        }
        stop(workers[victim]);
        OK(eventfd_write(counter, 1));
        EQ(wait_status(workers[!victim]), 0);
        OK(kill(workers[victim], SIGKILL));
        EQ(wait_status(workers[victim]), SIGKILL);
    }
}

int main(void) {
    RUN(a_message_reaches_its_receiver_before_the_queue_goes);
    RUN(no_later_message_overtakes_on_a_named_queue);
    RUN(a_semaphore_serves_its_waiters_at_each_change);
    RUN(a_priority_inheriting_mutex_goes_to_its_waiter);
    RUN(a_stopped_waiter_takes_no_exclusive_event);
}
