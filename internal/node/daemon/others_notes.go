package daemon

// An existing etcd's terms say nothing of a restore, and any node can take one out of its records. A node whose disk
// is old or empty has no note of it either, and would name the backup's key, which an expelled bank may hold.
// So with such an etcd a node that starts names no key until two others have told it what they know. One may lie.

import (
	"context"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"github.com/sealedsum/sealedsum/internal/node/peers"
	"github.com/sealedsum/sealedsum/internal/shared/clock"
	"github.com/sealedsum/sealedsum/internal/shared/durable"
	"github.com/sealedsum/sealedsum/internal/shared/kit"
	"github.com/sealedsum/sealedsum/internal/shared/refusal"
	"github.com/sealedsum/sealedsum/internal/shared/round"
	"github.com/sealedsum/sealedsum/internal/shared/timing"
)

// newcomerMarker names an empty folder in the data folder. It is there from a start with
// an empty disk until the node knows as much as the others. Meanwhile its word counts for nothing.
const newcomerMarker = "knows-of-no-restore"

// markNewcomer must come before the store is made. A founder knows how the cluster began.
func (m *machine) markNewcomer() error {
	if !isExternal(m.config) || m.mayHave(storeDir) || m.mayHave(kit.GenesisFile) {
		return nil
	}
	return durable.MkdirAll(filepath.Join(m.config.DataDir, newcomerMarker), 0o700)
}

func (m *machine) mayHave(name string) bool {
	_, err := os.Stat(filepath.Join(m.config.DataDir, name))
	return !errors.Is(err, fs.ErrNotExist)
}

// lastRestore is the first round of the last restore that this node has a note of, or a signed order for.
func (m *machine) lastRestore() round.Number {
	state, _ := m.ledger.Head()
	return max(m.notedRestore, state.ResumedAt)
}

// wordOnRestores is what this node tells the others, or nil.
func (m *machine) wordOnRestores() *round.Number {
	if !isExternal(m.config) || m.mayHave(newcomerMarker) {
		return nil
	}
	return new(m.lastRestore())
}

// checkHeardOfRestores refuses until two other nodes have given their word.
func (m *machine) checkHeardOfRestores() error {
	if !isExternal(m.config) || m.heardRestore.Load() != nil {
		return nil
	}
	return refusal.New(refusal.Unavailable, "%s has started, and names no key until two other nodes "+
		"that have kept their disks tell it whether the cluster was restored: start them", m.config.Name)
}

// askOfRestores goes on until two nodes know of no later restore than this one does.
// It keeps nothing of what it hears, so a false word lasts only until two honest nodes have answered.
func (m *machine) askOfRestores(ctx context.Context) {
	ask := m.connections.Peers("", m.health, nil).Health
	for pause := timing.QuickRetry; isExternal(m.config) && ctx.Err() == nil; pause = min(2*pause, timing.SlowRetry) {
		var words []round.Number
		asking, cancel := context.WithTimeout(ctx, timing.Handshake)
		for answer := range peers.All(asking, m.somePeers(), ask) {
			if answer.Err == nil && answer.Value.LastRestore != nil {
				words = append(words, *answer.Value.LastRestore)
			}
			if slices.Sort(words); len(words) >= 2 && words[1] <= m.lastRestore() {
				break // A node that is stopped must not hold this one up.
			}
		}
		if cancel(); len(words) >= 2 {
			m.heardRestore.Store(&words[1])
			if words[1] <= m.lastRestore() && os.RemoveAll(filepath.Join(m.config.DataDir, newcomerMarker)) == nil {
				return
			}
		}
		clock.Sleep(ctx, pause)
	}
}
