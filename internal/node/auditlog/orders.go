package auditlog

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"crypto/x509"
	"encoding/json"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/sealedsum/sealedsum/internal/node/rules"
	"github.com/sealedsum/sealedsum/internal/shared/clock"
	"github.com/sealedsum/sealedsum/internal/shared/identity"
	"github.com/sealedsum/sealedsum/internal/shared/policy"
	"github.com/sealedsum/sealedsum/internal/shared/round"
	"github.com/sealedsum/sealedsum/internal/shared/timing"
)

// OfOrder describes an order, whether or not it is sound.
func OfOrder(signed *policy.SignedOrder) Line {
	o := signed.Peek()
	line := Line{Action: "order", Round: cmp.Or(o.Open, o.Revert, o.Unpin)}
	if o.Abandon != nil {
		line.Round = o.Abandon.Round
	} else if o.Pin != nil {
		line.Round = o.Pin.Round
	}
	if o.Operator != "" { // It may not be an order at all.
		line.Detail = o.String()
	}
	line.Sequence, line.Hash = o.Sequence(), signed.Hash()
	return line
}

// FollowOrders records each order in a model's chain, whichever node took it, until ctx ends. The log itself says
// which it has already, so after a crash or an absence it misses none.
func (l *Log) FollowOrders(ctx context.Context, model string, head func() (*rules.State, <-chan struct{})) {
	recorded := l.recordedOrders(model)
	for done := (round.Position{}); ctx.Err() == nil; {
		state, changed := head()
		from := done.Count
		if from == 0 || !state.Extends(done) { // A restore has cut the chain short.
			from = rotatedAway(state.Orders, recorded)
		}
		l.recordOrders(ctx, model, state.Orders[from:], recorded)
		done = state.Position()
		clock.Await(ctx, changed, nil, timing.Idle)
	}
}

// RecordChain is FollowOrders for the chain of a model that has been removed.
func (l *Log) RecordChain(ctx context.Context, model string, chain []*policy.SignedOrder) {
	recorded := l.recordedOrders(model)
	l.recordOrders(ctx, model, chain[rotatedAway(chain, recorded):], recorded)
}

// rotatedAway counts the orders before the first of this very chain that the log has. The log may also have those of a
// chain that a restore has lost, whose numbers mean nothing here.
func rotatedAway(chain []*policy.SignedOrder, recorded map[round.Hash]bool) uint64 {
	return uint64(max(slices.IndexFunc(chain, func(o *policy.SignedOrder) bool { return recorded[o.Hash()] }), 0))
}

func (l *Log) recordOrders(ctx context.Context, model string, orders []*policy.SignedOrder, recorded map[round.Hash]bool) {
	for _, signed := range orders {
		if recorded[signed.Hash()] {
			continue
		}
		line := OfOrder(signed).By(signerOf(signed))
		line.Model, line.Outcome = model, InForce
		for !l.Record(line) && clock.Sleep(ctx, timing.Retry) {
		}
		recorded[line.Hash] = true
	}
}

// signerOf is for an order that the ledger has verified.
func signerOf(signed *policy.SignedOrder) (signer identity.Identity) {
	if cert, err := x509.ParseCertificate(signed.Signature.Certificate); err == nil {
		signer, _ = identity.Of(cert)
	}
	return signer
}

// recordedOrders returns the orders of a model that the files have.
// What cannot be read is only recorded again.
func (l *Log) recordedOrders(model string) map[round.Hash]bool {
	hashes := map[round.Hash]bool{}
	dir, name := filepath.Split(l.file.Filename)
	rotated := strings.TrimSuffix(name, filepath.Ext(name)) + "-"
	entries, _ := os.ReadDir(dir)
	for _, entry := range entries {
		if entry.Name() != name && !strings.HasPrefix(entry.Name(), rotated) {
			continue
		}
		file, err := os.Open(filepath.Join(dir, entry.Name()))
		if err != nil {
			continue
		}
		for lines := bufio.NewScanner(file); lines.Scan(); {
			var line Line
			if bytes.Contains(lines.Bytes(), []byte(InForce)) && json.Unmarshal(lines.Bytes(), &line) == nil &&
				line.Outcome == InForce && line.Model == model && line.Node == l.node {
				hashes[line.Hash] = true
			}
		}
		file.Close()
	}
	return hashes
}
