package main

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/sealedsum/sealedsum/internal/admin/operate"
	"github.com/sealedsum/sealedsum/internal/bank/remote"
	"github.com/sealedsum/sealedsum/internal/shared/api"
	"github.com/sealedsum/sealedsum/internal/shared/durable"
	"github.com/sealedsum/sealedsum/internal/shared/round"
	"github.com/sealedsum/sealedsum/internal/shared/timing"
)

// Nothing can be written to the disks of the nodes that a recovery names as gone. If they turn up after the others
// are lost, only the operator's kit can tell that the ledger has gone on without them.

// recovered is a kit's note of its last recovery of one ledger.
type recovered struct {
	Term       uint64       `json:"term"` // in which the ledger went on
	FirstRound round.Number `json:"first_round"`
}

// recoveredFile is for the ledger in a node's report. It also returns the term of that ledger's last known commit.
func recoveredFile(stateDir string, s *api.Standing) (path string, term uint64) {
	var report struct {
		Membership struct {
			Origin uint64
			At     struct{ Term uint64 }
		}
	}
	_ = json.Unmarshal(s.Report, &report) // A node with no report knows of no commit.
	name := fmt.Sprintf("recovered-%x", report.Membership.Origin)
	return filepath.Join(stateDir, filepath.Dir(seenFile), name), report.Membership.At.Term
}

func readRecovered(path string) (r recovered, err error) {
	data, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return r, nil
	}
	if err == nil && !durable.DecodeRecord(data, &r) {
		err = fmt.Errorf("%s is damaged: delete it, and go on with no node that was ever named as gone", path)
	}
	return r, err
}

// noteRecovery takes the lowest term that the nodes name, or one of them could make the next recovery cost a round.
func noteRecovery(stateDir string, nodes operate.Survey, first round.Number) error {
	var path string
	var lowest uint64
	for _, row := range nodes.Heard().Where(func(s *api.Standing) bool { return s.HasLedger && s.IsVoter }) {
		if file, term := recoveredFile(stateDir, row.Standing); term != 0 && (lowest == 0 || term < lowest) {
			path, lowest = file, term
		}
	}
	if lowest == 0 {
		return nil
	}
	before, _ := readRecovered(path) // A damaged note is replaced.
	if err := (recovered{max(before.Term, lowest), max(before.FirstRound, first)}).write(path); err != nil {
		return err
	}
	return os.RemoveAll(expectedFile(stateDir))
}

func (r recovered) write(path string) error {
	data, _ := durable.EncodeRecord(r) // numbers always encode
	return cmp.Or(durable.MkdirAll(filepath.Dir(path), 0o700), durable.WriteFile(path, data, 0o600))
}

func expectedFile(stateDir string) string {
	return filepath.Join(stateDir, filepath.Dir(seenFile), "recovering")
}

// expectRecovery comes before the nodes are told, since they go on even if the command is cut short.
func expectRecovery(stateDir string, first round.Number) error {
	return recovered{FirstRound: first}.write(expectedFile(stateDir))
}

// noteExpectedRecovery is for any later command that finds the ledger working. If it fails, the next tries again.
func noteExpectedRecovery(ctx context.Context, stateDir string, first *remote.Cluster) {
	if path := expectedFile(stateDir); durable.MayExist(path) {
		ctx, cancel := context.WithTimeout(ctx, 2*timing.ProbeTimeout)
		defer cancel()
		expected, _ := readRecovered(path) // The term is worth noting even without the first round.
		_ = noteRecovery(stateDir, operate.TakeSurvey(ctx, first, nil), expected.FirstRound)
	}
}

// missedRecovery returns the kit's note if every log that the nodes have ends before it, and otherwise zero.
func missedRecovery(stateDir string, nodes operate.Survey) (recovered, error) {
	var newest *api.Standing
	for _, row := range nodes.Heard() {
		if s := row.Standing; s.Log != nil && s.Log.Index > 0 && (newest == nil || s.Log.Term > newest.Log.Term) {
			newest = s
		}
	}
	if newest == nil {
		return recovered{}, nil
	}
	path, _ := recoveredFile(stateDir, newest)
	last, err := readRecovered(path)
	if err != nil || last.Term <= newest.Log.Term {
		return recovered{}, err
	}
	return last, nil
}
