"""usage: damage.py SEED COUNT

Runs copies of a static and a dynamic program whose headers are damaged at random. Run it only in a guest.
"""

import random
import subprocess
import sys
from pathlib import Path

KERNEL_ADDRESS = 0x7EF0_0000_0000


def damaged(program: bytes, draw: random.Random) -> bytes:
    """Only what the loader reads changes. A program that itself jumps into the kernel may fail its own cluster."""
    copy = bytearray(program)
    headers_end = 64 + 56 * int.from_bytes(program[56:58], "little")
    for _ in range(draw.randint(1, 3)):
        at = draw.randrange(16, headers_end, 8)
        old = int.from_bytes(copy[at : at + 8], "little")
        near_the_kernel = KERNEL_ADDRESS + 4096 * draw.randint(-3, 3) + old % 4096
        new = draw.choice([0, 2**64 - 1 >> draw.randrange(64), old ^ 1 << draw.randrange(64), near_the_kernel])
        copy[at : at + 8] = new.to_bytes(8, "little")
    return bytes(copy if draw.random() < 0.9 else copy[: draw.randrange(len(copy))])


def outcome_of(path: Path, through: list[str]) -> str:
    try:
        code = subprocess.run([*through, path], capture_output=True, timeout=1, check=False).returncode
    except OSError:
        return "refused"
    except subprocess.TimeoutExpired:
        return "hung"
    return "ran" if code == 0 else "crashed"


def main(seed: int, count: int) -> None:
    draw = random.Random(seed)
    programs = [Path(name).read_bytes() for name in ("/bin/true", "/bin/busybox")]
    path = Path("/tmp/true")
    outcomes = set()
    for _ in range(count):
        path.unlink(missing_ok=True)
        path.write_bytes(damaged(draw.choice(programs), draw))
        path.chmod(0o755)
        # A vfork child execs into a new address space, and `env` reuses its own.
        outcomes |= {outcome_of(path, []), outcome_of(path, ["env"])}
    assert outcomes >= {"ran", "refused", "crashed"}, outcomes
    print("some ran, some were refused and some crashed")


if __name__ == "__main__":
    main(*map(int, sys.argv[1:]))
