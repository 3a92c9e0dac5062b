"""What a bank is shown while it waits in a busy cluster's queue."""

import logging

import pytest

from sealedsum import _progress


def test_a_long_wait_is_shown(monkeypatch: pytest.MonkeyPatch, capsys: pytest.CaptureFixture[str]) -> None:
    monkeypatch.setattr(_progress, "QUIET_S", 0)
    report = _progress.queue_reporter(True, "alder")
    report(7, 12.3)
    report(6, 11.0)
    assert (
        capsys.readouterr().err == "alder waits for a busy cluster: number 7 in the queue, about 12 s to go\n"
    )


def test_a_short_wait_is_not(monkeypatch: pytest.MonkeyPatch, capsys: pytest.CaptureFixture[str]) -> None:
    monkeypatch.setattr(_progress, "QUIET_S", 3600)
    _progress.queue_reporter(True, "alder")(1, 0.2)
    assert not capsys.readouterr().err


def test_without_progress_it_is_logged(caplog: pytest.LogCaptureFixture) -> None:
    with caplog.at_level(logging.INFO, "sealedsum"):
        _progress.queue_reporter(False, "alder")(0, 0)
    assert caplog.messages == ["alder waits for a busy cluster"]
