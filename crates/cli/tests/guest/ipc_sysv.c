// System V shared memory and semaphores, as PostgreSQL uses them.
#include "check.h"
#include <sys/mman.h>
#include <sys/sem.h>
#include <sys/shm.h>

static struct shmid_ds segment_status(int id) {
    struct shmid_ds status;
    OK(shmctl(id, IPC_STAT, &status));
    return status;
}

static void keys(void) {
    key_t key = OK(ftok(".", 1));
    FAILS(shmget(key, 100, 0600), ENOENT);
    FAILS(shmget(key, 0, IPC_CREAT | 0600), EINVAL);
    int id = OK(shmget(key, 100, IPC_CREAT | IPC_EXCL | 0600));
    FAILS(shmget(key, 100, IPC_CREAT | IPC_EXCL | 0600), EEXIST);
    FAILS(shmget(key, 101, 0600), EINVAL);
    EQ(shmget(key, 0, 0), id);
    CHECK(segment_status(id).shm_segsz == 100 && segment_status(id).shm_cpid == getpid());
    OK(shmctl(id, IPC_RMID, NULL));
    FAILS(shmget(key, 0, 0), ENOENT);
    FAILS(shmat(id, NULL, 0), EINVAL);
}

static void attachments(void) {
    int id = OK(shmget(IPC_PRIVATE, 10000, 0600));
    char *one = OK(shmat(id, NULL, 0)), *two = OK(shmat(id, NULL, SHM_RDONLY));
    EQ(segment_status(id).shm_nattch, 2);
    EQ(wait_status(CHILD(EQ(segment_status(id).shm_nattch, 4); one[9999] = 7)), 0);
    EQ(two[9999], 7);
    EQ(segment_status(id).shm_nattch, 2);
    FAILS(shmdt(one + 4096), EINVAL);
    OK(shmdt(one));
    OK(shmctl(id, IPC_RMID, NULL));
    EQ(segment_status(id).shm_nattch, 1);
    EQ(two[9999], 7);
    OK(shmdt(two));
    FAILS(shmctl(id, IPC_STAT, &(struct shmid_ds){0}), EINVAL);
}

static void semaphores(void) {
    int id = OK(semget(IPC_PRIVATE, 2, 0600));
    OK(semctl(id, 0, SETALL, (unsigned short[]){1, 0}));
    struct sembuf both[] = {{0, -1, IPC_NOWAIT}, {1, -1, IPC_NOWAIT}};
    FAILS(semop(id, both, 2), EAGAIN);
    EQ(semctl(id, 0, GETVAL), 1);
    FAILS(semop(id, &(struct sembuf){2, 1, 0}, 1), EFBIG);
    FAILS(semop(id, &(struct sembuf){0, 32767, 0}, 1), ERANGE);
    long long start = now_ns(CLOCK_MONOTONIC);
    FAILS(semtimedop(id, &(struct sembuf){0, 0, 0}, 1, &(struct timespec){0, 20 * MS}), EAGAIN);
    CHECK(now_ns(CLOCK_MONOTONIC) - start >= 15 * MS);
    pid_t child = CHILD(OK(semop(id, &(struct sembuf){1, -2, SEM_UNDO}, 1)); EQ(semctl(id, 1, GETVAL), 1));
    while (semctl(id, 1, GETNCNT) == 0) sleep_ms(1);
    OK(semctl(id, 1, SETVAL, 3));
    EQ(wait_status(child), 0);
    EQ(semctl(id, 1, GETPID), child);
    unsigned short values[2];
    OK(semctl(id, 0, GETALL, values));
    CHECK(values[0] == 1 && values[1] == 3);
    child = CHILD(FAILS(semop(id, &(struct sembuf){0, 0, 0}, 1), EIDRM));
    while (semctl(id, 0, GETZCNT) == 0) sleep_ms(1);
    OK(semctl(id, 0, IPC_RMID));
    EQ(wait_status(child), 0);
}

static void a_segment_is_detached_without_its_first_page(void) {
    int id = OK(shmget(IPC_PRIVATE, 3 * 4096, 0600));
    char *start = OK(shmat(id, NULL, 0));
    OK(shmctl(id, IPC_RMID, NULL)), OK(munmap(start, 4096));
    FAILS(shmdt(start + 4096), EINVAL);
    OK(shmdt(start));
    FAILS(shmctl(id, IPC_STAT, &(struct shmid_ds){0}), EINVAL);
}

int main(void) {
    RUN(keys);
    RUN(attachments);
    RUN(semaphores);
    RUN(a_segment_is_detached_without_its_first_page);
}
