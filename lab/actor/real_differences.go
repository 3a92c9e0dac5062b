package actor

import (
	"context"
	"fmt"
	"math"
	"path/filepath"
	"slices"
)

// firstWeight is every value of a real bank's first base. It is small, so that adding a move hardly rounds that.
const firstWeight = 1.0 / 64

func (c *Commands) firstBasePath() string { return filepath.Join(c.Dir, "first.safetensors") }

// Base is what a bank in a model of differences has trained from, and otherwise nil.
func (c *Commands) Base() []float32 { return c.base }

// addBase turns moves into weights. It rounds towards the base, so that no move grows beyond the bound.
func (c *Commands) addBase(moves []float32) (err error) {
	if c.base == nil {
		c.base = slices.Repeat([]float32{firstWeight}, len(moves))
		err = c.write(c.firstBasePath(), c.base)
	}
	for i, before := range c.base {
		weight := before + moves[i]
		if math.Abs(float64(weight)-float64(before)) > math.Abs(float64(moves[i])) {
			weight = math.Nextafter32(weight, before)
		}
		moves[i] = weight
	}
	return err
}

// nameBase returns the flags that name the bank's base, once the bank has that.
func (c *Commands) nameBase(ctx context.Context, t *Turn) (flags []string, err error) {
	if !c.Differences {
		return []string{"--no-base"}, nil
	}
	if c.fetched == 0 {
		_, err = c.persist(ctx, t, func(r *RealUse) *Use { return &r.Submit }, "base", c.firstBasePath())
	}
	return []string{"--after", fmt.Sprint(c.fetched)}, err
}
