/* Preloaded into Lockstep's own processes: once the file $STEP_WHEN exists, their date is $STEP_SECONDS off. */
#define _GNU_SOURCE
#include <stdlib.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

int clock_gettime(clockid_t clock, struct timespec *reading) {
    int result = syscall(SYS_clock_gettime, clock, reading);
    if (result == 0 && clock == CLOCK_REALTIME && access(getenv("STEP_WHEN"), F_OK) == 0)
        reading->tv_sec += atol(getenv("STEP_SECONDS"));
    return result;
}
