package main

import (
	"errors"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/sealedsum/sealedsum/internal/admin/dealer"
	"github.com/sealedsum/sealedsum/internal/shared/kit"
	"github.com/sealedsum/sealedsum/internal/shared/model"
	"github.com/sealedsum/sealedsum/internal/shared/must"
	"github.com/sealedsum/sealedsum/internal/shared/plan"
)

// This clock moves only when everything waits for it, so a slow machine changes nothing.
func TestHowSoonAHolderLooksForARenewal(t *testing.T) {
	const year = 8760 * time.Hour
	for name, c := range map[string]struct {
		lifetime, within time.Duration
		orders           int64
		lastLook         error
	}{
		"with a year left":     {lifetime: year, within: time.Hour},
		"with 100 s left":      {lifetime: 100 * time.Second, within: 5 * time.Second},
		"after an order":       {lifetime: year, within: time.Second, orders: 1},
		"after a look in vain": {lifetime: year, within: time.Minute, lastLook: errors.New("no node answers")},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				var orders, looks atomic.Int64
				go keepLooking(t.Context(), kitThatLasts(t, c.lifetime), func() int { return int(orders.Load()) }, func() error {
					looks.Add(1)
					return c.lastLook
				})
				time.Sleep(time.Second)
				synctest.Wait()
				if looks.Load() != 1 {
					t.Fatal("a holder does not look when it starts")
				}
				orders.Store(c.orders)
				time.Sleep(c.within)
				synctest.Wait()
				if n := looks.Load() - 1; n != 1 {
					t.Errorf("it looked %d more times in %v, want once", n, c.within)
				}
			})
		})
	}
}

func kitThatLasts(t *testing.T, lifetime time.Duration) *kit.Kit {
	spec := dealer.Spec{Federation: dealer.Federation{
		Name: "test", Model: model.Flat(100), Profile: plan.Compact, Bound: 8, Quorum: 3, Deadline: time.Hour,
		CertificateLifetime: lifetime,
	}}
	for i, name := range []string{"a", "b", "c", "d"} {
		config := dealer.NewNodeConfig(name, name, "", 7000, kit.ExternalLedger{})
		spec.Nodes = append(spec.Nodes, dealer.Node{Config: config})
		spec.Banks = append(spec.Banks, dealer.Bank{Name: "bank-" + name, Cap: 10})
		spec.Holders = append(spec.Holders, dealer.Holder{Name: dealer.HolderName(i)})
	}
	dir := t.TempDir()
	must.Get(dealer.Deal(spec, dir))
	return must.Get(kit.Open(dealer.HolderDir(dir, dealer.HolderName(0))))
}
