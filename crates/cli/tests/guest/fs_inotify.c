// Prints the events that each action causes, for Linux to judge.
#include "files.h"
#include <poll.h>
#include <sys/inotify.h>
#include <sys/ioctl.h>

static int queue;

static void show(const char *action) {
    char events[4096] __attribute__((aligned(8)));
    int waiting;
    OK(ioctl(queue, FIONREAD, &waiting));
    printf("%s:", action);
    if (waiting) EQ(read(queue, events, sizeof events), waiting);
    uint32_t cookie = 0;
    for (char *next = events; next < events + waiting;) {
        struct inotify_event *event = (void *)next;
        printf(" [%d %x %s%s]", event->wd, event->mask, event->len ? event->name : "",
               event->cookie && event->cookie == cookie ? " paired" : "");
        cookie = event->cookie;
        next += sizeof *event + event->len;
    }
    puts("");
}

#define STEP(action) (action, show(#action))

int main(void) {
    queue = OK(inotify_init1(IN_NONBLOCK));
    char byte;
    FAILS(read(queue, &byte, 1), EAGAIN);
    FAILS(inotify_add_watch(queue, "missing", IN_CREATE), ENOENT);
    FAILS(inotify_add_watch(queue, ".", 0), EINVAL);
    FAILS(inotify_rm_watch(queue, 9), EINVAL);
    OK(mkdir("watched", 0755));
    EQ(inotify_add_watch(queue, "watched", IN_CREATE), 1);
    EQ(inotify_add_watch(queue, "watched", IN_ALL_EVENTS), 1);
    FAILS(inotify_add_watch(queue, "watched", IN_CREATE | IN_MASK_CREATE), EEXIST);
    STEP(put("watched/file", "x"));
    STEP(get("watched/file"));
    FAILS(inotify_add_watch(queue, "watched/file", IN_OPEN | IN_ONLYDIR), ENOTDIR);
    EQ(inotify_add_watch(queue, "watched/file", IN_ALL_EVENTS), 2);
    STEP(OK(chmod("watched/file", 0600)));
    STEP(OK(truncate("watched/file", 0)));
    STEP(OK(rename("watched/file", "watched/other")));
    STEP(OK(link("watched/other", "watched/second")));
    STEP(OK(unlink("watched/second")));
    STEP(OK(unlink("watched/other")));
    STEP(OK(mkdir("watched/folder", 0755)));
    STEP(OK(rename("watched/folder", "folder")));
    EQ(inotify_add_watch(queue, "folder", IN_CREATE | IN_ONESHOT), 3);
    STEP((put("folder/a", ""), put("folder/b", "")));
    EQ(inotify_add_watch(queue, "folder/a", IN_MODIFY), 4);
    STEP((put("folder/a", "merged"), put("folder/a", "merged")));
    STEP(OK(inotify_rm_watch(queue, 4)));
    int held = OK(open("folder/b", O_RDONLY));
    EQ(inotify_add_watch(queue, "folder/b", IN_ALL_EVENTS), 5);
    STEP(OK(unlink("folder/b")));
    STEP(OK(close(held)));
    pid_t child = CHILD(sleep_ms(10); OK(rmdir("watched")));
    EQ(poll(&(struct pollfd){queue, POLLIN}, 1, -1), 1);
    FAILS(read(queue, &byte, 1), EINVAL);
    STEP(EQ(wait_status(child), 0));
}
