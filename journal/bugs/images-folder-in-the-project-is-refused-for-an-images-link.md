# A project is refused for a link in an unpacked image

- **Found by:** A tester, a model.
- **How it shows:** With `--images images` inside the project, an unpacked image's own absolute links, such as var/run -> /run (Debian has it), are judged as links on the user's machine, and the test is refused. Having git ignore the folder mends it. 38a5cfa4 passes (regression of 532ba5b9).
- **Cause:** Crates/cli/src/load/images.rs no longer leaves that folder out, and crates/farm/suite/src/links.rs:80 checks every link in it.
- **Why it is open:** No fix has been tried yet. The tester suggested this: send the folder, but do not check the links below an image's top.
- **Test:** [its reproducer](../../reproducers/open/images-folder-in-the-project-is-refused-for-an-images-link.sh).
