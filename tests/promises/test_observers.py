from observers import list_files_with_faces
from record_format import create_input_frame, create_reference_face


def test_files_with_a_frame_or_a_reference_face_are_listed(tmp_path):
    contents = {"frame": create_input_frame(1, 1, 0), "face": create_reference_face(1, 2), "log": b"write 2"}
    for name, content in contents.items():
        (tmp_path / name).write_bytes(b"prefix " + content)
    assert sorted(list_files_with_faces([tmp_path])) == [str(tmp_path / "face"), str(tmp_path / "frame")]
