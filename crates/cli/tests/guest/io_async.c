// Linux's asynchronous I/O.
#include "check.h"
#include <linux/aio_abi.h>
#include <sys/eventfd.h>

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
        EQ(syscall(SYS_io_submit, context, 1, &step), 1);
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

int main(void) { RUN(requests_complete_and_count_in_an_eventfd); }
