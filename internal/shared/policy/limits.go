package policy

import (
	"cmp"
	"time"

	"github.com/sealedsum/sealedsum/internal/shared/refusal"
)

// The upper limits of the settings. They bind new orders and new federations. A chain may have larger numbers from
// before there were limits, so no arithmetic on a setting may rely on them.
const (
	// MaxRetainRounds keeps the status, which lists every retained round, within one answer.
	MaxRetainRounds = 10_000
	// MaxDuration is the limit of the deadline, the cadence, and the time to replace a node.
	MaxDuration   = 366 * 24 * time.Hour
	MaxGroupBanks = 1_000_000
	MaxLowBits    = 64
)

// CheckLimits refuses a setting that is above its limit.
func (s Settings) CheckLimits() error {
	return cmp.Or(
		atMost("retain_rounds", s.RetainRounds, MaxRetainRounds), atMost("deadline", s.Deadline, MaxDuration),
		atMost("cadence", s.Cadence, MaxDuration), atMost("replace_after", s.ReplaceAfter, MaxDuration),
		atMost("group_banks", s.GroupBanks, MaxGroupBanks), atMost("low_bits", s.LowBits, MaxLowBits),
	)
}

// CheckLimits refuses a new order that would take a setting above its limit.
func (i Instruction) CheckLimits() error {
	var set Settings
	if i.Amend != nil {
		i.Amend.applyTo(&set)
	}
	if i.AddModel != nil {
		i.AddModel.Settings.applyTo(&set)
	}
	return set.CheckLimits()
}

func atMost[T int | time.Duration](name string, value, limit T) error {
	if value > limit {
		return refusal.New(refusal.BadRequest, "%s may be at most %v, not %v", name, limit, value)
	}
	return nil
}
