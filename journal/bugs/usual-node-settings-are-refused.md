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
