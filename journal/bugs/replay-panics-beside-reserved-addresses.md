# A replay panicked if its shadow lay in reserved addresses

- **Found by:** The tester of guests and replays, a model, with Shenandoah and ThreadSanitizer.
- **How it showed:** Every replay of such a run failed with a panic of the guest kernel.
- **Cause:** A shadow may borrow addresses that the program has reserved, and writes their old bytes back afterwards. Patching its site had left that page with the protection of the program's code.
- **The commit:** bdfcc19e, by `git log -S MOST_UNDONE_BYTES` and reading. The mistake is in 4f9a60a0, where only a loop that missed its place got a shadow. 4901d485 gave one to every burst that is past undoing, and bdfcc19e lowered that limit from 256 to 32 MiB.
- **Fix:** What is lent is in the space's books, and [the one module that protects pages](../one-door-for-protections.md) keeps it open whatever it is asked.
- **Test:** `library_loops::so_does_one_whose_shadow_lies_in_reserved_addresses`. It gets its shadow by reading its own code, so it does not depend on the limit.
- **Cost:** A look at an empty set for each change of protection.
