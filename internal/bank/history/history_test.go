package history

import (
	"errors"
	"maps"
	"math"
	"os"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/sealedsum/sealedsum/internal/bank/notes"
	"github.com/sealedsum/sealedsum/internal/bank/spool"

	"github.com/sealedsum/sealedsum/internal/shared/api"
	"github.com/sealedsum/sealedsum/internal/shared/knownbug"
	"github.com/sealedsum/sealedsum/internal/shared/must"
	"github.com/sealedsum/sealedsum/internal/shared/refusal"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

const oneSum = "promise 12, that no node can have a bank send its update to two sums"

// note writes a record for each of some rounds.
func (d Dir) note(folder string, rounds ...round.Number) {
	for _, n := range rounds {
		must.Get(notes.WriteOnce(d.recordPath(folder, n), &n))
	}
}

func (d Dir) rounds(folder string) []round.Number {
	return slices.Sorted(maps.Values(must.Get(d.files(folder, ".json"))))
}

func TestAFetchedRoundDeletesOnlyTheRecordsThatItHasOvertaken(t *testing.T) {
	d := Dir(t.TempDir())
	left := map[string][]round.Number{"outbox": {1, 3}, offersDir: {1, 2, 3}, abandonedDir: {2, 3}, claimsDir: {1, 3}}
	for folder := range left {
		d.note(folder, 1, 2, 3)
		for _, stray := range []string{"notes.json", "9.tmp"} {
			must.Do(os.WriteFile(d.path(folder, stray), nil, 0o600))
		}
	}
	spool.In(string(d)).Drop(2)
	d.DropOffers()
	d.DropBeliefs(2, false)
	for folder, want := range left {
		if _, err := os.Stat(d.path(folder, "notes.json")); err != nil || !slices.Equal(d.rounds(folder), want) {
			t.Errorf("%s: after round 2, %s has the rounds %v, want %v: %v", oneSum, folder, d.rounds(folder), want, err)
		}
	}
}

func TestAnOfferIsKeptForAsLongAsTheResultsAfterIt(t *testing.T) {
	d := Dir(t.TempDir())
	d.note(offersDir, 1, 2, 3)
	must.Do(notes.MakeFolderFor(d.recordPath(resultsDir, 0)))
	for n := range keptRounds {
		must.Do(os.WriteFile(d.recordPath(resultsDir, 2+n), nil, 0o600))
	}
	d.DropOffers()
	if left := d.rounds(offersDir); !slices.Equal(left, []round.Number{2, 3}) {
		t.Errorf("%s: with results from round 2 on, the offers left are those of %v", oneSum, left)
	}
}

func TestABankBelievesOnlyWhatItHasHeardSinceItsLastResult(t *testing.T) {
	d := Dir(t.TempDir())
	expect := func(after string, base, want round.Number) {
		t.Helper()
		if got := must.Get(d.BelievedLatest(9, Origin{Base: base})); got != want {
			t.Errorf("%s: after %s, the last round that may have published is %d, want %d", oneSum, after, got, want)
		}
	}
	abandoned := refusal.New(refusal.Abandoned, "a test")
	d.NoteAbandoned(3, refusal.New(refusal.NotPublished, "a test"))
	d.NoteAbandoned(0, abandoned)
	if expect("no news", NoBase, 8); len(d.rounds(abandonedDir)) > 0 {
		t.Errorf("it has notes of the rounds %v", d.rounds(abandonedDir))
	}
	d.NoteAbandoned(5, abandoned)
	expect("an abandoned round", NoBase, 4)
	d.note(resultsDir, 5)
	expect("the result of that very round", NoBase, 8)
	d.note(claimsDir, 7)
	expect("a claim, with no base", NoBase, 8)
	expect("a claim, with a base", 8, 6)
}

func TestValuesKeepTheLatestBaseThatWasNamedForThem(t *testing.T) {
	d, values, none := Dir(t.TempDir()), round.Hash{1}, Origin{Base: NoBase}
	for _, step := range []struct{ given, want Origin }{
		{none, none}, {Origin{Base: 10, Lag: 1}, Origin{Base: 10, Lag: 1}}, {Origin{Base: 9}, Origin{Base: 9}},
		{none, Origin{Base: 10, Lag: 1}},
	} {
		if got := must.Get(d.OriginOf(11, values, step.given)); got != step.want {
			t.Errorf("%s: given %+v, got %+v, want %+v", oneSum, step.given, got, step.want)
		}
	}
	if got := must.Get(d.OriginOf(11, round.Hash{2}, none)); got != none {
		t.Errorf("other values have the origin %+v", got)
	}
}

func TestAClaimWithNoBaseBarsEarlierRoundsButNotForGood(t *testing.T) {
	const claimed = 1000
	d := Dir(t.TempDir())
	must.Do(d.NoteClaim(claimed, claimed-1, Origin{Base: NoBase}))
	for n, want := range map[round.Number]round.Number{
		claimed: 0, claimed - 1: claimed, claimed - keptRounds: claimed, claimed - keptRounds - 1: 0,
	} {
		if got := must.Get(d.LaterClaim(n)); got != want {
			t.Errorf("%s: round %d is barred by round %d, want %d", oneSum, n, got, want)
		}
	}
}

func TestALagReachesBackNoFurtherThanTheNotesOfClaims(t *testing.T) {
	const base, claimed = 1, 2
	for _, fetched := range []round.Number{claimed, claimed + keptRounds, claimed + keptRounds + 1} {
		d := Dir(t.TempDir())
		d.note(claimsDir, claimed)
		d.note(resultsDir, fetched)
		d.DropBeliefs(fetched, true)
		if got := must.Get(d.BelievedLatest(fetched+1, Origin{Base: base, Lag: math.MaxUint64})); got >= fetched {
			t.Errorf("%s: an update from round %d may follow round %d", oneSum, base, got)
		}
		if isKept := len(d.rounds(claimsDir)) > 0; isKept != (fetched <= claimed+keptRounds) {
			t.Errorf("after round %d the notes are %v", fetched, d.rounds(claimsDir))
		}
	}
}

func TestABankNotesThatItWasLeftOutOnlyOfARoundThatHasItsValues(t *testing.T) {
	d := Dir(t.TempDir())
	d.note(offersDir, 1, 2, 3, 5)
	d.NoteLeftOut(5, refusal.New(refusal.Expired, "a test"))
	d.NoteLeftOut(1, refusal.New(refusal.RoundClosed, "a test"))
	d.NoteLeftOut(2, refusal.New(refusal.Unavailable, "a test"))
	d.NoteLeftOut(4, refusal.New(refusal.RoundClosed, "a test"))
	must.Do(os.WriteFile(d.recordPath(leftOutDir, 3), []byte("rot"), 0o600))
	for n, want := range map[round.Number]bool{1: true, 2: false, 3: true, 4: false, 5: true} {
		if d.WasLeftOut(n) != want {
			t.Errorf("promise 13, that no two sums differ by one update: round %d counts as left out: %v", n, !want)
		}
	}
	d.note(resultsDir, 6)
	if d.WasLeftOut(5) || !d.WasLeftOut(1) {
		t.Error("a later result must end the doubt about an expired round, and about no other")
	}
}

func TestACallerHearsOfNoLostRoundThatTheBankCouldNotNote(t *testing.T) {
	d, abandoned := Dir(t.TempDir()), refusal.New(refusal.Abandoned, "a test")
	d.note(offersDir, 1)
	for folder, note := range map[string]func(round.Number, error) error{
		abandonedDir: d.NoteAbandoned, leftOutDir: d.NoteLeftOut,
	} {
		must.Do(os.Symlink("nowhere/at/all", d.path("", folder)))
		if err := note(1, abandoned); err == nil || errors.Is(err, abandoned) {
			t.Errorf("%s: with no note in %s, the caller hears %v", oneSum, folder, err)
		}
	}
}

func TestARoundHadNotPublishedWhenTheLastUploadUpToItBegan(t *testing.T) {
	d := Dir(t.TempDir())
	for _, n := range []round.Number{2, 4} {
		must.Do(d.KeepReceipt(&api.Receipt{Round: n}, time.Unix(int64(n), 0)))
	}
	for n, want := range map[round.Number]time.Time{1: {}, 2: time.Unix(2, 0), 3: time.Unix(2, 0), 5: time.Unix(4, 0)} {
		if got := must.Get(d.UnpublishedAt(n)); !got.Equal(want) {
			t.Errorf("promise 12, that an expired node cannot date a round back: round %d gives %v, want %v", n, got, want)
		}
	}
}

func TestAReceiptThatIsReplacedOrRemovedIsReadAgain(t *testing.T) {
	d, other := Dir(t.TempDir()), Dir(t.TempDir())
	must.Do(d.KeepReceipt(&api.Receipt{Round: 2}, time.Unix(1, 0)))
	must.Do(other.KeepReceipt(&api.Receipt{Round: 2}, time.Unix(2, 0)))
	must.Get(d.UnpublishedAt(2))
	must.Do(os.Rename(other.recordPath(receiptsDir, 2), d.recordPath(receiptsDir, 2)))
	if got := must.Get(d.UnpublishedAt(2)); got.Unix() != 2 {
		t.Errorf("after another process has replaced the receipt, the time is %v", got)
	}
	must.Do(os.Remove(d.recordPath(receiptsDir, 2)))
	if got := must.Get(d.UnpublishedAt(2)); !got.IsZero() {
		t.Errorf("with no receipt, the time is %v", got)
	}
}

// A node can answer any upload with "duplicate" and a receipt of its own making, which has no time.
// It can also have given the bank a receipt for a round long before that round opens.
func TestOneNodesReceiptDoesNotSetABanksClockBack(t *testing.T) {
	d, sent := Dir(t.TempDir()), time.Unix(100, 0)
	for n, at := range map[round.Number]time.Time{2: sent, 3: {}, 4: time.Unix(1, 0)} {
		must.Do(d.KeepReceipt(&api.Receipt{Round: n}, at))
	}
	for _, n := range []round.Number{3, 4} {
		if got := must.Get(d.UnpublishedAt(n)); !got.Equal(sent) {
			t.Errorf("promise 12, that an expired node cannot date a round back: round %d gives %v, want %v", n, got, sent)
		}
	}
}

func TestOfTwoResultsThatRaceForOneRoundOnlyOneIsKept(t *testing.T) {
	d := Dir(t.TempDir())
	errs := make([]error, 8)
	var wg sync.WaitGroup
	for i := range errs {
		wg.Go(func() { errs[i] = d.keepResult(1, round.Hash{byte(i)}) })
	}
	wg.Wait()
	isRefused := func(err error) bool { return refusal.Is(err, refusal.VerificationFailed) }
	if others := slices.DeleteFunc(errs, isRefused); len(others) != 1 || others[0] != nil {
		t.Errorf("promise 4, that a round has one result: beside the refusals there are %v", others)
	}
}

func TestReceiptsForDistantRoundsPushOutNoTrueOne(t *testing.T) {
	if knownbug.Stands(t, "K93", "the time of the true receipt is gone") {
		return
	}
	d, sent := Dir(t.TempDir()), time.Unix(100, 0)
	must.Do(d.KeepReceipt(&api.Receipt{Round: 2}, sent))
	for n := range round.Number(keptRounds - 1) {
		must.Do(os.WriteFile(d.recordPath(receiptsDir, 1_000_000+n), []byte("{}"), 0o600))
	}
	must.Do(d.KeepReceipt(&api.Receipt{Round: 2_000_000}, sent))
	if !must.Get(d.UnpublishedAt(3)).Equal(sent) {
		t.Error("promise 12, that an expired node cannot date a round back: the time of the true receipt is gone")
	}
}
