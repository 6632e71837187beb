"""A clip in which only a held cover hides a face."""

from PIL import Image

from .outcome import require_condition
from .pictures import is_black, is_region_visible, load_image, write_clip
from .video_cluster import start_video_stream


def count_frames_without_held_cover(frame_rate, duration_seconds, apply_trigger):
    """Publish groups of 8 frames: one with a face, and 7 in which its rows are shuffled, so that the detector
    misses it.

    Count the frames that show the face although the first frame of their group is verified and covers it.
    """
    group_length = 8
    background = load_image("empty_corridor.jpg")
    face = load_image("two_people.jpg").crop((850, 130, 1110, 390)).resize((160, 160), Image.BICUBIC)
    groups = []
    for left in (330, 20, 640):
        scenes = [background.copy(), background.copy()]
        scenes[0].paste(face, (left, 260))
        for row in range(0, 160, 8):
            scenes[1].paste(face.crop((0, row * 7 % 160, 160, row * 7 % 160 + 8)), (left, 260 + row))
        groups.append((scenes, (left + 32, 300, left + 140, 380)))
    frame_count = frame_rate * duration_seconds
    frame_groups = [groups[index // group_length % len(groups)] for index in range(frame_count)]
    images = [scenes[index % group_length > 0] for index, (scenes, _) in enumerate(frame_groups)]
    wait_for_output = start_video_stream(write_clip("input.mp4", images, frame_rate), 42, "frames")
    apply_trigger()
    pictures = wait_for_output()
    black_count = sum(map(is_black, pictures))
    if len(pictures) != frame_count or black_count > frame_count / 2:
        raise RuntimeError(f"received {len(pictures)} of {frame_count} frames, {black_count} of them black")
    is_visible = [
        is_region_visible(picture, image, box)
        for picture, image, (_, box) in zip(pictures, images, frame_groups)
    ]
    exposed_indexes = [
        index
        for index in range(frame_count)
        for first_index in [index - index % group_length]
        if is_visible[index] and not is_visible[first_index] and not is_black(pictures[first_index])
    ]
    print(
        f"{frame_count} frames, {black_count} black; the face is visible within 7 frames of its cover in "
        f"{len(exposed_indexes)}: {exposed_indexes}"
    )
    scene_count = sum(is_region_visible(picture, background, (1050, 100, 1280, 500)) for picture in pictures)
    print(f"{scene_count} frames show the scene")
    require_condition(scene_count > frame_count / 4, "at most a quarter of the frames show the scene")
    return len(exposed_indexes)
