# A template that lay one folder too deep passed

**Found by** a model that tested verdicts. With `./test` mounted where `./test/v1` belongs, nothing ran.

**Cause.** The listing looked two levels down, and dropped folders.

**Fix.** A member with no file at those levels looks deeper, at up to 1,000 names, and reports one file. The folder then has files and no driver.

**Test.** `compose::ledger::a_template_that_cannot_run_is_no_pass`.

**Cost.** A misplaced template beside a sound one is still ignored, since it cannot be told from a folder of sources.
