#!/usr/bin/env python3
"""Measures what coverage gains a search, on programs that log nothing and have a planted bug of depth four."""

import json
import shutil
import subprocess
import tempfile
from pathlib import Path

import harness
import search

SOURCES = Path(__file__).parent / "edges"
# Programs are linked against this, and Lockstep's library takes its place. A preloaded BLIND keeps the edges from that.
PLACEHOLDER = "long fuzz_get_random(void) { return 0; }"
BLIND = "".join(
    f"long {name}(void) {{ return 0; }}\n"
    for name in (
        "init_coverage_module",
        "notify_coverage",
        "__sanitizer_cov_trace_pc_guard",
        "__sanitizer_cov_trace_pc_guard_init",
    )
)
CLANG = "clang -g -fsanitize-coverage=trace-pc-guard -fno-sanitize-link-runtime -I. -L. -o main"
PROGRAMS = {
    "c": (f"{CLANG} gates.c -lvoidstar", ["/app/main"], "0s"),
    "go": ("CC=cc CGO_ENABLED=1 CGO_LDFLAGS=-L$PWD go build -o main gates.go", ["/app/main"], "500ms"),
    "java": (
        "javac Gates.java && cc -shared -fPIC -o libgates.so gates_jni.c -L. -lvoidstar",
        ["java", "-cp", "/app", "Gates"],
        "1s",
    ),
    "sqlite": (f"{CLANG} -O1 statements.c sqlite3.c -lvoidstar", ["/app/main", "50"], "0s"),
}
# Four rows must be inserted within four statements, each with the right key.
BUG = """{ static int stage; static sqlite3_int64 last; if (statements != last + 1) stage = 0; last = statements;
    if (stage == 3 && pX->nKey == 9) abort();
    else if (stage == 2 && pX->nKey == 14) stage = 3, getuid();
    else if (stage == 1 && pX->nKey == 3) stage = 2, getpid();
    else if (pX->nKey == 7) stage = 1, getppid(); else stage = 0; }"""


def plant(source: str) -> str:
    for function, code in (("int sqlite3BtreeInsert(\n", BUG), ("int sqlite3_exec(\n  sqlite3 *db,", "statements++;")):
        body = source.index("){\n", source.rindex(function)) + 3
        source = source[:body] + code + source[body:]
    return "static long long statements;" + source


def main() -> None:
    parser = harness.flags(__doc__)
    parser.add_argument("programs", nargs="+", choices=PROGRAMS)
    parser.add_argument("--sqlite", type=Path, help="a folder with sqlite3.c and sqlite3.h")
    parser.add_argument("--seeds", type=int, default=5)
    parser.add_argument("--time", default="5m", help="the most for each search")
    parser.add_argument("--blind", action="store_true", help="report no edges")
    options = parser.parse_args()
    for program in options.programs:
        build, command, fork_at = PROGRAMS[program]
        with tempfile.TemporaryDirectory() as folder:
            app = Path(shutil.copytree(SOURCES, Path(folder, "app")))
            if program == "sqlite":
                shutil.copy(options.sqlite / "sqlite3.h", app)
                (app / "sqlite3.c").write_text(plant((options.sqlite / "sqlite3.c").read_text()))
            for name, source in (("voidstar", PLACEHOLDER + BLIND), ("blind", BLIND)):
                subprocess.run(
                    ["cc", "-shared", "-o", f"lib{name}.so", "-xc", "-"], input=source, text=True, cwd=app, check=True
                )
            subprocess.run(build, shell=True, cwd=app, check=True)
            episode = Path(folder, f"{program}.toml")
            episode.write_text(
                f"fork_at = '{fork_at}'\n[[sweep]]\nactions = []\n"
                f"[[member]]\nname = 'app'\ncommand = {json.dumps(command)}\n"
                "files = { '/app' = 'app' }\nverdict = true\n"
                + ("env = { LD_PRELOAD = '/app/libblind.so' }" if options.blind else "")
            )
            print(f"{program}: {search.search(episode, [], options)}", flush=True)


if __name__ == "__main__":
    main()
