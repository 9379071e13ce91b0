# Transactions pass that no order explains

- **Found by:** The histories' author, a model.
- **How it showed:** `rw-register` passed some drawn histories that a search of all orders rejects. So did `list-append` at snapshot isolation, with no last read.
- **Cause:** The graph had only the edges that certainly follow, and no cycle among those counted as proof.
- **Fix:** A pass needs one whole order of each key's writes that makes no cycle. If the likeliest has one, the history is `incomplete`.
- **Test:** `a_history_passes_only_if_an_order_exists_and_nearly_always_then`.
