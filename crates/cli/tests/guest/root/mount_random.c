// Seeded random changes to a tree of mounts, and random options. Linux and the guest must agree on every outcome.
#include "mounts.h"

#define PICK(list) list[draw(sizeof list / sizeof *list)]

// Numbers ids in the order in which they first appear.
static int renumbered(int *seen, int id) {
    int index = 0;
    while (seen[index] && seen[index] != id) index++;
    seen[index] = id;
    return index;
}

struct row { int id, parent, shared, master, unbindable; char root[64], point[256], source[16]; };
static struct row rows[4096];
static int row_count;

static int tag(const char *line, const char *name) { return strstr(line, name) ? atoi(strstr(line, name) + strlen(name)) : 0; }

static void read_table(void) {
    FILE *table = fopen("/proc/self/mountinfo", "r");
    char line[1024];
    for (row_count = 0; fgets(line, sizeof line, table);) {
        struct row *row = &rows[row_count];
        EQ(sscanf(line, "%d %d %*s %63s %255s", &row->id, &row->parent, row->root, row->point), 4);
        EQ(sscanf(strstr(line, " - "), " - %*s %15s", row->source), 1);
        row->shared = tag(line, " shared:"), row->master = tag(line, " master:");
        row->unbindable = !!strstr(line, " unbindable");
        row_count += !strncmp(row->point, "/work/", 6);
    }
    fclose(table);
}

static int by_point(const void *a, const void *b) { return strcmp(((struct row *)a)->point, ((struct row *)b)->point); }

// The order of the table and its numbers are Linux's own affair, so this prints the tree.
static void print_tree(const struct row *row, int depth, int *groups) {
    printf("%*s%s %s:%s shared %d master %d%s\n", depth, "", row->point + 6, row->source, row->root,
           row->shared ? renumbered(groups, row->shared) : -1, row->master ? renumbered(groups, row->master) : -1,
           row->unbindable ? " unbindable" : "");
    for (int i = 0; i < row_count; i++)
        if (rows[i].parent == row->id) print_tree(&rows[i], depth + 1, groups);
}

static void mount_volume(const char *path, int number) {
    char source[16];
    snprintf(source, sizeof source, "v%d", number);
    if (mount(source, path, "tmpfs", 0, NULL)) return;
    static const char *folders[] = {"a", "b", "c", "a/a", "a/b", "b/a", "b/b", "c/a", "c/b", "a/a/a", "b/a/a", "c/a/a"};
    // This fails if the mount has propagated over its own path.
    for (int i = 0; i < 12; i++) mkdir(PATH("%s/%s", path, folders[i]), 0755);
}

static void change_at_random(int step) {
    static const char *places[] = {"t/a", "t/b", "t/c", "t/a", "t/b", "t/c", "t/a/a", "t/b/a", "t/c/a", "t/a/b", "t/b/b", "t/a/a/a"};
    static const unsigned long kinds[] = {MS_SHARED, MS_SHARED, MS_SHARED, MS_SLAVE, MS_SLAVE, MS_PRIVATE, MS_UNBINDABLE};
    const char *from = PICK(places), *to = PICK(places);
    unsigned long recursive = draw(2) ? MS_REC : 0, kind = PICK(kinds), action = draw(12);
    errno = 0;
    if (action < 2) mount_volume(to, step);
    else if (action < 5) BIND(from, to, recursive);
    else if (action < 9) MARK(to, kind | recursive);
    else if (action < 10) mount(from, to, NULL, MS_MOVE, NULL);
    else umount2(to, recursive ? MNT_DETACH : 0);
    printf("%lu %s %s %lx: %d\n", action, from, to, kind | recursive, errno);
}

static void propagation(void) {
    FOLDERS("t");
    for (int round = 0; round < 300; round++) {
        mount_volume("t", 0);
        if (draw(2)) OK(MARK("t", MS_SHARED));
        row_count = 0;
        for (int step = 1; step <= 16 && row_count < 16; step++) change_at_random(step), read_table();
        static int groups[8192];
        memset(groups, 0, sizeof groups);
        qsort(rows, row_count, sizeof *rows, by_point);
        print_tree(&rows[0], 0, groups);
        OK(umount2("t", MNT_DETACH));
    }
}

static void options(void) {
    static const char *names[] = {"size", "nr_inodes", "mode", "uid", "gid", "ptmxmode", "max", "newinstance", "ro", "rw", "", "sizes"};
    static const char *values[] = {"", "=", "=0", "=7", "=64", "=755", "=9k", "=3M", "=1x", "=k", "=1=2", "=\377", "=1 "};
    FOLDERS("t");
    for (int round = 0; round < 1000; round++) {
        const char *kind = draw(2) ? "tmpfs" : "devpts";
        char text[128] = "";
        for (int count = 1 + draw(3) / 2; count--;) {
            const char *name = PICK(names), *value = PICK(values);
            // Linux 6.1 reads a missing number as zero, and lets flags have values. The guest refuses both.
            int is_flag = !*name || name[0] == 'r' || name[1] == 'e';
            if (is_flag || !strcmp(value, "=k") || !strcmp(value, "=")) value = "";
            // There, `ro` and `rw` are options of some file systems only.
            if (*kind == 'd' && *name == 'r') continue;
            strcat(strcat(strcat(text, name), value), ",");
        }
        if (mount("x", "t", kind, 0, text)) {
            printf("%s in round %d: refused\n", kind, round);
            EQ(errno, EINVAL);
            continue;
        }
        struct stat root = status("t");
        struct statfs volume;
        OK(statfs("t", &volume));
        printf("%s %s: %o %d %d %ld", kind, text, root.st_mode, root.st_uid, root.st_gid, volume.f_flags & ST_RDONLY);
        // Without a cap of its own, a tmpfs has the machine's.
        printf(" %lu %s\n", volume.f_blocks < 1000 ? volume.f_blocks : 0, *kind == 'd' ? mount_line("t") : "");
        OK(umount("t"));
    }
}

int main(void) {
    RUN_ALONE(propagation);
    RUN_ALONE(options);
}
