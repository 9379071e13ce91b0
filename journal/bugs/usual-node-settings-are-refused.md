# The usual set-up script of a node stopped at a setting

- **Found by:** A tester that followed the usual advice for Kubernetes nodes, which was a model.
- **How it showed:** `fs.inotify.max_user_instances` and `vm.drop_caches` were absent, and `fs.file-max` and `fs.aio-max-nr` could not be set.
- **Cause:** `/proc/sys` held what the examples had needed. A limit that the kernel kept as a constant was pinned.
- **Fix:** The list was drawn up from memory of what kubespray, kind, k3s, systemd's defaults and the guides of Redis, Kafka, Elasticsearch and PostgreSQL write; those tools were not run.
  Each setting was then put to [the rule for options](../options-that-act.md):

| kind | examples |
|---|---|
| acts | the limits on files, inotify, AIO, pipes, keys, ids and threads; `protected_*`; strict overcommit; the dirty limits and times; `drop_caches`; `rp_filter`, `arp_ignore`, `disable_ipv6`, a link's `forwarding`; `tcp_mem` |
| a hint, since Linux may behave as a guest does under any value | reclaim, huge pages, panics, device queues, redirects, the neighbour table |
| pinned, since a program could tell | `randomize_va_space`, `panic_on_oom`, `tcp_timestamps`, `proxy_arp`, `yama/ptrace_scope` |

- **Two that bend the rule:** `core_pattern` is taken, since scripts set it and hardly any run reads a core; a crash that would have written one is counted as unsupported.
  `tcp_max_tw_buckets`, `tcp_max_orphans` and `optmem_max` can only be raised. They never bound before, so raising them gives what was asked for.
- **The same kind, elsewhere:** A process's `oom_adj`, `loginuid`, `coredump_filter`, `clear_refs`, `autogroup`, `setgroups` and `attr`. And `SO_ORIGINAL_DST` with its kin,
  which alone would not have served Istio or Linkerd: their rules spare the proxy's own traffic by `-m owner`, so packets now carry their socket's user and group.
- **Tests:** `system_node_settings.c` and `netfilter_proxies.c`, which Linux judges. `write_back.rs` and `socket_memory.rs` have those that act on the disk and on buffers.
- **Wrong guesses, which Linux caught:** `file-max` binds only once a count that moves in batches has noticed. Debian's kernel starts with `protected_symlinks` on, where Linus's has it off.
- **Cost:** Linux's defaults now bind: 128 inotify instances for a user. Not timed.
- **Left:** `TPROXY` needs routing rules and more tables, which guests lack.

## A second look

Another model wrote 105 settings in a guest: some from the sources of kubespray, k3s, kubelet and systemd, and most from its memory of guides to tuning and hardening. Ninety were absent or refused.
Of those in the sources, only k3s's `devconf_inherit_init_net` was, and k3s goes on without it.

- **These now act:** `fs.mqueue.*`, `pipe-user-pages-soft`, `unix.max_dgram_qlen`, `ipv6.ip_nonlocal_bind`, `tcp_rfc1337`, and `yama.ptrace_scope` with `PR_SET_PTRACER`.
  `system_node_settings.c` has them, but for the effect of `tcp_rfc1337`. Some thirty more are hints.
- **Two more bend the rule:** `randomize_va_space` is taken, since every guide to hardening sets it, and the one layout is among those that Linux can draw. Two runs of a program can tell.
  `tcp_timestamps = 0` ends the reuse of `TIME_WAIT`, which is what it is set for, but segments keep the option.
- **Still refused:** `tcp_sack = 0`, `bbr`, `proxy_arp`, `arp_ignore = 2`, `suid_dumpable`, and `CT --zone`, which Istio needs to capture DNS.

The same model read the tests that had been edited since 4f9a60a0, and found none looser:

| test | change |
|---|---|
| `netfilter.rs`, `programs.rs` | Each names another missing feature, since the old one now works. The assertions are the same. |
| `cpus.rs` | Stricter: one run must pass, where one of eight had to. |
| `steered_work.c` | The median of 51 short pairs, where it was the sum of four long ones. It would miss a fault in under half of the pairs, but the bound is the same and the retries are gone. |
| `memory_scattered.c` | Stricter: bounds come from the quickest round, and not from a slow one. |
| `write_back.rs`, `preemption.rs`, `charges.c`, `system_settings.c`, `fuzz.rs` | A line's end, a shared function, a comment, one more check, and a new name. |
