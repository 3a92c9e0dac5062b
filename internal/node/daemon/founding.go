package daemon

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"os"
	"path/filepath"
	"strconv"

	"github.com/sealedsum/sealedsum/internal/node/rules"
	"github.com/sealedsum/sealedsum/internal/node/voter"
	"github.com/sealedsum/sealedsum/internal/shared/api"
	"github.com/sealedsum/sealedsum/internal/shared/clock"
	"github.com/sealedsum/sealedsum/internal/shared/durable"
	"github.com/sealedsum/sealedsum/internal/shared/refusal"
	"github.com/sealedsum/sealedsum/internal/shared/timing"
)

// A disk from a trial with the same kits has orders that pass for true ones, and perhaps a log that passes for the
// newest. So a data folder remembers its round.Head.Founding, and its node stays out of a cluster that has another.

// foundingMarker names an empty folder in the data folder.
const foundingMarker = "founding-%x"

// foundedNote is an empty file in a node's kit, which says that the kit has run a cluster.
const foundedNote = "founded"

// checkNeverFounded refuses a second founding. All that members signed in the first would pass in it too.
func checkNeverFounded(kitDir string) error {
	if _, err := os.Stat(filepath.Join(kitDir, foundedNote)); err != nil {
		return nil
	}
	return errors.New("this kit has run a cluster before: if that lives, just run the node; if it is lost, " +
		"run the node and 'sealedsum restore'; and if it was a trial or has no backup, deal new kits")
}

// recallFounding comes after the orders are recalled, and before the voter starts.
// A folder that has no marker yet may still have a voter's notes, or its log.
func (m *machine) recallFounding() error {
	marked, err := markedFounding(m.config.DataDir)
	showsLedger := marked != 0
	if !showsLedger {
		marked, showsLedger = voter.FoundingIn(filepath.Join(m.config.DataDir, ledgerDir))
	}
	m.ledger.OwnFounding.Store(marked)
	kept, _ := m.ledger.State()
	m.ledger.OrdersMayBeStray = marked == 0 && len(kept.Orders) > 0
	m.revocations.MayBeStray = m.ledger.OrdersMayBeStray && !showsLedger
	return err
}

func markedFounding(dataDir string) (marked uint64, err error) {
	entries, err := os.ReadDir(dataDir)
	for _, entry := range entries {
		_, _ = fmt.Sscanf(entry.Name(), foundingMarker, &marked) // Most names are of other things.
	}
	return marked, err
}

// keepFounding returns once both the ledger and the data folder name the founding.
// The folder keeps the first that it has had, since any node can change the head.
func (m *machine) keepFounding(ctx context.Context) {
	for ctx.Err() == nil {
		state, changed := m.ledger.Head()
		if state.HeadRevision == 0 {
			clock.Await(ctx, changed, nil, timing.Idle)
		} else if err := m.noteFounding(ctx); err == nil {
			return
		} else {
			m.log.Debug("could not note the cluster's founding", "error", err)
			clock.Await(ctx, changed, nil, timing.SlowRetry) // A voter may write it meanwhile.
		}
	}
}

func (m *machine) noteFounding(ctx context.Context) error {
	// With the embedded ledger it must be the voters' number, which disks without a marker go by.
	drawn := rand.Uint64() | 1
	if m.voter != nil {
		drawn = m.voter.Founding()
	}
	_, err := m.ledger.Update(ctx, func(s *rules.State) (*rules.Change, error) {
		return s.NoteFounding(cmp.Or(m.ledger.OwnFounding.Load(), drawn)), nil
	})
	if err != nil {
		return err
	}
	state, err := m.ledger.Sync(ctx)
	if err != nil {
		return err
	}
	if note := filepath.Join(m.kit.Dir, foundedNote); !durable.MayExist(note) {
		_ = durable.WriteFile(note, nil, 0o600) // A kit may be read-only.
	}
	founding := m.ledger.OwnFounding.Load()
	if founding == 0 && state.RestoredAt == 0 {
		return errors.New("its voter does not know of it yet")
	} else if founding == 0 {
		return nil
	}
	return durable.MkdirAll(filepath.Join(m.config.DataDir, fmt.Sprintf(foundingMarker, founding)), 0o700)
}

// unlessStray keeps a node that may have a trial's disk from refusing callers whom only the trial has revoked.
func (m *machine) unlessStray(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if (m.mayBeStray() || m.isStranger(r)) && r.URL.Path != api.PingPath {
			m.refuse(w, r, refusal.New(refusal.Unavailable, "the cluster was founded twice, and the data folder of %s "+
				"may be from the wrong time; try another node", m.config.Name))
			return
		}
		next.ServeHTTP(w, r)
	})
}

// foundingForPeers is what the node names in its calls, and holds callers to. Otherwise a trial's disk could show
// the true nodes its orders, for which they would then wait.
func (m *machine) foundingForPeers() uint64 {
	const unlikeAny = 2 // Foundings are odd.
	if m.revocations.MayBeStray {
		if state, _ := m.ledger.State(); state.HeadRevision == 0 {
			return unlikeAny
		}
	}
	return m.ledger.OwnFounding.Load()
}

func (m *machine) isStranger(r *http.Request) bool {
	named := r.Header.Get(api.HeaderFounding)
	own := m.foundingForPeers()
	return named != "" && own != 0 && named != strconv.FormatUint(own, 16)
}

func (m *machine) mayBeStray() bool {
	if state, _ := m.ledger.State(); state.HeadRevision != 0 {
		return false
	}
	return m.ledger.IsOfAnotherFounding() || m.voter != nil && m.voter.HasMetStrangers()
}
