package holder

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/sealedsum/sealedsum/internal/shared/holders"
	"github.com/sealedsum/sealedsum/internal/shared/must"
	"github.com/sealedsum/sealedsum/internal/shared/refusal"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

var errBroken = errors.New("the disk is broken")

// watchedFiles is the real file system. Before an operation it calls a function, and fails if that does.
type watchedFiles struct {
	localFiles
	before func(operation, path string) error
}

// failing fails one operation on the paths that have some text in them.
func failing(operation, text string) watchedFiles {
	return watchedFiles{before: func(o, path string) error {
		if o == operation && strings.Contains(path, text) {
			return errBroken
		}
		return nil
	}}
}

func (f watchedFiles) do(operation, path string, do func() error) error {
	if err := f.before(operation, path); err != nil {
		return err
	}
	return do()
}

func (f watchedFiles) Read(path string) (data []byte, err error) {
	err = f.do("read", path, func() (err error) { data, err = f.localFiles.Read(path); return err })
	return data, err
}

func (f watchedFiles) ReadSecret(path string) ([]byte, error) { return f.Read(path) }

func (f watchedFiles) List(path string) (names []string, err error) {
	err = f.do("list", path, func() (err error) { names, err = f.localFiles.List(path); return err })
	return names, err
}

func (f watchedFiles) MkdirAll(path string) error {
	return f.do("mkdir", path, func() error { return f.localFiles.MkdirAll(path) })
}

func (f watchedFiles) Create(path string, data []byte) error {
	return f.do("write", path, func() error { return f.localFiles.Create(path, data) })
}

func (f watchedFiles) Replace(path string, data []byte) error {
	return f.do("write", path, func() error { return f.localFiles.Replace(path, data) })
}

func (f watchedFiles) Sync(path string) error {
	return f.do("sync", path, func() error { return f.localFiles.Sync(path) })
}

// restartOn restarts a holder on some files, and returns its log.
func (p *panel) restartOn(seat int, files Files) *must.Log {
	config, log := p.holders[seat].Config, new(must.Log)
	config.Files, config.Log = files, log.Logger()
	p.holders[seat] = must.Get(Open(config))
	return log
}

func TestAHolderAnswersOnlyOnceItsRecordIsDurable(t *testing.T) {
	p := newPanelWithLimit(t, 0)
	e, next := p.envelopes[0], p.encrypt(0, 2)
	pledge := holders.Call{Scope: e.Header.Scope, Unmask: &holders.Unmask{Banks: p.without(-1)}}
	spare := holders.Call{Scope: e.Header.Scope, Judge: &holders.Judge{
		Upload: holders.Upload{Bank: e.Header.Bank, ID: e.Header.ID()}, Spares: map[int][]byte{1: e.Sealed[1]},
	}}
	for _, c := range []struct {
		call            holders.Call
		operation, file string
	}{
		{checkOf(next, 0), "read", "ended"},
		{checkOf(next, 0), "mkdir", "shares"},
		{checkOf(next, 0), "write", "charter"},
		{checkOf(next, 0), "list", "shares/2-"},
		{checkOf(next, 0), "sync", "shares"},
		{checkOf(next, 0), "write", ".json"},
		{spare, "write", ".json"},
		{pledge, "read", "pledges"},
		{pledge, "write", "pledges"},
	} {
		p.restartOn(0, failing(c.operation, c.file))
		for range 2 {
			expectAnswer(t, fmt.Sprint("a disk that cannot ", c.operation, " ", c.file),
				p.holders[0].Answer(c.call), errBroken.Error())
		}
	}
	p.restartOn(0, localFiles{})
	expectAnswer(t, "a pledge on a sound disk", p.holders[0].Answer(pledge), "")
	// The process that wrote the pledge may have crashed before it was durable.
	p.restartOn(0, failing("sync", "pledges"))
	expectAnswer(t, "a pledge that may not be durable", p.holders[0].Answer(pledge), errBroken.Error())
}

func TestRepeatedCallsWriteNothingAgain(t *testing.T) {
	p, isBroken := newPanelWithLimit(t, 0), false
	log := p.restartOn(0, watchedFiles{before: func(operation, _ string) error {
		if isBroken || operation == "write" && p.holders[0].Counts.Passed.Load() == 0 {
			return errBroken
		}
		return nil
	}})
	e := p.envelopes[0]
	for range 2 {
		expectAnswer(t, "a share that it has", p.hand(0, e), "")
		judge := &holders.Judge{Upload: holders.Upload{Bank: e.Header.Bank, ID: e.Header.ID()}}
		expectAnswer(t, "a verdict with no spares", p.ask(0, holders.Call{Judge: judge}), "")
		expectAnswer(t, "a pledge", p.ask(0, holders.Call{Unmask: &holders.Unmask{Banks: p.without(-1)}}), "")
		isBroken = true
	}
	if log.String() != "" {
		t.Errorf("with nothing wrong, it logged %s", log)
	}
}

func TestOfTwoPledgesThatRaceOnlyOneCounts(t *testing.T) {
	for rival, wantErr := range map[round.Hash]bool{{1}: false, {2}: true} {
		dir, scope := t.TempDir(), holders.Scope{Round: 1}
		must.Do(os.Mkdir(filepath.Join(dir, "pledges"), 0o700))
		racing := disk{dir: dir, Files: watchedFiles{before: func(operation, _ string) error {
			if operation == "write" {
				return disk{localFiles{}, dir}.recordPledge(scope, rival)
			}
			return nil
		}}}
		if err := racing.recordPledge(scope, round.Hash{1}); (err != nil) != wantErr {
			t.Errorf("promise 13, that a holder pledges for one set: beside the set %d, set 1 gives %v", rival[0], err)
		}
		scope.Model = "cards"
		if err := (disk{localFiles{}, dir}).recordPledge(scope, round.Hash{3}); err != nil {
			t.Errorf("one model's pledge stands in the way of another's: %v", err)
		}
	}
}

func TestAVerdictCountsOnlyOnADiskThatKeepsIt(t *testing.T) {
	p := newPanelWithLimit(t, 0)
	d, header := p.holders[0].disk, p.envelopes[0].Header.Header
	for _, operation := range []string{"read", "write"} {
		broken := disk{failing(operation, "verdict-1"), d.dir}
		if err := broken.countVerdict(header, round.Hash{}); !errors.Is(err, errBroken) {
			t.Errorf("promise 13, that nodes get few verdicts: a disk that cannot %s gives %v", operation, err)
		}
	}
	// A crash between the two steps of a deletion leaves the folder, with some of its verdicts gone.
	must.Do(d.Replace(d.path("ended", roundName(header.Scope)), nil))
	if err := d.countVerdict(header, round.Hash{}); !refusal.Is(err, refusal.Expired) {
		t.Errorf("promise 13, that nodes get few verdicts: a round that is being deleted gives %v", err)
	}
}

func TestSharesAreDeletedOnlyOnceTheirRoundIsRecordedAsEnded(t *testing.T) {
	p := newPanelWithLimit(t, 0)
	p.settleFirstRound()
	second := p.encrypt(0, 2)
	log := p.restartOn(0, failing("write", "ended"))
	h, first := p.holders[0], p.envelopes[0].Header.Scope
	must.Do(os.Mkdir(h.disk.path("shares", "notes"), 0o700))
	h.forgetBefore(second.Header.Scope)
	if h.disk.readCharter(first) == nil || log.Count("could not be deleted") != 1 {
		t.Errorf("promise 13, that nodes cannot hand in a round's shares again: they are gone, or nothing says why: %s", log)
	}

	log = p.restartOn(0, localFiles{})
	h = p.holders[0]
	p.hand(0, p.envelopes[0])
	p.hand(0, second)
	h.forgetBefore(holders.Scope{Model: "cards", Round: 9})
	before := len(h.rounds)
	h.forgetBefore(second.Header.Scope)
	if before != 2 || len(h.rounds) != 1 || h.rounds[second.Header.Scope] == nil || log.String() != "" {
		t.Errorf("promise 13, that old shares are forgotten: it had %d rounds in memory, then %v; %s", before, h.rounds, log)
	}
	if _, err := os.Stat(h.disk.path("shares", "notes")); err != nil {
		t.Errorf("a folder that is no round's was deleted: %v", err)
	}
}

// Another bank has a share in each of these rounds, and has gone on to no other, so none can be deleted.
func TestAHolderKeepsOnlySoManyRounds(t *testing.T) {
	t.Parallel()
	p := newPanelWithLimit(t, 0)
	for n := 2; n <= maxRounds; n++ {
		expectAnswer(t, "the first bank", p.hand(0, p.encrypt(0, round.Number(n))), "")
		expectAnswer(t, "the other", p.hand(0, p.encrypt(100+n, round.Number(n))), "")
	}
	expectAnswer(t, "one round too many", p.hand(0, p.encrypt(0, maxRounds+1)), "never unmasked")
	expectAnswer(t, "another bank starts it", p.hand(0, p.encrypt(1, maxRounds+1)), "")
	expectAnswer(t, "the first bank joins it", p.hand(0, p.encrypt(0, maxRounds+1)), "")
}

func TestAHolderStartsOnlyWithSoundKeysAndTheirPledges(t *testing.T) {
	for want, spoil := range map[string]func(dir, key string) error{
		"has no keys":           func(_, key string) error { return os.Rename(key, key+".old") },
		"they could pledge":     func(dir, _ string) error { return os.Remove(filepath.Join(dir, "pledges")) },
		"is not a holder's":     func(_, key string) error { return os.WriteFile(key, []byte("rot"), 0o600) },
		"not a holder's secret": func(_, key string) error { return writePEM(key, "PRIVATE KEY") },
		".pem: ":                func(_, key string) error { return writePEM(key, pemType) },
		"other users can write": func(_, key string) error { return os.Chmod(key, 0o666) },
	} {
		dir := t.TempDir()
		_, key, err := Init(dir, "holder")
		must.Do(errors.Join(err, spoil(dir, key)))
		_, err = Open(Config{Dir: dir, Terms: round.Terms{Quorum: 1}})
		if err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("promise 13, that a holder pledges once: got %v, want %q", err, want)
		}
		if _, _, err := Init(dir, "holder"); (err == nil) != (want == "has no keys") {
			t.Errorf("promise 13, that a holder pledges once: new keys where it says %q give %v", want, err)
		}
	}
	if _, _, err := InitOn(failing("mkdir", "pledges"), t.TempDir(), "holder"); err == nil {
		t.Error("promise 13, that a holder pledges once: it has keys, and nowhere to record a pledge")
	}
}

func writePEM(path, kind string) error {
	return os.WriteFile(path, fmt.Appendf(nil, "-----BEGIN %s-----\nAAAA\n-----END %[1]s-----\n", kind), 0o600)
}

func TestAReadThatFailsOnceCostsNoOtherHoldersShare(t *testing.T) {
	p, isBroken := newPanelWithLimit(t, 0), false
	p.restartOn(0, watchedFiles{before: func(operation, _ string) error {
		if isBroken && operation == "read" {
			return errBroken
		}
		return nil
	}})
	e := p.envelopes[0]
	judge := holders.Call{Judge: &holders.Judge{
		Upload: holders.Upload{Bank: e.Header.Bank, ID: e.Header.ID()},
		Spares: map[int][]byte{1: e.Sealed[1]}, Copies: map[int][]byte{2: e.Sealed[2]},
	}}
	expectAnswer(t, "a pass", p.ask(0, judge), "")
	isBroken = true
	expectAnswer(t, "a pass on a broken disk", p.ask(0, judge), errBroken.Error())
	isBroken = false
	expectAnswer(t, "its own share again", p.hand(0, e), "")
	for seat := 1; seat <= 2; seat++ {
		if len(p.ask(0, holders.Call{Copies: &holders.Copies{Seat: seat, Uploads: p.without(-1)}}).Missed.Shares) != 1 {
			t.Errorf("promise 1, that a receipted update is saved: the share of seat %d is gone", seat)
		}
	}
}
