// Pseudo-terminals.
#include "check.h"
#include <poll.h>
#include <pty.h>
#include <utmp.h>

static int master, slave;

static void open_pair(void) { OK(openpty(&master, &slave, NULL, NULL, NULL)); }
static void put(int fd, const char *text) { EQ(write(fd, text, strlen(text)), strlen(text)); }

// Linux passes bytes on in the background, so they may come in pieces.
static void expect(int fd, const char *text) {
    char found[64] = "";
    for (size_t len = 0; len < strlen(text);) len += OK(read(fd, found + len, strlen(text) - len));
    if (strcmp(found, text)) FAIL("read \"%s\", not \"%s\"", found, text);
}

static void a_pair_has_a_name_and_a_size(void) {
    master = OK(posix_openpt(O_RDWR | O_NOCTTY));
    FAILS(open(ptsname(master), O_RDWR | O_NOCTTY), EIO);
    OK(grantpt(master)), OK(unlockpt(master));
    slave = OK(open(ptsname(master), O_RDWR | O_NOCTTY));
    CHECK(isatty(master) && isatty(slave) && ttyname(slave) && !strcmp(ttyname(slave), ptsname(master)));
    struct winsize size = {24, 80};
    OK(ioctl(master, TIOCSWINSZ, &size));
    OK(ioctl(slave, TIOCGWINSZ, memset(&size, 0, sizeof size)));
    EQ(size.ws_col, 80);
    FAILS(tcgetpgrp(slave), ENOTTY);
}

static void lines_are_edited_and_echoed(void) {
    char line[64];
    open_pair();
    put(master, "ax\177b\rsecond\npart\004\004");
    expect(master, "ax\b \bb\r\nsecond\r\npart");
    EQ(read(slave, line, 64), 3);
    CHECK(!memcmp(line, "ab\n", 3));
    EQ(read(slave, line, 2), 2);
    EQ(read(slave, line, 64), 5);
    EQ(read(slave, line, 64), 4);
    EQ(read(slave, line, 64), 0);
    put(master, "junk\025one two\027three\n");
    expect(slave, "one three\n");
}

static void raw_mode_passes_everything(void) {
    struct termios settings;
    open_pair();
    OK(tcgetattr(slave, &settings));
    cfmakeraw(&settings);
    OK(tcsetattr(slave, TCSAFLUSH, &settings));
    put(master, "\003\r\177");
    expect(slave, "\003\r\177");
    put(slave, "\n");
    expect(master, "\n");
    settings.c_cc[VMIN] = 0, settings.c_cc[VTIME] = 1;
    OK(tcsetattr(slave, TCSANOW, &settings));
    long long start = now_ns(CLOCK_MONOTONIC);
    EQ(read(slave, &(char){0}, 1), 0);
    CHECK(now_ns(CLOCK_MONOTONIC) - start >= 90 * MS);
}

static void each_end_sees_the_other_close(void) {
    open_pair();
    CHECK(ttyname(slave));
    put(slave, "bye\n");
    OK(close(slave));
    expect(master, "bye\r\n");
    FAILS(read(master, &(char){0}, 1), EIO);
    open_pair();
    OK(close(master));
    EQ(read(slave, &(char){0}, 1), 0);
    FAILS(write(slave, "x", 1), EIO);
}

static pid_t session_on_new_terminal(void) {
    open_pair();
    pid_t leader = CHILD(OK(close(master)); OK(setsid()); FAILS(open("/dev/tty", O_RDWR), ENXIO);
                         signal(SIGINT, SIG_DFL); signal(SIGHUP, SIG_DFL);
                         OK(ioctl(slave, TIOCSCTTY, 0)); EQ(tcgetpgrp(slave), getpid());
                         put(OK(open("/dev/tty", O_WRONLY)), "up"); pause());
    expect(master, "up");
    return leader;
}

static void a_terminal_signals_its_session(void) {
    pid_t leader = session_on_new_terminal();
    put(master, "\003");
    EQ(wait_status(leader), SIGINT);
    leader = session_on_new_terminal();
    OK(close(master));
    EQ(wait_status(leader), SIGHUP);
}

static void a_background_job_stops_when_it_reads(void) {
    int status;
    open_pair();
    OK(setsid());
    OK(ioctl(slave, TIOCSCTTY, 0));
    pid_t job = CHILD(signal(SIGTTIN, SIG_DFL); OK(setpgid(0, 0)); expect(slave, "go\n"));
    EQ(waitpid(job, &status, WUNTRACED), job);
    CHECK(WIFSTOPPED(status) && WSTOPSIG(status) == SIGTTIN);
    OK(tcsetpgrp(slave, job));
    OK(kill(job, SIGCONT));
    put(master, "go\n");
    EQ(wait_status(job), 0);
    signal(SIGHUP, SIG_IGN);
}

static void a_background_job_stops_when_it_sets_through_the_master(void) {
    int status;
    struct termios settings;
    open_pair();
    OK(setsid()), OK(ioctl(slave, TIOCSCTTY, 0)), OK(tcgetattr(master, &settings));
    pid_t job = CHILD(OK(setpgid(0, 0)); tcsetattr(master, TCSANOW, &settings));
    EQ(waitpid(job, &status, WUNTRACED), job);
    CHECK(WIFSTOPPED(status) && WSTOPSIG(status) == SIGTTOU);
    OK(kill(job, SIGKILL));
    EQ(wait_status(CHILD(OK(ioctl(slave, TIOCNOTTY)); FAILS(open("/dev/tty", O_RDWR), ENXIO))), 0);
    OK(open("/dev/tty", O_RDWR));
    signal(SIGHUP, SIG_IGN);
}

static void every_output_flag_acts(void) {
    struct termios settings;
    open_pair();
    OK(tcgetattr(slave, &settings));
    settings.c_oflag = OPOST | OLCUC | ONOCR | ONLRET | XTABS;
    OK(tcsetattr(slave, TCSANOW, &settings));
    put(slave, "\rab\tc\n\r\td\r");
    expect(master, "AB      C\n        D\r");
    OK(tcflow(slave, TCIOFF)), OK(tcflow(slave, TCION));
    expect(master, "\023\021");
}

int main(void) {
    RUN(a_pair_has_a_name_and_a_size);
    RUN(lines_are_edited_and_echoed);
    RUN(raw_mode_passes_everything);
    RUN(each_end_sees_the_other_close);
    RUN(a_terminal_signals_its_session);
    RUN_APART(a_background_job_stops_when_it_reads);
    RUN_APART(a_background_job_stops_when_it_sets_through_the_master);
    RUN(every_output_flag_acts);
}
