"""Takes a model from one base to the next. It may decline a base, and it obeys the operators' reverts."""

from collections.abc import Callable
from contextlib import suppress
from dataclasses import dataclass, replace

from sealedsum._judge import Accept, Judge
from sealedsum._member import Member
from sealedsum._records import Aggregate, Manifest, Model, Status
from sealedsum._standing import carry_over
from sealedsum._tensors import Tensors
from sealedsum._waiting import Deadline, log
from sealedsum.errors import Abandoned, BadRequest, Declined, Expired, SealedSumError


@dataclass(frozen=True)
class Holder:
    """How a framework holds its model."""

    tensors: Callable[[], Tensors]
    load: Callable[[Model], object]
    accept: Accept | None
    """Gives the candidate the model, and has the caller's function judge it."""
    forget_momentum: Callable[[], object] = lambda: None


class Follower:
    def __init__(self, member: Member, accept: Accept | None) -> None:
        if not (accept is None or callable(accept)):
            raise BadRequest(f"accept is a function, such as NoWorse(loss), and not {accept!r}")
        self._member, self._bank, self._judge = member, member.bank, Judge(member)
        self.declined, self.why = 0, ""
        """The round that the bank has declined since it last adopted one, or 0."""

    def follow(self, aggregate: Aggregate, holder: Holder, deadline: Deadline) -> None:
        """Loads an aggregate's base, or declines that and loads the last good one."""
        member, judge, manifest = self._member, self._judge, aggregate.manifest
        held, is_reverted = member.round or judge.round, False
        if manifest.base != held and (held or member.head.fitted_to):
            is_reverted = self._obey(member.rounds.status(deadline), manifest.round, holder)
        # A revert is the operators' word, and the last base is then nothing to compare with.
        is_new = not is_reverted and manifest.round > max(held, judge.round)

        def load(tensors: Model) -> None:
            if is_new:
                self._load_if_approved(manifest, tensors, holder)
                return
            holder.load(tensors)
            judge.take(manifest.round, tensors)

        try:
            member.adopt(aggregate, load, is_reverted=is_reverted)
            self.declined, self.why = 0, ""
        except Declined as declined:
            self._decline(manifest.round, held, str(declined), holder, deadline)

    def _load_if_approved(self, manifest: Manifest, tensors: Model, holder: Holder) -> None:
        if holder.accept is None:
            note = self._judge.approve(manifest, tensors, None)
            holder.load(tensors)
            return note()
        try:
            holder.load(tensors)
            self._judge.approve(manifest, tensors, holder.accept)()
        except BaseException:  # If the caller goes on, it must not train from a base that nobody has judged.
            member, last = self._member, self._member.last_update()
            own = last.tensors if last.round == member.round else {}
            holder.load(member.sharing.spread(carry_over(member.base, own)))
            raise

    def _obey(self, status: Status, to_load: int, holder: Holder) -> bool:
        """Drops all that was trained from a discarded base, and returns whether the bank had adopted one.

        Each step is decided by what it undoes, so a restart at any point does the rest.
        """
        member = self._member
        if status.discards(member.round) or status.discards(member.head.fitted_to or 0):
            holder.forget_momentum()
            member.head.go_back(holder.tensors(), status.discards, holder.load)
        if status.discarded:
            self._drop_spent_update(status, to_load)
        if is_reverted := status.discards(member.round) or status.discards(self._judge.round):
            log.warning(
                "%s goes on from round %d, since a revert has discarded its base", self._bank.name, to_load
            )
        return is_reverted

    def _drop_spent_update(self, status: Status, to_load: int) -> None:
        """No bank trains on from an update that has reached a round, even if it is back at its base."""
        base = self._member.last_update().round
        if status.discards(base) or to_load <= base < self._bank._last_receipt() <= status.latest_published:
            self._member.drop_update()

    def _decline(self, round: int, good: int, why: str, holder: Holder, deadline: Deadline) -> None:
        member, kept = self._member, f"round {good}" if good else "its initial weights"
        why = (
            f"{self._bank.name} declines round {round}, since {why}. It keeps {kept}, and sends nothing "
            "until there is another base. Tell the operators, who can give 'sealedsum round revert'. If "
            "the round is sound, start again with accept=lambda candidate: True."
        )
        log.warning("%s", why)
        with suppress(SealedSumError):  # It only adds to a count.
            self._bank.decline(round)
        if good and not (member.round and member.standing.is_known):
            try:
                member.adopt(member.rounds.fetch(good, wait=deadline.left()), holder.load)
            except (Expired, Abandoned) as error:
                raise Declined(f"{why} This program cannot load round {good}: {error}") from error
        else:
            holder.load(member.sharing.spread(member.base))
            member.standing, member.is_off_base = (
                replace(member.standing, is_pending=False, resumed=None),
                False,
            )
        self.declined, self.why = round, why
        self._drop_spent_update(member.rounds.status(deadline), good)

    def await_another_base(self, deadline: Deadline) -> None:
        """Until a revert or a later round, any update of a bank that has declined would be stale."""
        while self.declined and self._member.rounds.status(deadline).base_round == self.declined:
            if not deadline.left():
                raise Declined(f"{self.why} No other base has come in {deadline.seconds:g} s.")
            deadline.remind(self._bank.name, f"it has declined round {self.declined}")
            deadline.pause()
