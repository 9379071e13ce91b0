# An unused crate had a suite of the shell refused

- **Found by:** A tester, a model, that tried to break 532ba5b9. No release had it.
- **How it showed:** With a `Cargo.toml` in any folder and no default toolchain of rustup, `lockstep test -- make` was refused.
- **Cause:** A mark below the top asked for its compiler, and any error of that guess was fatal.
- **Fix:** Such an error is a notice, and the test runs without that compiler.
- **Test:** [its reproducer](../../reproducers/mended/unused-crate-below-the-top-has-a-shell-suite-refused.sh).
