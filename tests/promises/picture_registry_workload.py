"""A creator who registers the photograph of either person in the pictures, or deletes it.

With --backend, either person also becomes a guest, who is then revoked or expires.
"""
import itertools
import time

from picture_content import PEOPLE, SOURCE_DIRECTORY

IMAGE_DIRECTORY = SOURCE_DIRECTORY / "bench/video/images"
GUEST_LIFETIME_SECONDS = 15


def run_write_command(run, creator, create_arguments):
    """Return whether it has succeeded before the end of the run."""
    while (result := run.cluster.run_command(*create_arguments(), "--creator", creator, check=False,
                                             timeout=180)).returncode != 0:
        run.write_event("face_command_failure", creator=creator, log=result.stderr)
        if run.is_finished.wait(0.2):
            return False
    run.write_event("write_end", creator=creator, status=200, body={})
    return True


def add_and_remove_guest(run, generator, creator, person):
    """An expiry is recorded as a write that is acknowledged at the time of the expiry."""
    guest, is_revoked = generator.choice(PEOPLE), generator.random() < 0.5
    expiry_time = 0

    def create_addition():
        nonlocal expiry_time
        expiry_time = int(time.time()) + GUEST_LIFETIME_SECONDS
        return ["guest", "add", IMAGE_DIRECTORY / f"{guest}.jpg", "--guest", guest,
                *["--expires-at", expiry_time] * (not is_revoked)]

    run.write_event("write_start", creator=creator, person=person, guest=guest)
    if not run_write_command(run, creator, create_addition):
        return False
    time.sleep(generator.uniform(1, 8) if is_revoked else max(expiry_time - time.time() - 1, 0))
    run.write_event("write_start", creator=creator, person=person)
    if is_revoked:
        return run_write_command(run, creator, lambda: ["guest", "revoke", "--guest", guest])
    time.sleep(max(expiry_time - time.time(), 0))
    run.write_event("write_end", creator=creator, status=200, body={})
    return True


def run_photograph_writer(run, generator, creator):
    for index in itertools.count(1):
        person = generator.choice([*PEOPLE, *PEOPLE, None])
        arguments = ["face", *(["register", IMAGE_DIRECTORY / f"{person}.jpg"] if person else ["delete"])]
        run.write_event("write_start", creator=creator, index=index, person=person)
        if not run_write_command(run, creator, lambda: arguments):
            return
        if run.has_backend and person and not add_and_remove_guest(run, generator, creator, person):
            return
        if run.is_finished.wait(generator.uniform(1, 8)):
            return
