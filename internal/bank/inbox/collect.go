package inbox

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/sealedsum/sealedsum/internal/bank/remote"
	"github.com/sealedsum/sealedsum/internal/shared/kit"
	"github.com/sealedsum/sealedsum/internal/shared/mail"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

// ErrBadLetter is in the error of Collect if a letter came, but could not be taken in.
var ErrBadLetter = errors.New("the letter from the cluster was refused")

// Collect takes in the kit's letter, if the cluster has a newer one. It makes one attempt. k must
// be the kit as it is for the first model, and c may be the cluster of any model.
func Collect(ctx context.Context, k *kit.Kit, c *remote.Cluster) error {
	r := &receiver{kit: k}
	after := k.Edition()
	if k.Credentials.ExpiryWarning() != "" {
		after = 0 // A restored authority's renewal may have a lower edition than the kit.
	}
	err := c.ReadMail(ctx, after, r.receive)
	r.showRenewal(ctx, c)
	return cmp.Or(r.failure, err)
}

// CollectAgain is Collect for a kit that may lack a key. It reads the letter whatever its
// edition, and keeps trying for as long as the cluster's other methods do, which a slow link needs.
func CollectAgain(ctx context.Context, k *kit.Kit, c *remote.Cluster) error {
	r := &receiver{kit: k}
	_, err := c.BaseKeyOf(ctx, 0, 0, r.receive)
	r.showRenewal(ctx, c)
	return cmp.Or(r.failure, err)
}

// CollectFor is Collect that also returns the key in the banks' kits that round n has, on the word of two
// nodes. If it returns no error but badLetter, the key is right, and the kit may lack it.
func CollectFor(
	ctx context.Context, k *kit.Kit, c *remote.Cluster, n round.Number,
) (key round.KeyID, badLetter, err error) {
	r := &receiver{kit: k}
	key, err = c.BaseKeyOf(ctx, n, k.Edition(), r.receive)
	r.showRenewal(ctx, c)
	return key, r.failure, err
}

// receiver takes in the letters from several nodes, of which one may lie.
type receiver struct {
	kit                  *kit.Kit
	hasTaken, hasRenewed bool
	failure              error
}

func (r *receiver) receive(bundle *mail.Bundle) {
	before := r.kit.Credentials.Certificate()
	switch err := Receive(r.kit, bundle); {
	case err == nil:
		r.hasTaken, r.failure = true, nil
		r.hasRenewed = r.hasRenewed || !r.kit.Credentials.Certificate().Equal(before)
	case !r.hasTaken && !errors.Is(err, kit.ErrOldLetter): // Another process may have been quicker.
		r.failure = fmt.Errorf("%w: %w", ErrBadLetter, err)
	}
}

// showRenewal calls with the new certificate, so that the operators see that it has arrived.
func (r *receiver) showRenewal(ctx context.Context, c *remote.Cluster) {
	if r.hasRenewed {
		c.CloseIdle()
		_ = c.ReadMail(ctx, r.kit.Edition(), r.receive) // The next call would show it too.
	}
}

// Interval is how often a program that has no other reason to should call Collect. It is shorter
// when little of the certificate's life is left, so that a late renewal still comes in time.
func Interval(k *kit.Kit) time.Duration {
	return min(max(time.Until(k.Credentials.Certificate().NotAfter)/20, time.Second), time.Hour)
}
