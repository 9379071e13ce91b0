# A search by zone saw only each zone's first member

- **Found by:** A tester of the farm under load, which was a model.
- **How it showed:** A sound search exited with 1, saying that no drawn `signal` had acted, and its coverage had 0 for the other members.
- **Cause:** A zone's fault is one span, and only the fault on its first member was judged and counted.
- **Fix:** Both go by `Span::starts`, which has one for each member.
- **Test:** `accounts::a_zones_fault_counts_for_each_of_its_members`.
