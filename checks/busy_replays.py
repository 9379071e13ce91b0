"""Generates busy C programs, runs each once, and checks that its replay prints the same."""

import argparse
import random
import shutil
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path
from string import Template

from replays import read_results

PROGRAM = Template(r"""
#define _GNU_SOURCE
#include <math.h>
#include <pthread.h>
#include <setjmp.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/time.h>
#include <time.h>
#include <unistd.h>
enum { BYTES = $bytes };
static _Atomic unsigned long ticks, together;
static pthread_mutex_t lock = PTHREAD_MUTEX_INITIALIZER;
static void tick(int unused) { ticks++; }
static void *ticker(void *unused) { while (ticks < $ticks) usleep($period_us), ticks++; return NULL; }
static int compare(const void *one, const void *other) { return *(const char *)one - *(const char *)other; }
static unsigned long deep(unsigned long n) { return n < 2 ? n : deep(n - 1) + deep(n - 2); }
static void *work(void *unused) {
    char *heap = calloc(BYTES, 1), text[64] = {0};
    volatile unsigned long sum = 0;
    unsigned long round = 0;
    while (ticks < $ticks) {
        for (long at = 0; $sweeps && at < BYTES; at += 64) ((volatile char *)heap)[at]++;
        $loops
    }
    printf("%lu %lu %d\n", round, sum, heap[sum % BYTES]);
    free(heap);
    return NULL;
}
int main(void) {
    pthread_t threads[8];
    int count = 0;
    timer_t timer;
    struct timeval us = {0, $period_us};
    struct timespec ns = {0, $period_us * 1000L};
    signal(SIGALRM, tick), signal(SIGPROF, tick);
    for (int nth = 1; nth < $threads; nth++) pthread_create(&threads[count++], NULL, work, NULL);
    $timer;
    work(NULL);
    while (count--) pthread_join(threads[count], NULL);
}
""")
TIMERS = [
    "setitimer(ITIMER_REAL, &(struct itimerval){us, us}, NULL)",
    "setitimer(ITIMER_PROF, &(struct itimerval){us, us}, NULL)",
    "timer_create(CLOCK_MONOTONIC, NULL, &timer), timer_settime(timer, 0, &(struct itimerspec){ns, ns}, NULL)",
    "pthread_create(&threads[count++], NULL, ticker, NULL)",
]
STEPS = [
    "heap[round * 64 % BYTES]++",
    "heap[round * 4099 % BYTES] ^= sum++",
    'sum += snprintf(text, sizeof text, "%lu", round)',
    'snprintf(text, sizeof text, "%g", round / 7.0), sum += strtod(text, NULL)',
    "memcpy(text, &round, 8), qsort(text, 8, 1, compare), sum += text[0]",
    "sum += random()",
    "char *volatile block = malloc(round % 2000 + 1); *block = round; sum += *block; free(block)",
    "memset(heap + round * 512 % (BYTES - 512), round, 512)",
    "memmove(heap + 1, heap, 1000), heap[0] = round",
    "sum += 9 + sin(round) * 9 + log(round + 1)",
    "sum += sqrtl(round)",
    "sum += together++",
    "pthread_mutex_lock(&lock), sum += together++, pthread_mutex_unlock(&lock)",
    "sum += deep(round % 9)",
    "jmp_buf back; if (!_setjmp(back)) _longjmp(back, 1); sum++",
    "struct timespec now; if (!nth) clock_gettime(CLOCK_MONOTONIC, &now), sum += now.tv_nsec; sum++",
]
FLAGS = ["-O0", "-O1", "-O2", "-O3 -march=native", "-Os", "-O2 -static"] * 2 + [
    f"-O1 -fsanitize={name}" for name in ("address", "thread", "undefined")
]
EPISODE = '[[member]]\nname = "m"\ncommand = ["/a"]\nfiles = {{ "/a" = "a" }}\nverdict = true\ncpus = {cpus}\n'


def generate(dice: random.Random) -> str:
    steps = dice.sample(STEPS, dice.randint(1, 4))
    loops = (f"for (int nth = 0; nth < {10 ** dice.randint(2, 5)}; nth++, round++) {{ {step}; }}" for step in steps)
    period_us = dice.choice([1_000, 5_000, 20_000, 100_000, 250_000])
    return PROGRAM.substitute(
        loops="\n".join(loops),
        bytes=dice.choice([4 << 10, 256 << 10, 1 << 20, 8 << 20, 48 << 20]),
        period_us=period_us,
        ticks=min(30, max(2, 200_000 // period_us)),
        threads=dice.choice([1, 1, 2, 3, 4]),
        timer=dice.choice(TIMERS),
        sweeps=dice.randrange(2),
    )


def find_fault(lockstep: str, folder: Path, dice: random.Random) -> str | None:
    (folder / "a.c").write_text(generate(dice))
    (folder / "e.toml").write_text(EPISODE.format(cpus=dice.choice([1, 1, 2, 4])))
    build = ["cc", "-w", *dice.choice(FLAGS).split(), "a.c", "-o", "a", "-pthread", "-lm"]
    for command in (build, [lockstep, "run", "e.toml"], [lockstep, "replay", "out/e"]):
        done = subprocess.run(command, cwd=folder, capture_output=True, text=True, check=False)
        if done.returncode:
            return f"{command[1]} exited with {done.returncode}: {done.stdout}{done.stderr}"
    original, again = (read_results(folder / name / "e")["printed"] for name in ("out", "replays"))
    return None if original == again else "the replay printed something else"


def check(lockstep: str, out: Path, seed: int) -> bool:
    """It keeps the folder of a program that fails."""
    folder, began = out / str(seed), time.monotonic()
    folder.mkdir(parents=True)
    fault = find_fault(lockstep, folder, random.Random(seed))
    print(f"{seed}: {time.monotonic() - began:.1f} s: {fault or 'replayed'}", flush=True)
    if not fault:
        shutil.rmtree(folder)
    return not fault


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("out", type=Path)
    parser.add_argument("--lockstep", default="lockstep")
    parser.add_argument("--first-seed", type=int, default=0)
    parser.add_argument("--runs", type=int, default=1000)
    parser.add_argument("--at-once", type=int, default=6)
    options = parser.parse_args()
    seeds = range(options.first_seed, options.first_seed + options.runs)
    with ThreadPoolExecutor(options.at_once) as pool:
        replayed = sum(pool.map(partial(check, options.lockstep, options.out), seeds))
    print(f"{replayed} of {options.runs} replayed")
    sys.exit(replayed < options.runs)


if __name__ == "__main__":
    main()
