// What programs see of a faulty disk. A guest asks for each fault, and Linux has ext4 over a mapped device that is changed.
#include "../check.h"
#include <linux/dm-ioctl.h>
#include <linux/fs.h>
#include <sys/inotify.h>
#include <sys/ioctl.h>
#include <sys/mman.h>
#include <sys/sendfile.h>
#include <sys/stat.h>
#include <sys/statvfs.h>

static char page[4096] __attribute__((aligned(4096)));
static int faults, plain, direct, null;

static void command(unsigned long request, int flags, const char *type, const char *parameters) {
    struct {
        struct dm_ioctl header;
        struct dm_target_spec target;
        char parameters[128];
    } call = {{.version = {4}, .data_size = sizeof call, .data_start = sizeof call.header, .flags = flags, .name = "disk"}, {.length = 32768}, ""};
    if (type) call.header.target_count = 1, strcpy(call.target.target_type, type), strcpy(call.parameters, parameters);
    int control = OK(open("/dev/mapper/control", O_RDWR));
    OK(ioctl(control, request, &call)), close(control);
}

// With no type, Linux's device is suspended.
static void set_disk(const char *keys, const char *type, const char *parameters) {
    if (faults >= 0) return (void)OK(dprintf(faults, "disk = { member = 'guest'%s }\n", keys));
    if (type) command(DM_TABLE_LOAD, 0, type, parameters);
    command(DM_DEV_SUSPEND, DM_SKIP_LOCKFS_FLAG | (type ? 0 : DM_SUSPEND_FLAG), NULL, NULL);
}

static void mend(void) { set_disk("", "linear", "/dev/ram0 0"); }
static void uncache(void) { EQ(posix_fadvise(plain, 0, 0, POSIX_FADV_DONTNEED), 0); }

static long read_plainly(void) { return pread(plain, page, 4096, 0); }
static long read_directly(void) { return pread(direct, page, 4096, 0); }
static long send_on(void) { return sendfile(null, plain, &(off_t){0}, 4096); }
static long write_plainly(void) { return pwrite(plain, page, 4096, 0); }
static long write_directly(void) { return pwrite(direct, page, 4096, 0); }
static long write_out(void) { return write_plainly(), sync_file_range(plain, 0, 0, 7); }
static long write_out_nothing(void) { return sync_file_range(plain, 0, 0, 7); }
static long flush(void) { return write_plainly(), fdatasync(plain); }

static const struct {
    const char *name;
    long (*call)(void);
    int is_cached;
} STEPS[] = {
    {"cached read", read_plainly, 1},     {"uncached read", read_plainly, 0}, {"direct read", read_directly, 1},
    {"uncached sendfile", send_on, 0},    {"write", write_plainly, 1},        {"direct write", write_directly, 0},
    {"sync_file_range", write_out, 1},    {"fdatasync", flush, 1},            {"clean sync_file_range", write_out_nothing, 1},
};
#define READS 4
#define ALL 9

// Prints how each step goes under a fault that lasts for 3 s at most.
static void try_steps(int count, const char *keys, const char *type, const char *parameters) {
    for (int nth = 0; nth < count; nth++) {
        sync();
        STEPS[nth].is_cached ? (void)OK(read_plainly()) : uncache();
        set_disk(keys, type, parameters);
        pid_t child = CHILD({
            long long began = now_ns(CLOCK_MONOTONIC);
            const char *outcome = STEPS[nth].call() < 0 ? strerror(errno) : "done";
            long long took = now_ns(CLOCK_MONOTONIC) - began;
            printf("%s: %s, %s\n", STEPS[nth].name, outcome, took > 2 * SECOND ? "once mended" : took > 90 * MS ? "slowly" : "at once");
        });
        sleep(3);
        // Both kinds of request meet the fault, so that a guest's has acted.
        pid_t others[] = {CHILD(read_directly()), CHILD(if (count == ALL) write_directly())};
        sleep(1);
        mend();
        EQ(wait_status(child) | wait_status(others[0]) | wait_status(others[1]), 0);
    }
}

static void slow_reads(void) { try_steps(ALL, ", read = '100ms'", "delay", "/dev/ram0 0 100 /dev/ram0 0 0"); }
static void slow_writes(void) { try_steps(ALL, ", write = '100ms'", "delay", "/dev/ram0 0 0 /dev/ram0 0 100"); }
static void a_stall(void) { try_steps(ALL, ", stall = true", NULL, NULL); }

static void failing_reads(void) {
    try_steps(READS, ", fail_reads = 1", "error", "");
    uncache();
    set_disk(", fail_reads = 1", "error", "");
    FAILS(read_plainly(), EIO);
    EQ(posix_fadvise(plain, 0, 0, POSIX_FADV_WILLNEED), 0);
    FAILS(read_plainly(), EIO);
    EQ(pread(plain, page, 4096, 4096), 0);
    mend();
    EQ(read_plainly(), 4096);
}

static void a_flipped_bit_leaves_no_other_trace(void) {
    struct stat before, after;
    memset(page, 'b', 4096), OK(flush()), OK(fstat(plain, &before));
    int watcher = OK(inotify_init1(IN_NONBLOCK)), block = 0;
    OK(inotify_add_watch(watcher, "table", IN_MODIFY | IN_ATTRIB));
    sleep(2);
    if (faults >= 0) {
        OK(dprintf(faults, "corrupt = { member = 'guest', path = '/work/t*', offset = 2 }\n"));
    } else {
        int device = OK(open("/dev/ram0", O_WRONLY | O_DIRECT));
        page[2] ^= 1, OK(ioctl(plain, FIBMAP, &block)), OK(pwrite(device, page, 4096, 4096L * block));
    }
    set_disk(", fail_reads = 1", "error", "");
    EQ(read_plainly(), 4096);
    FAILS(read_directly(), EIO);
    mend();
    EQ(read_directly(), 4096), printf("%.4s\n", page);
    uncache(), EQ(read_plainly(), 4096), printf("%.4s\n", page);
    OK(fstat(plain, &after)), OK(fsync(plain));
    CHECK(before.st_mtime == after.st_mtime && before.st_ctime == after.st_ctime);
    FAILS(read(watcher, page, 4096), EAGAIN);
}

// On Linux the file is truncated, as Jepsen does it.
static void a_cut_shows_through_descriptors_and_mappings(void) {
    int log = OK(open("log", O_CREAT | O_RDWR | O_APPEND, 0644));
    memset(page, 'l', 4096);
    for (int nth = 0; nth < 4; nth++) OK(write(log, page, 4096)), OK(nth == 1 ? fsync(log) : 0);
    volatile char *views[] = {mmap(0, 16384, PROT_READ | PROT_WRITE, MAP_SHARED, log, 0), mmap(0, 16384, PROT_READ, MAP_PRIVATE, log, 0)};
    views[0][13000] = views[1][7000];
    OK(faults >= 0 ? dprintf(faults, "corrupt = { member = 'guest', path = '/work/log', cut = '10000B' }\n") : truncate("log", 6384));
    struct stat now;
    OK(fstat(log, &now));
    printf("%ld %ld %ld %ld\n", now.st_size, now.st_blocks, lseek(log, 0, SEEK_CUR), pread(log, page, 4096, 4096));
    for (int nth = 0; nth < 2; nth++) {
        printf("%d %d\n", views[nth][6383], views[nth][7000]);
        EQ(wait_status(CHILD(views[nth][13000])) & 0x7f, SIGBUS);
    }
    OK(write(log, "x", 1)), OK(ftruncate(log, 16384)), OK(fsync(log));
    printf("%d %d %d\n", views[0][6384], views[0][7000], views[1][13000]);
}

// Nothing brings Linux's back from this, so it comes last. After an error Debian's 6.1 aborts the journal and logs that
// it remounts, but leaves the file system's flag as it is. Only the magic key remounts one that has files open for writing.
static void a_read_only_disk_refuses_changes(void) {
    if (faults < 0) OK(syscall(SYS_mount, NULL, "/work", NULL, MS_REMOUNT | MS_NOATIME, "errors=remount-ro"));
    int clean = OK(open("clean", O_CREAT | O_RDWR, 0644)), synced = OK(open("log", O_WRONLY | O_DSYNC));
    int in_blocks = OK(open("log", O_WRONLY | O_DIRECT)), folder = OK(open(".", O_RDONLY));
    volatile char *view = mmap(0, 4096, PROT_READ | PROT_WRITE, MAP_SHARED, plain, 0);
    sync(), OK(write_plainly());
    if (faults >= 0) {
        set_disk(", read_only = true", NULL, NULL);
    } else {
        OK(write(open("/sys/fs/ext4/dm-0/trigger_fs_error", O_WRONLY), "x", 1));
        OK(write(open("/proc/sysrq-trigger", O_WRONLY), "u", 1));
        for (struct statvfs now; OK(statvfs(".", &now)), !(now.f_flag & ST_RDONLY);) usleep(1000);
    }
#define SHOW(call) printf("%s: %s\n", #call, (call) < 0 ? strerror(errno) : "done")
    SHOW(read_plainly()), SHOW(fsync(plain)), SHOW(fsync(clean)), SHOW(fsync(folder));
    SHOW(pwrite(in_blocks, page, 4096, 0)), SHOW(pwrite(in_blocks, page, 4096, 1 << 20)), SHOW(write(synced, page, 1));
    SHOW(write_plainly()), SHOW(pwrite(plain, page, 4096, 8192));
    printf("a store: %d\n", wait_status(CHILD(view[0] = 1)));
    SHOW(open("table", O_WRONLY)), SHOW(chmod("table", 0600)), SHOW(fchmod(plain, 0600)), SHOW(access("table", W_OK));
    SHOW(open("table", O_RDONLY)), SHOW(open("new", O_CREAT | O_RDONLY, 0644));
    SHOW(mkdir("folder", 0755)), SHOW(unlink("table")), SHOW(rename("table", "other"));
    SHOW(ftruncate(plain, 1)), SHOW(fallocate(plain, 0, 0, 1 << 20)), SHOW(mkdir("/dev/shm/folder", 0755));
}

int main(void) {
    if ((faults = open("/run/lockstep/fault", O_WRONLY)) < 0) {
        command(DM_DEV_CREATE, 0, NULL, NULL), mend();
        OK(syscall(SYS_mount, "/dev/dm-0", "/work", "ext4", MS_NOATIME, NULL)), OK(chdir("/work"));
    }
    plain = OK(open("table", O_CREAT | O_RDWR, 0644)), direct = OK(open("table", O_RDWR | O_DIRECT));
    null = OK(open("/dev/null", O_WRONLY));
    OK(flush());
    RUN(slow_reads);
    RUN(slow_writes);
    RUN(a_stall);
    RUN(a_flipped_bit_leaves_no_other_trace);
    RUN(a_cut_shows_through_descriptors_and_mappings);
    RUN(failing_reads);
    RUN(a_read_only_disk_refuses_changes);
}
