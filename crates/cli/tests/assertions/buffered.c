/* Reports as Antithesis's C++ SDK does where it has no library: through stdio, and with no flush. */
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>

int main(void) {
    FILE *file = fopen(getenv("ANTITHESIS_SDK_LOCAL_OUTPUT"), "w");
    fprintf(file, "{\"sees_library\":%d}\n", access("/usr/lib/libvoidstar.so", F_OK) == 0);
    fprintf(file, "{\"antithesis_assert\":{\"assert_type\":\"always\",\"message\":\"one leader\",\"hit\":true,"
                  "\"must_hit\":true,\"condition\":false,\"details\":\"%20000s\"}}\n", "");
    pause();
}
