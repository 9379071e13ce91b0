"""Running the ``lockstep`` program. No command outlives its caller, and none that was cut short gives an answer."""

import contextlib
import json
import os
import re
import shutil
import subprocess
import threading
import warnings
import weakref
from collections.abc import Callable, Iterator, Sequence
from typing import IO, Any

from .errors import LockstepError

# As many as Linux follows.
MOST_LINKS = 40
# A command that is given up has this long to cancel its batch and to save the output so far.
CLEAN_UP_S = 60.0

Accepts = Callable[[int, bytes], bool]
"""Whether a command's output is its whole answer, though it has an exit code other than 0 and may name an error."""


def program() -> str:
    found = shutil.which(os.environ.get("LOCKSTEP_BINARY", "lockstep"))
    if found is None:
        raise LockstepError("the lockstep program is not on the PATH; install it, or set LOCKSTEP_BINARY")
    return found


def _failure(errors: bytes, code: int) -> LockstepError:
    """What a command that was given ``--json`` said as it failed."""
    message = errors.decode(errors="replace").strip()
    ending = f"was killed by signal {-code}" if code < 0 else f"exited with {code}"
    said = {"error": f"the lockstep program {ending}\n{message}".strip()}
    with contextlib.suppress(ValueError):
        if code >= 0:
            said = json.loads(message.rpartition("\n")[2])
    return LockstepError(said["error"], said.get("kind") or ("bad_input" if code == 2 else "internal"))


def own_descriptor(path: str) -> int | None:
    """The descriptor of this process that a name such as ``/dev/stdout`` leads to."""
    own = os.path.realpath("/proc/self")
    for _ in range(MOST_LINKS):
        if not os.path.islink(path):
            break
        folder = os.path.realpath(os.path.dirname(path))
        if re.fullmatch(rf"{own}(/task/\d+)?/fd", folder):
            return int(os.path.basename(path))
        path = os.path.join(folder, os.readlink(path))
    return None


def _relay(errors: int) -> None:
    """A file object's lock would stay held in a forked process."""
    while text := os.read(errors, 4096):
        with contextlib.suppress(OSError):
            os.write(2, text)


@contextlib.contextmanager
def ending_with(clean_up: Callable[[], object]) -> Iterator[None]:
    """A forked process that leaves its parent's block cleans up nothing."""
    pid = os.getpid()
    try:
        yield
    finally:
        if os.getpid() == pid:
            clean_up()


_lifelines: weakref.WeakSet[IO[bytes]] = weakref.WeakSet()


def _drop_lifelines() -> None:
    """A forked process that is left behind must not keep its parent's commands alive."""
    for lifeline in _lifelines:
        lifeline.close()


os.register_at_fork(after_in_child=_drop_lifelines)


def run(
    args: Sequence[str],
    env: dict[str, str],
    *,
    input: bytes = b"",
    output: int = subprocess.PIPE,
    verdicts: Sequence[int] = (),
    accepts: Accepts | None = None,
) -> bytes:
    """Runs a command to its end, and gives what it printed. Its notices become warnings.

    It raises unless the exit code is 0, or one of the ``verdicts`` with no error, or ``accepts`` takes its one line.
    """
    pipe, env = subprocess.PIPE, env | {"LOCKSTEP_CALLER": str(os.getpid())}
    # A terminal's Ctrl-C and the signal below would be two interrupts, and the second means "leave at once".
    # But only the main thread hears of a Ctrl-C, so another thread's command must get it from the terminal.
    is_main = threading.current_thread() is threading.main_thread()
    with subprocess.Popen(
        [program(), *args], env=env, stdin=pipe, stdout=output, stderr=pipe, start_new_session=is_main
    ) as process:
        try:
            printed, errors = process.communicate(input)
        except BaseException:
            _give_up(process)
            raise
    code, lines = process.returncode, errors.decode(errors="replace").split("\n")
    for line in lines:
        if line.startswith("notice: "):
            warnings.warn(line.removeprefix("notice: "), RuntimeWarning, stacklevel=2)
    if code == 0:
        return printed
    is_whole, has_error = printed and printed.endswith(b"\n"), any('"error":' in line for line in lines)
    if is_whole and code > 0 and (accepts(code, printed) if accepts else code in verdicts and not has_error):
        return printed
    raise _failure(errors, code)


def _give_up(process: subprocess.Popen[bytes]) -> None:
    """Interrupts a command, and lets it clean up. Nothing reads its output any more, so that must not hold it up."""
    try:
        process.terminate()
        for stream in filter(None, (process.stdout, process.stderr)):
            stream.close()
        with contextlib.suppress(subprocess.TimeoutExpired):
            process.wait(CLEAN_UP_S)
    finally:
        process.kill()


@contextlib.contextmanager
def background(command: list[str], env: dict[str, str] | None = None, *, relay_errors: bool = False) -> Iterator[Any]:
    """Runs a command that serves, and gives the JSON line with which it says that it is ready.

    It must end when its input closes, as that does with this process.
    With ``relay_errors``, its own error is raised if it never is. It must then have no children, and say little first.
    """
    pipe, errors = subprocess.PIPE, subprocess.PIPE if relay_errors else None
    # A terminal signals this process's whole group, and this process may well go on after a Ctrl-C.
    process = subprocess.Popen(command, env=env, stdin=pipe, stdout=pipe, stderr=errors, start_new_session=True)
    relays = contextlib.ExitStack()

    def end() -> None:
        assert process.stdin
        with process, relays:
            process.terminate()
            process.stdin.close()
            # After a Ctrl-C `Popen` would not wait, and the farm's folder is about to be removed.
            process.wait()

    with ending_with(end):
        assert process.stdin and process.stdout
        _lifelines.add(process.stdin)
        if not (line := process.stdout.readline()):
            if process.stderr:
                raise _failure(process.stderr.read(), process.wait())
            raise LockstepError(f"{' '.join(command)} exited with {process.wait()}; see its standard error")
        if process.stderr:
            relay = threading.Thread(target=_relay, args=[process.stderr.fileno()], name="lockstep-errors", daemon=True)
            relay.start()
            relays.callback(relay.join)
        yield json.loads(line)
