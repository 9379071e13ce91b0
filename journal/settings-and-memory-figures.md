# Settings that act, and memory that was only read

## Settings

`/proc/sys` was read-only, with the values that the kubelet insists on. That had two costs. An init container that raises
`vm.max_map_count` got `EACCES`, which nothing counted. And `overcommit_memory` was 1, so a program that asks for 64 times the machine
got it, where Linux's default refuses.

Now each boot starts with Linux's defaults, and the kubelet sets its own, as it does on Linux. A setting acts, or takes only the value
that it has and counts any other as unsupported. Storing any value and reading it back was the cheaper option, and is the kind of
false success that [options-that-act.md](options-that-act.md) rules out.

`max_map_count` cannot be honoured above 65,000, since a guest's mappings are the host's, whose default is 65,530. Refusing the write
would stop every Elasticsearch pod, though few need that many. So the write is taken, and the 65,001st mapping is what is refused
and counted. Following the host's own limit was rejected: a verdict would then depend on the host.

## Pages that were only read

A control group's memory is measured with `mincore`, which reports the host's shared page of zeroes as resident. A process that read
100 MiB of untouched memory was killed under a limit of 48 MiB. Only the chosen option was built. The others were argued.

| option | why not |
|---|---|
| skip pages that hold only zeroes | `tail /dev/zero`, the usual test of a limit, would never be killed |
| `MADV_FREE` and `MADV_PAGEOUT` on pages of zeroes, and see which remain | after a fork of the cluster every page is shared, and so looks like the page of zeroes: kills would be missed |
| map memory read-only until it is written | a signal for each first write, in every program |
| the host's `/proc`, or `move_pages` | exact, but a much wider sandbox, and the second needs a host built with NUMA |
| **bound the count by the process's own peak, from `getrusage`** | chosen |

The peak counts only real pages, so the bound never hides a kill. It is loose by the process's mapped files and by what it has since
freed, and within that slack pages that were only read still count. It costs the sandbox one call, which names no other process.

`smaps` now exists, since it can give a true `Rss` from the same measurement.

## Capabilities in images

The tar crate splits extended headers at line feeds, and `cap_dac_override,cap_fowner` is the byte 10. With the crate's parser that
file would have lost its capabilities with no word. So the unpacker looks at the header's bytes itself.
