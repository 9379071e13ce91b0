# Orders said that a starting cluster had ended

- **Found by:** A lead from [the same fault in reads](starting-cluster-is-said-to-have-ended.md). A tester, a model, showed it.
- **How it showed:** `pause`, `resume` and `fault` gave 409 "the cluster has ended" while its files were on their way to its host.
- **Cause:** An agent refuses alike for a part that is to come and one that has gone, and only reads asked again.
- **Fix:** These, forks and holds first wait until every part of a starting cluster gives its status, for up to 15 s. The order itself is not repeated, since it would count as overtaken by its own first try.
- **Test:** `an_order_waits_until_its_clusters_host_has_it`.
- **Cost:** Such a request waits. A cluster that has started is asked nothing more.
