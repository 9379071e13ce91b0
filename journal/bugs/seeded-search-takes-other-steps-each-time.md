# A seeded search took other steps each time

**Found by** a model that audited the tests of searches for ways to fail by chance.

**How it showed.** With a seed, free computing and one job, eight searches took three different numbers of branches. So each test that looks at a finding drew a new one in every run.

**Cause.** States were picked in the order of their clusters' random ids.

**Fix.** They go in the order of their signs. Seven tests' searches then gave one count of branches and one digest each, in at least four runs on crowded cores.

**Test.** `the_ids_of_its_clusters_do_not_steer_a_search`. The tests that look at a finding search in this way, through `find_failure`.

**Cost.** None.

**What is left.** An instrumented program's edge gets the time at which the kernel passes it on, and a turn's end can bring that 0.2 µs forward. So such a search still varies.
Its tests look only at what every search gives. They allow 4,000 branches, and 100 seeds took from 59 to 584.

**A wrong guess.** That variation was first put down to runs being heard of out of order. Holding each cluster back until the last had been heard of changed nothing, and was taken out.
