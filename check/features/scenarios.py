"""The features' scenarios. To judge a kept record again, run this in check/: python3 -m features.scenarios RECORD"""
import json
import re
import sys
from dataclasses import dataclass
from typing import Callable

import judge as usual
from faults import Faults
from features import (admin, budgets, folders, lone_keeper, mirrors, names, names_judge, objects, objects_judge, old_catalogs, parts, relays, rewrites,
                      seats, sides, standbys, stories, sums, terms, upgrade, upgrade_judge)
from features.verdict import Event, Forgery, History, Verdict, judge_processes


@dataclass
class Scenario:
    play: Callable[[Faults], None]
    judge: Callable[[History, Verdict], None]
    forgeries: list[Forgery]
    shape: Event
    usual_load: bool = False  # judge.py judges the record too.


def story(play: Callable[[Faults], None], rules: list[str], **shape: object) -> Scenario:
    return Scenario(play, stories.judge, stories.forgeries(rules), dict(k=2, n=6, hosts=13, keepers=3) | shape)


SCENARIOS = {
    "names": Scenario(names.play, names_judge.judge, names_judge.FORGERIES, dict(hosts=20, keepers=3)),
    "parts": Scenario(parts.play, parts.judge, parts.FORGERIES, dict(hosts=20, keepers=3, part_size=f"{parts.PART >> 10}KiB")),
    "objects": Scenario(objects.play, objects_judge.judge, objects_judge.FORGERIES,
                        dict(hosts=18, guests=6, keepers=3, code="lanes", part_size=f"{objects.PART >> 10}KiB")),
    "budgets": Scenario(budgets.play, budgets.judge, budgets.FORGERIES, dict(hosts=24, keepers=3, code="lanes"), usual_load=True),
    "closed-network": Scenario(seats.play, seats.judge, seats.CLOSED_FORGERIES, dict(hosts=18, guests=14, keepers=3), usual_load=True),
    "open-network": Scenario(seats.play, seats.judge, seats.OPEN_FORGERIES, dict(hosts=12, guests=20, keepers=3, open=True), usual_load=True),
    "lone-keeper": Scenario(lone_keeper.play, lone_keeper.judge, lone_keeper.FORGERIES, dict(hosts=20, keepers=3)),
    "upgrade": Scenario(upgrade.play, upgrade_judge.judge, upgrade_judge.FORGERIES, dict(hosts=24, keepers=3, code="msr", link="20mbit", shelf_size="4MiB")),
    "rewrites": story(rewrites.play, rewrites.RULES),
    "folders": story(folders.play, folders.RULES, part_size=f"{folders.PART >> 10}KiB"),
    "mirrors": story(mirrors.play, mirrors.RULES),
    "brief-rollback": story(old_catalogs.brief_rollback, old_catalogs.RULES, keepers=1, deadline=480),
    "emptied-hosts": story(old_catalogs.emptied_hosts, old_catalogs.RULES),
    "two-catalogs": story(old_catalogs.two_catalogs, old_catalogs.RULES, hosts=16),
    "resumed-twice": story(old_catalogs.resumed_twice, [old_catalogs.PINNED], hosts=14),
    "member-count": story(admin.member_count, [admin.CARRIED_OVER, admin.KEPT]),
    "old-folder": story(admin.old_folder, [admin.KEPT], keepers=1, code="lanes", shelf_size="64KiB"),
    "revocations": story(admin.revocations, [admin.REVOKED]),
    "wider-code": story(admin.wider_code, [admin.SPREAD], code="rs", k=4, hosts=48, regions=8, shelf_size="64KiB"),
    "missing-disk": story(admin.missing_disk, [admin.NOT_SAFE]),
    "relays": story(relays.play, relays.RULES),
    "sides": story(sides.play, sides.RULES, hosts=7, guests=10, shelf_size="256KiB"),
    "sums": story(sums.play, sums.RULES, code="lanes", shelf_size="1MiB", deadline=30),
    "terms": story(terms.play, terms.RULES, deadline=terms.DEADLINE, terms=terms.TERM, part_size=f"{terms.PART >> 10}KiB"),
    "standbys": story(standbys.play, standbys.RULES),
}
WITH_OLD_PROGRAM = ["upgrade"]


def catches(scenario: Scenario, forgery: Forgery, path: str) -> bool:
    history, verdict = History(path), Verdict()
    for event in forgery.candidates(history)[-1:]:
        event.update(forgery.change)
    scenario.judge(history, verdict)
    return any(rule == forgery.rule for rule, _ in verdict.broken)


def judge(path: str, strict: bool = False) -> tuple[str, int]:
    """Returns the verdict and the exit status. A run counts only if the judge also catches each forgery of its record."""
    history, verdict = History(path), Verdict()
    scenario = SCENARIOS[history.setup["scenario"]]
    judge_processes(history, verdict)
    scenario.judge(history, verdict)
    faults = [event["text"] for event in history.of("check-error")]
    faults += [f"no forgery was caught by: {forgery.rule}" for forgery in scenario.forgeries if not catches(scenario, forgery, path)]
    report = [f"{count:7} {rule}" for rule, count in sorted(verdict.checked.items())]
    report += [f"BROKEN {rule}: {json.dumps(evidence, default=str)[:1200]}" for rule, evidence in verdict.broken[:40]]
    usual_report, usual_status = usual.judge(path, strict) if scenario.usual_load else ("", 0)
    broken = sorted({rule.split()[0] for rule, _ in verdict.broken} | set(re.findall(r"^(P\d+) BROKEN", usual_report, re.MULTILINE)))
    status = 1 if broken else 2 if faults or usual_status else 0
    outcome = ["kept", " ".join(["BROKEN", *broken]), "INCOMPLETE"][status]
    summary = [f"{len(history.of('call') + history.of('command'))} calls, {len(history.of('fault'))} faults, {len(scenario.forgeries)} forgeries",
               f"seed {history.setup['seed']} {history.setup['scenario']} {outcome}", ""]
    return usual_report + "\n".join(report + faults + summary), status


if __name__ == "__main__":
    text, status = judge(sys.argv[1])
    print(text, end="")
    sys.exit(status)
