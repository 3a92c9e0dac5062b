package daemon_test

import (
	"testing"

	"github.com/sealedsum/sealedsum/internal/admin/devcluster/clustertest"
	"github.com/sealedsum/sealedsum/internal/admin/operate"
	"github.com/sealedsum/sealedsum/internal/shared/api"
	"github.com/sealedsum/sealedsum/internal/shared/must"
	"github.com/sealedsum/sealedsum/internal/shared/refusal"
)

func TestARecoveryThatComesJustAfterTheLedgerIsBackMayBeTriedAgain(t *testing.T) {
	t.Parallel()
	ctx, c := clustertest.Context(t), clustertest.Up(t, clustertest.Small())
	operator := clustertest.Operator(t, c)
	var well operate.Survey
	for len(well) == 0 {
		must.Do(ctx.Err())
		well = operate.TakeSurvey(ctx, operator, nil).Where(func(s *api.Standing) bool { return !s.IsWaiting })
	}
	err := well[0].Conn.Recover(ctx, api.Recovery{Start: well[0].Standing.Start})
	if !refusal.Is(err, refusal.Unavailable) {
		t.Errorf("the node answers %v", err)
	}
}
