# A standby of the last release kept the lead, and served nothing

**Found by** the tester of the operator's tools, a model.

**How it showed.** In a rolling upgrade, a controller of 9b1f49ad took over from a new one. It failed to load and claimed again five times a second, so no other ever led.

**Cause.** Batch records had gained fields that 9b1f49ad refuses, and the log's format was still 5.

**Fix.** The log and backups have format 6, and 5 is still read. 9b1f49ad now exits, and names the format.

**Test.** The tester's script, by hand, since it needs that release's program. `stored.rs` opens format 5, and `format.rs` tests the refusal of a later one.

**Cost.** Once a new controller has led, no old one can. The changelog says so.

**What failed, or was rejected.** Nothing.
