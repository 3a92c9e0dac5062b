package daemon

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/sealedsum/sealedsum/internal/node/orders"
	"github.com/sealedsum/sealedsum/internal/node/peers"
	"github.com/sealedsum/sealedsum/internal/shared/clock"
	"github.com/sealedsum/sealedsum/internal/shared/durable"
	"github.com/sealedsum/sealedsum/internal/shared/kit"
	"github.com/sealedsum/sealedsum/internal/shared/refusal"
	"github.com/sealedsum/sealedsum/internal/shared/round"
	"github.com/sealedsum/sealedsum/internal/shared/timing"
	"github.com/sealedsum/sealedsum/internal/shared/version"
)

// formatMarker names an empty folder in the data folder. The version is in the name,
// so there is no content that could rot and keep a sound node from starting.
const formatMarker = "format-%d"

// checkDataFormat refuses a data folder that another release wrote and this one cannot
// read. Without this check the node would take its files for damaged, and replace them.
func checkDataFormat(dataDir string) error {
	entries, err := os.ReadDir(dataDir)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	newest := -1
	for _, entry := range entries {
		var found int
		if _, err := fmt.Sscanf(entry.Name(), formatMarker, &found); err == nil {
			newest = max(newest, found)
		}
	}
	if newest < 0 { // the folder is new, or its disk was replaced
		return nil
	}
	return version.Data.Check(dataDir, newest)
}

func markDataFormat(dataDir string) error {
	return durable.MkdirAll(filepath.Join(dataDir, fmt.Sprintf(formatMarker, version.Data.Current)), 0o700)
}

// federationMarker begins the name of another empty folder. The rest is the hash of the federation's genesis.
const federationMarker = "federation-"

// checkFederation refuses a data folder that another federation's node has used. This node would take that
// ledger for its own, and apply its own settings to it.
func checkFederation(dataDir string, k *kit.Kit) error {
	entries, err := os.ReadDir(dataDir)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	for _, entry := range entries {
		found, _ := strings.CutPrefix(entry.Name(), federationMarker)
		var genesis round.Hash
		if found != entry.Name() && genesis.UnmarshalText([]byte(found)) == nil && genesis != k.Federation.Genesis {
			return fmt.Errorf("%s has the data of another federation than this kit's; "+
				"give the node its own kit, or an empty data folder", dataDir)
		}
	}
	return nil
}

func markFederation(dataDir string, k *kit.Kit) error {
	return durable.MkdirAll(filepath.Join(dataDir, federationMarker+k.Federation.Genesis.String()), 0o700)
}

// watchVersion repeats checkPeers whenever this node has refused another for its protocol, and for as long as that
// fails. So a node that is left running while the others are upgraded says that it is not ready.
func (m *machine) watchVersion(ctx context.Context) {
	for ; ctx.Err() == nil; clock.Sleep(ctx, timing.ProbeTimeout) {
		if m.leftBehind.Load() == nil {
			select {
			case <-m.versionInDoubt:
			case <-ctx.Done():
				return
			}
		}
		if err := checkPeers(ctx, m.kit); err == nil {
			m.leftBehind.Store(nil)
		} else if m.leftBehind.Swap(&err) == nil {
			m.log.Error("this node's version is not the cluster's", "error", err)
		}
	}
}

// checkPeers stops a node that the others would refuse to talk to, before it touches the
// ledger. It takes a majority of those asked, so that one faulty node cannot keep the rest
// from starting. A node that does not answer raises no objection.
func checkPeers(ctx context.Context, k *kit.Kit) error {
	others := slices.DeleteFunc(slices.Clone(k.Federation.Nodes), func(a kit.Address) bool {
		return a.Name == k.Credentials.Self().Name
	})
	others = others[max(len(others)-orders.PeersToAsk, 0):]
	ctx, cancel := context.WithTimeout(ctx, timing.ProbeTimeout)
	defer cancel()
	ask := func(ctx context.Context, peer kit.Address) (struct{}, error) {
		return struct{}{}, orders.Ping(ctx, k, peer.Name, peer.URL)
	}
	majority, pending, refused := len(others)/2+1, len(others), 0
	for answer := range peers.All(ctx, others, ask) {
		pending--
		if refusal.Is(answer.Err, refusal.Incompatible) {
			refused++
		}
		if refused == majority {
			return fmt.Errorf("the other nodes refuse this one: %w", answer.Err)
		}
		if refused+pending < majority {
			break
		}
	}
	return nil
}
