# Two farms on one object store deleted each other's results

**Found by** the tester of the operator's tools, a model.

**How it showed.** Results that were to stay 7 days were gone in 20 s.

**Cause.** Another farm's mark spared only what was older than the moment at which it was seen. That farm went on storing for ten minutes before it marked again.

**Fix.** A mark rises within a second of each write, and another farm's spares all that is dated up to 30 minutes after it was last seen. A folder is a stray only if all of it is from such a sure time.

**Test.** `what_another_farm_stores_between_its_marks_is_no_stray`.

**Cost.** Farms that share objects delete no uploads and no strays. For farms that have one etcd prefix, see `farms-on-two-etcds-that-share-objects-become-one.md`.
