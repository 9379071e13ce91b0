# A member with a deep chain of `vfork` took minutes to end

- **Found by:** A tester of the core, which was a model, with stress-ng.
- **How it showed:** With 16,000 nested children and `real_limit = "5s"`, a run took 28 to 43 s on crowded cores. 82a61bc took 1 to 2 s.
- **Cause:** Since [an earlier fix](unused-stack-counts-against-address-limit.md), each return from `vfork` looked at every process, to find the limits of those that share its stack.
- **Fix:** It does so only if the stack follows other limits than its own, and not if it is being killed. The run now takes under a second.
- **Test:** Its script in `reproducers/mended`. **Cost:** none known.
- **Left:** The forced stop [did not cut that time short](stuck-guest-at-the-end-outlasts-real-limit.md). A change of either limit still looks at every process.
