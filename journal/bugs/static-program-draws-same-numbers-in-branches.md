# A static program's `get_random()` was the same in every branch (narrowed)

- **Found by:** The tester of the known bugs, which was a model.
- **How it showed:** Four branches of a static Rust program drew the same number, and nothing said so.
- **Cause:** `libvoidstar.so` was hidden from every program with no dynamic linker, and without it the SDK keeps a generator in the process, which a fork copies.
- **Fix:** glibc's `dlopen` works in a static program, and the library needs no other. So a program that has glibc's ABI note now sees it too.
  For the rest, a branch has a notice if a living static process has written to the SDKs' file.
- **Test:** `assertions::a_static_program_with_glibc_draws_other_numbers_in_each_branch`, and the first reproducer passes. That now removes the note, and stays open.
- **Cost:** An `exec` reads the program's notes. The notice also comes for programs that never draw.
- **A wrong guess:** That no static program can load a library.
- **Why the rest cannot be mended:** musl's static `dlopen` fails with no call, and Go without cgo has none. A draw is then arithmetic on the process's own memory, with no
  call or trap. Two branches can differ in it only if a fork changes that memory or the code, and nothing marks the SDK's generator off from one that the program
  has seeded on purpose, which must go on as it would have. In Rust and Go they are even the same one, `rand::random` and `math/rand`.
- **Checked since:** Under `strace` on Linux, a Go 1.26 program without cgo made no call in 1,000 draws from `math/rand`, and never used `getrandom`, `/dev/urandom` or `MADV_WIPEONFORK`.
  So a branch has nothing to answer otherwise. No fix was built, and musl was not tried.
