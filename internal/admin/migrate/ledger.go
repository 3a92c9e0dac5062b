package migrate

import (
	"cmp"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"

	"github.com/sealedsum/sealedsum/internal/shared/policy"
)

// orderKey is the key of an order in the ledger. A database has each key in one piece, so it is found without etcd,
// which a bank's program does not link.
var orderKey = regexp.MustCompile(`sealedsum/v1/(?:models/([^/]+)/)?state/order/(\d{20})`)

// checkHasOrders refuses a backup that lacks an order which a node's database has.
func (h *history) checkHasOrders(dataDir string) error {
	paths, _ := fs.Glob(os.DirFS(dataDir), "ledger/log-*/member/snap/db") // the pattern is sound
	if paths == nil {
		return nil // The node had no vote, or the ledger was in an existing etcd.
	}
	newest := slices.MaxFunc(paths, func(a, b string) int { return cmp.Or(len(a)-len(b), cmp.Compare(a, b)) })
	database, err := os.ReadFile(filepath.Join(dataDir, newest))
	for _, key := range orderKey.FindAllSubmatch(database, -1) {
		model := string(key[1])
		n, _ := strconv.Atoi(string(key[2])) // One that is too large gives the largest number.
		if slices.ContainsFunc(h.Chains, func(c chain) bool { return c.Model == model && len(c.Orders) < n }) {
			return fmt.Errorf("%s has order %d of model %s, which the backup lacks: %s",
				dataDir, n, cmp.Or(model, policy.FirstModel), backUpAgain)
		}
	}
	return err
}
