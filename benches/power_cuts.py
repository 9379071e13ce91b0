"""Cuts the power under real ext4 in QEMU, and checks that each outcome also comes up in a guest within 200 seeds.

The patterns are in crates/cli/tests/disk/patterns.c. Each case has a partition of its own, and a cut kills QEMU.
What ext4 gives is added to ext4-outcomes.txt there, which a test reads. With `--cuts 0`, only that file is used.
"""

import os
import shutil
import subprocess
import tempfile
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from harness import REPOSITORY, flags, member, scratch_for

PATTERNS = REPOSITORY / "crates/cli/tests/disk/patterns.c"
OUTCOMES = PATTERNS.with_name("ext4-outcomes.txt")
MODULES = ["virtio_ring", "virtio", "virtio_pci_legacy_dev", "virtio_pci_modern_dev", "virtio_pci", "virtio_blk"]
PART_BYTES = 16 << 20
FINITE = """append_lines append_pages append_beside_flush create rename_to_new rename_over rename_beside_flush
    remove_and_create rewrite overwrite preallocate preallocate_and_rename store group_commit"""
ENDLESS = "logging overwriting logging_in_groups rewriting renaming replacing"
AGES_MS = [1000, 4000, 5500, 7000, 20_000, 33_000, 36_000, 39_000, 43_000]
SEEDS = 200


def pack(folder: Path, package: Path) -> None:
    """Puts the kernel beside `init`, and that and the disk's driver in its RAM disk."""
    shutil.copy(next(package.glob("boot/vmlinuz-*")), folder / "vmlinuz")
    for number, name in enumerate(MODULES):
        shutil.copy(next(package.rglob(f"{name}.ko")), folder / f"{number}.ko")
    subprocess.run("ls init *.ko | busybox cpio -oH newc > initrd", shell=True, check=True, cwd=folder)


def boot(folder: Path, disk: Path, lead_ms: int, iops: int = 0) -> list[str]:
    """Runs Linux until it asks for the cut, and gives the lines that it printed."""
    command = ["qemu-system-x86_64", "-nodefaults", "-display", "none", "-no-reboot", "-m", "1024", "-serial", "stdio"]
    command += ["-kernel", str(folder / "vmlinuz"), "-initrd", str(folder / "initrd")]
    command += ["-append", f"console=ttyS0 loglevel=1 panic=-1 mitigations=off cryptomgr.notests -- {lead_ms}"]
    command += ["-drive", f"file={disk},if=virtio,format=raw,cache=unsafe,throttling.iops-total={iops}"]
    lines: list[str] = []
    with subprocess.Popen(command, stdin=subprocess.DEVNULL, stdout=subprocess.PIPE, text=True) as qemu:
        for line in qemu.stdout or []:
            if line.startswith("cut the power"):
                qemu.kill()
                return lines
            lines.append(line.strip())
    raise SystemExit("Linux stopped early:\n" + "\n".join(lines))


def cut(folder: Path, cases: list[str]) -> list[str]:
    """The outcome of each case, after one power cut."""
    with tempfile.TemporaryDirectory() as temporary:
        contents, disk = Path(temporary, "contents"), Path(temporary, "disk")
        contents.mkdir()
        disk.touch()
        os.truncate(disk, (len(cases) + 1) * PART_BYTES)
        for number, case in enumerate(cases, 1):
            (contents / "case").write_text(case)
            mkfs = ["/sbin/mkfs.ext4", "-Fq", "-T", "default", "-N", "64", "-E", f"offset={number * PART_BYTES}"]
            subprocess.run([*mkfs, "-d", contents, disk, f"{PART_BYTES >> 10}k"], check=True, capture_output=True)
        oldest_ms = max(int(case.split()[1]) for case in cases)
        # With a slow disk, endless work is more often cut between two steps.
        complaints = boot(folder, disk, oldest_ms + 6000) if oldest_ms else boot(folder, disk, 1500, iops=1000)
        assert not any(complaints), complaints
        outcomes = [line for line in boot(folder, disk, 0) if line]
    assert len(outcomes) == len(cases), outcomes
    return outcomes


def main() -> None:
    parser = flags(__doc__)
    parser.add_argument(
        "--cuts", type=int, default=4, help="of the finite patterns; the endless get four times as many"
    )
    parser.add_argument("package", type=Path, help="an unpacked linux-image-*-cloud-amd64 package of Debian 12")
    parser.add_argument("--jobs", type=int, default=4)
    args = parser.parse_args()
    finite = [f"{name} {age_ms}" for name in FINITE.split() for age_ms in AGES_MS]
    endless = [f"{name} 0" for name in ENDLESS.split()]
    with scratch_for(args.lockstep) as scratch, ThreadPoolExecutor(args.jobs) as pool:
        scratch.compile(str(PATTERNS), "-static").rename(scratch.folder / "init")
        pack(scratch.folder, args.package)
        rounds = [finite] * args.cuts + [endless * 4] * (4 * args.cuts)
        found = [line for lines in pool.map(lambda cases: cut(scratch.folder, cases), rounds) for line in lines]
        on_ext4 = sorted({*found, *OUTCOMES.read_text().splitlines()})
        OUTCOMES.write_text("".join(f"{line}\n" for line in on_ext4))

        cases = finite + endless
        (scratch.folder / "cases").write_text("\n".join(cases))
        guest = member("m", ["/patterns", str(len(cases))], {"/patterns": "init", "/cases": "cases"}, verdict=True)
        here: Counter[str] = Counter()
        for seed in range(SEEDS):
            scratch.run(f'seed = {seed}\nlimit = "2h"\nguest_faults = true\n{guest}')
            here.update(scratch.stdout("m").splitlines())
    print(f"{'cuts':>5} {'seeds':>5}  outcome")
    for outcome in on_ext4:
        print(f"{found.count(outcome):5} {here[outcome]:5}  {outcome}")
    missing = sum(not here[outcome] for outcome in on_ext4)
    print(f"ext4 gave {len(on_ext4)} outcomes. {missing} of them came up under none of {SEEDS} seeds.")
    raise SystemExit(missing > 0)


if __name__ == "__main__":
    main()
