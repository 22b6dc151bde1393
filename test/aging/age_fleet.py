"""Age a local cluster by churn, then measure the capped repair after the loss of one region.

The script uses only the command line, so it measures any release:

    python3 test/aging/age_fleet.py --binaries bin --set repair.slot_retention=0s --set repair.background_grace=0s

A round of a few seconds stands for six weeks, so those two periods of hours must shrink too.
"""

import argparse
import json
import os
import random
import shlex
import shutil
import subprocess
import tempfile
import time
from collections.abc import Callable
from pathlib import Path
from typing import Any

FLEET_SIZE = 140
# Segments that are uploaded together would also reach the threshold together.
UPLOAD_ROUND_COUNT = 30
SEGMENTS_PER_ROUND = 130
SEGMENT_COUNT = UPLOAD_ROUND_COUNT * SEGMENTS_PER_ROUND
SEGMENT_BYTES = 29 << 10
# Together, the rounds replace as many nodes as 57 months of production churn.
ROUND_COUNT = 40
NODES_PER_ROUND = 4
BANDWIDTH_LIMIT = "1MB"
LOST_REGION = "region-0"
TIMEOUT_SECONDS = 600
POLL_INTERVAL_SECONDS = 0.2

Status = dict[str, Any]


class Cluster:
    """A cluster of "nimbara dev up"."""

    def __init__(self, binary_directory: Path, directory: Path) -> None:
        self.binary_directory = binary_directory
        self.directory = directory
        self.environment = dict(os.environ)

    def run_program(self, program: str, *arguments: object) -> str:
        command = [str(self.binary_directory / program), *map(str, arguments)]
        return subprocess.check_output(command, env=self.environment, text=True, timeout=TIMEOUT_SECONDS)

    def run_dev(self, verb: str, *arguments: object) -> None:
        self.run_program("nimbara", "dev", verb, "--dir", self.directory, *arguments)

    def start_processes(self, assignments: list[str]) -> None:
        flags = [f"--set={assignment}" for assignment in assignments]
        self.run_dev("up", "--nodes", FLEET_SIZE, "--shards", 4, "--detach", *flags)
        for word in shlex.split((self.directory / "env").read_text(), comments=True):
            name, separator, value = word.partition("=")
            if separator:
                self.environment[name] = value

    def wait_for_status(self, matches: Callable[[Status], bool]) -> Status:
        """Return the first matching status whose scans started after the call."""
        started_at = time.monotonic()
        while (elapsed_seconds := time.monotonic() - started_at) < TIMEOUT_SECONDS:
            status: Status = json.loads(self.run_program("nimbara", "admin", "status", "--json"))
            if status["segments"]["scan_age_seconds"] <= elapsed_seconds and matches(status):
                return status
            time.sleep(POLL_INTERVAL_SECONDS)
        raise TimeoutError(f"no matching status within {TIMEOUT_SECONDS} s")


def upload_segments(cluster: Cluster, source_directory: Path, generator: random.Random) -> None:
    source_directory.mkdir()
    for index in range(SEGMENTS_PER_ROUND):
        (source_directory / str(index)).write_bytes(generator.randbytes(SEGMENT_BYTES))
    cluster.run_program("nimbara", "cp", "--recursive", source_directory, f"nimbara://aged/{source_directory.name}/")


def count_absent_nodes(status: Status) -> int:
    return int(status["nodes"]["offline"] + status["nodes"]["disqualified"])


def replace_nodes(cluster: Cluster, generator: random.Random, expected_absent_count: int) -> None:
    """Destroy NODES_PER_ROUND nodes, let as many join, and wait until repair is idle."""
    processes = json.loads((cluster.directory / "processes.json").read_text())
    nodes = generator.sample([process for process in processes if process["role"] == "node"], NODES_PER_ROUND)
    names = [node["name"] for node in nodes]
    cluster.run_dev("kill", *names)
    cluster.wait_for_status(lambda status: count_absent_nodes(status) == expected_absent_count)
    for node in nodes:
        shutil.rmtree(node["data_dir"])
        token = cluster.run_program("nimbara", "admin", "token", "create", "--region", node["region"]).strip()
        flags = ["--data-dir", node["data_dir"], "--address", node["address"], "--allocation", "1GB"]
        cluster.run_program("nimbara-node", "init", "--token", token, *flags)
    cluster.run_dev("start", *names)
    cluster.wait_for_status(lambda status: status["nodes"]["online"] == FLEET_SIZE and not status["repair"]["queued"])


def measure_regional_loss(cluster: Cluster) -> dict[str, float]:
    """Repair is paused until the whole region is offline, so the time excludes the detection."""
    before = cluster.wait_for_status(lambda status: not status["repair"]["queued"])
    cluster.run_program("nimbara", "admin", "set", f"repair.bandwidth_limit={BANDWIDTH_LIMIT}", "repair.paused=true")
    cluster.run_dev("kill", "--region", LOST_REGION)
    expected_absent_count = count_absent_nodes(before) + FLEET_SIZE // 7
    cluster.wait_for_status(lambda status: count_absent_nodes(status) == expected_absent_count)
    injured = cluster.wait_for_status(lambda _: True)
    cluster.run_program("nimbara", "admin", "set", "repair.paused=false")
    started_at = time.monotonic()
    cluster.wait_for_status(lambda status: not status["segments"]["below_threshold"])
    histogram = before["segments"]["health_histogram"]
    return {
        "seconds_to_safe": round(time.monotonic() - started_at, 1),
        "injured_segments": injured["segments"]["below_threshold"],
        "min_health": injured["segments"]["min_health"],
        "mean_health_before": sum(health * count for health, count in enumerate(histogram)) / SEGMENT_COUNT,
        "aging_bytes": before["repair"]["bytes_read"] + before["repair"]["bytes_written"],
    }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--binaries", type=Path, required=True, help="directory of nimbara and nimbara-node")
    parser.add_argument("--seed", type=int, default=1, help="seed of the data and of the churn")
    parser.add_argument("--set", action="append", default=[], help="KEY=VALUE of a cluster setting")
    arguments = parser.parse_args()
    generator = random.Random(arguments.seed)
    with tempfile.TemporaryDirectory(prefix="nimbara-aging-") as directory:
        cluster = Cluster(arguments.binaries.resolve(), Path(directory) / "cluster")
        cluster.start_processes(arguments.set)
        try:
            cluster.run_program("nimbara", "mb", "nimbara://aged")
            for round_number in range(1, ROUND_COUNT + 1):
                if round_number <= UPLOAD_ROUND_COUNT:
                    upload_segments(cluster, Path(directory) / f"round-{round_number}", generator)
                replace_nodes(cluster, generator, round_number * NODES_PER_ROUND)
            print(json.dumps(measure_regional_loss(cluster)))
        finally:
            cluster.run_dev("down")


if __name__ == "__main__":
    main()
