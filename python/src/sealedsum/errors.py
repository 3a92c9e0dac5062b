"""One exception class for each of SealedSum's refusal codes."""

from typing import Any

from sealedsum._records import Manifest, Receipt


class SealedSumError(Exception):
    """Any failure. Its message says what to do next."""

    code: str = ""
    retry: bool = False
    """Whether the same call may succeed later."""


class Duplicate(SealedSumError):
    """This bank already has a receipt for this round."""

    code = "duplicate"
    receipt: Receipt
    """The receipt of the update that counts."""
    same_values = False
    """Whether the bank's state folder shows that update to have the very values of this call."""


class RoundClosed(SealedSumError):
    """The update came too late, and is not in the round."""

    code = "round_closed"


class RoundNotOpen(SealedSumError):
    """The update came too early."""

    code, retry = "round_not_open", True


class NotPublished(SealedSumError):
    """The round has no aggregate yet."""

    code, retry = "not_published", True
    awaited: tuple[str, ...] = ()
    """Up to 20 banks that a summed round lacks, if this bank is in it. That is one node's word."""


class Abandoned(SealedSumError):
    """The operator gave the round up. It will never have an aggregate."""

    code = "abandoned"


class Expired(SealedSumError):
    """The round's aggregate is no longer kept."""

    code = "expired"


class BadUpdate(SealedSumError, ValueError):
    """The update has a wrong tensor or shape, NaN, a value beyond the bound, or a weight out of range."""

    code = "bad_update"


class BadRequest(SealedSumError, ValueError):
    """An argument is wrong, or the kit cannot be read."""

    code = "bad_request"


class WrongKey(SealedSumError):
    """The kit does not hold the round's key."""

    code = "wrong_key"


class Forbidden(SealedSumError):
    """The bank is not enrolled or has been revoked, or a bank may not make this call."""

    code = "forbidden"


class NotHeld(SealedSumError):
    """A node was asked for a file that it does not have."""

    code = "not_held"


class MissingAcks(SealedSumError):
    """Too few nodes confirmed that they have stored the upload. Submitting again resumes it."""

    code = "missing_acks"


class Overloaded(SealedSumError):
    """The cluster stayed too busy for as long as the call was retried."""

    code, retry = "overloaded", True


class Unavailable(SealedSumError):
    """No answer came, so the outcome is unknown. Repeating the call is safe."""

    code, retry = "unavailable", True


class VerificationFailed(SealedSumError):
    """A signature, hash, fingerprint or marker did not match. Nothing was returned."""

    code = "verification_failed"


class Incompatible(SealedSumError):
    """This package is too old or too new for the cluster or for the kit."""

    code = "incompatible"


class Terms(SealedSumError):
    """The round is weaker than the terms that the banks agreed to, such as their quorum."""

    code = "terms"


class AlreadySent(Terms):
    """These values went to a round that was given up, and may have a sum. Train on from them, and submit."""


class RejectedUpdate(SealedSumError):
    """The key holders refused the update, most likely because its norm is above the screen's limit."""

    code = "rejected_update"


class Stale(SealedSumError):
    """A round has published since the one that this update was trained from. Train from the latest."""

    code = "stale"
    lacks_base: bool = False
    """Whether the cause is instead that a restore lost its base, and the bank has no copy of that."""


class CheckpointError(SealedSumError):
    """Going on would lose training: the private head, or the federation's base, is missing or damaged."""


class Declined(SealedSumError):
    """The bank has declined the federation's base, and keeps its last. Operators can `round revert`."""


class BudgetSpent(SealedSumError):
    """More training would reveal more of a bank's rows than its privacy budget allows."""


class MixedQuestions(SealedSumError):
    """The banks in one round of statistics asked for different things, so no bank gets its totals."""

    manifest: Manifest | None = None
    """Which banks are in that round."""


class MissingBanks(SealedSumError):
    """A sum of statistics lacks some banks' rows. `Statistics.missing` names those banks."""


BY_CODE = {kind.code: kind for kind in SealedSumError.__subclasses__() if kind.code}


def from_json(fields: dict[str, Any]) -> SealedSumError:
    """Returns the exception for the "error" object that the executable prints."""
    kind = AlreadySent if fields.get("sent_to") else BY_CODE.get(fields["code"], SealedSumError)
    error = kind(fields["message"])
    if not error.code:  # It has no class of its own.
        error.code, error.retry = fields["code"], bool(fields.get("retry"))
    if isinstance(error, NotPublished):
        error.awaited = tuple(fields.get("awaited", ()))
    if isinstance(error, Stale):
        error.lacks_base = bool(fields.get("lacks_base"))
    if isinstance(error, Duplicate):
        error.receipt = Receipt.from_json(fields["receipt"])
        error.same_values = bool(fields.get("same_values"))
    return error
