package client

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/sealedsum/sealedsum/internal/bank/inbox"
	"github.com/sealedsum/sealedsum/internal/shared/api"
	"github.com/sealedsum/sealedsum/internal/shared/identity"
	"github.com/sealedsum/sealedsum/internal/shared/refusal"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

// Verdict is how one of [Check]'s checks turned out.
type Verdict string

// Only Failed keeps a bank from its receipt or its result.
const (
	Passed  Verdict = "ok"
	Warning Verdict = "warning"
	Failed  Verdict = "failed"
)

// Finding is the outcome of one of [Check]'s checks.
type Finding struct {
	// Check is kit, certificate, protection, state, model, network, clock, mail, round, key or terms.
	Check   string  `json:"check"`
	Verdict Verdict `json:"verdict"`
	// Detail says in plain words what was found, and what to do about it.
	Detail string `json:"detail"`
	// Err is not nil if the verdict is Failed. It matches the [Code] that the bank's
	// own call would have, where there is one.
	Err error `json:"-"`
}

// renewalWarning is how long before its expiry a certificate is mentioned.
const renewalWarning = 30 * 24 * time.Hour

// Check says what stands between a bank and a receipt. It uploads nothing. Checks
// that depend on one that has failed are left out.
func Check(ctx context.Context, kitDir string, o Options) []Finding {
	c := &checker{}
	var err error
	c.Bank, err = open(ctx, kitDir, o)
	if refusal.Is(err, refusal.WrongKey) {
		c.fail("key", err)
	} else if err != nil {
		c.fail("kit", err)
	} else {
		defer c.Close()
		c.pass("kit", "%s, in the federation %q", c.Name(), c.kit.Federation.Name)
		c.checkCertificate()
		c.checkSecrets()
		c.checkState()
		c.checkModel()
		if c.checkNodes(ctx) {
			c.checkMail(ctx)
			c.checkCluster(ctx)
		}
	}
	return c.findings
}

type checker struct {
	*Bank
	findings []Finding
}

func (c *checker) pass(check, format string, args ...any) {
	c.findings = append(c.findings, Finding{Check: check, Verdict: Passed, Detail: fmt.Sprintf(format, args...)})
}

func (c *checker) warn(check, format string, args ...any) {
	c.findings = append(c.findings, Finding{Check: check, Verdict: Warning, Detail: fmt.Sprintf(format, args...)})
}

func (c *checker) fail(check string, err error) {
	detail := err.Error()
	if refused, ok := errors.AsType[*refusal.Error](err); ok {
		detail = refused.Message
	}
	c.findings = append(c.findings, Finding{check, Failed, detail, publicError(err, nil)})
}

func (c *checker) checkCertificate() {
	switch cert := c.kit.Credentials.Certificate(); {
	case time.Now().Before(cert.NotBefore):
		c.fail("certificate", refusal.New(refusal.Forbidden,
			"it is not valid until %s, so this machine's clock is probably behind; set it", cert.NotBefore.Format(time.RFC3339)))
	case time.Until(cert.NotAfter) < renewalWarning:
		c.warn("certificate", "it expires on %s; have the authority run 'sealedsum cert renew'",
			cert.NotAfter.Format(time.DateOnly))
	default:
		c.pass("certificate", "valid until %s", cert.NotAfter.Format(time.DateOnly))
	}
}

func (c *checker) checkSecrets() {
	switch exposed, plain := c.kit.ExposedSecrets(), c.kit.ClearSecrets(); {
	case len(exposed) > 0:
		c.warn("protection", "other users can read %s; run 'chmod go-rwx' on each, "+
			"and if anybody may have copied one, tell the operator", strings.Join(exposed, ", "))
	case identity.IsLocked(c.kit.Dir) && len(plain) > 0:
		c.warn("protection", "the kit has a passphrase, but not for %s; run 'sealedsum kit encrypt' again",
			strings.Join(plain, ", "))
	case identity.IsLocked(c.kit.Dir):
		c.pass("protection", "they are encrypted")
	default:
		c.pass("protection", "only their owner can read them; 'sealedsum kit encrypt' would also encrypt them")
	}
}

func (c *checker) checkMail(ctx context.Context) {
	if err := c.collect(ctx, inbox.CollectAgain); err != nil {
		c.warn("mail", "a renewed certificate or a new key could not be picked up: %v", err)
		return
	}
	c.pass("mail", "the kit has all that the cluster holds for it, and a certificate until %s",
		c.kit.Credentials.Certificate().NotAfter.Format(time.DateOnly))
}

func (c *checker) checkState() {
	if err := c.outbox().CheckWritable(); err != nil {
		c.fail("state", fmt.Errorf("receipts cannot be kept: %w", err))
		return
	}
	c.pass("state", "%s can be written", c.state)
}

func (c *checker) checkModel() {
	if key := c.keys()[len(c.keys())-1]; c.shapes.in(newest) == nil && key.Plan().Parameters != c.Parameters() {
		c.fail("model", refusal.New(refusal.WrongKey,
			"the kit's model has %d parameters and its newest key is for %d; "+
				"ask for the federation's current key and federation.json",
			c.Parameters(), key.Plan().Parameters))
		return
	}
	c.pass("model", "%d parameters, each within ±%g; 'sealedsum describe' lists the tensors", c.Parameters(), c.Bound())
}

func (c *checker) checkCluster(ctx context.Context) {
	status, err := c.status(ctx)
	if err != nil {
		c.fail("round", err)
		return
	}
	agreed, terms := c.choices.terms(), round.Terms{Quorum: status.Quorum, LargestPortion: status.LargestPortion}
	if status.Phase == "" {
		c.warn("terms", "there is no round to compare with this kit's terms, which are %s", agreed)
	} else if err := terms.CheckAgreed(status.NewestRound, agreed); err != nil {
		c.fail("terms", err)
	} else {
		c.pass("terms", "round %d has %s, which keeps to this kit's terms", status.NewestRound, terms)
	}
	c.checkHolders(status)
	if published, err := c.state.LastFetched(); err != nil {
		c.fail("state", err)
	} else if published > status.NewestRound {
		c.fail("round", refusal.New(refusal.VerificationFailed,
			"the cluster's newest round is %d, but this bank has fetched round %d; tell the operator",
			status.NewestRound, published))
	} else if status.OpenRound == 0 {
		c.warn("round", "none is open, so the key and the bank's enrolment could not be checked. %s", status.Why)
	} else {
		c.checkOpenRound(ctx, status.OpenRound)
	}
}

// checkHolders fails if too few key holders could take an upload.
func (c *checker) checkHolders(status *api.Status) {
	var missing []string
	for _, holder := range status.Holders {
		if holder.Away || holder.Problem != "" {
			missing = append(missing, holder.Name)
		}
	}
	key := c.keys().forUpload(status.NewestRound)
	switch well := len(status.Holders) - len(missing); {
	case len(status.Holders) == 0:
	case missing == nil:
		c.pass("holders", "all %d key holders can take an upload", well)
	case key.Holders() != nil && well < key.Holders().Threshold:
		c.fail("holders", refusal.New(refusal.Unavailable, "only %d key holders can take an upload, which needs %d; "+
			"tell whoever runs %s", well, key.Holders().Threshold, strings.Join(missing, ", ")))
	default:
		c.warn("holders", "rounds go on without %s", strings.Join(missing, ", "))
	}
}

// checkOpenRound asks to begin an upload, which the cluster judges as it would a real one.
func (c *checker) checkOpenRound(ctx context.Context, n round.Number) {
	if err := c.settleKey(ctx, n); err != nil {
		c.fail("key", err)
		return
	}
	usable, err := c.uploadKey(n)
	if err != nil {
		c.fail("key", err)
		return
	}
	key := round.KeyID(usable.ID())
	_, err = c.cluster.Begin(ctx, n, api.Begin{Key: key, Weight: 1})
	switch {
	case err == nil, refusal.Is(err, refusal.BadUpdate): // only the made-up weight can be bad
		c.pass("key", "round %d uses this kit's key %s", n, key)
		c.pass("round", "round %d is open to this bank", n)
	case refusal.Is(err, refusal.WrongKey):
		c.fail("key", err)
	case refusal.Is(err, refusal.Duplicate):
		c.pass("round", "this bank already has its receipt for round %d", n)
	case refusal.Is(err, refusal.RoundClosed):
		c.warn("round", "round %d closed during the check; run it again", n)
	default:
		c.fail("round", err)
	}
}

// FirstFailure returns the error of the first check that failed, or nil.
func FirstFailure(findings []Finding) error {
	if i := slices.IndexFunc(findings, func(f Finding) bool { return f.Err != nil }); i >= 0 {
		return findings[i].Err
	}
	return nil
}
