package remote

import (
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"github.com/sealedsum/sealedsum/internal/shared/api"
	"github.com/sealedsum/sealedsum/internal/shared/clock"
	"github.com/sealedsum/sealedsum/internal/shared/mail"
	"github.com/sealedsum/sealedsum/internal/shared/round"
	"github.com/sealedsum/sealedsum/internal/shared/round/roundtest"
)

var oldKey, newKey = round.KeyID{1}, round.KeyID{2}

// laggingNodes have the new key in their ledger, and the old one in their views. Only the view of e may have the new.
type laggingNodes struct {
	viewOfE round.KeyID
	eTakes  time.Duration
	others  []round.NodeName
}

func (l laggingNodes) RoundTrip(r *http.Request) (*http.Response, error) {
	m, takes := api.Mail{Key: newKey, Witnesses: round.MostWitnesses}, 10*time.Millisecond
	if r.URL.Query().Has("view") {
		m.Key, m.Others = oldKey, l.others
		if r.URL.Hostname() == "e" {
			m.Key = l.viewOfE
		}
	}
	if r.URL.Hostname() == "e" {
		takes = l.eTakes
	}
	if !clock.Sleep(r.Context(), takes) {
		return nil, r.Context().Err()
	}
	return answer(http.StatusOK, m)
}

func TestTheViewsOfTheNodesNameAKeyOnlyIfAllAgree(t *testing.T) {
	five := []round.NodeName{"a", "b", "c", "d", "e"}
	for name, c := range map[string]struct {
		nodes laggingNodes
		want  round.KeyID
	}{
		"no order is confirmed":            {laggingNodes{oldKey, 20 * time.Millisecond, five}, oldKey},
		"its witness answers last":         {laggingNodes{newKey, 20 * time.Millisecond, five}, newKey},
		"its witness is silent":            {laggingNodes{newKey, time.Hour, five}, newKey},
		"its witness is not in the bank's": {laggingNodes{oldKey, 0, append(five, "f")}, newKey},
	} {
		synctest.Test(t, func(t *testing.T) {
			env := &network{Credentials: roundtest.New().Bank("bank")}
			env.dialer.Wrap = func(http.RoundTripper) http.RoundTripper { return c.nodes }
			var addresses []api.Address
			for _, name := range five {
				addresses = append(addresses, api.Address{Name: name, URL: "https://" + string(name) + ":1"})
			}
			cluster, began := NewIn(env, Pinned{}, addresses), time.Now()
			cluster.dealtBanks = 10
			key, err := cluster.BaseKeyOf(t.Context(), 1, 0, func(*mail.Bundle) {})
			if took := time.Since(began); err != nil || key != c.want || took > 100*time.Millisecond {
				t.Errorf("%s: key %s after %s: %v", name, key, took, err)
			}
			cluster.CloseIdle()
			time.Sleep(time.Minute) // for the last pings to end
		})
	}
}
