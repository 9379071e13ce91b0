// Ways to cut a few mappings into many pieces, beside many other mappings. /table is a file of 60 MiB of 'x'.
#include "../guest/check.h"
#include <sys/mman.h>

enum { PAGE = 4096, BYTES = 60 << 20, RW = PROT_READ | PROT_WRITE };

static int file;

static void map_many(void) {
    for (int nth = 0; nth < 52000; nth++) OK(mmap(NULL, PAGE, nth & 1, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0));
}

static char *every_other_page(int sharing) {
    char *table = OK(mmap(NULL, BYTES, RW, sharing, file, 0));
    for (int at = 0; at < BYTES; at += 2 * PAGE) table[at] = 7;
    return table;
}

static void check(char *table, char others) {
    for (int at = 0; at < BYTES; at += PAGE) EQ(table[at], at / PAGE % 2 ? others : 7);
}

static char *saved_after_a_fork(void) {
    static char block[1 << 20];
    char *table = every_other_page(MAP_PRIVATE);
    CHILD(pause());
    for (int at = 0; at < BYTES; at += sizeof block) OK(pwrite(file, memset(block, 's', sizeof block), sizeof block, at));
    return table;
}

static void many_views(void) {
    static char *views[70000];
    EQ(write(OK(open("/proc/sys/vm/max_map_count", O_WRONLY)), "262144", 6), 6);
    for (int nth = 0; nth < 70000; nth++) views[nth] = OK(mmap(NULL, 2 * PAGE, RW, MAP_PRIVATE, file, 0));
    for (int nth = 0; nth < 70000; nth += 100) views[nth][PAGE] = 7;
    EQ(pwrite(file, "s", 1, 0), 1);
    for (int nth = 0; nth < 70000; nth += 50) CHECK(views[nth][0] == 's' && views[nth][PAGE] == (nth % 100 ? 'x' : 7));
}

int main(int count, char **words) {
    char *table;
    file = OK(open("/table", O_RDWR));
    if (!strcmp(words[1], "views")) many_views();
    else if (!strcmp(words[1], "save_last")) map_many(), check(saved_after_a_fork(), 's');
    else if (!strcmp(words[1], "save_first")) table = saved_after_a_fork(), map_many(), check(table, 's');
    else table = every_other_page(MAP_SHARED), map_many(), check(table, 'x');
}
