# A cluster that moved back lost its files

**Found by** a tester of the farm, a model.

**How it showed.** It moved off a host and back while a `logs --follow` was not read. When that reader quit, its output and warp log were deleted, and it failed.

**Cause.** A folder was named by its cluster alone, and a removal deleted it only once its readers had gone.

**Fix.** Each *stay* has a folder that no other living stay has. It is deleted when the last holder of that stay lets go.

**Test.** `move_hindrances::a_cluster_that_has_come_back_keeps_its_files_when_a_reader_of_its_last_stay_goes`.

**What failed, or was rejected.** Renaming the folder at the removal would break readers that open its files later, and would not stop a late try from writing to the next one's.
