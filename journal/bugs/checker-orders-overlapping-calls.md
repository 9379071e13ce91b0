# The record's checker ordered overlapping calls by their start

- **Found by:** The soak of a6def2a0, in its ninth round. A model traced it. The bug was in the check, and not in the product.
- **How it showed:** `end_is_final` said that a cluster was `failed` and then `paused`.
- **Cause:** Two callers asked at once, while a host started again. The one that began 8 ms later had its answer, `paused`, after 0.1 s. The other waited 1.4 s, and heard of the loss. The rule took them in the order of their starts.
- **Fix:** A call may find the cluster alive only if it began before any caller had been told of the end, and all ends must agree. For calls that do not overlap, that is the old rule.
- **Test:** The planted cases `life_after_the_end` and `two_ends_at_once`. The rule had none. The soak's own record was lost before the new rule could be run on it.
- **Checked by a model that did not write it:** On 3,000 drawn histories of three calls, the rule agrees with a search for a legal order. The 492 that only the old rule rejects are legal.
- **Cost:** None.
