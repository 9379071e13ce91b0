// System V and POSIX message queues.
#include "check.h"
#include <semaphore.h>
#include <mqueue.h>
#include <poll.h>
#include <sys/msg.h>

static struct { long type; char text[8192]; } message;

static void post(int id, long type, size_t len) {
    message.type = type;
    OK(msgsnd(id, &message, len, 0));
}

static void system_v_messages_are_chosen_by_type(void) {
    int id = OK(msgget(IPC_PRIVATE, 0600));
    post(id, 5, 1), post(id, 3, 2), post(id, 7, 3), post(id, 3, 4);
    struct msqid_ds status;
    OK(msgctl(id, IPC_STAT, &status));
    CHECK(status.msg_qnum == 4 && status.msg_cbytes == 10 && status.msg_lspid == getpid());
    EQ(msgrcv(id, &message, 9, -4, 0), 2);
    EQ(msgrcv(id, &message, 9, 5, MSG_EXCEPT), 3);
    FAILS(msgrcv(id, &message, 3, 3, 0), E2BIG);
    EQ(msgrcv(id, &message, 3, 3, MSG_NOERROR), 3);
    FAILS(msgrcv(id, &message, 9, 3, IPC_NOWAIT), ENOMSG);
    EQ(msgrcv(id, &message, 9, 0, 0), 1);
    OK(msgctl(id, IPC_RMID, NULL));
}

static void a_full_queue_holds_its_sender_until_it_has_room_or_goes(void) {
    int id = OK(msgget(IPC_PRIVATE, 0600));
    post(id, 1, 8192), post(id, 1, 8192);
    FAILS(msgsnd(id, &message, 1, IPC_NOWAIT), EAGAIN);
    pid_t child = CHILD(post(id, 2, 8192); FAILS(msgsnd(id, &message, 8192, 0), EIDRM));
    await_sleep(child);
    EQ(msgrcv(id, &message, 8192, 0, 0), 8192);
    await_sleep(child);
    OK(msgctl(id, IPC_RMID, NULL));
    EQ(wait_status(child), 0);
}

static mqd_t fresh_queue(void) {
    char name[64];
    sprintf(name, "/test-%d-%lld", getpid(), now_ns(CLOCK_REALTIME));
    mqd_t queue = OK(mq_open(name, O_CREAT | O_RDWR, 0600, &(struct mq_attr){.mq_maxmsg = 3, .mq_msgsize = 8}));
    FAILS(mq_open(name, O_CREAT | O_EXCL | O_RDWR, 0600, NULL), EEXIST);
    OK(mq_unlink(name));
    FAILS(mq_open(name, O_RDWR), ENOENT);
    return queue;
}

static void posix_messages_come_by_priority(void) {
    mqd_t queue = fresh_queue();
    unsigned priority;
    OK(mq_send(queue, "a", 1, 1)), OK(mq_send(queue, "b", 1, 9)), OK(mq_send(queue, "c", 1, 1));
    FAILS(mq_timedsend(queue, "d", 1, 1, &(struct timespec){1}), ETIMEDOUT);
    FAILS(mq_receive(queue, message.text, 7, NULL), EMSGSIZE);
    EQ(poll(&(struct pollfd){queue, POLLOUT}, 1, 0), 0);
    for (const char *next = "bac"; *next; next++) {
        EQ(mq_receive(queue, message.text, 8, &priority), 1);
        CHECK(*message.text == *next && priority == (*next == 'b' ? 9 : 1));
    }
    OK(mq_setattr(queue, &(struct mq_attr){.mq_flags = O_NONBLOCK}, NULL));
    FAILS(mq_receive(queue, message.text, 8, NULL), EAGAIN);
}

static void a_listener_hears_of_the_first_message_once(void) {
    mqd_t queue = fresh_queue();
    sigset_t set;
    siginfo_t info;
    sigemptyset(&set), sigaddset(&set, SIGUSR1);
    OK(sigprocmask(SIG_BLOCK, &set, NULL));
    struct sigevent how = {.sigev_notify = SIGEV_SIGNAL, .sigev_signo = SIGUSR1, .sigev_value.sival_int = 7};
    OK(mq_notify(queue, &how));
    FAILS(mq_notify(queue, &how), EBUSY);
    OK(mq_send(queue, "a", 1, 0));
    EQ(sigwaitinfo(&set, &info), SIGUSR1);
    CHECK(info.si_code == SI_MESGQ && info.si_value.sival_int == 7 && info.si_pid == getpid());
    OK(mq_notify(queue, &how));
}

static void announce(union sigval value) { sem_post(value.sival_ptr); }

static void a_message_can_start_a_thread(void) {
    char name[32];
    sem_t heard;
    sprintf(name, "/lockstep-thread-%d", getpid());
    mqd_t queue = OK(mq_open(name, O_CREAT | O_RDWR, 0600, &(struct mq_attr){.mq_maxmsg = 1, .mq_msgsize = 8}));
    OK(mq_unlink(name)), OK(sem_init(&heard, 0, 0));
    OK(mq_notify(queue, &(struct sigevent){.sigev_notify = SIGEV_THREAD, .sigev_notify_function = announce, .sigev_value.sival_ptr = &heard}));
    OK(mq_send(queue, "x", 1, 0));
    OK(sem_wait(&heard));
}

int main(void) {
    RUN(system_v_messages_are_chosen_by_type);
    RUN(a_full_queue_holds_its_sender_until_it_has_room_or_goes);
    RUN(posix_messages_come_by_priority);
    RUN(a_listener_hears_of_the_first_message_once);
    RUN(a_message_can_start_a_thread);
}
