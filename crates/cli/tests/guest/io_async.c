// Linux's asynchronous I/O.
#include "check.h"
#include <linux/aio_abi.h>
#include <sys/eventfd.h>
#include <sys/mman.h>

static void requests_complete_and_count_in_an_eventfd(void) {
    aio_context_t context = 0;
    OK(syscall(SYS_io_setup, 8, &context));
    FAILS(syscall(SYS_io_setup, 8, &context), EINVAL);
    int file = OK(open("file", O_CREAT | O_RDWR, 0600)), counter = OK(eventfd(0, 0));
    char got[8] = {};
    struct iocb steps[] = {
        {.aio_lio_opcode = IOCB_CMD_PWRITE, .aio_buf = (uintptr_t) "hello", .aio_nbytes = 5, .aio_offset = 2},
        {.aio_lio_opcode = IOCB_CMD_FDSYNC},
        {.aio_lio_opcode = IOCB_CMD_PREAD, .aio_buf = (uintptr_t)got, .aio_nbytes = 8, .aio_offset = 3},
    };
    struct io_event done;
    for (int index = 0; index < 3; index++) {
        struct iocb *step = &steps[index];
        step->aio_fildes = file, step->aio_data = index, step->aio_flags = IOCB_FLAG_RESFD, step->aio_resfd = counter;
        step->aio_key = 7;
        EQ(syscall(SYS_io_submit, context, 1, &step), 1);
        EQ(step->aio_key, 0);
        eventfd_t count;
        OK(eventfd_read(counter, &count));
        EQ(syscall(SYS_io_getevents, context, 1, 1, &done, NULL), 1);
        CHECK(count == 1 && done.data == index && done.obj == (uintptr_t)step);
        printf("%lld\n", (long long)done.res);
    }
    CHECK(!strcmp(got, "ello"));
    EQ(syscall(SYS_io_getevents, context, 1, 1, &done, &(struct timespec){0, MS}), 0);
    steps[1].aio_fildes = -1;
    FAILS(syscall(SYS_io_submit, context, 1, &(struct iocb *){&steps[1]}), EBADF);
    EQ(syscall(SYS_io_submit, context, 2, (struct iocb *[]){&steps[0], &steps[1]}), 1);
    OK(syscall(SYS_io_destroy, context));
    FAILS(syscall(SYS_io_getevents, context, 0, 1, &done, NULL), EINVAL);
}

struct ring {
    unsigned id, slots, head, tail, magic, compatible, incompatible, header_bytes;
    struct io_event events[];
};

static struct ring *new_ring(int events) {
    struct ring *ring = NULL;
    OK(syscall(SYS_io_setup, events, &ring));
    return ring;
}

// Submits a write of one byte, which is over when the call returns.
static long submit(struct ring *ring, int data) {
    static int file;
    if (!file) file = OK(open("bytes", O_CREAT | O_RDWR, 0600));
    struct iocb write = {.aio_lio_opcode = IOCB_CMD_PWRITE, .aio_fildes = file, .aio_buf = (uintptr_t) "x", .aio_nbytes = 1, .aio_data = data};
    return syscall(SYS_io_submit, ring, 1, &(struct iocb *){&write});
}

static long take(struct ring *ring, int most, struct io_event *to) { return syscall(SYS_io_getevents, ring, 0, most, to, &(struct timespec){}); }

static void completions_are_taken_from_the_ring_with_or_without_a_call(void) {
    struct ring *ring = new_ring(200);
    CHECK(ring->slots > 400 && !ring->head && !ring->tail);
    printf("%x %u %u %u\n", ring->magic, ring->compatible, ring->incompatible, ring->header_bytes);
    for (int index = 0; index < 3 * ring->slots; index++) {
        EQ(submit(ring, index), 1);
        EQ(ring->tail, (index + 1) % ring->slots);
        struct io_event done[2] = {ring->events[ring->head]};
        if (index % 5) ring->head = ring->tail;
        else EQ(take(ring, 2, done), 1);
        CHECK(done->data == index && done->res == 1 && ring->head == ring->tail);
    }
    OK(syscall(SYS_io_destroy, ring));
    FAILS(msync(ring, 1, MS_ASYNC), ENOMEM);
}

static void a_full_ring_refuses_until_its_head_moves(void) {
    struct ring *ring = new_ring(200);
    int count = 0;
    while (submit(ring, count) == 1) count++;
    CHECK(errno == EAGAIN && count >= 200 && count < ring->slots);
    FAILS(take(ring, 1, NULL), EFAULT);
    for (int index = 0; index < count; index++) EQ(ring->events[index].data, index);
    EQ(ring->head, 0);
    ring->head = ring->tail;
    EQ(submit(ring, 0), 1);
    OK(syscall(SYS_io_destroy, ring));
}

static void a_child_has_no_context(void) {
    struct ring *ring = new_ring(1);
    EQ(submit(ring, 7), 1);
    EQ(wait_status(CHILD(FAILS(submit(ring, 8), EINVAL))), 0);
    EQ(take(ring, 2, (struct io_event[2]){}), 1);
}

static void a_ring_may_be_scribbled_on_moved_and_unmapped(void) {
    struct ring *ring = new_ring(200);
    size_t bytes = sizeof *ring + ring->slots * sizeof *ring->events;
    struct io_event done;
    ring->head = 1000 * ring->slots, ring->tail = -1, ring->slots = 0;
    EQ(submit(ring, 1), 1);
    CHECK(take(ring, 1, &done) == 1 && done.data == 1 && ring->head == 1 && ring->tail == 1);
    struct ring *moved = OK(mmap(NULL, bytes, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0));
    OK(mremap(ring, bytes, bytes, MREMAP_MAYMOVE | MREMAP_FIXED, moved));
    FAILS(submit(ring, 2), EINVAL);
    // What takes the place of its later pages is left alone.
    char *other = OK(mmap((char *)moved + 4096, bytes - 4096, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS | MAP_FIXED, -1, 0));
    for (int index = 0; index < 150; index++) EQ(submit(moved, 3), 1);
    for (int index = 0; index < 4096; index++) EQ(other[index], 0);
    CHECK(take(moved, 1, &done) == 1 && done.data == 3);
    msync(moved, 4096, MS_SYNC), madvise(moved, 4096, MADV_REMOVE);
    OK(munmap(moved, bytes));
    FAILS(take(moved, 1, &done), EINVAL);
}

int main(void) {
    RUN(requests_complete_and_count_in_an_eventfd);
    RUN(completions_are_taken_from_the_ring_with_or_without_a_call);
    RUN(a_full_ring_refuses_until_its_head_moves);
    RUN(a_child_has_no_context);
    RUN(a_ring_may_be_scribbled_on_moved_and_unmapped);
}
