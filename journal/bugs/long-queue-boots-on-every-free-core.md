# A long queue boots far more often than it needs to

- **Found by:** A tester, a model.
- **How it shows:** In a batch of over 1,000 episodes that share a boot, every free core boots for itself: 1,500 episodes take 200 to 300 boots, where 30 would do.
- **Cause:** Read. crates/farm/controller/src/farm/placing/round.rs:275 lets only `MAX_AWAITING` episodes wait for a boot. Known from journal/full-size.md.
- **Why it is open:** No fix has been tried yet. The tester suggested this: pass over all the episodes of a prefix at once, so that the bound counts prefixes.
- **Test:** [its reproducer](../../reproducers/open/long-queue-boots-on-every-free-core.sh).
