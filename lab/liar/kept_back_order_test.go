package liar

import (
	"encoding/json"
	"fmt"
	"net"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/sealedsum/sealedsum/internal/admin/devcluster"
	"github.com/sealedsum/sealedsum/internal/shared/api"
	"github.com/sealedsum/sealedsum/internal/shared/must"
	"github.com/sealedsum/sealedsum/internal/shared/policy"
	"github.com/sealedsum/sealedsum/internal/shared/round"
	"github.com/sealedsum/sealedsum/internal/shared/transport"
)

// Bug 135. node-4 shows an order that it has kept back.
func TestANodeThatWaitsForAnOrderIsNotReadyUntilTheLiarIsRevoked(t *testing.T) {
	v := newVictim(t, func(s *devcluster.Spec) { s.Nodes = 4 })
	conn, operator := v.operator.Conn("node-2"), v.operator.Credentials()
	tip := v.forger().state().Tip()
	kept := must.Get(tip.Sign(operator, time.Now(), policy.Instruction{Drain: "node-1"}))
	must.Do(v.Kill("node-4"))
	v.awaitVoters("node-1", "node-2", "node-3") // The ledger would otherwise wait for it when another restarts.
	mux := http.NewServeMux()
	mux.HandleFunc("/v1/peer/testimony", func(w http.ResponseWriter, _ *http.Request) {
		json.NewEncoder(w).Encode(api.Testimony{NextOrder: kept})
	})
	server := &http.Server{Handler: mux}
	go server.Serve(transport.Listen(must.Get(net.Listen("tcp", v.Nodes()[3].Listen)), v.credentials(3).ServerTLS()))
	defer server.Close()

	// On a busy machine the liar's answer may come too late. The node is then ready, and must start again.
	for said, readyFor := error(nil), 0; !strings.Contains(fmt.Sprint(said), "node-4 shows an order"); {
		if readyFor%100 == 0 && said == nil {
			must.Do(v.Kill("node-2"))
			must.Do(v.Launch("node-2"))
			readyFor++
		}
		time.Sleep(20 * time.Millisecond)
		if said = v.Nodes()[1].Ready(v.ctx); v.ctx.Err() != nil {
			t.Fatal("/readyz never names the node that shows the order")
		} else if said == nil {
			readyFor++
		}
	}
	for revocation := (policy.Instruction{Revoke: new(round.RevocationOfNode("node-4"))}); ; {
		if _, err := conn.Order(v.ctx, operator, revocation); err == nil {
			break
		} else if v.ctx.Err() != nil {
			t.Fatal("the node does not take the revocation:", err)
		}
		time.Sleep(20 * time.Millisecond)
	}
	must.Do(v.WaitReady(v.ctx, "node-2"))
}
