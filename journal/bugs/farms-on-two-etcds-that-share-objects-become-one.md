# A new farm on an empty etcd took over another farm, and deleted its results

**Found by** a model, as it mended `farms-that-share-objects-delete-each-others-results`.

**How it showed.** A second farm got the first one's `--objects` and etcd prefix. Results that were to stay 7 days went by its `--retention 1s`.

**Cause.** An empty etcd adopts the log that it finds, which is how a lost etcd is replaced.

**Fix.** A log has a label with a key that is derived from its last leader's token. An empty etcd adopts only a log with its own, and the controller exits if there are only others.
With the same token, objects and prefix it is the same farm. But each etcd draws a number as it joins, and the store's mark keeps each one's retention until that has run out. The longest holds.

**Tests.** `an_empty_store_takes_over_only_the_log_of_its_own_token`, and `farm_forgetting::a_controller_on_another_etcd_keeps_results_for_as_long_as_was_promised`.

**Cost.** A new object, with a version, and a read for each term and each sweep. The token cannot be changed in the step that replaces etcd. Guesses at the token can be tested against the label, as against the certificate.
Two sets of controllers with one token on two etcds still share one queue, and lead in turns.

**Rejected.** Refusing a log whose leader is alive: it would fail a move to a new etcd, and allow the same loss whenever the first farm was down. etcd's cluster id: a replaced etcd has another too, and two that are set up alike have the same.
