# Every option acts, or is refused and counted

The choice of no `smaps` is replaced by [settings-and-memory-figures.md](settings-and-memory-figures.md).

## The problem

An outside comparison found 24 calls that answered otherwise than Linux, and the Linux Test Project found more: of its 761 functional
programs that pass on Linux 7.3 as `nobody`, guests passed 612. The worst kind reported success and did nothing. `MSG_MORE` sent two
datagrams, and a buffer at address -1 read as the end of a stream.

## The rule

An option is one of three things. It acts. Or doing nothing is one of the behaviours that Linux allows under it, and the code says why:
`TCP_QUICKACK`, `UDP_GRO`, `TCP_FASTOPEN` without cookies. Or it is refused, and counted under `unsupported_calls`.

Refusing was the choice only where programs already cope with it. Servers set corks, deferred accepts and low-water marks without
checking or treat a failure as fatal, so those were built (43b20f5). A cork needed no timer of its own: as on Linux, the window probe
sends what it holds. Real-time policies are refused with `EPERM`, which is what containers get. Building them was not tried: it would
put priorities into the scheduler that every lookahead bound depends on.

Guests now pass 732 of the 761 (ea5c878). Sixteen of the other 29 need a later Linux than the 6.1 that a guest reports.

## Choices that were argued, and not measured

- **Buffers and memory.** The agent could measure the kernel's heap, but that depends on the allocator and on when it looks. So the
  kernel counts bytes, tells the agent at each 1 MiB, and kills by itself once buffers alone pass the cap, at the same point in every run.
- **Asynchronous I/O** completes inside `io_submit`, as Linux's does for buffered files. A context is a mapped page that holds its
  file, so an exec or an exit ends it with no hook. The page is zeros, which sends libaio to the system call.
- **No `smaps`.** A version with sizes only was written and dropped. A program that sums `Rss` would have read zero, where a missing file
  makes it fall back.
- **No delayed ACK**, still. It would add a timer, and so a warp, to healthy traffic. Linux's own is a heuristic that may not stall either.

## What went wrong

- The crash under the alignment-check flag looked like one of the call path, which did clear the flag. It was the host's signal handler:
  Linux enters a handler with that flag as the program left it, so the handler faulted until its stack ran out. The vDSO had the same
  hole, and a single step over a patched site skipped the call (f276eed).
- The first test of `SO_RCVLOWAT` hung on Linux, not in the guest. If half of the bytes are there already, Linux takes them and then waits
  for a whole mark more.
- The first test of spurious timeouts let a tail probe overtake the queue, which a narrow link cannot do, and so saw every segment twice.
