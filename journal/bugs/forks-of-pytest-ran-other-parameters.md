# Forks of pytest ran other parameters than their names said

- **Found by:** A tester, who compared runs of `lockstep test` with runs outside.
- **How it showed:** A test had three parameters from a set, and one of them fails. With three seeds, `--each` reported no failure, two and one.
- **Cause:** pytest names a tuple by its place, and a set's order depends on the hash seed. Each branch has random bytes of its own.
- **Fix:** The listing draws a `PYTHONHASHSEED`, and every fork and retry gets that one. A fixed seed would hide for good the bugs that depend on it. Seeding `random` too was rejected, since a sweep's workloads should differ.
- **Test:** `forks_of_pytest_agree_on_a_sets_order_and_no_script_hides_a_broken_module`.
