# The host's load can flip a verdict (open)

- **Found by:** An earlier tester, which was a model.
- **How it showed:** On a crowded machine the same work read up to twice as long, and missed its deadline.
- **Cause:** Work is charged by the host's CPU time, which grows when others empty the core's caches or use its sibling.
- **Fix:** None.
- **Test:** The reproducer stays open.
- **Tried, and left:** Both were only argued. Counting instructions needs counters that virtual machines often lack. Scaling by a timed reference loop
  would follow that loop's slowdown, and not the program's. Free computing does not depend on the host.
