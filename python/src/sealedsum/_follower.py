"""Takes a model from one base to the next. It may decline a base, and it obeys the operators' reverts."""

from collections.abc import Callable
from contextlib import suppress
from dataclasses import dataclass, replace

from sealedsum._judge import Accept, Judge, NoWorse, Scorer
from sealedsum._member import Member
from sealedsum._records import Aggregate, Manifest, Model, Status
from sealedsum._standing import carry_over
from sealedsum._tensors import Tensors
from sealedsum._values import Base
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
        self._member, self._bank, self._judge = member, member.bank, Judge(member, accept)
        self._scores_the_start = isinstance(accept, NoWorse)
        self.declined, self.why = 0, ""
        """The round that the bank has declined since it last adopted one, or 0."""
        self.manifest: Manifest | None = None
        """That of the last base which this object has loaded."""
        self.restored_from = 0
        """The round of a checkpoint from which the program has loaded the model and its optimizer."""

    def follow(self, aggregate: Aggregate, holder: Holder, deadline: Deadline) -> None:
        """Puts the model into the state of an aggregate's base, or declines that for the last good one."""
        member, judge, manifest = self._member, self._judge, aggregate.manifest
        member.head.check_not_lost(manifest)
        if not member.round:
            member.head.keep_first(holder.tensors())
        good, is_reverted = member.round or judge.round, False
        is_next = manifest.base == good >= judge.compares_with and manifest.round > judge.left
        if (self.restored_from or not is_next) and (good or member.head.fitted_to or judge.compares_with):
            status = deadline.persist(self._bank.name, self._bank._whole_status)
            if named := self._named(status, manifest.round):
                good, is_reverted = named, True
                if self._go_back(named, aggregate, status, holder, deadline) and (
                    named == manifest.round or status.discards(manifest.round)
                ):
                    return
            elif status.discarded:
                self._drop_spent_update(status, manifest.round)
                judge.forget(status.discards)
        try:
            if manifest.round > max(good, judge.round):
                self._adopt_if_approved(aggregate, holder, deadline, is_reverted=is_reverted)
            else:
                self._take(aggregate, holder)
            member.rounds.come_back_to(manifest.round, deadline)
        except Declined as declined:
            self._decline(manifest.round, good, str(declined), holder, deadline)

    def _named(self, status: Status, to_load: int) -> int:
        """Returns the round to which a revert has taken the model since the bank's own, or 0 if none has."""
        member, judge = self._member, self._judge
        named = max((run.start - 1 for run in status.discarded if run.start <= to_load + 1), default=0)
        had = member.round, judge.round, member.head.fitted_to or 0, self.restored_from
        if any(
            map(status.discards, had)
        ):  # The bank may have gone on since, before an old model was restored.
            is_sound = judge.round <= to_load and not status.discards(judge.round)
            return max(named, judge.round if is_sound else 0) or to_load
        # A second revert may have brought back rounds that the bank has left.
        back = [n for n in range(judge.round + 1, min(judge.left, to_load) + 1) if not status.discards(n)]
        return (named if named > judge.round else back[-1]) if back else 0

    def _go_back(
        self, round: int, latest: Aggregate, status: Status, holder: Holder, deadline: Deadline
    ) -> bool:
        """Puts the optimizers, the head and the base into the state of a round that the operators named.

        It returns whether that base could still be had. The judge's note comes last, so a restart at any
        point does the rest.
        """
        member, judge = self._member, self._judge
        aggregate = latest if round == latest.manifest.round else member.rounds.earlier(round, deadline)
        log.warning("%s goes on from round %d, since a revert has discarded its base", self._bank.name, round)

        def shared_then(of_head: int) -> Base:
            """A head that is older than the named round may lack what was private in that."""
            older = member.rounds.earlier(of_head, deadline) if of_head != round else None
            return member.shared_in(one for one in (older, aggregate) if one)

        holder.forget_momentum()
        member.head.go_back(
            holder.tensors(),
            lambda earlier: earlier <= round and not status.discards(earlier),
            shared_then,
            holder.load,
            deadline,
        )
        if member.last_update().round != round:
            member.drop_update()
        self._drop_spent_update(status, round)
        if aggregate:
            self._take(aggregate, holder, left=max(member.round, judge.round, judge.left))
        judge.forget(status.discards)
        return aggregate is not None

    def _take(self, aggregate: Aggregate, holder: Holder, *, left: int = 0) -> None:
        """Loads a base that the operators have named, or that the bank has adopted before."""

        def load(base: Base) -> None:
            holder.load(self._member.sharing.spread(base))
            self._judge.take(aggregate.manifest, base, holder.accept, left=left)

        self._member.adopt(aggregate, load, is_reverted=left > 0)
        self._note_loaded(aggregate.manifest)

    def _note_loaded(self, manifest: Manifest) -> None:
        self.declined, self.why, self.manifest, self.restored_from = 0, "", manifest, 0

    def _adopt_if_approved(
        self, aggregate: Aggregate, holder: Holder, deadline: Deadline, *, is_reverted: bool
    ) -> None:
        member, judge, manifest = self._member, self._judge, aggregate.manifest
        held = 0 if is_reverted else member.round

        def load(base: Base) -> None:
            if holder.accept is None:
                judge.prepare(manifest, held, None, deadline)
                note = judge.approve(manifest, base, None, deadline)
                holder.load(member.sharing.spread(base))
                return note()
            try:
                judge.prepare(
                    manifest, held, Scorer(holder.load, holder.accept, self._scores_the_start), deadline
                )
                holder.load(member.sharing.spread(base))
                judge.approve(manifest, base, holder.accept, deadline)()
            except (
                BaseException
            ):  # If the caller goes on, it must not train from a base that nobody has judged.
                last = member.last_update()
                own = last.tensors if last.round == member.round else {}
                holder.load(member.sharing.spread(carry_over(member.base, own)))
                raise

        member.adopt(aggregate, load, is_reverted=is_reverted)
        self._note_loaded(manifest)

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
        if good and not (member.round == good and member.standing.is_known):
            try:
                last = member.rounds.fetch(good, wait=deadline.left())
                member.adopt(last, lambda base: holder.load(member.sharing.spread(base)))
                self.manifest = last.manifest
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
