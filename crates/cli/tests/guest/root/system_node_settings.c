// What the set-up scripts of nodes and databases write, and what that does.
#include "netlink.h"
#include <linux/keyctl.h>
#include <mqueue.h>
#include <sys/inotify.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/ptrace.h>
#include <sys/resource.h>
#include <sys/un.h>

#define RW (PROT_READ | PROT_WRITE)
#define AS_USER(uid, ...) EQ(wait_status(CHILD(OK(setuid(uid)); __VA_ARGS__)), 0)

static void usual_settings_are_taken_and_read_back(void) {
    static const char *const usual[][2] = {
        {"fs/aio-max-nr", "1048576"}, {"fs/file-max", "2097152"}, {"fs/nr_open", "2097152"}, {"fs/suid_dumpable", "0"},
        {"fs/inotify/max_user_instances", "8192"}, {"fs/pipe-max-size", "3000000"}, {"fs/lease-break-time", "10"},
        {"kernel/core_pattern", "/var/core.%p"}, {"kernel/core_uses_pid", "1"}, {"kernel/dmesg_restrict", "1"},
        {"kernel/kptr_restrict", "2"}, {"kernel/numa_balancing", "0"}, {"kernel/panic", "10"}, {"kernel/panic_on_oops", "1"},
        {"kernel/pid_max", "4194303"}, {"kernel/printk", "3 4 1 7"}, {"kernel/sched_autogroup_enabled", "0"},
        {"kernel/sysrq", "0x01b6"}, {"kernel/threads-max", "100000"}, {"kernel/keys/root_maxkeys", "2000000"},
        {"kernel/keys/maxbytes", "2000000"}, {"kernel/hung_task_timeout_secs", "0"}, {"vm/dirty_ratio", "80"},
        {"vm/dirty_background_ratio", "5"}, {"vm/dirty_expire_centisecs", "12000"}, {"vm/dirty_bytes", "50000000"},
        {"vm/dirty_writeback_centisecs", "100"}, {"vm/min_free_kbytes", "8192"}, {"vm/nr_hugepages", "0"},
        {"vm/overcommit_ratio", "80"}, {"vm/panic_on_oom", "0"}, {"vm/swappiness", "1"}, {"vm/vfs_cache_pressure", "50"},
        {"vm/zone_reclaim_mode", "0"}, {"net/core/netdev_max_backlog", "16384"}, {"net/core/optmem_max", "40960"},
        {"net/ipv4/tcp_max_tw_buckets", "1440000"}, {"net/ipv4/tcp_mem", "94500 915000 927000"}, {"net/ipv4/tcp_sack", "1"},
        {"net/ipv4/tcp_window_scaling", "1"}, {"net/ipv4/tcp_fastopen", "3"}, {"net/ipv4/tcp_mtu_probing", "1"},
        {"net/ipv4/neigh/default/gc_thresh3", "8192"}, {"net/ipv4/conf/all/rp_filter", "2"},
        {"net/ipv4/conf/default/accept_source_route", "0"}, {"net/ipv4/conf/all/send_redirects", "0"},
        {"net/ipv4/conf/default/forwarding", "1"}, {"net/ipv6/conf/default/accept_ra", "2"}, {"net/ipv6/conf/lo/forwarding", "1"},
        {"/sys/kernel/mm/transparent_hugepage/enabled", "madvise"}, {"/sys/kernel/mm/transparent_hugepage/enabled", "never"},
        {"/sys/kernel/mm/transparent_hugepage/defrag", "defer+madvise"}, {"/sys/kernel/mm/transparent_hugepage/khugepaged/defrag", "0"},
        {"kernel/randomize_va_space", "2"}, {"kernel/kexec_load_disabled", "1"}, {"kernel/printk_ratelimit", "10"},
        {"kernel/watchdog", "0"}, {"user/max_user_namespaces", "15000"}, {"vm/compaction_proactiveness", "0"},
        {"vm/watermark_boost_factor", "0"}, {"vm/mmap_rnd_bits", "32"}, {"vm/oom_dump_tasks", "0"}, {"net/core/bpf_jit_harden", "2"},
        {"net/ipv4/tcp_rfc1337", "1"}, {"net/ipv4/tcp_ecn", "0"}, {"net/ipv4/tcp_low_latency", "1"}, {"net/ipv4/udp_rmem_min", "8192"},
        {"net/ipv4/neigh/default/gc_interval", "60"}, {"net/ipv4/route/gc_timeout", "100"},
        {"/proc/self/coredump_filter", "0x37"}, {"/proc/self/oom_adj", "-17"}, {"/proc/self/oom_adj", "15"},
    };
    for (size_t at = 0; at < sizeof usual / sizeof *usual; at++) {
        if (put(usual[at][0], "%s\n", usual[at][1]) == -1) FAIL("%s is refused", usual[at][0]);
        printf("%s: %s", usual[at][0], get(usual[at][0]));
    }
    READS("vm/dirty_ratio", "0\n"), READS("/proc/self/oom_score_adj", "1000\n");
    PUT("vm/drop_caches", "3\n"), PUT("vm/compact_memory", "1\n");
    FAILS(put("vm/drop_caches", "5"), EINVAL);
    FAILS(put("/sys/kernel/mm/transparent_hugepage/enabled", "often"), EINVAL);
    AS_USER(1000, FAILS(open("/dev/kmsg", O_RDONLY), EPERM));
}

static void limits_on_files_act(void) {
    PUT("fs/inotify/max_user_instances", "2"), PUT("fs/inotify/max_user_watches", "1");
    int first = OK(inotify_init()), second = OK(inotify_init()), ends[2];
    FAILS(inotify_init(), EMFILE);
    OK(inotify_add_watch(first, "/", IN_CREATE));
    FAILS(inotify_add_watch(second, "/tmp", IN_CREATE), ENOSPC);
    AS_USER(1000, OK(inotify_init()));

    PUT("fs/aio-max-nr", "100");
    OK(syscall(SYS_io_setup, 60, &(long){0}));
    READS("fs/aio-nr", "60\n");
    FAILS(syscall(SYS_io_setup, 60, &(long){0}), EAGAIN);

    OK(setrlimit(RLIMIT_NOFILE, &(struct rlimit){2097152, 2097152}));
    FAILS(setrlimit(RLIMIT_NOFILE, &(struct rlimit){2097153, 2097153}), EPERM);
    OK(pipe(ends));
    AS_USER(1000, OK(fcntl(ends[0], F_SETPIPE_SZ, 4 << 20)); FAILS(fcntl(ends[0], F_SETPIPE_SZ, 8 << 20), EPERM));

    // Linux adds to its count in batches.
    for (int count = 0; count < 100; count++) OK(open("/dev/null", O_RDONLY));
    PUT("fs/file-max", "1");
    AS_USER(1000, FAILS(open("/dev/null", O_RDONLY), ENFILE); FAILS(inotify_init(), ENFILE); OK(dup(0)));
    PUT("fs/file-max", "2097152");
}

static void limits_on_threads_and_keys_act(void) {
    PUT("kernel/keys/maxkeys", "1");
    AS_USER(1000, OK(syscall(SYS_keyctl, KEYCTL_JOIN_SESSION_KEYRING, NULL));
            FAILS(syscall(SYS_add_key, "user", "name", "x", 1, KEY_SPEC_SESSION_KEYRING), EDQUOT));
    PUT("kernel/pid_max", "400");
    for (int count = 0; count < 450; count++) EQ(wait_status(CHILD(CHECK(getpid() < 400))), 0);
    PUT("kernel/threads-max", "1");
    FAILS(fork(), EAGAIN);
    PUT("kernel/threads-max", "10000");
}

static void strict_overcommit_limits_the_sum(void) {
    PUT("vm/overcommit_kbytes", "%lld", field("/proc/meminfo", "Committed_AS:") + 150 * 1024);
    PUT("vm/overcommit_memory", "2");
    void *first = OK(mmap(NULL, 100 << 20, RW, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0));
    FAILS(mmap(NULL, 100 << 20, RW, MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0), ENOMEM);
    FAILS(fork(), ENOMEM);
    OK(munmap(first, 100 << 20));
    OK(mmap(NULL, 100 << 20, RW, MAP_SHARED | MAP_ANONYMOUS, -1, 0));
    EQ(wait_status(CHILD()), 0);
    PUT("vm/overcommit_memory", "0");
}

static void protect(const char *level) {
    for (const char **kind = (const char *[]){"fifos", "hardlinks", "regular", "symlinks", NULL}; *kind; kind++)
        PUT(format("fs/protected_%s", *kind), level);
}

static void what_another_user_has_planted_is_protected(void) {
    OK(mkdir("/sticky", 0)), OK(chmod("/sticky", 01777)), umask(0), protect("0");
    AS_USER(1000, OK(symlink("/dev/null", "/sticky/link")); OK(creat("/sticky/file", 0644)); OK(mkfifo("/sticky/fifo", 0666)));
    OK(open("/sticky/link", O_RDONLY)), OK(open("/sticky/file", O_CREAT | O_RDWR, 0));
    protect("1");
    FAILS(open("/sticky/link", O_RDONLY), EACCES);
    FAILS(open("/sticky/file", O_CREAT | O_RDWR, 0), EACCES);
    FAILS(open("/sticky/fifo", O_CREAT | O_RDWR, 0), EACCES);
    OK(open("/sticky/file", O_RDWR));
    AS_USER(1001, FAILS(link("/sticky/file", "/sticky/other"), EPERM));
    AS_USER(1000, OK(link("/sticky/file", "/sticky/other")); OK(open("/sticky/link", O_RDONLY)));
}

static int bind_v6_loopback(void) {
    struct sockaddr_in6 own = {AF_INET6, .sin6_addr = IN6ADDR_LOOPBACK_INIT};
    return bind(OK(socket(AF_INET6, SOCK_STREAM, 0)), (void *)&own, sizeof own);
}

static void the_settings_of_links_act(void) {
    OK(setns(new_namespace(), 0)), OK(set_up("lo", 1));
    PUT("/proc/sys/net/ipv6/conf/all/disable_ipv6", "1");
    READS("/proc/sys/net/ipv6/conf/lo/disable_ipv6", "1\n");
    FAILS(bind_v6_loopback(), EADDRNOTAVAIL);
    PUT("/proc/sys/net/ipv6/conf/lo/disable_ipv6", "0"), sleep_ms(10);
    OK(bind_v6_loopback());

    int pod = add_pod("pod", "10.9.0.2", 24), receiver = OK(socket(AF_INET, SOCK_DGRAM, 0)), sender;
    struct sockaddr_in to = {AF_INET, htons(80), {inet_addr("10.9.0.1")}}, from = {AF_INET, 0, {inet_addr("10.7.0.1")}};
    OK(address(RTM_NEWADDR, "pod", "10.9.0.1", 24)), OK(bind(receiver, (void *)&to, sizeof to));
    IN(pod, OK(address(RTM_NEWADDR, "eth0", "10.7.0.1", 32)); sender = OK(socket(AF_INET, SOCK_DGRAM, 0)));
    OK(bind(sender, (void *)&from, sizeof from));
    for (int filters = 0; filters < 2; filters++) {
        PUT("/proc/sys/net/ipv4/conf/all/rp_filter", "0"), PUT("/proc/sys/net/ipv4/conf/pod/rp_filter", "%d", filters);
        OK(sendto(sender, "x", 1, 0, (void *)&to, sizeof to)), sleep_ms(100);
        EQ(recv(receiver, &(char){0}, 1, MSG_DONTWAIT), filters ? -1 : 1);
    }

    // The pod's link is asked for an address that lies on another.
    OK(address(RTM_NEWADDR, "lo", "10.9.0.8", 32)), OK(address(RTM_NEWADDR, "lo", "10.9.0.9", 32));
    IN(pod, sender = OK(socket(AF_INET, SOCK_DGRAM, 0)));
    for (int ignores = 0; ignores < 2; ignores++) {
        PUT("/proc/sys/net/ipv4/conf/all/arp_ignore", "%d", ignores);
        to.sin_addr.s_addr = inet_addr(ignores ? "10.9.0.9" : "10.9.0.8");
        OK(bind(receiver = OK(socket(AF_INET, SOCK_DGRAM, 0)), (void *)&to, sizeof to));
        OK(sendto(sender, "x", 1, 0, (void *)&to, sizeof to)), sleep_ms(100);
        EQ(recv(receiver, &(char){0}, 1, MSG_DONTWAIT), ignores ? -1 : 1);
    }
}

static void a_processs_files_can_be_written(void) {
    READS("/proc/self/loginuid", "4294967295"), READS("/proc/self/sessionid", "4294967295");
    PUT("/proc/self/loginuid", "1000"), PUT("/proc/self/coredump_filter", "0x3f"), PUT("/proc/self/clear_refs", "1");
    PUT("/proc/self/setgroups", "allow");
    FAILS(put("/proc/self/setgroups", "deny"), EPERM);
    FAILS(put("/proc/self/uid_map", "0 0 1"), EPERM);
    FAILS(put("/proc/self/clear_refs", "6"), EINVAL);
    FAILS(put("/proc/self/attr/exec", "nonsense"), EINVAL);
    OK(setsid()), PUT("/proc/self/autogroup", "5");
    CHECK(strstr(get("/proc/self/autogroup"), " nice 5\n"));
    pid_t child = CHILD(pause());
    READS(format("/proc/%d/loginuid", child), "1000"), READS(format("/proc/%d/coredump_filter", child), "0000003f\n");
    FAILS(put(format("/proc/%d/loginuid", child), "0"), EPERM);
    FAILS(put(format("/proc/%d/comm", child), "other"), EINVAL);
    PUT(format("/proc/%d/timerslack_ns", child), "7"), READS(format("/proc/%d/timerslack_ns", child), "7\n");
    end(child);
}

static void limits_on_queues_and_pipes_act(void) {
    struct mq_attr asked = {.mq_maxmsg = 50, .mq_msgsize = 128};
    AS_USER(1000, FAILS(mq_open("/first", O_CREAT | O_RDWR, 0600, &asked), EINVAL));
    PUT("fs/mqueue/msg_max", "50"), PUT("fs/mqueue/msg_default", "20"), PUT("fs/mqueue/msgsize_max", "1024");
    PUT("fs/mqueue/queues_max", "2");
    AS_USER(1000, OK(mq_open("/first", O_CREAT | O_RDWR, 0600, &asked));
            OK(mq_getattr(OK(mq_open("/second", O_CREAT | O_RDWR, 0600, NULL)), &asked));
            CHECK(asked.mq_maxmsg == 20 && asked.mq_msgsize == 1024);
            FAILS(mq_open("/third", O_CREAT | O_RDWR, 0600, NULL), ENOSPC));

    int ends[2];
    PUT("fs/pipe-user-pages-soft", "32");
    AS_USER(1001, OK(pipe(ends)); FAILS(fcntl(ends[0], F_SETPIPE_SZ, 1 << 20), EPERM));
    PUT("fs/pipe-user-pages-soft", "0");
    AS_USER(1001, OK(pipe(ends)); OK(fcntl(ends[0], F_SETPIPE_SZ, 1 << 20)));

    PUT("net/unix/max_dgram_qlen", "3");
    struct sockaddr_un name = {AF_UNIX, "\0queue"};
    OK(bind(OK(socket(AF_UNIX, SOCK_DGRAM, 0)), (void *)&name, sizeof name));
    int sender = OK(socket(AF_UNIX, SOCK_DGRAM, 0)), sent = 0;
    while (sendto(sender, "x", 1, MSG_DONTWAIT, (void *)&name, sizeof name) == 1) sent++;
    EQ(sent, 4);
}

static void the_settings_of_ports_act(void) {
    OK(setns(new_namespace(), 0)), OK(set_up("lo", 1));
    struct sockaddr_in6 foreign = {AF_INET6, .sin6_addr.s6_addr = {0xfd, [15] = 9}};
    FAILS(bind(OK(socket(AF_INET6, SOCK_STREAM, 0)), (void *)&foreign, sizeof foreign), EADDRNOTAVAIL);
    PUT("/proc/sys/net/ipv6/ip_nonlocal_bind", "1");
    OK(bind(OK(socket(AF_INET6, SOCK_STREAM, 0)), (void *)&foreign, sizeof foreign));

    // Without timestamps, no connection takes the place of one in TIME_WAIT.
    PUT("/proc/sys/net/ipv4/tcp_timestamps", "0"), PUT("/proc/sys/net/ipv4/ip_local_port_range", "5000 5000");
    struct sockaddr_in to = {AF_INET, htons(80), {htonl(INADDR_LOOPBACK)}};
    int listener = OK(socket(AF_INET, SOCK_STREAM, 0)), client = OK(socket(AF_INET, SOCK_STREAM, 0));
    OK(bind(listener, (void *)&to, sizeof to)), OK(listen(listener, 2)), OK(connect(client, (void *)&to, sizeof to));
    OK(close(client)), OK(close(OK(accept(listener, NULL, NULL)))), sleep_ms(1100);
    FAILS(connect(OK(socket(AF_INET, SOCK_STREAM, 0)), (void *)&to, sizeof to), EADDRNOTAVAIL);
}

static int may_open_memory(pid_t pid) { return open(format("/proc/%d/mem", pid), O_RDONLY) != -1; }

static void try_relatives(int scope) {
    OK(prctl(PR_SET_DUMPABLE, 1));
    pid_t self = getpid(), child = CHILD(pause());
    EQ(may_open_memory(child), scope < 2);
    EQ(wait_status(CHILD(EQ(may_open_memory(self), scope < 1); EQ(ptrace(PTRACE_TRACEME, 0, 0, 0), scope < 2 ? 0 : -1))), 0);
    OK(prctl(PR_SET_PTRACER, self));
    EQ(wait_status(CHILD(EQ(may_open_memory(self), scope < 2))), 0);
    end(child);
}

static void the_scope_of_ptrace_acts(void) {
    pid_t child = CHILD(pause());
    for (int scope = 0; scope <= 3; scope++) {
        PUT("kernel/yama/ptrace_scope", "%d", scope);
        AS_USER(1000, try_relatives(scope));
        EQ(may_open_memory(child), scope < 3);
    }
    FAILS(put("kernel/yama/ptrace_scope", "0"), EINVAL);
    end(child);
}

int main(void) {
    OK(chdir("/proc/sys"));
    RUN_APART(usual_settings_are_taken_and_read_back);
    RUN_APART(limits_on_files_act);
    RUN_APART(limits_on_threads_and_keys_act);
    RUN_APART(strict_overcommit_limits_the_sum);
    RUN_APART(what_another_user_has_planted_is_protected);
    RUN_APART(the_settings_of_links_act);
    RUN_APART(a_processs_files_can_be_written);
    RUN_APART(limits_on_queues_and_pipes_act);
    RUN_APART(the_settings_of_ports_act);
    RUN_APART(the_scope_of_ptrace_acts);
}
