// Device filters: what they see, how they combine down the tree, and which programs are accepted.
#include "cgroups.h"
#include <linux/bpf.h>
#include <sys/sysmacros.h>

#define STEP(code, to, from, offset, constant) ((struct bpf_insn){code, to, from, offset, constant})
#define FIELD(to, index) STEP(BPF_LDX | BPF_MEM | BPF_W, to, 1, 4 * (index), 0)
#define UNLESS(left, value, skip) STEP(BPF_JMP | BPF_JNE | BPF_K, left, 0, skip, value)
#define EXIT STEP(BPF_JMP | BPF_EXIT, 0, 0, 0, 0)
#define GIVE(value) STEP(BPF_ALU | BPF_MOV | BPF_K, 0, 0, 0, value), EXIT
#define LOAD(...) ({ struct bpf_insn code_[] = {__VA_ARGS__}; load(code_, sizeof code_ / sizeof *code_); })
#define BPF(command, ...) ({ union bpf_attr attributes_; memset(&attributes_, 0, sizeof attributes_); \
    __VA_ARGS__; syscall(SYS_bpf, command, &attributes_, sizeof attributes_); })
#define A attributes_

enum { NULL_MINOR = 3, ZERO_MINOR = 5, FULL_MINOR = 7 };

static int load(struct bpf_insn *code, int len) {
    return BPF(BPF_PROG_LOAD, A.prog_type = BPF_PROG_TYPE_CGROUP_DEVICE, A.insns = (long)code, A.insn_cnt = len, A.license = (long)"MIT");
}

static int denying(int minor) { return OK(LOAD(FIELD(2, 2), UNLESS(2, minor, 2), GIVE(0), GIVE(1))); }

static int change(int command, const char *group, int filter, int flags, int replaced) {
    return BPF(command, A.target_fd = open(group, O_RDONLY), A.attach_bpf_fd = filter, A.attach_type = BPF_CGROUP_DEVICE,
               A.attach_flags = flags, A.replace_bpf_fd = replaced);
}

static int attach(const char *group, int filter, int flags) { return change(BPF_PROG_ATTACH, group, filter, flags, 0); }

static int opens(const char *path, int flags) {
    int fd = open(path, flags);
    CHECK(fd != -1 || errno == EPERM);
    return fd != -1 && !close(fd);
}

// Which of null, zero and full a group may open, as three decimal digits.
static int allowed(const char *group) {
    return WEXITSTATUS(wait_status(CHILD_IN(group, _exit(opens("/dev/null", 0) * 100 + opens("/dev/zero", 0) * 10 + opens("/dev/full", 0)))));
}

static void filters_see_the_access_and_the_device(void) {
    OK(mkdir("exact", 0755));
    int held = OK(open("/dev/zero", O_RDONLY));
    OK(attach("exact", OK(LOAD(FIELD(2, 0), FIELD(3, 1), FIELD(4, 2),
        UNLESS(2, BPF_DEVCG_ACC_READ << 16 | BPF_DEVCG_DEV_CHAR, 4), UNLESS(3, 1, 3), UNLESS(4, NULL_MINOR, 2), GIVE(1),
        UNLESS(2, BPF_DEVCG_ACC_MKNOD << 16 | BPF_DEVCG_DEV_BLOCK, 4), UNLESS(3, 300, 3), UNLESS(4, 70000, 2), GIVE(1), GIVE(0))), 0));
    join("exact");
    CHECK(opens("/dev/null", O_RDONLY) && opens("/dev/zero", O_PATH));
    CHECK(!opens("/dev/null", O_RDWR) && !opens("/dev/zero", O_RDONLY));
    EQ(read(held, &held, 1), 1);
    OK(mknod("/tmp/block", S_IFBLK, makedev(300, 70000)));
    FAILS(mknod("/tmp/character", S_IFCHR, makedev(300, 70000)), EPERM);
    OK(mknod("/tmp/fifo", S_IFIFO, 0));
}

static void filters_combine(void) {
    const int stacked = BPF_F_ALLOW_MULTI, no_null = denying(NULL_MINOR), no_zero = denying(ZERO_MINOR), no_full = denying(FULL_MINOR);
    OK(mkdir("a", 0755)), OK(mkdir("a/b", 0755));
    OK(attach("a", no_null, 0));
    EQ(allowed("a/b"), 11), EQ(allowed("."), 111);
    FAILS(attach("a/b", no_zero, 0), EPERM), FAILS(attach("a", no_zero, stacked), EPERM);
    OK(attach("a", no_zero, 0));
    EQ(allowed("a"), 101);
    OK(change(BPF_PROG_DETACH, "a", 0, 0, 0));
    FAILS(change(BPF_PROG_DETACH, "a", 0, 0, 0), ENOENT);
    OK(attach("a", no_null, BPF_F_ALLOW_OVERRIDE)), OK(attach("a/b", no_zero, stacked));
    EQ(allowed("a/b"), 101);
    OK(change(BPF_PROG_DETACH, "a", 0, 0, 0)), OK(attach("a", no_null, stacked));
    EQ(allowed("a/b"), 1);
    FAILS(attach("a", no_null, stacked), EINVAL);
    FAILS(change(BPF_PROG_ATTACH, "a", no_full, stacked | BPF_F_REPLACE, no_zero), ENOENT);
    OK(change(BPF_PROG_ATTACH, "a", no_full, stacked | BPF_F_REPLACE, no_null));
    EQ(allowed("a/b"), 100);
    FAILS(attach("/", no_full, 0), EBADF);

    // As runc finds the filters that it is to replace.
    close(no_zero);
    unsigned ids[4];
    union bpf_attr query = {.query = {OK(open("a/b", O_RDONLY)), BPF_CGROUP_DEVICE, .prog_ids = (long)ids, .prog_cnt = 4}};
    OK(syscall(SYS_bpf, BPF_PROG_QUERY, &query, sizeof query));
    EQ(query.query.prog_cnt, 1), EQ(query.query.attach_flags, stacked);
    int found = OK(BPF(BPF_PROG_GET_FD_BY_ID, A.prog_id = ids[0]));
    struct bpf_prog_info info = {0};
    OK(BPF(BPF_OBJ_GET_INFO_BY_FD, A.info.bpf_fd = found, A.info.info = (long)&info, A.info.info_len = sizeof info));
    EQ(info.type, BPF_PROG_TYPE_CGROUP_DEVICE), EQ(info.id, ids[0]);
    OK(change(BPF_PROG_DETACH, "a/b", found, 0, 0));
    EQ(allowed("a/b"), 110);
}

static void bad_programs(void) {
    FAILS(load(NULL, 0), E2BIG);
    FAILS(LOAD(EXIT), EACCES);
    FAILS(LOAD(GIVE(2)), EINVAL);
    FAILS(LOAD(FIELD(0, 0), EXIT), EINVAL);
    FAILS(LOAD(FIELD(2, 3), GIVE(1)), EACCES);
    FAILS(LOAD(UNLESS(5, 0, 0), GIVE(1)), EACCES);
    FAILS(LOAD(GIVE(1), GIVE(1)), EINVAL);
    FAILS(LOAD(FIELD(2, 0), UNLESS(2, 0, 2), GIVE(1)), EINVAL);
    FAILS(LOAD(FIELD(2, 0), STEP(BPF_ALU | BPF_DIV | BPF_K, 2, 0, 0, 0), GIVE(1)), EINVAL);
    OK(setuid(1000));
    FAILS(LOAD(GIVE(1)), EPERM);
}

static int draw(int bound) { return random() % bound; }

// Prints what random arithmetic and tests come to, for the two kernels' outputs to be compared.
static void random_programs(void) {
    static const int operations[] = {BPF_ADD, BPF_SUB, BPF_MUL, BPF_DIV, BPF_OR, BPF_AND, BPF_LSH, BPF_RSH, BPF_MOD, BPF_XOR, BPF_MOV, BPF_ARSH};
    static const int tests[] = {BPF_JEQ, BPF_JGT, BPF_JGE, BPF_JSET, BPF_JNE, BPF_JSGT, BPF_JSGE, BPF_JLT, BPF_JLE, BPF_JSLT, BPF_JSLE};
    OK(mkdir("random", 0755));
    join("random");
    for (int round = 0; round < 600; round++) {
        struct bpf_insn code[] = {FIELD(2, 2), STEP(BPF_LDX | BPF_MEM | BPF_B, 3, 1, draw(20) ? 2 : 8, 0), [8] = GIVE(0), GIVE(1)};
        for (int at = 2; at < 8; at++) {
            int is_test = at == 7, from = draw(2) ? 2 + draw(2) : 0, constant = draw(2) ? draw(33) : random() - RAND_MAX / 2;
            int opcode = is_test ? tests[draw(11)] | (draw(2) ? BPF_JMP : BPF_JMP32) : operations[draw(12)] | (draw(2) ? BPF_ALU : BPF_ALU64);
            code[at] = STEP(opcode | (from ? BPF_X : BPF_K), 2 + draw(2), from, is_test ? 2 : 0, from ? 0 : constant);
        }
        int filter = load(code, sizeof code / sizeof *code);
        if (filter == -1) printf("refused ");
        else OK(attach("random", filter, 0)), close(filter), printf("%d%d ", opens("/dev/null", O_RDONLY), opens("/dev/full", O_RDWR));
    }
}

int main(void) {
    start_in_root();
    RUN_APART(filters_see_the_access_and_the_device);
    RUN(filters_combine);
    RUN_APART(bad_programs);
    RUN_APART(random_programs);
}
