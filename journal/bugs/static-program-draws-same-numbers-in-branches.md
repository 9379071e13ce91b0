# A static program's `get_random()` is the same in every branch (open)

- **Found by:** The tester of the known bugs, which was a model.
- **How it showed:** Four branches of a static Rust program drew the same number, and nothing said so.
- **Cause:** Without `libvoidstar.so` the SDK keeps a generator in the process, which a fork copies.
- **Fix:** None for the numbers: nothing outside the process can find that generator. A branch now has a notice if a living static process has written
  to the SDKs' file.
- **Test:** `assertions::a_branch_says_if_it_has_copied_a_static_programs_generator`. The reproducer no longer accepts a notice, and stays open.
- **Cost:** The notice also comes for programs that never draw.
