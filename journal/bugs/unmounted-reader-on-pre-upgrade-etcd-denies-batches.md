# With no mount, an etcd from before the upgrade was shown as the farm

**Found by** the third tester of the controller's record, a model.

**How it showed.** A controller whose objects were not mounted answered 404 for a confirmed batch.

**Cause.** A reader noticed a missing log only by the store's place in it, and a store of an earlier format has none.

**Fix.** Nothing is shown while the objects are not mounted.

**Test.** `a_backup_from_before_an_upgrade_is_not_shown_while_the_objects_are_not_mounted`.

**Cost.** Such reads get 503 until the mount is there.
