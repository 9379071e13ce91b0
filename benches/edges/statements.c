// Gives SQLite as many random statements as its argument says, and logs nothing.
#include <sqlite3.h>
#include <stdint.h>
#include <stdlib.h>

uint64_t fuzz_get_random(void);

static const char *const STATEMENTS[] = {
    "insert or replace into t values (%d, hex(zeroblob(200)))",
    "delete from t where k = %d",
    "select count(*), max(v) from t where k > %d group by k & 3",
    "select a.k from t a join t b using (v) order by a.k * b.k desc limit %d",
};

int main(int count, char **arguments) {
    sqlite3 *db;
    int failed = sqlite3_open(":memory:", &db) || sqlite3_exec(db, "create table t (k integer primary key, v)", 0, 0, 0);
    for (int left = atoi(arguments[count - 1]); left > 0 && !failed; left--) {
        uint64_t drawn = fuzz_get_random();
        char *statement = sqlite3_mprintf(STATEMENTS[drawn % 4], (int)(drawn / 4 % 16));
        failed = sqlite3_exec(db, statement, 0, 0, 0);
        sqlite3_free(statement);
    }
    return failed;
}
