# A kept trunk's old date made a new certificate not yet valid

**Found by** the tester of the known issues, a model.

**How it showed.** A certificate that was issued between two runs failed `openssl verify` in the second.

**Cause.** A branch has its trunk's date, up to 12 hours old.

**Fix.** No trunk is used whose date at its fork is before a late member's newest file, whatever that file holds. An episode that sets `date` has one date either way, and still shares its boot.

**Test.** `kept_trunks::a_late_members_file_that_is_newer_than_the_fork_boots_again_unless_the_date_is_set`. The other tests of reuse, and the examples with late drivers, now set `date`.

**Cost.** Without `date`, editing a driver costs a boot. The changelog has that step.

**What failed, or was rejected.** The first attempt searched new files for certificates and tokens. It passed the reproducer, but missed every other dated input, such as a licence or a signed URL, and read up to 64 MiB of each file. Only commands and variables, which have no time of their own, are still searched.
