# A log whose label could not be written never noted its beginning

**Found by** a reading of the code, by a model.

**How it showed.** In a unit test: after an undone upgrade, the next one stopped with two histories where only one side had work. With no label, another farm's empty etcd could also take the log over.

**Cause.** A failed write of the label was only logged, and only the term that begins a log knows its beginning.

**Fix.** That term ends unless the label is written before the first snapshot. A later one, whose token may be new, tries again until it is written.

**Test.** `a_log_does_not_begin_without_its_label`.

**Cost.** One more read in each term.
