package campaign

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"github.com/sealedsum/sealedsum/internal/admin/dealer"
	"github.com/sealedsum/sealedsum/internal/shared/policy"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

// permitted returns the flags with which an override gives up the rounds before first.
func (n *nemesis) permitted(first round.Number) []string {
	file := filepath.Join(n.scratch, fmt.Sprintf("permit-%d.json", first))
	plan := policy.RestorePlan{RecoverWith: first, Time: time.Now().UTC()}
	authority, err := dealer.Open(dealer.AuthorityDir(n.kits))
	if err = errors.Join(err, plan.Sign(n.Operator.Credentials())); err == nil {
		permit, refused := authority.PermitRecovery(plan)
		text, _ := json.Marshal(permit) // plain fields, which always encode
		err = errors.Join(refused, os.WriteFile(file, text, 0o600))
	}
	n.must(err)
	return []string{"--first-round", fmt.Sprint(first), "--permit", file}
}
