"""Draws writes, faults and recoveries. Each step begins and ends with a cluster whose nodes are all ready."""
import contextlib
import itertools
import json
import random
import shutil
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path

import recovery_procedures as procedures
from cluster import wait_until
from recovery_history import TIMEOUT_SECONDS, Creator, History
from recovery_procedures import create_directory, start_nodes, start_ready_nodes, stop_nodes
from store_members import copy_disk, kill_members, replace_disk, wait_for_members

FAULT_PROBABILITIES = {
    "writes_during_restart": 0.7,
    "stopped_store_member": 0.35,
    "stopped_controller": 0.5,
    "controller_restart_during_outage": 0.6,
    "relay_restart_during_outage": 0.5,
    "controller_disk_loss_during_outage": 0.3,
    "backup_during_outage": 0.2,
    "force_black_during_outage": 0.5,
    "older_backup": 0.4,
    "missing_record": 0.4,
    "damaged_backup": 0.2,
    "damaged_record": 0.15,
    "interrupted_restore": 0.25,
    "new_controller_disks_after_restore": 0.3,
    "new_relay_disk_after_restore": 0.4,
    "repeated_import": 0.3,
}
FIRST_CREATOR_ID = 7_000_000
WRITER_COUNT = 6
# A new relay may wait for the stopped holders of a direct override, so its readiness is optional.
NEW_RELAY_TIMEOUT_SECONDS = 6


@dataclass
class StoreCopy:
    """A backup file, or a directory with a snapshot of each member's disk."""
    path: Path
    start_time: float
    step_index: int


class RecoverySequence:
    def __init__(self, cluster, seed, omitted_faults):
        self.cluster, self.seed, self.omitted_faults = cluster, seed, omitted_faults
        self.history = History(cluster)
        self.creator_ids = itertools.count(FIRST_CREATOR_ID)
        self.creators = self.add_creators(4)
        self.writer_creators = self.add_creators(WRITER_COUNT)
        self.backup_path = create_directory(cluster) / "faces.backup"
        self.backups, self.snapshots = [], []
        self.start_time = self.store_creation_time = time.monotonic()
        # The documents promise a complete change record of each controller from this time on.
        self.record_start_times = dict.fromkeys(cluster.controllers, self.start_time)
        self.forced_creator = None
        procedures.separate_state_directories(cluster)

    def run_step(self, step_index):
        # A generator for each step keeps later steps the same whether or not a command has refused.
        self.step_index, self.generator = step_index, random.Random(f"{self.seed}/{step_index}")
        weights = {self.copy_store: 1, self.restart_nodes: 2, self.replace_store_disk: 1,
                   self.replace_controller_disk: 1, self.lose_store: 5}
        step = self.generator.choices(list(weights), weights.values())[0] if step_index else self.copy_store
        print(f"seed {self.seed}, step {step_index}: {step.__name__}", flush=True)
        self.write_changes()
        step()
        self.check_cluster()

    def print_action(self, text):
        print(f"  {time.monotonic() - self.start_time:5.1f} s: {text}", flush=True)

    def draw_fault(self, name):
        generator = random.Random(f"{self.seed}/{self.step_index}/{name}")
        return generator.random() < FAULT_PROBABILITIES[name] and name not in self.omitted_faults

    def add_creators(self, count):
        return [self.history.get_creator(next(self.creator_ids)) for _ in range(count)]

    def check_cluster(self):
        self.print_action("check the cluster")
        for controller in self.cluster.controllers:
            wait_until(lambda: controller.get_metric("registry_alarm") == 0,
                       description=f"registry_alarm 0 on {controller}")
        start_ready_nodes(self.cluster.nodes)
        if self.draw_fault("repeated_import"):
            self.print_action("repeat every import")
            for body in self.history.import_bodies:
                self.history.send_import(body)
        self.history.check_faces()
        if self.forced_creator and ("force-black", str(self.forced_creator.id)) not in self.history.overrides:
            # The command failed but may still apply, so the expected list is known only after a repetition.
            self.history.change_override("force-black", self.forced_creator.id, True)
        self.history.check_overrides()
        for creator in filter(None, [self.forced_creator, *self.generator.sample(self.creators, 3)]):
            self.history.check_frames(creator)
        self.forced_creator = None
        for relay in self.cluster.relays:
            wait_until(lambda: relay.get_metric("face_group_lease") == 1,
                       description=f"face_group_lease 1 on {relay}")

    def write_changes(self):
        """The last change is a deletion, so that every rollback loses one."""
        if self.generator.random() < 0.4:
            self.creators += self.add_creators(2)
            self.print_action(f"import {[creator.id for creator in self.creators[-2:]]}")
            self.history.import_faces(self.creators[-2:])
        overrides = [("force-black", str(creator.id)) for creator in self.creators[:3]]
        overrides += [("quarantine-worker", "worker-0"), ("drain-worker", "worker-0")]
        for kind, target in self.generator.sample(overrides, self.generator.randint(0, 2)):
            is_set = (kind, target) not in self.history.overrides
            self.print_action(f"{kind} {target}{'' if is_set else ' --undo'}")
            self.history.change_override(kind, target, is_set)
        *registered_creators, deleted_creator = self.generator.sample(self.creators, 4)
        self.print_action(f"register {[creator.id for creator in registered_creators]}, "
                          f"delete {deleted_creator.id}")
        for creator in registered_creators:
            self.history.write_face(creator, creator.create_face())
        self.history.write_face(deleted_creator, None)

    @contextlib.contextmanager
    def write_in_background(self):
        is_stopped, initial_version = threading.Event(), self.history.get_max_version()

        def write_until_stopped(creator):
            while not is_stopped.is_set():
                self.history.write_face(creator, None if creator.face else creator.create_face())
        with ThreadPoolExecutor(WRITER_COUNT) as executor:
            writers = [executor.submit(write_until_stopped, creator) for creator in self.writer_creators]
            try:
                wait_until(lambda: all(creator.version > initial_version for creator in self.writer_creators))
                yield
            finally:
                is_stopped.set()
        for writer in writers:
            writer.result()

    def copy_store(self):
        self.take_snapshot()
        self.take_backup()

    def take_snapshot(self):
        self.print_action("snapshot the store's disks")
        self.snapshots.append(StoreCopy(create_directory(self.cluster), time.monotonic(), self.step_index))
        for member in self.cluster.stores:
            procedures.read_registry_entries(member)  # Returns once `member` has applied every write.
            copy_disk(member, self.snapshots[-1].path / member.name)

    def take_backup(self, may_refuse=False):
        backup = StoreCopy(create_directory(self.cluster) / "faces.backup", time.monotonic(), self.step_index)
        host = self.generator.choice(self.cluster.controllers)
        previous_content = read_optional_file(self.backup_path)
        result = self.cluster.run_command("backup", "--config", host.config_path,
                                          "--output", self.backup_path, check=not may_refuse)
        self.print_action(f"backup on {host}: {(result.stdout + result.stderr).strip()}")
        if result.returncode != 0:
            assert read_optional_file(self.backup_path) == previous_content, "backup failed but wrote"
            return
        revision, version = int(json.loads(result.stdout)["revision"]), self.history.get_max_version()
        assert revision >= version, f"backup has revision {revision}, but version {version} was acknowledged"
        shutil.copy(self.backup_path, backup.path)
        self.backups.append(backup)

    def restart_nodes(self):
        cluster = self.cluster
        controllers = self.generator.sample(cluster.controllers, self.generator.choice([1, 2, 3, 3]))
        nodes = (self.generator.sample(cluster.stores, self.generator.choice([0, 0, 1, 2, 3])) + controllers +
                 self.generator.sample(cluster.relays, self.generator.randint(0, len(cluster.relays))))
        is_crash, has_writes = self.generator.random() < 0.4, self.draw_fault("writes_during_restart")
        self.print_action(f"{'kill' if is_crash else 'stop'} and start {nodes}, {has_writes=}")
        with self.write_in_background() if has_writes else contextlib.nullcontext():
            (kill_members if is_crash else stop_nodes)(nodes)
            start_ready_nodes(nodes)
        if is_crash and len(controllers) > 1:  # backup.md: a crash can lose a record's newest writes.
            self.record_start_times.update(dict.fromkeys(controllers, time.monotonic()))

    def replace_store_disk(self):
        member = self.generator.choice(self.cluster.stores)
        members = self.generator.choice([[member], self.cluster.stores])
        snapshot = self.snapshots[-1] if self.generator.random() < 0.6 else None
        self.print_action(f"kill {members}; {member} gets {describe_disk(snapshot)}")
        kill_members(members)
        replace_disk(member, snapshot and snapshot.path / member.name)
        start_nodes(members)
        if snapshot and snapshot.start_time < self.store_creation_time:
            wait_until(lambda: any("data of" in detail for detail in procedures.list_store_details(
                self.cluster)), TIMEOUT_SECONDS, "the refusal of a disk from another cluster")
            self.print_action(f"empty the disk of {member}, which is from another cluster")
            stop_nodes([member])
            replace_disk(member)
        start_ready_nodes(self.cluster.stores)

    def replace_controller_disk(self):
        controller = self.generator.choice(self.cluster.controllers)
        stop_nodes([controller])
        self.empty_controller_disks([controller])
        start_ready_nodes([controller])
        self.take_backup()

    def empty_controller_disks(self, controllers):
        self.print_action(f"empty the disks of {controllers}")
        for controller in controllers:
            replace_disk(controller)
            controller.data_directory.mkdir()
            self.record_start_times[controller] = time.monotonic()

    def lose_store(self):
        """Start the store without acknowledged writes, use the cluster, and follow the runbook."""
        cluster, generator = self.cluster, self.generator
        members = generator.sample(cluster.stores, 2 if self.draw_fault("stopped_store_member") else 3)
        other_members = [member for member in cluster.stores if member not in members]
        snapshot = None
        if generator.random() < 0.5:
            self.take_snapshot()
            snapshot = self.snapshots[-1] if other_members else generator.choice(self.snapshots)
        content_time = snapshot.start_time if snapshot and not other_members else time.monotonic()
        can_repair = snapshot or other_members
        recovery = generator.choice(["return_disks", "restore", "repair" if can_repair else "restore"])
        stopped_nodes = other_members + generator.sample(cluster.controllers,
                                                         int(self.draw_fault("stopped_controller")))
        self.print_action(f"stop {stopped_nodes}")
        stop_nodes(stopped_nodes)
        self.write_changes()

        self.print_action(f"kill the store; each of {members} gets {describe_disk(snapshot)}")
        kill_members(cluster.stores)
        has_lost_records = self.stop_nodes_during_outage()
        current_disks = {member: create_directory(cluster) / member.name for member in members}
        for member in members:
            member.data_directory.rename(current_disks[member])
            member.data_directory.mkdir()
            replace_disk(member, snapshot and snapshot.path / member.name)
        start_nodes(cluster.nodes)
        if other_members and not snapshot:
            self.print_action(f"copy the disk of {other_members[0]} to {members[0]}")
            procedures.copy_remaining_disk(cluster, other_members[0], members[0])
        wait_for_members(cluster)
        self.use_cluster_during_outage(has_lost_records)

        if recovery == "return_disks":
            self.print_action(f"put the current disks of {members} back")
            procedures.return_disks(cluster, current_disks)
        else:
            self.restore_store(content_time if recovery == "repair" else None)

    def stop_nodes_during_outage(self):
        """Return True if a change record was lost. Some node always retains the newest revision."""
        if not self.draw_fault("controller_restart_during_outage"):
            return False
        loses_disks = self.draw_fault("controller_disk_loss_during_outage")
        restarts_relays = self.draw_fault("relay_restart_during_outage")
        nodes = self.cluster.controllers + (self.cluster.relays if restarts_relays else [])
        self.print_action(f"restart {nodes}")
        stop_nodes(self.cluster.controllers)
        kill_members(nodes)
        if loses_disks:
            self.empty_controller_disks(
                self.generator.sample(self.cluster.controllers, 1 if restarts_relays else 2))
        return loses_disks

    def use_cluster_during_outage(self, has_lost_records):
        cluster, history = self.cluster, self.history
        wait_until(lambda: any(controller.get_metric("registry_alarm") for controller in cluster.controllers),
                   TIMEOUT_SECONDS, "registry_alarm 1 on any controller")
        for controller in cluster.controllers:
            if has_lost_records:  # A majority can then be unaware of the rollback until a peer reports it.
                with contextlib.suppress(AssertionError):
                    wait_until(lambda: not history.list_wrong_faces(controller))
            errors = history.list_wrong_faces(controller)
            assert not errors, f"{controller} serves a rolled-back store: {errors}"
        creator, controller = Creator(next(self.creator_ids)), self.generator.choice(cluster.controllers)
        is_acknowledged = history.try_first_registration(creator, controller)
        self.print_action(f"register {creator.id} on {controller} during the alarm: {is_acknowledged=}")
        if self.draw_fault("backup_during_outage"):
            self.take_backup(may_refuse=True)
        if self.draw_fault("force_black_during_outage"):
            [self.forced_creator] = self.add_creators(1)
            result = cluster.run_command("admin", "force-black", self.forced_creator.id, "--timeout", 2,
                                         "--relay", cluster.relays[0].address, check=False)
            self.print_action(f"force-black {self.forced_creator.id}: exit code {result.returncode}")
            if result.returncode == 0:
                history.overrides.add(("force-black", str(self.forced_creator.id)))

    def restore_store(self, content_time):
        """Repair a store that has the writes up to `content_time`, or load a backup if that is None."""
        cluster, generator = self.cluster, self.generator
        faults = {name for name in FAULT_PROBABILITIES if self.draw_fault(name)}
        backup = generator.choice(self.backups if "older_backup" in faults else self.backups[-1:])
        controllers = generator.sample(cluster.controllers, 2 if "missing_record" in faults else 3)
        stop_nodes(cluster.relays)
        stop_nodes(cluster.controllers)
        if content_time is None:
            self.start_empty_store()
        else:
            backup = None
        is_complete = (self.try_restore(backup, content_time, controllers, faults) or
                       self.try_restore(backup and self.backups[-1], content_time, cluster.controllers, ()))
        if not is_complete:
            self.print_action("restore --accept-incomplete-record")
            arguments, _ = create_restore_arguments(backup and self.backups[-1].path, cluster.controllers)
            cluster.run_command(*arguments, "--accept-incomplete-record")
            self.record_start_times = dict.fromkeys(cluster.controllers, time.monotonic())
        # The newest backup may have faces that the restored store lacks, so the operator keeps that file.
        self.backup_path = create_directory(cluster) / "faces.backup"
        if "new_controller_disks_after_restore" in faults:
            self.empty_controller_disks(cluster.controllers)
        start_ready_nodes(cluster.controllers)
        if not is_complete:
            self.history.repeat_all_writes()
        if "new_relay_disk_after_restore" in faults:
            self.start_new_relay()
        start_nodes(cluster.relays)

    def start_empty_store(self):
        self.print_action("start the store with empty disks")
        procedures.start_empty_store(self.cluster)
        self.store_creation_time = time.monotonic()

    def try_restore(self, backup, content_time, controllers, faults):
        """Run `restore` with the records of `controllers`. Return False after a permitted refusal."""
        cluster = self.cluster
        input_path = backup and Path(shutil.copy(backup.path, create_directory(cluster)))
        arguments, record_directories = create_restore_arguments(input_path, controllers)
        self.print_action(f"restore {f'the backup of step {backup.step_index}' if backup else 'in place'} "
                          f"with the records of {controllers}")
        start_time = backup.start_time if backup else content_time
        complete_record_count = sum(self.record_start_times[node] <= start_time for node in controllers)
        may_refuse = complete_record_count <= len(cluster.controllers) // 2
        if backup and "damaged_backup" in faults:
            key = self.generator.choice(["registry/0/face/8", "registry/0/face/0", "registry/0/head"])
            self.print_action(f"flip a bit of {key} in the backup")
            procedures.flip_bit(input_path, key, self.generator)
            may_refuse = True
        if "damaged_record" in faults:
            self.print_action(f"flip a bit in the copy of the record of {controllers[0]}")
            for path in record_directories[0].glob("changes-*.sqlite"):
                procedures.flip_bit(path, str(FIRST_CREATOR_ID)[:-1], self.generator)
            may_refuse = True
        if "interrupted_restore" in faults:
            timeout = self.generator.choice([self.generator.uniform(0.02, 0.15), TIMEOUT_SECONDS])
            self.print_action(f"discard the output of a first attempt, and kill it after {timeout:.2f} s")
            procedures.run_interrupted_command(cluster, arguments, timeout)
        entries = procedures.read_registry_entries(cluster.stores[0])
        result = cluster.run_command(*arguments, check=False)
        self.print_action(f"exit code {result.returncode}: {(result.stdout + result.stderr).strip()}")
        if result.returncode == 0:
            self.history.record_lost_creators(json.loads(result.stdout)["lost_creator_ids"])
            return True
        assert procedures.read_registry_entries(cluster.stores[0]) == entries, "restore failed but wrote"
        if backup and "interrupted_restore" in faults and "already has a registry" in result.stderr:
            self.start_empty_store()
            return self.try_restore(backup, content_time, controllers, ())
        assert may_refuse, f"restore refused {complete_record_count} complete records: {result.stderr}"
        return False

    def start_new_relay(self):
        relay = self.cluster.relays[0]
        self.print_action(f"start {relay} with an empty disk before the other relays")
        replace_disk(relay)
        relay.start()
        try:
            relay.wait_until_ready(NEW_RELAY_TIMEOUT_SECONDS)
        except AssertionError:
            return
        for kind, target in sorted(self.history.overrides):
            if kind == "force-black":
                self.history.check_frames(self.history.get_creator(int(target)))


def read_optional_file(path):
    return path.read_bytes() if path.exists() else None


def describe_disk(snapshot):
    return f"its disk of step {snapshot.step_index}" if snapshot else "an empty disk"


def create_restore_arguments(input_path, controllers):
    """Return the arguments, and the directories with the copied records of `controllers`."""
    directories = [procedures.copy_change_record(controller) for controller in controllers]
    arguments = ["restore", *(["--input", input_path] if input_path else [])]
    return arguments + [argument for path in directories for argument in ("--record", path)], directories
