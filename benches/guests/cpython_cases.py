"""usage: cpython_cases.py MODULE [CASE...]

Lists the cases of one of CPython's test modules, or runs the given ones and prints a verdict for each.
"""

import faulthandler
import importlib
import os
import sys
import unittest
from collections.abc import Iterator

CASE_SECONDS = 100


class Verdicts(unittest.TestResult):
    """Prints each verdict at once, so that a later crash does not lose it."""

    def startTest(self, test: unittest.TestCase) -> None:
        super().startTest(test)
        faulthandler.dump_traceback_later(CASE_SECONDS, exit=True)

    def stopTest(self, test: unittest.TestCase) -> None:
        faulthandler.cancel_dump_traceback_later()
        problems = [text for _, text in self.errors + self.failures]
        verdict = "FAIL" if problems else "SKIP" if self.skipped else "PASS"
        notes = "".join(problems + [reason for _, reason in self.skipped])
        os.write(1, f"\n--- {verdict}: {name_of(test)}\n{notes}".encode(errors="replace"))
        self.errors, self.failures, self.skipped = [], [], []


def name_of(case: unittest.TestCase) -> str:
    return case.id().removeprefix("test.").replace(" ", "_")


def flatten(suite: unittest.TestSuite) -> Iterator[unittest.TestCase]:
    for test in suite:
        yield from flatten(test) if isinstance(test, unittest.TestSuite) else [test]


def main(module: str, *wanted: str) -> None:
    suite = unittest.defaultTestLoader.loadTestsFromModule(importlib.import_module(f"test.{module}"))
    # No namespace confines a VSOCK socket, so on Linux the case that connects one would reach outside.
    cases = {name_of(case): case for case in flatten(suite) if "ThreadedVSOCK" not in case.id()}
    if wanted:
        unittest.TestSuite(cases[name] for name in wanted if name in cases).run(Verdicts())
    else:
        print("".join(f"\ncase {name}" for name in cases))


if __name__ == "__main__":
    main(*sys.argv[1:])
