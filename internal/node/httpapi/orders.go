package httpapi

import (
	"cmp"
	"context"
	"math/big"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/sealedsum/sealedsum/internal/node/admission"
	"github.com/sealedsum/sealedsum/internal/shared/api"
	"github.com/sealedsum/sealedsum/internal/shared/identity"
	"github.com/sealedsum/sealedsum/internal/shared/refusal"
	"github.com/sealedsum/sealedsum/internal/shared/round"
	"github.com/sealedsum/sealedsum/internal/shared/timing"
)

const (
	maxReasonBytes = 200
	maxSerialBits  = 160 // RFC 5280
	holdingTimeout = timing.ProbeTimeout + timing.DiskSync
)

type rule func(*round.State, round.Order) (*round.Change, error)

// order commits an operator's rule, and sends its outcome.
func (s *Server) order(c *call, r rule) error { return c.sendJSON(s.carryOut(c, r)) }

func (s *Server) carryOut(c *call, r rule) (*api.Outcome, error) {
	// On an old view, a rule might wrongly find that it has nothing to do.
	decided, err := s.Node.View.Fresh(c.Context())
	if err != nil {
		return nil, err
	}
	o := round.Order{Operator: c.caller.Name, Now: time.Now().UTC()}
	change, err := s.Node.View.Update(c.Context(), func(state *round.State) (*round.Change, error) {
		// Checked inside the transaction, so that no order follows its giver's revocation.
		if err := c.checkRevoked(state); err != nil {
			return nil, err
		}
		decided = state
		return r(state, o)
	})
	if err != nil {
		return nil, err
	}
	if change != nil {
		s.Log.Info("order", "operator", o.Operator, "what", change.Action.What)
	}
	after, err := s.Node.View.Fresh(c.Context())
	if err != nil {
		return nil, err
	}
	return &api.Outcome{Revision: after.Revision, NextRound: decided.Newest + 1, Warning: after.Shortfall()}, nil
}

func (c *call) checkRevoked(state *round.State) error {
	return state.CheckRevoked(string(c.caller.Role), c.caller.Name, c.caller.Serial)
}

func (s *Server) open(c *call) error {
	return s.order(c, func(state *round.State, o round.Order) (*round.Change, error) { return state.OpenRound(o, c.round) })
}

func (s *Server) abandon(c *call) error {
	var a api.Abandon
	if err := c.readJSON(&a); err != nil {
		return err
	}
	if a.Reason == "" || len(a.Reason) > maxReasonBytes {
		return refusal.New(refusal.BadRequest, "give a reason of 1 to %d bytes", maxReasonBytes)
	}
	return s.order(c, func(state *round.State, o round.Order) (*round.Change, error) {
		return state.Abandon(o, c.round, a.Reason)
	})
}

func (s *Server) setCap(c *call) error {
	var body api.Cap
	if err := c.readJSON(&body); err != nil {
		return err
	}
	if body.Cap == nil {
		return refusal.New(refusal.BadRequest, "give a cap, or 0 to suspend the bank")
	}
	return s.order(c, func(state *round.State, o round.Order) (*round.Change, error) {
		return state.SetCap(o, round.Bank(c.PathValue("name")), *body.Cap)
	})
}

func (s *Server) amend(c *call) error {
	var a round.Amendment
	if err := c.readJSON(&a); err != nil {
		return err
	}
	return s.order(c, func(state *round.State, o round.Order) (*round.Change, error) { return state.Amend(o, a) })
}

func (s *Server) revoke(c *call) error {
	var r round.Revocation
	if err := c.readJSON(&r); err != nil {
		return err
	}
	// Other tools print a serial number in upper case, with colons or leading zeros.
	serial, isSerial := new(big.Int).SetString(strings.ReplaceAll(r.Serial, ":", ""), 16)
	switch {
	case isSerial && serial.Sign() > 0 && serial.BitLen() <= maxSerialBits && r.Role+r.Name == "":
		r.Serial = serial.Text(16)
	case r.Serial != "" || !slices.Contains(anyone, identity.Role(r.Role)) || identity.CheckName(r.Name) != nil:
		return refusal.New(refusal.BadRequest, "give either a serial number in hexadecimal, or a role and a name")
	}
	if r.Serial == c.caller.Serial || r == (round.Revocation{Role: string(c.caller.Role), Name: c.caller.Name}) {
		return refusal.New(refusal.BadRequest, "you would lock yourself out; revoke %s with another operator's kit", r)
	}
	return s.order(c, func(state *round.State, o round.Order) (*round.Change, error) { return state.Revoke(o, r) })
}

func (s *Server) drain(c *call) error {
	var body api.Draining
	if err := c.readJSON(&body); err != nil {
		return err
	}
	return s.order(c, func(state *round.State, o round.Order) (*round.Change, error) {
		return state.Drain(o, round.NodeName(c.PathValue("name")), body.Draining)
	})
}

func (s *Server) remove(c *call) error {
	name, handover, waiting := round.NodeName(c.PathValue("name")), s.handover(c.Context()), ""
	outcome, err := s.carryOut(c, func(state *round.State, o round.Order) (*round.Change, error) {
		waiting = ""
		if _, present := state.Node(name); present {
			waiting = state.StillNeeded(name, handover)
		}
		return state.Remove(o, name, handover)
	})
	if err == nil {
		outcome.Waiting = waiting
	}
	return c.sendJSON(outcome, err)
}

// handover asks every usable node what it holds.
func (s *Server) handover(ctx context.Context) round.Handover {
	ctx, cancel := context.WithTimeout(ctx, holdingTimeout)
	defer cancel()
	state, _ := s.Node.View.State()
	h := round.Handover{Holdings: map[round.NodeName]round.Holding{}}
	var mu sync.Mutex
	var wg sync.WaitGroup
	for _, name := range state.UsableNodes() {
		wg.Go(func() {
			node, _ := state.Node(name)
			if holding, err := s.Peers.Holding(ctx, node); err == nil {
				mu.Lock()
				defer mu.Unlock()
				h.Holdings[name] = *holding
			}
		})
	}
	wg.Wait()
	for _, name := range s.Voters() {
		h.Voters = append(h.Voters, round.NodeName(name))
	}
	return h
}

func (s *Server) holding(c *call) error { return c.sendJSON(s.Node.Blobs.Holding()) }

func (s *Server) snapshot(c *call) error {
	if err := s.hold(c, admission.Request{Use: admission.Message, Bytes: maxJSONBytes}); err != nil {
		return err
	}
	state, err := s.Node.View.Fresh(c.Context())
	if err != nil {
		return err
	}
	return c.sendJSON(state.Snapshot(), c.checkRevoked(state))
}

func (s *Server) actions(c *call) error {
	if err := s.hold(c, admission.Request{Use: admission.Message, Bytes: maxJSONBytes}); err != nil {
		return err
	}
	state, err := s.Node.View.Fresh(c.Context())
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(c.Context(), timing.Stall)
	defer cancel()
	log, err := s.Node.View.Ledger.Actions(ctx)
	return c.sendJSON(log, cmp.Or(c.checkRevoked(state), err))
}
