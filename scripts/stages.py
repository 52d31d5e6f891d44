"""Runs commands side by side, each with a log of its own, and says how each ended and what it cost."""

import math
import os
import signal
import subprocess
import time
from contextlib import suppress
from dataclasses import dataclass
from pathlib import Path

LINES_OF_A_FAILURE = 400
# Time for a stage that is asked to stop. nextest takes up to 10 s, and names the tests that still ran.
GRACE_S = 30
POLL_S = 0.05


@dataclass(frozen=True)
class Stage:
    name: str
    command: str
    needs: tuple[str, ...] = ()
    """Stages that must pass first. They come before it, in its own list or an earlier one."""
    is_urgent: bool = True
    """A stage that is not urgent runs at a low priority, on the cores that the others leave."""


@dataclass
class Running:
    stage: Stage
    process: subprocess.Popen[bytes]
    began: float
    is_overdue: bool = False

    def send(self, number: signal.Signals) -> None:
        with suppress(ProcessLookupError):
            os.killpg(self.process.pid, number)


class Runner:
    def __init__(self, logs: Path, grace_s: float = GRACE_S) -> None:
        logs.mkdir(parents=True, exist_ok=True)
        self.logs = logs
        self.grace_s = grace_s
        self.began = time.monotonic()
        self.running: dict[int, Running] = {}
        self.passed: list[str] = []
        self.failed: list[str] = []
        self.skipped: list[str] = []
        print(f"Each stage's output goes to {logs}.", flush=True)

    def run(self, stages: list[Stage], limit_s: float = math.inf) -> None:
        """Returns once all have ended. A failure stops only the stages that need the failed one.

        A stage that still runs `limit_s` after this runner was made is stopped, and fails.
        """
        deadline = self.began + limit_s
        try:
            waiting = self.start_ready(stages)
            while self.running:
                time.sleep(POLL_S)
                self.stop_overdue(deadline)
                self.collect_one()
                waiting = self.start_ready(waiting)
        finally:
            self.stop_all()
        for stage in waiting:
            self.skipped.append(stage.name)
            missing = ", ".join(name for name in stage.needs if name not in self.passed)
            self.announce(stage, f"NOT RUN, since it needs {missing}")

    def report(self) -> bool:
        """Prints the end of each failed stage's log, and returns whether every stage passed."""
        for name in self.failed:
            print(f"\n===== {name} failed. The end of {self.log(name)}:")
            print(*self.lines(name)[-LINES_OF_A_FAILURE:], sep="\n")
        print(f"\n{len(self.passed)} stages passed in {time.monotonic() - self.began:.0f} s.")
        for verdict, names in [("NOT RUN", self.skipped), ("FAILED", self.failed)]:
            if names:
                print(f"{verdict}: {', '.join(names)}")
        return not self.failed and not self.skipped

    def start_ready(self, stages: list[Stage]) -> list[Stage]:
        """Returns the stages that must still wait."""
        ready = [stage for stage in stages if set(stage.needs) <= set(self.passed)]
        for stage in ready:
            self.start(stage)
        return [stage for stage in stages if stage not in ready]

    def start(self, stage: Stage) -> None:
        priority = [] if stage.is_urgent else ["nice"]
        command = [*priority, "bash", "-euo", "pipefail", "-c", stage.command]
        with self.log(stage.name).open("w") as log:
            # In a group of its own, so that all that it starts can be stopped with it.
            process = subprocess.Popen(
                command, stdin=subprocess.DEVNULL, stdout=log, stderr=log, process_group=0
            )
        self.running[process.pid] = Running(stage, process, time.monotonic())
        self.announce(stage, "started")

    def stop_overdue(self, deadline: float) -> None:
        late_s = time.monotonic() - deadline
        for running in self.running.values():
            if late_s > 0 and not running.is_overdue:
                running.is_overdue = True
                self.announce(running.stage, "IS OUT OF TIME, and is being stopped")
                running.send(signal.SIGTERM)
            if late_s > self.grace_s:
                running.send(signal.SIGKILL)

    def collect_one(self) -> None:
        pid, status, usage = os.wait4(-1, os.WNOHANG)
        if pid == 0:
            return
        ended = self.running.pop(pid)
        ended.process.returncode = os.waitstatus_to_exitcode(status)
        has_passed = status == 0 and not ended.is_overdue
        verdict, names = ("passed", self.passed) if has_passed else ("FAILED", self.failed)
        names.append(ended.stage.name)
        wall_s, cpu_s = time.monotonic() - ended.began, usage.ru_utime + usage.ru_stime
        self.announce(ended.stage, f"{verdict} in {wall_s:.0f} s, with {cpu_s:.0f} s of CPU")
        for line in self.lines(ended.stage.name):
            # A green run must still show how many tests ran, and which checks could not.
            if " tests run: " in line or "NOT CHECKED" in line:
                print(f"{'':8}{line.strip()}", flush=True)

    def stop_all(self) -> None:
        for running in self.running.values():
            running.send(signal.SIGTERM)
        for running in self.running.values():
            running.process.wait()

    def announce(self, stage: Stage, news: str) -> None:
        minutes, seconds = divmod(int(time.monotonic() - self.began), 60)
        print(f"{minutes:2}:{seconds:02} {stage.name:16} {news}", flush=True)

    def log(self, name: str) -> Path:
        return self.logs / f"{name}.log"

    def lines(self, name: str) -> list[str]:
        return self.log(name).read_text(errors="replace").splitlines()
