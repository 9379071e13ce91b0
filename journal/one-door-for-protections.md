# One door for page protections

## The problem

The kernel takes rights from pages on the host for several reasons: closed code, seals, wires, shadows and guards. One function knew them, and over a dozen calls went round it.
One of those let [a guest read the host's counter](bugs/shared-code-reads-the-hosts-counter.md), and another [panicked a replay](bugs/replay-panics-beside-reserved-addresses.md).

## Options

Only the last was built.

| option | against it |
|---|---|
| Mend the one call. | The next such call has the same bug. |
| Keep the trap on `rdtsc` always. | It gives up that speed-up, and the same page would still hide an `rdrand`. |
| Compare the host's map with the books at run time. | The sandbox cannot read that map, and a test outside it cannot read the books. |
| One module, with two ways in. | `mmap` and `mremap` still give pages their first protection elsewhere. |

## What was built

`mm/protection.rs` either protects a range by the books, or opens it for the kernel's own loads or stores. The type of the second cannot name the right to run.
Clippy refuses the platform's call anywhere else. What is lent to a replay joined the books.

The check is by effect: 200 seeded series of stores, `pwrite`, `mprotect`, `msync`, `fork` and `mremap`, on six kinds of mapping, with enough calls between them to lift the trap. Each `rdtsc` must lie between two readings of the guest's clock.
