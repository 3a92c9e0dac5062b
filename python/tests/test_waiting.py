"""What a bank is shown while it waits in a busy cluster's queue."""

import logging
import math
from unittest.mock import Mock

import pytest

import sealedsum
from sealedsum import _bank, _progress, _waiting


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


def test_a_long_wait_for_a_round_says_what_it_is_for(
    cluster: sealedsum.LocalCluster, monkeypatch: pytest.MonkeyPatch, caplog: pytest.LogCaptureFixture
) -> None:
    monkeypatch.setattr(_waiting, "LOG_EVERY_S", 0)
    monkeypatch.setattr(_bank, "LONGEST_COMMAND_S", 0.1)
    monkeypatch.setattr(_waiting.Deadline, "pause", Mock(side_effect=InterruptedError))
    with pytest.raises(InterruptedError):
        cluster.banks()[0].fetch(1, wait=math.inf)
    assert "is still waiting" in caplog.text
