// What lasts as long as a mount does, and what ends with it.
#include "mounts.h"
#include <sys/file.h>
#include <sys/inotify.h>

static int overlay(void) { return mount("overlay", "all", "overlay", 0, "lowerdir=lower,upperdir=upper,workdir=work"); }

static void a_mounted_file_outlives_its_name(void) {
    FOLDERS("lower", "upper", "work", "all");
    OK(overlay());
    for (int layered = 0; layered < 2; layered++) {
        const char *source = layered ? "all/source" : "source", *draft = layered ? "all/draft" : "draft";
        put(source, "old");
        put("mounted", "");
        OK(BIND(source, "mounted", 0));
        put(draft, "new");
        OK(rename(draft, source));
        SAME(get("mounted"), "old");
        put("mounted", "later");
        SAME(get("mounted"), "later");
        OK(umount("mounted"));
    }
}

static void an_overlay_has_one_lock_for_all_names_of_a_file(void) {
    FOLDERS("lower", "upper", "work", "all", "upper/folder");
    put("upper/one", "");
    OK(link("upper/one", "upper/folder/two"));
    OK(overlay());
    OK(flock(OK(open("all/one", O_RDWR)), LOCK_EX));
    OK(unlink("all/one"));
    FAILS(flock(OK(open("all/folder/two", O_RDWR)), LOCK_EX | LOCK_NB), EWOULDBLOCK);
}

static void an_overlay_has_its_own_pipe_for_a_fifo(void) {
    FOLDERS("lower", "upper", "work", "all");
    OK(mkfifo("lower/pipe", 0644));
    OK(overlay());
    int early = OK(open("all/pipe", O_RDWR | O_NONBLOCK));
    FAILS(open("lower/pipe", O_WRONLY | O_NONBLOCK), ENXIO);
    OK(chmod("all/pipe", 0600));
    EQ(write(OK(open("all/pipe", O_RDWR)), "x", 1), 1);
    EQ(read(early, (char[1]){}, 1), 1);
}

static void watchers_hear_when_the_last_mount_goes(void) {
    FOLDERS("volume", "bound");
    OK(TMPFS("volume", 0, ""));
    OK(BIND("volume", "bound", 0));
    put("volume/file", "");
    int queue = OK(inotify_init1(IN_NONBLOCK));
    int folder = OK(inotify_add_watch(queue, "volume", IN_CREATE)), file = OK(inotify_add_watch(queue, "volume/file", IN_MODIFY));
    int holder = OK(open("bound", O_PATH));
    OK(umount("volume"));
    OK(umount2("bound", MNT_DETACH));
    struct inotify_event events[8];
    FAILS(read(queue, events, sizeof events), EAGAIN);
    OK(close(holder));
    EQ(read(queue, events, sizeof events), 4 * sizeof *events);
    for (int watch = folder; watch <= file; watch++)
        for (int i = 0; i < 4; i++)
            if (events[i].wd == watch) printf("%d: %#x\n", watch, events[i].mask);
    FAILS(inotify_rm_watch(queue, file), EINVAL);
}

static void a_zombie_keeps_no_mount_busy(void) {
    FOLDERS("volume");
    OK(TMPFS("volume", 0, ""));
    pid_t child = CHILD(OK(chdir("volume")));
    OK(waitid(P_PID, child, &(siginfo_t){}, WEXITED | WNOWAIT));
    OK(umount("volume"));
}

int main(void) {
    RUN_ALONE(a_zombie_keeps_no_mount_busy);
    RUN_ALONE(a_mounted_file_outlives_its_name);
    RUN_ALONE(an_overlay_has_one_lock_for_all_names_of_a_file);
    RUN_ALONE(an_overlay_has_its_own_pipe_for_a_fifo);
    RUN_ALONE(watchers_hear_when_the_last_mount_goes);
}
