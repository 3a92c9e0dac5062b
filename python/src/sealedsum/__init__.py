"""Average banks' model updates without any server seeing one.

    bank = sealedsum.Bank("kits/bank-0001")
    receipt = bank.submit(base, round=1, after=0, weight=n_transactions)
    aggregate = bank.fetch(round=1, wait=600)

The modules `sealedsum.torch`, `.flower`, `.flare`, `.privacy` and `.trees` each need their extra.
"""

from sealedsum import trees
from sealedsum._bank import Bank
from sealedsum._cluster import LocalCluster, local_cluster
from sealedsum._fedadam import FedAdam
from sealedsum._initial import digest_of
from sealedsum._judge import Candidate, NoWorse
from sealedsum._ranges import LazyTensor
from sealedsum._records import Aggregate, Manifest, Receipt, Status
from sealedsum._statement import write_founding_file
from sealedsum._statistics import Moments, Scores, Scoring, Statistics
from sealedsum.errors import (
    Abandoned,
    AlreadySent,
    BadRequest,
    BadUpdate,
    BudgetSpent,
    CheckpointError,
    Declined,
    Duplicate,
    Expired,
    Forbidden,
    Incompatible,
    MissingAcks,
    MissingBanks,
    MixedQuestions,
    NotHeld,
    NotPublished,
    Overloaded,
    RejectedUpdate,
    RoundClosed,
    RoundNotOpen,
    SealedSumError,
    Stale,
    Terms,
    Unavailable,
    VerificationFailed,
    WrongKey,
)

__all__ = [
    "Abandoned",
    "Aggregate",
    "AlreadySent",
    "BadRequest",
    "BadUpdate",
    "Bank",
    "BudgetSpent",
    "Candidate",
    "CheckpointError",
    "Declined",
    "Duplicate",
    "Expired",
    "FedAdam",
    "Forbidden",
    "Incompatible",
    "LazyTensor",
    "LocalCluster",
    "Manifest",
    "MissingAcks",
    "MissingBanks",
    "MixedQuestions",
    "Moments",
    "NoWorse",
    "NotHeld",
    "NotPublished",
    "Overloaded",
    "Receipt",
    "RejectedUpdate",
    "RoundClosed",
    "RoundNotOpen",
    "Scores",
    "Scoring",
    "SealedSumError",
    "Stale",
    "Statistics",
    "Status",
    "Terms",
    "Unavailable",
    "VerificationFailed",
    "WrongKey",
    "digest_of",
    "local_cluster",
    "trees",
    "write_founding_file",
]
