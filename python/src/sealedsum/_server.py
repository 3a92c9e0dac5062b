"""What the servers of Flower and FLARE do alike. They know only the sites' receipts."""

from collections.abc import Callable, Container, Iterable, Mapping
from typing import Generic

from sealedsum._records import Receipt
from sealedsum._waiting import T

ANSWER_WAITS_S = (60, 120, 240, 480, 900, 1800)


class Pace(Generic[T]):
    """Keeps a job's sites in one round of the federation, which takes only one update from each."""

    def __init__(self) -> None:
        self.round = 0
        """The round that the sites wait for before their next task."""
        self._ahead: dict[T, int] = {}
        self.has_spared = False
        """Whether the last task left out sites that are ahead. The job then goes on if all others fail."""

    def note(self, receipts: Mapping[T, Receipt], summing: Container[T] = ()) -> None:
        """Takes a step's receipts, and the sites without whose metrics the next step would have no averages.

        Receipts differ if a site's update came after the others' round had closed. The later round cannot
        publish until the others have had another task, so waiting for it would never end.
        """
        rounds = {site: receipt.round for site, receipt in receipts.items()}
        self.round = min((rounds or (self._ahead if self.has_spared else {})).values(), default=self.round)
        self._ahead = {site: n for site, n in rounds.items() if n > self.round and site not in summing}

    def note_extra(self, first: Mapping[T, Receipt], extra: Mapping[T, Receipt]) -> None:
        """Takes the receipts of the sites that were `behind`. One that has none holds nobody back."""
        lagging = set(behind(first))
        self.note({site: receipt for site, receipt in first.items() if site not in lagging} | dict(extra))

    def to_train(self, sampled: Iterable[T]) -> list[T]:
        """Leaves out the sites that have an update in the next round already, unless no other is left."""
        sites = list(sampled)
        chosen = [site for site in sites if site not in self._ahead] or sites
        self.has_spared = len(chosen) < len(sites)
        return chosen


def behind(receipts: Mapping[T, Receipt]) -> list[T]:
    """Returns the sites that need one more task to be level with the others.

    That happens if a job begins while a round that only some sites have sent to is still open. The task lets
    the others train as often as the job has rounds. It is only for a job's first round: later, one site whose
    updates are always late would double the others' training.
    """
    newest = max((receipt.round for receipt in receipts.values()), default=0)
    return [site for site, receipt in receipts.items() if receipt.round < newest]


def first_answer(ask: Callable[[float], list[T | None]], sites: int) -> T | None:
    """Returns what any site says to a question that has one answer, and may be repeated.

    ask waits so many seconds for all of them. With one long wait, a silent site would hold the server up.
    """
    for seconds in ANSWER_WAITS_S:
        answers = ask(seconds)
        if any(answers) or len(answers) == sites:
            break
        if answers and seconds > ANSWER_WAITS_S[0]:  # The sites that can answer say there is none.
            break
    return next(filter(None, answers), None)
