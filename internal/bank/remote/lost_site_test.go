package remote

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/sealedsum/sealedsum/internal/shared/api"
	"github.com/sealedsum/sealedsum/internal/shared/clock"
	"github.com/sealedsum/sealedsum/internal/shared/knownbug"
	"github.com/sealedsum/sealedsum/internal/shared/mail"
	"github.com/sealedsum/sealedsum/internal/shared/round"
	"github.com/sealedsum/sealedsum/internal/shared/round/roundtest"
	"github.com/sealedsum/sealedsum/internal/shared/timing"
	"github.com/sealedsum/sealedsum/internal/shared/transport"
)

// crowdedSites are nodes that greet no bank before some time. Those of one site take no connection at all.
type crowdedSites struct {
	until time.Time
	lost  map[string]bool
}

func (s crowdedSites) RoundTrip(r *http.Request) (*http.Response, error) {
	const porchWait = 25 * time.Second
	queue, left := r.URL.Query().Get("queue"), time.Until(s.until)
	switch {
	case s.lost[r.URL.Hostname()]:
		clock.Sleep(r.Context(), timing.Handshake)
		return nil, errors.New("i/o timeout")
	case queue == api.QueueIfNone && left > 0:
		return nil, transport.ErrCrowded
	case queue == api.QueueWait && !clock.Sleep(r.Context(), min(left, porchWait)):
		return nil, r.Context().Err()
	case queue == api.QueueWait && left > porchWait:
		return nil, transport.ErrCrowded
	}
	return answer(http.StatusOK, api.Mail{Key: round.KeyID{1}, Witnesses: round.MostWitnesses})
}

// lateAfterCrowd returns how long after the crowd has gone a bank has its key. It asks the nodes in the order of
// their numbers, and siteOf says where each is. Site 0 is lost.
func lateAfterCrowd(t *testing.T, crowded time.Duration, siteOf func(node int) int) (late time.Duration) {
	synctest.Test(t, func(t *testing.T) {
		sites := crowdedSites{time.Now().Add(crowded), map[string]bool{}}
		var addresses []api.Address
		for i := range 15 {
			name := fmt.Sprintf("node-%02d", i)
			sites.lost[name] = siteOf(i) == 0
			addresses = append(addresses, api.Address{
				Name: round.NodeName(name), URL: "https://" + name + ":1", Zone: fmt.Sprint(siteOf(i)),
			})
		}
		env := &network{Credentials: roundtest.New().Bank("bank")}
		env.dialer.Wrap = func(http.RoundTripper) http.RoundTripper { return sites }
		cluster := NewIn(env, Pinned{}, addresses)
		slices.Sort(cluster.nodes.order)
		cluster.dealtBanks = timing.ManyBanks
		ctx, cancel := context.WithTimeout(t.Context(), time.Hour)
		defer cancel()
		if _, err := cluster.BaseKeyOf(ctx, 1, 0, func(*mail.Bundle) {}); err != nil {
			t.Fatal(err)
		}
		late = time.Since(sites.until)
		time.Sleep(time.Minute) // The pings end.
	})
	return late
}

// latestAfterCrowd is the worst of that over many orders of the nodes, and lengths of the crowd.
func latestAfterCrowd(t *testing.T) (latest time.Duration) {
	for first := range 15 {
		for crowded := 10 * time.Second; crowded < 5*time.Minute; crowded += 13 * time.Second {
			latest = max(latest,
				lateAfterCrowd(t, crowded, func(node int) int { return (first + node) % 15 / 5 }),
				lateAfterCrowd(t, crowded, func(node int) int { return (first + node) % 3 }),
			)
		}
	}
	return latest
}

func TestABankInACrowdDoesNotWaitAtOneLostNodeAfterAnother(t *testing.T) {
	if late := latestAfterCrowd(t); late >= 2*timing.Handshake {
		t.Errorf("it came back %v after the crowd had gone", late)
	}
}

// A round is kept open for 10 s after a node has last heard from a bank.
func TestABankIsBackBeforeTheRoundGivesItUp(t *testing.T) {
	if knownbug.Stands(t, "bug 590", "after the crowd had gone") {
		return
	}
	if late := latestAfterCrowd(t); late >= 10*time.Second {
		t.Errorf("it came back %v after the crowd had gone", late)
	}
}
