# Rewriting the file under a scattered private mapping gets forked workers killed for memory

Open. Its script is in `reproducers/open`.

- **Found by:** The model that mended [saving such a mapping](saving-a-scattered-private-mapping-kills-forked-workers.md), whose entry has the options.
- **How it shows:** Forked processes share pages of a private mapping, and the file really changes in over 8,000 gaps between them. Each then gets its own copies.
  It needs a mapping that was made from a read-only descriptor, or a fork of the cluster after the processes' own.
- **Cause:** Linux shares private pages only through `fork`, and cannot change the file beneath them. After a fork of the cluster two members have one host file there, so one must get another view, with a host mapping for each gap.
- **Attempts:** None beyond those. A fix would have the kernel keep the shared pages itself, and page them in and out.
