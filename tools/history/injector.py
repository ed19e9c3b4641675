"""Seeded faults for a cluster that `quorate dev` runs. They stay within the fault model.

At most one site has bad disks at a time. Corruption can stay undetected for any length of time, so
after the first one only that site's disks are damaged.
"""

import functools
import json
import random
import shutil
import time
from pathlib import Path
from typing import Any, Callable, Iterable

from history import disk_faults
from history.endpoint import Endpoint
from history.recorder import wait_for_progress, wait_for_writes

_DURATIONS_S = [0.05, 0.3, 0.6, 1.0, 1.5, 2.5]
# Longer than a node waits for a master, or for a missing site before it trusts its disk.
_LONG_DURATION_S = 6


class FaultInjector:
    """`control` runs a `quorate dev control` command. The seed fixes the draws, not the timing."""

    def __init__(self, control: Callable[[str], str], endpoints: list[Endpoint], seed: int,
                 copy_directory: Path) -> None:
        self._control = control
        self._endpoints = endpoints
        self._random = random.Random(seed)
        self._copy_directory = copy_directory
        self._sites = sorted({endpoint.site for endpoint in endpoints})
        self._damageable_sites = self._sites
        self.damaged_names: set[str] = set()
        self._stopped_names: set[str] = set()
        self._is_emulated = self._describe_cluster()["emulated"]
        self.episodes: dict[str, Callable[[], None]] = {
            "mixed": self._mix_faults, "master": self._disrupt_master, "blackout": self._kill_all_nodes}
        disk_episodes = {"wipe": self._wipe_disks, "rollback": self._roll_back_disks,
                         "damage": self._damage_files}
        for name, episode in disk_episodes.items():
            for scope in ("node", "site"):
                self.episodes[f"{name}-{scope}"] = functools.partial(episode, scope)

    def run_episodes(self, names: Iterable[str]) -> None:
        """Each episode undoes its faults, but the next may begin before the cluster has recovered."""
        for name in names:
            self._log_event(f"episode {name}")
            self.episodes[name]()
            self._undo_faults()
            self._sleep()

    def draw_episodes(self, duration_s: float) -> Iterable[str]:
        deadline = time.monotonic() + duration_s
        while time.monotonic() < deadline:
            yield self._random.choice([*self.episodes, "blackout"] + ["mixed", "master"] * 5)

    def _log_event(self, text: str) -> None:
        print(f"{time.strftime('%H:%M:%S')} {time.monotonic():.3f} {text}", flush=True)

    def _run_control(self, command: str) -> None:
        self._log_event(command)
        self._control(command)

    def _sleep(self) -> None:
        time.sleep(_LONG_DURATION_S if self._random.random() < 0.05 else self._random.choice(_DURATIONS_S))

    def _describe_cluster(self) -> dict[str, Any]:
        return dict(json.loads(self._control("describe")))

    def _get_directory(self, name: str) -> Path:
        return next(Path(node["data_directory"]) for node in self._describe_cluster()["nodes"]
                    if node["name"] == name)

    def _list_names(self, *sites: str) -> list[str]:
        return [endpoint.name for endpoint in self._endpoints if endpoint.site in sites]

    def _find_master(self) -> Endpoint:
        """Returns the master of the highest term, or any node if there is none."""
        def get_master_term(endpoint: Endpoint) -> int:
            status = endpoint.get_status()
            return int(status["term"]) if status.get("role") == "master" else 0

        return max(self._endpoints, key=get_master_term)

    def _draw_target(self) -> str:
        """Returns a node or a site, the master's half of the time."""
        endpoint = self._random.choice([self._find_master(), self._random.choice(self._endpoints)])
        return self._random.choice([endpoint.name, endpoint.site])

    def _kill_nodes(self, names: Iterable[str]) -> None:
        for name in names:
            self._stopped_names.add(name)
            self._run_control(f"kill {name}")

    def _start_nodes(self, names: Iterable[str]) -> None:
        for name in sorted(names):
            self._stopped_names.discard(name)
            self._run_control(f"start {name}")

    def _undo_faults(self) -> None:
        exited_names = {node["name"] for node in self._describe_cluster()["nodes"]
                        if node["process_id"] is None} - self._stopped_names
        if exited_names:
            raise RuntimeError(f"the processes of {sorted(exited_names)} exited by themselves")
        if self._is_emulated:
            self._run_control("heal")
        self._run_control("resume all")
        self._run_control("start all")
        self._stopped_names.clear()

    def _wait_for_recovery(self) -> None:
        wait_for_writes(self._endpoints)
        wait_for_progress(lambda: all(each.get_status().get("can_serve") for each in self._endpoints),
                          "some node did not recover")

    def _inject_fault(self, target: str, can_stop: bool = True) -> None:
        names = self._list_names(target) or [target]
        others = [name for name in self._list_names(*self._sites) if name not in names]
        peers = self._random.sample(others, self._random.randint(1, len(others) - 1))
        network_faults = [[f"isolate {target}"], [f"cut {target} all --one-way"],
                          [f"cut all {target} --one-way"], [f"cut {target} {peer}" for peer in peers]]
        if can_stop and self._random.random() < 0.35:
            self._stopped_names.update(names)
            return self._run_control(f"{self._random.choice(['kill', 'stop'])} {target}")
        for command in self._random.choice([[f"pause {target}"]] + network_faults * self._is_emulated):
            self._run_control(command)

    def _mix_faults(self) -> None:
        for _ in range(self._random.randint(1, 3)):
            self._inject_fault(self._draw_target())
            self._sleep()

    def _disrupt_master(self) -> None:
        """Leaves the master with entries that no majority has, until another has taken over."""
        self._wait_for_recovery()
        master = self._find_master()
        if self._is_emulated:
            self._run_control(f"isolate {self._random.choice([master.name, master.site])}")
        self._sleep()
        self._inject_fault(master.name)
        self._sleep()

    def _kill_all_nodes(self) -> None:
        """Two sites must resume without the third."""
        self._wait_for_recovery()
        self._run_control("kill all")
        self._stopped_names = set(self._list_names(*self._sites))
        sites = self._random.sample(self._sites, len(self._sites) - 1)
        self._start_nodes(self._list_names(*sites))
        wait_for_writes([endpoint for endpoint in self._endpoints if endpoint.site in sites])
        self._sleep()

    def _draw_damageable_names(self, scope: str) -> list[str]:
        """Returns one node or all nodes of a site, once all nodes have recovered."""
        self._wait_for_recovery()
        site = self._random.choice([self._find_master().site, self._random.choice(self._sites)])
        names = self._list_names(site if site in self._damageable_sites else self._damageable_sites[0])
        return names if scope == "site" else [self._random.choice(names)]

    def _replace_disks(self, names: list[str], change_disk: Callable[[str], None]) -> None:
        """If `names` is a site, another lags first, and then for a while is the only one that it reaches."""
        other_sites = [site for site in self._sites if names[0] not in self._list_names(site)]
        lagging_site, current_site = self._random.sample(other_sites, 2)
        has_lag = len(names) > 1 and self._is_emulated
        if has_lag:
            self._run_control(f"isolate {lagging_site}")
            time.sleep(1)
        self._kill_nodes(names)
        for name in names:
            change_disk(name)
        if has_lag:
            self._run_control(f"isolate {current_site}")
            for name in names:
                self._run_control(f"heal {lagging_site} {name}")
        self._start_nodes(names)
        if self._random.random() < 0.5:
            self._sleep()
            self._kill_nodes(names)  # During their catch-up.
            self._start_nodes(names)
        time.sleep(_LONG_DURATION_S if has_lag else 0)
        self._inject_fault(self._draw_target(), can_stop=False)
        self._sleep()
        self._undo_faults()
        self._wait_for_recovery()

    def _wipe_disks(self, scope: str) -> None:
        names = self._draw_damageable_names(scope)
        self._replace_disks(names, lambda name: self._run_control(f"wipe {name}"))

    def _roll_back_disks(self, scope: str) -> None:
        """A node's first copy is kept, so that later rollbacks go further back."""
        names = self._draw_damageable_names(scope)
        uncopied_names = [name for name in names if not (self._copy_directory / name).exists()]
        self._kill_nodes(uncopied_names)
        for name in uncopied_names:
            shutil.copytree(self._get_directory(name), self._copy_directory / name)
        self._start_nodes(uncopied_names)
        self._wait_for_recovery()
        self._replace_disks(names, lambda name: self._log_event(
            disk_faults.restore_directory(self._get_directory(name), self._copy_directory / name)))

    def _damage_files(self, scope: str) -> None:
        def damage_disk(name: str) -> None:
            directory = self._get_directory(name)
            if self._random.random() < 0.25:
                self._log_event(disk_faults.tear_log_tail(directory, self._random))
            else:
                pattern = self._random.choice(disk_faults.FILE_PATTERNS)
                self._log_event(disk_faults.corrupt_file(directory, pattern, self._random))

        names = self._draw_damageable_names(scope)
        self._damageable_sites = [site for site in self._sites if names[0] in self._list_names(site)]
        self.damaged_names.update(names)
        self._replace_disks(names, damage_disk)
