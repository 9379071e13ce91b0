# In a large program, a race window with no counted call may show less often

- **Found by:** The model that built [counted places](../counted-places.md), by reading.
- **How it shows:** Two threads each made 300 calls over a heap of 32 MiB, and then had a short window with no call, 3,000 times. Linux lost 34 updates in one run. As a small program it had a race in 5 seeds of 10, and padded to 3 MB, so that its calls are counted, in 2.
  So such a window is not always passed over, and ten seeds cannot tell whether it is rarer.
- **Cause:** A split slides to the next counted call while most such slides are short.
- **Not changed:** To name every such place found the large and brief race less often, by that entry's table.
