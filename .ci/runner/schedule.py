"""Decides which jobs start, and on which cores."""

import math

from weights import Weight

# A job needs more than its mean while it starts its JVMs, and at least a core however long it waits afterwards.
SLACK = 1.25
LEAST_CORES = 1.0


class Schedule:
    """Longest first, while cores and memory last.

    Timed jobs take whole cores from a reserve, which is as large as their share of the work. The others share the rest, and
    get the reserve once no timed job waits for it. Timed jobs get all the cores once the others have ended.
    On a small machine the reserve is all there is, so the two take turns.
    """

    def __init__(self, weights: dict[str, Weight], cores: list[int], gib: float) -> None:
        self.weights = weights
        self.cores = cores
        self.gib = gib
        self.waiting = sorted(weights, key=lambda name: (not weights[name].timed, -weights[name].seconds))
        self.running: dict[str, list[int]] = {}
        timed = [name for name in weights if weights[name].timed]
        share = self.work(timed) / max(1, self.work(list(weights)))
        widest = max((self.width(name) for name in timed), default=1)
        # In whole widths, since a remainder would stand idle.
        # Rounded up, since the others get what the timed jobs leave, but not the reverse.
        self.reserve = cores[: int(widest * max(1, math.ceil(share * len(cores) / widest)))]

    def start(self) -> dict[str, list[int]]:
        """The jobs to start now, with their cores. None passes a longer one of its kind, which could then wait for ever."""
        started = {}
        for timed in True, False:
            for name in [name for name in self.waiting if self.weights[name].timed == timed]:
                cores = self.own_cores(name) if timed else self.shared_cores(name)
                if not cores or (self.running and sum(self.weights[it].gib for it in [*self.running, name]) > self.gib):
                    break
                self.waiting.remove(name)
                started[name] = self.running[name] = cores
        return started

    def finish(self, name: str) -> None:
        del self.running[name]

    def own_cores(self, name: str) -> list[int]:
        are_alone = all(self.weights[it].timed for it in [*self.waiting, *self.running])
        free = [core for core in (self.cores if are_alone else self.reserve) if core not in self.owned()]
        wanted = int(self.width(name))
        return free[:wanted] if len(free) >= wanted else []

    def shared_cores(self, name: str) -> list[int]:
        kept = set(self.reserve) if any(self.weights[it].timed for it in self.waiting) else self.owned()
        shared = [core for core in self.cores if core not in kept]
        used = sum(self.width(it) for it in self.running if not self.weights[it].timed)
        return shared if used + self.width(name) <= len(shared) else []

    def owned(self) -> set[int]:
        return {core for name, cores in self.running.items() if self.weights[name].timed for core in cores}

    def width(self, name: str) -> float:
        weight = self.weights[name]
        return min(weight.cores if weight.timed else SLACK * max(weight.cores, LEAST_CORES), len(self.cores))

    def work(self, names: list[str]) -> float:
        return sum(self.width(name) * self.weights[name].seconds for name in names)
