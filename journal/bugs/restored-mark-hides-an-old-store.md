# Copying a backup over the objects hid that the store was old

**Found by** the second tester of the operator's tools, a model, by reading.

**Cause.** The manual's `cp -a backup/v1 OBJECTS/` sets `v1/mark` back with the store. Later results were then strays, and went at their retention.

**Fix.** The mark is also written to `last-mark`, which no backup has. Each leader reads that once.

**Test.** `a_copy_of_the_store_is_noticed_though_its_mark_is_put_back_too`.

**Cost.** A second write beside each raise of the mark. Not measured.
