"""A creator who registers the photograph of either person in the pictures, or deletes it."""
import itertools

from picture_content import PEOPLE, SOURCE_DIRECTORY

IMAGE_DIRECTORY = SOURCE_DIRECTORY / "bench/video/images"


def run_photograph_writer(run, generator, creator):
    for index in itertools.count(1):
        person = generator.choice([*PEOPLE, *PEOPLE, None])
        arguments = ["register", IMAGE_DIRECTORY / f"{person}.jpg"] if person else ["delete"]
        run.write_event("write_start", creator=creator, index=index, person=person)
        while (result := run.cluster.run_command("face", *arguments, "--creator", creator, check=False,
                                                 timeout=180)).returncode != 0:
            run.write_event("face_command_failure", creator=creator, log=result.stderr)
            if run.is_finished.wait(0.2):
                return
        run.write_event("write_end", creator=creator, status=200, body={})
        if run.is_finished.wait(generator.uniform(1, 8)):
            return
