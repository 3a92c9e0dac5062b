package clustertest

import (
	"encoding/json"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/sealedsum/sealedsum/internal/admin/dealer"
	"github.com/sealedsum/sealedsum/internal/admin/devcluster"
	"github.com/sealedsum/sealedsum/internal/shared/kit"
	"github.com/sealedsum/sealedsum/internal/shared/policy"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

// WithPermit adds the authority's permit to the flags of a recovery or an override, if they have --first-round=N.
func WithPermit(t testing.TB, c *devcluster.Cluster, flags ...string) []string {
	t.Helper()
	for _, flag := range flags {
		if text, has := strings.CutPrefix(flag, "--first-round="); has {
			file := filepath.Join(t.TempDir(), "permit.json")
			if err := writePermit(c, text, file); err != nil {
				t.Fatal(err)
			}
			return append(slices.Clone(flags), "--permit="+file)
		}
	}
	return flags
}

func writePermit(c *devcluster.Cluster, firstRound, file string) error {
	first, err := strconv.ParseUint(firstRound, 10, 64)
	if err != nil {
		return err
	}
	operator, err := kit.Open(c.OperatorKit())
	if err != nil {
		return err
	}
	plan := policy.RestorePlan{RecoverWith: round.Number(first), Time: time.Now().UTC()}
	if err := plan.Sign(operator.Credentials); err != nil {
		return err
	}
	authority, err := dealer.Open(c.AuthorityDir())
	if err != nil {
		return err
	}
	permit, err := authority.PermitRecovery(plan)
	if err != nil {
		return err
	}
	text, _ := json.Marshal(permit) // plain fields, which always encode
	return os.WriteFile(file, text, 0o600)
}
