package httpapi

import (
	"context"
	"fmt"
	"net/http"
	"slices"
	"strings"

	"github.com/sealedsum/sealedsum/internal/node/aggregator"
	"github.com/sealedsum/sealedsum/internal/node/rules"
	"github.com/sealedsum/sealedsum/internal/shared/api"
	"github.com/sealedsum/sealedsum/internal/shared/identity"
	"github.com/sealedsum/sealedsum/internal/shared/refusal"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

// Each added model has a Server of its own, with the same Routes. The first model's
// Server hands it the requests under /v1/models/NAME.

const modelPattern = api.ModelsPath + "{model}/"

// AddModel starts to serve an added model.
func (s *Server) AddModel(name string, other *Server) { s.models.Store(name, other) }

// AddStandIn has a node that never runs testify for an added model, until AddModel is called for it.
func (s *Server) AddStandIn(name string, n *aggregator.Node) { s.standIns.Store(name, n) }

// RemoveModel undoes both.
func (s *Server) RemoveModel(name string) {
	s.models.Delete(name)
	s.standIns.Delete(name)
}

func (s *Server) model(name string) *Server {
	found, _ := s.models.Load(name)
	other, _ := found.(*Server)
	return other
}

func (s *Server) routeToModel() http.HandlerFunc {
	refuse := s.counted(Route{modelPattern, anyone, (*Server).absentModel})
	return func(w http.ResponseWriter, r *http.Request) {
		name := r.PathValue("model")
		other := s.model(name)
		if other == nil || slices.Contains(s.state().RemovedModels, name) {
			refuse(w, r)
			return
		}
		request, url := *r, *r.URL
		url.Path, url.RawPath = "/v1"+strings.TrimPrefix(url.Path, api.ModelsPath+name), ""
		request.URL = &url
		other.mux.ServeHTTP(w, &request) // It is s that answers pings about the call.
	}
}

// absentModel asks the ledger before it denies a model, which may only just have been added.
// A testimony needs no ledger, since a forger could keep that from this node.
func (s *Server) absentModel(c *call) error {
	name := c.PathValue("model")
	if standIn, found := s.standIns.Load(name); found && c.caller.Role == identity.Node &&
		c.Method == http.MethodPost && c.URL.Path == api.ModelsPath+name+"/peer/testimony" {
		return c.testify(standIn.(*aggregator.Node))
	}
	state, err := s.Node.View.Fresh(c.Context())
	if err != nil {
		return err
	}
	if err := state.CheckHasModel(name); err != nil {
		return err
	}
	return refusal.New(refusal.Unavailable, "model %s is starting on this node; try another", name)
}

// authorizeByLedger lets a bank of any added model read the first model's orders, since those tell it of its own.
func (s *Server) authorizeByLedger(c *call) error {
	err := s.Node.View.Authorize(c.Context(), c.caller)
	isOfAllModels := c.Pattern == ordersPattern || c.Pattern == modelPattern
	if !isOfAllModels || c.caller.Role != identity.Bank || !refusal.Is(err, refusal.Forbidden) {
		return err
	}
	for _, name := range s.state().ModelNames() {
		its := error(refusal.New(refusal.Unavailable, "model %s is starting on this node; try another", name))
		if other := s.model(name); other != nil {
			its = other.Node.View.Authorize(c.Context(), c.caller)
		}
		if its == nil {
			return nil
		} else if !refusal.Is(its, refusal.Forbidden) && c.checkRevoked(s.state()) == nil {
			err = its
		}
	}
	return err
}

// isInAddedModel reports whether a revocation names a bank on some added model's roster.
func (s *Server) isInAddedModel(ctx context.Context, r *round.Revocation) bool {
	if r == nil || r.Role != string(identity.Bank) || s.state().CheckEnrolled(round.Bank(r.Name)) == nil {
		return false
	}
	return slices.ContainsFunc(s.state().ModelNames(), func(name string) bool {
		other := s.model(name)
		return other != nil &&
			other.Node.View.Check(ctx, func(its *rules.State) error { return its.CheckEnrolled(round.Bank(r.Name)) }) == nil
	})
}

// neededByModels says why an added model cannot do without a draining node yet, or returns "".
func (s *Server) neededByModels(ctx context.Context, name round.NodeName) string {
	first, err := s.Node.View.Fresh(ctx)
	if err != nil {
		return "the ledger cannot be read"
	}
	leaving, _ := first.Node(name)
	for _, model := range first.ModelNames() {
		why := "this node has not started it yet"
		if other := s.model(model); other != nil {
			why = other.stillNeeds(ctx, leaving)
		}
		if why != "" {
			return fmt.Sprintf("in model %s, %s", model, why)
		}
	}
	return ""
}

func (s *Server) stillNeeds(ctx context.Context, leaving round.Node) string {
	handover := s.handover(ctx)
	state, err := s.Node.View.Fresh(ctx)
	if err != nil {
		return "the ledger cannot be read"
	}
	// Until the model has heard of this very drain, it may give the node more shards.
	if copied, _ := state.Node(leaving.Name); !copied.Draining || copied.DrainOrder != leaving.DrainOrder {
		return "the drain has not begun"
	}
	return state.StillNeeded(leaving.Name, handover)
}
