package daemon

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"slices"
	"time"

	"github.com/sealedsum/sealedsum/internal/node/auditlog"
	"github.com/sealedsum/sealedsum/internal/node/orders"
	"github.com/sealedsum/sealedsum/internal/node/peers"
	"github.com/sealedsum/sealedsum/internal/shared/api"
	"github.com/sealedsum/sealedsum/internal/shared/clock"
	"github.com/sealedsum/sealedsum/internal/shared/identity"
	"github.com/sealedsum/sealedsum/internal/shared/kit"
	"github.com/sealedsum/sealedsum/internal/shared/mail"
	"github.com/sealedsum/sealedsum/internal/shared/refusal"
	"github.com/sealedsum/sealedsum/internal/shared/timing"
)

// A node with a read-only kit keeps its renewal in its data folder, and so loses it with its disk. The ledger
// still has it. That letter is no secret, and a running node shows its certificate to anybody who connects.

// renewalPath is all that a connection without a verified certificate can ask for.
const renewalPath = "/v1/peer/renewal"

// renewal is the answer there. Trust has the authorities that the letter's certificate should name.
type renewal struct {
	mail.Signed
	Trust []byte `json:"trust,omitempty"`
}

// openRenewed opens a node's kit. If its certificate has expired, it first asks the other nodes for the renewal.
func openRenewed(ctx context.Context, kitDir string, log *slog.Logger) (*kit.Kit, kit.NodeConfig, error) {
	k, config, err := kit.OpenNodeOfAnyAge(kitDir)
	if err != nil {
		return nil, config, err
	}
	expired := k.Credentials.CheckExpiry()
	if expired == nil {
		return k, config, nil
	}
	others := slices.DeleteFunc(slices.Clone(k.Federation.Nodes), func(a kit.Address) bool {
		return a.Name == config.Name
	})
	if err := fetchRenewal(ctx, k, others, log.With("node", config.Name)); err != nil {
		return nil, config, errors.Join(expired, err)
	}
	return kit.OpenNode(kitDir)
}

// fetchRenewal asks some nodes for the letter that renews a node's expired certificate, and takes it in.
func fetchRenewal(ctx context.Context, k *kit.Kit, others []kit.Address, log *slog.Logger) error {
	ctx, cancel := context.WithTimeout(ctx, timing.Handshake)
	defer cancel()
	var failures []error
	for answer := range peers.All(ctx, others, func(ctx context.Context, peer kit.Address) (renewal, error) {
		conn := api.Dial(peer.URL, k.Credentials.LapsedClientTLS(peer.Name), nil)
		defer conn.CloseIdle()
		var answer renewal
		err := conn.Call(ctx, http.MethodGet, renewalPath, nil, &answer)
		return answer, err
	}) {
		from, err := others[answer.Index].Name, answer.Err
		if err == nil {
			err = takeRenewal(k, answer.Value)
		}
		if err == nil {
			log.Info("took in the authority's letter", "from", from)
			return nil
		}
		if len(failures) < orders.PeersToAsk {
			failures = append(failures, fmt.Errorf("%s gave no renewal: %v", from, err))
		}
	}
	return cmp.Or(errors.Join(failures...), errors.New("it knows of no other node"))
}

// takeRenewal takes a letter only for the key in use. Another node must not choose when a requested key takes over.
func takeRenewal(k *kit.Kit, answer renewal) error {
	letter, err := answer.Open(k.Credentials, k.Federation.Genesis)
	if err != nil {
		return err
	}
	if letter.To() != k.Credentials.Self() {
		return errors.New("it sent a letter for another key")
	}
	return k.TakeLetter(letter, answer.Trust)
}

// withRenewals keeps connections without a verified certificate away from the API.
func (m *machine) withRenewals(next http.Handler) http.Handler {
	turn := make(chan struct{}, 1)
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.TLS != nil && len(r.TLS.VerifiedChains) > 0 {
			next.ServeHTTP(w, r)
			return
		}
		// Such a caller gets one answer, and no time to send a body.
		w.Header().Set("Connection", "close")
		_ = http.NewResponseController(w).SetReadDeadline(time.Now().Add(timing.Handshake))
		answer, err := m.renewalFor(r, turn)
		if err != nil {
			m.refuse(w, r, err)
			return
		}
		w.Header().Set("Content-Type", "application/json")
		_ = json.NewEncoder(w).Encode(renewal{*answer, m.kit.Credentials.TrustNews()})
	})
}

// refuse is for a call that does not reach the API.
func (m *machine) refuse(w http.ResponseWriter, r *http.Request, err error) {
	problem := api.ProblemOf(refusal.From(err))
	line := auditlog.Line{Address: r.RemoteAddr, Action: "call", Outcome: string(problem.Code), Detail: problem.Message}
	if r.TLS != nil && len(r.TLS.PeerCertificates) > 0 { // Even a lapsed one has been checked in the handshake.
		caller, _ := identity.Of(r.TLS.PeerCertificates[0])
		line = line.By(caller)
	}
	m.audit.RecordRefusal(line)
	w.Header().Set("Content-Type", "application/problem+json")
	w.WriteHeader(problem.Status)
	_ = json.NewEncoder(w).Encode(problem) // a caller that has gone needs no answer
}

// renewalFor returns the published letter that renews the very key with which a node has called.
func (m *machine) renewalFor(r *http.Request, turn chan struct{}) (*mail.Signed, error) {
	caller, err := m.kit.Credentials.LapsedPeer(r.TLS)
	if err != nil || r.Method != http.MethodGet || r.URL.Path != renewalPath {
		return nil, refusal.New(refusal.Forbidden, "this connection may only ask for a node's renewal")
	}
	ctx, cancel := context.WithTimeout(r.Context(), timing.Handshake)
	defer cancel()
	if err := m.first().node.View.Authorize(ctx, caller); err != nil {
		return nil, err
	}
	// One at a time, and with a pause, so that an old key cannot load the ledger.
	select {
	case turn <- struct{}{}:
		defer func() { <-turn }()
	case <-ctx.Done():
	}
	if !clock.Sleep(ctx, timing.QuickRetry) {
		return nil, refusal.New(refusal.Unavailable, "%s is busy; ask another node", m.config.Name)
	}
	// An old view could miss a revocation.
	state, err := m.first().node.View.Fresh(ctx)
	if err != nil {
		// The ledger may be waiting for this very caller.
		if signed := m.keptLetter(caller); signed != nil {
			return signed, m.checkWithoutLedger(ctx, caller, r.TLS.PeerCertificates[0])
		}
		return nil, err
	}
	if err := state.CheckRevoked(string(identity.Node), caller.Name, caller.Serial); err != nil {
		return nil, err
	}
	bundle, err := m.postbox.Get(ctx, caller, 0)
	if err != nil {
		return nil, err
	}
	if bundle != nil {
		if letter, err := bundle.Letters[0].Peek(); err == nil && letter.To() == caller {
			return &bundle.Letters[0], nil
		}
	}
	return nil, refusal.New(refusal.NotHeld, "no renewal has been published for this key of %s", caller)
}
