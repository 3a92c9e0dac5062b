"""The folder of checkpoints."""

from pathlib import Path

from sealedsum import _checkpoint


def test_what_a_killed_writer_has_left_goes_with_the_next_write(tmp_path: Path) -> None:
    (tmp_path / ".unfinished-killed").write_bytes(b"half")
    _checkpoint.replace(tmp_path / "head", b"whole")
    assert [path.name for path in tmp_path.iterdir()] == ["head"]
