# The drivers' library asked twice for a fault that was refused

**Found by** a model that read a report's notices. **Cause.** Python's buffer kept the refused line, and wrote it again at `close`.

**Fix.** One unbuffered write. **Test.** `faults_in_force::the_drivers_library_asks_once_for_a_fault_that_is_refused`.
