# A static Go program lost its assertions in a clean environment

**Found by** the tester of the clients, a model.

**How it showed.** Under `su -` or `env -i`, or in a pod, a false `always` of a program without cgo passed.

**Cause.** Its SDK does nothing unless it has `ANTITHESIS_SDK_LOCAL_OUTPUT`.

**Fix.** At the exec of a program that cannot load libraries and lacks the variable, the kernel searches its file for the variable's name, and adds it if that is there. The answer is kept for each version of a file.

**Test.** `a_static_go_program_keeps_its_assertions_in_a_clean_environment_and_others_get_no_variable`.

**Cost.** Each static program of a container is read whole, once for each boot of its member. Not measured by itself. Such a program sees one variable more than on Linux.

**What failed, or was rejected.** To add the variable at every exec would change what `env -i env` prints. Go's list of modules is quicker to read, but says nothing of a program with musl.
