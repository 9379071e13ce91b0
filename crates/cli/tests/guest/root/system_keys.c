// Keys and keyrings.
#include "../check.h"
#include <linux/keyctl.h>

#define keyctl(...) syscall(SYS_keyctl, __VA_ARGS__)
#define SESSION KEY_SPEC_SESSION_KEYRING

static long add(const char *name, const char *text, int ring) { return syscall(SYS_add_key, "user", name, text, strlen(text), ring); }
static long add_ring(const char *name, int ring) { return syscall(SYS_add_key, "keyring", name, NULL, 0L, ring); }
static long request(const char *name) { return syscall(SYS_request_key, "user", name, NULL, 0); }

static void show(int command, int key) {
    char text[64] = "";
    long len = OK(keyctl(command, key, text, sizeof text));
    printf("%ld %s\n", len, text);
}

static void a_container_gets_a_session_of_its_own(void) {
    int ring = OK(keyctl(KEYCTL_JOIN_SESSION_KEYRING, "_ses.box"));
    show(KEYCTL_DESCRIBE, ring);
    OK(keyctl(KEYCTL_SETPERM, ring, 0x3f1b0000));
    EQ(wait_status(CHILD(OK(keyctl(KEYCTL_JOIN_SESSION_KEYRING, NULL)); EQ(keyctl(KEYCTL_JOIN_SESSION_KEYRING, "_ses.box"), ring))), 0);
    EQ(keyctl(KEYCTL_GET_KEYRING_ID, SESSION, 0), ring);
}

static void keys_are_found_through_rings(void) {
    int inner = OK(add_ring("inner", SESSION)), key = OK(add("token", "one", inner));
    EQ(request("token"), key);
    EQ(add("token", "second", inner), key);
    show(KEYCTL_READ, key), show(KEYCTL_DESCRIBE, key);
    FAILS(keyctl(KEYCTL_LINK, SESSION, inner), EDEADLK);
    FAILS(add("other", "x", key), ENOTDIR);
    EQ(keyctl(KEYCTL_SEARCH, inner, "user", "token", SESSION), key);
    OK(keyctl(KEYCTL_CLEAR, inner));
    EQ(request("token"), key);
    OK(keyctl(KEYCTL_UNLINK, key, SESSION));
    FAILS(request("token"), ENOKEY);
}

static void keys_expire_and_are_revoked(void) {
    int brief = OK(add("brief", "x", SESSION)), revoked = OK(add("revoked", "x", SESSION));
    OK(keyctl(KEYCTL_SET_TIMEOUT, brief, 2)), OK(keyctl(KEYCTL_REVOKE, revoked));
    FAILS(request("revoked"), EKEYREVOKED);
    EQ(request("brief"), brief);
    sleep(3);
    FAILS(keyctl(KEYCTL_READ, brief, NULL, 0L), EKEYEXPIRED);
}

static void only_a_possessor_reads_a_key(void) {
    int shared = OK(add("shared", "x", SESSION)), own = OK(add("own", "x", KEY_SPEC_PROCESS_KEYRING));
    EQ(wait_status(CHILD(OK(setuid(1000)); show(KEYCTL_READ, shared); FAILS(keyctl(KEYCTL_READ, own, NULL, 0L), EACCES))), 0);
    FAILS(keyctl(KEYCTL_READ, OK(syscall(SYS_add_key, "logon", "a:b", "x", 1L, SESSION)), NULL, 0L), EOPNOTSUPP);
}

static void a_user_has_a_quota(void) {
    char name[8];
    int count = 0;
    OK(setuid(1001)), OK(keyctl(KEYCTL_JOIN_SESSION_KEYRING, NULL));
    while (sprintf(name, "%d", count), count < 1000 && add(name, "x", SESSION) > 0) count++;
    EQ(errno, EDQUOT);
    EQ(count / 10, 19);
}

static void a_users_rings_are_the_kernels(void) {
    show(KEYCTL_DESCRIBE, KEY_SPEC_USER_KEYRING), show(KEYCTL_DESCRIBE, KEY_SPEC_USER_SESSION_KEYRING);
    FAILS(add_ring(".reserved", SESSION), EPERM);
}

int main(void) {
    RUN(a_users_rings_are_the_kernels);
    RUN(a_container_gets_a_session_of_its_own);
    RUN(keys_are_found_through_rings);
    RUN(keys_expire_and_are_revoked);
    RUN(only_a_possessor_reads_a_key);
    RUN_APART(a_user_has_a_quota);
}
