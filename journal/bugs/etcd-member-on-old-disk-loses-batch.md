# One etcd member on an old disk made the farm forget a confirmed batch

**Found by** the review of the code, a model.

**How it showed.** A member came back on an old disk and elected one that had been down. A batch that `run --detach` had confirmed gave 404.

**Cause.** etcd lets such a member vote, and a batch was only a key there.

**Fix.** Each change is first an entry of a log in the object store: see [When etcd forgets](../forgetful-etcd.md).

**Test.** `farm_forgetting.rs`. The faults of `checks/` restart etcd's members on old and empty disks in every run.

**Cost.** Store format 4, and one more write before each confirmation.
