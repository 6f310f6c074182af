"""What each job takes: measured in weights.txt, and set by hand in timed.txt."""

from dataclasses import dataclass, replace
from pathlib import Path

from jobs import lines_of

MEASURED = Path(__file__).resolve().parents[1] / "weights.txt"
TIMED = MEASURED.with_name("timed.txt")
HEADER = "# Each job's seconds, mean cores and peak GiB, which only order and pace the queue. '.ci/run --record' writes this.\n"


@dataclass(frozen=True)
class Weight:
    seconds: float
    cores: float
    gib: float
    timed: bool = False
    """Whether it must have its cores to itself."""


# A new job starts early, since it may be long.
UNKNOWN = Weight(seconds=240, cores=2, gib=3)
UNKNOWN_TEST = Weight(seconds=6, cores=2, gib=0.5)


def guess(name: str) -> Weight:
    return UNKNOWN_TEST if name.endswith("Test") else UNKNOWN


def measured() -> dict[str, Weight]:
    rows = map(str.split, lines_of(MEASURED.read_text()))
    return {name: Weight(float(seconds), float(cores), float(gib)) for name, seconds, cores, gib in rows}


def load() -> dict[str, Weight]:
    weights = measured()
    for name, cores in map(str.split, lines_of(TIMED.read_text())):
        weights[name] = replace(weights.get(name, UNKNOWN), cores=int(cores), timed=True)
    return weights


def record(weights: dict[str, Weight]) -> None:
    rows = (f"{name:56} {it.seconds:4.0f} {it.cores:4.1f} {it.gib:4.1f}\n" for name, it in sorted(weights.items()))
    MEASURED.write_text(HEADER + "".join(rows))
