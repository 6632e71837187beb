"""How the test suite runs a case. Each case file has a list VARIANTS, whose arguments are literals."""

import ast
from dataclasses import KW_ONLY, dataclass


@dataclass(frozen=True)
class Variant:
    """One test.

    `options` are the case's arguments, separated by spaces. `seconds` is the usual duration, which gives the
    start order and the timeout. `xfail` marks an open bug: "strict" if every run shows it on any machine, and
    "intermittent" otherwise. With fewer than `min_core_count` cores the test is skipped.
    """

    options: str = ""
    _: KW_ONLY
    seconds: int
    core_count: int = 1
    min_core_count: int = 1
    xfail: str | None = None

    def __post_init__(self):
        if self.xfail not in (None, "strict", "intermittent"):
            raise ValueError(f"xfail is {self.xfail!r}, expected 'strict' or 'intermittent'")


def read_variants(path):
    """Evaluate VARIANTS without importing the case, whose imports read the command line."""
    for node in ast.parse(path.read_text(), path).body:
        if isinstance(node, ast.Assign) and ast.unparse(node.targets[0]) == "VARIANTS":
            return eval(compile(ast.Expression(node.value), path, "eval"), {"Variant": Variant})
    raise ValueError(f"{path} does not assign VARIANTS; shared code belongs in harness/")
