package control

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/sealedsum/sealedsum/internal/node/ledger"
	"github.com/sealedsum/sealedsum/internal/node/view"
	"github.com/sealedsum/sealedsum/internal/shared/policy"
)

func TestAnIdleNodeProbesRarelyAndAccountsForTheDelay(t *testing.T) {
	for _, tc := range []struct {
		what                           string
		replaceAfter, wokenAfter, want time.Duration
	}{
		{"idle", 10 * time.Second, time.Hour, 4 * time.Second},
		{"woken", 10 * time.Second, 2 * time.Second, 2 * time.Second},
		{"a short replace_after", 2 * time.Second, time.Hour, time.Second},
	} {
		synctest.Test(t, func(t *testing.T) {
			l := ledger.New(nil, policy.Policy{}, "self", nil)
			defer time.AfterFunc(tc.wokenAfter, l.Activity().Note).Stop()
			began := time.Now()
			overslept := New(Config{View: &view.View{Ledger: l}}).pauseProbes(t.Context(), tc.replaceAfter)
			if took := time.Since(began); took != tc.want || overslept != took-time.Second {
				t.Errorf("%s: it paused for %v, and counts %v of that as unusual", tc.what, took, overslept)
			}
		})
	}
}
