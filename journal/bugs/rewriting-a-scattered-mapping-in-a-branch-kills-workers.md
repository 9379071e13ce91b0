# Rewriting the file under a scattered private mapping in a branch gets workers killed

Open. Its script is in `reproducers/open`.

- **Found by:** The model that mended [saving such a mapping](saving-a-scattered-private-mapping-kills-forked-workers.md), whose entry has the options.
- **How it shows:** As [without a branch](rewriting-a-scattered-private-mapping-kills-forked-workers.md), if the cluster was forked after the processes were, or a read-only mapping is larger than the member's `memory`.
- **Cause:** Linux shares private pages only through `fork`, and cannot change the file beneath them. After a fork of the cluster two members have one host file there, so one must get another view, with a host mapping for each gap.
- **Attempts:** None beyond those. A fix would have the kernel keep the shared pages itself, and page them in and out.
