# Second readings of the tests of names, connections and paths

The reader was a model that wrote none of these changes.

| commit | test | ruling |
|---|---|---|
| 6a2cb52c | `network.rs`, and the table in `action.rs` | **Stricter.** They only gain cases. |
| 6a2cb52c | `derived.rs`, `files.rs`, and the tests of `world` and its switch | **As strict.** New fields get their defaults, and the values that were spelled out are those defaults. `derived.rs` gains a test. Its generator draws none of the new keys. |
| 6a2cb52c | `all_kinds_of_fault_together_act_and_end_and_replay`, which was new | **Looser than its name.** It added `stale_lookup` to the kinds that had acted. No sweep draws that now, and the exemption is gone. With the same seed, every other kind acts. |
| a2a560b3, e68f433b | `disk_faults.c` | **Looser, and put back.** The new step failed against Linux, and five calls were taken out of it. Then a write was put before its flush, which took out a sixth case. The schema still said "as when ext4 has met an error". |

## What Linux does

The reader ran the calls on Debian's 6.1.197 under QEMU, in three more states. The first column is the author's.

| call | an error alone | `sysrq-trigger`'s forced remount | both | `mount -o remount,ro` |
|---|---|---|---|---|
| `open` for writing, `chmod`, `access` | succeeds | `EROFS` | `EROFS` | `EROFS` |
| flush of a clean file | succeeds | succeeds | `EROFS` | succeeds |
| flush of a dirty file | `EROFS` | succeeds | `EROFS` | no such file can be open |
| buffered write, direct overwrite | succeeds | succeeds | succeeds | no such file can be open |
| direct write that needs a block | not run | `EROFS` | `EROFS` | no such file can be open |

After an error this kernel logs "Remounting filesystem read-only", but acts as if the flag were not set. With both, the file system is what that line and `errors=remount-ro` say: its journal is aborted, and it is read-only.
The fault claims that state, so the test now puts Linux into it, and compares 22 calls. The guest was right about four of the six cases.
It was wrong about buffered writes and direct overwrites, and about stores through a mapping, which nobody had compared. It now takes all three, and none of them counts as evidence.

A fault that copied the error alone would let programs open files for writing on a disk called read-only. A plain remount cannot come while a database has its log open.
