"""Loses power again and again in mid-work, and checks at each boot that ext4 could have left what it finds.

It prints the kinds of outcome that each round had.
"""

import mmap
import os
import random
import sys
from pathlib import Path

ROUNDS, SECTOR, BLOCK, TABLE_BYTES = 240, 512, 4096, 40_960
Step = tuple[str, int, bytes]


def plan(seed: int) -> list[Step]:
    draw = random.Random(seed)
    kinds = ["append", "overwrite", "store", "create", "replace"] * 4 + ["flush log", "flush table"]
    sizes = [30, 3000, 9000]
    return [(draw.choice(kinds), draw.randrange(30_000), draw.randbytes(draw.choice(sizes))) for _ in range(30)]


def work(steps: list[Step]) -> None:
    Path("table").write_bytes(b"t" * TABLE_BYTES)
    Path("state").write_bytes(b"first")
    log, table = os.open("log", os.O_WRONLY | os.O_CREAT), os.open("table", os.O_RDWR)
    view = mmap.mmap(table, 0)
    os.sync()
    for number, (kind, offset, data) in enumerate(steps):
        if kind == "append":
            os.write(log, data)
        elif kind == "overwrite":
            os.pwrite(table, data, offset)
        elif kind == "store":
            view[offset : offset + len(data)] = data
        elif kind == "create":
            Path(f"mark{number}").touch()
        elif kind == "replace":
            Path("draft").write_bytes(data)
            Path("draft").replace("state")
        else:
            os.fsync(log if kind == "flush log" else table)


def check(steps: list[Step]) -> set[str]:
    log, table, state = (Path(name).read_bytes() for name in ("log", "table", "state"))
    written, flushed_bytes, newest, flushed = b"", 0, bytearray(b"t" * TABLE_BYTES), b"t" * TABLE_BYTES
    # The steps that changed names, each with whether it was kept; and the last step that the log proves committed.
    names: list[tuple[int, bool]] = []
    versions, committed = [(-1, b"first")], -1
    for number, (kind, offset, data) in enumerate(steps):
        if kind == "append":
            committed = number if len(log) > len(written) else committed
            written += data
        elif kind in ("overwrite", "store"):
            newest[offset : offset + len(data)] = data
        elif kind == "create":
            names.append((number, Path(f"mark{number}").exists()))
        elif kind == "replace":
            versions.append((number, data))
        elif kind == "flush log":
            flushed_bytes = len(written)
        else:
            flushed = bytes(newest)

    # What fitted in the last block of the flushed log may have its size and not its data.
    is_zeroed = flushed_bytes < len(log) <= -(-flushed_bytes // BLOCK) * BLOCK and not any(log[flushed_bytes:])
    assert written.startswith(log[:flushed_bytes] if is_zeroed else log), "the log is not a prefix of what was written"
    assert flushed_bytes <= len(log) <= len(written), "the log lacks what was flushed, or is too long"
    if state and not any(state):
        # The last commit overtook the data.
        last_flush = max(number for number, (kind, _, _) in enumerate(steps) if kind.startswith("flush"))
        assert any(len(data) == len(state) for number, data in versions[1:] if number < last_flush), "stray zeroes"
    else:
        assert state in [data for _, data in versions], "a file that was replaced by a rename is not whole"
        kept_version = next(number for number, data in versions if data == state)
        names += [(number, number <= kept_version) for number, _ in versions[1:]]
    fates = [kept for _, kept in sorted(names)]
    assert fates == sorted(fates, reverse=True), "a name was kept, and an earlier one lost"
    assert all(kept for number, kept in names if number < committed), "an append was kept, and an earlier name lost"
    assert len(table) == TABLE_BYTES
    for start in range(0, TABLE_BYTES, SECTOR):
        sector = slice(start, start + SECTOR)
        assert table[sector] in (flushed[sector], newest[sector]), "a sector is neither the old one nor the new"

    def kind_of(found: object, old: object, new: object) -> str:
        return "unchanged" if old == new else "dropped" if found == old else "kept" if found == new else "torn"

    return {
        "log:zeroed" if is_zeroed else f"log:{kind_of(len(log), flushed_bytes, len(written))}",
        f"table:{kind_of(table, flushed, newest)}",
        f"names:{'kept' if all(fates) else 'torn'}",
    }


def main() -> None:
    Path("/rounds").mkdir(exist_ok=True)
    done = len(os.listdir("/rounds"))
    if done:
        os.chdir(f"/rounds/{done - 1}")
        print(*check(plan(done - 1)), flush=True)
    if done == ROUNDS:
        sys.exit()
    os.mkdir(f"/rounds/{done}")
    os.chdir(f"/rounds/{done}")
    work(plan(done))
    Path("/run/lockstep/fault").write_text('restart = "m"\n')
    sys.exit("the power did not fail")


main()
