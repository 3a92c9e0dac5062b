package model

// One operator can write a layout. This file says which of its changes a bank must first agree to. Each function
// takes all of a model's layouts so far, in order, and judges the last.

import (
	"maps"
	"regexp"
	"slices"
	"strings"
)

// Roles has patterns for the tensors whose roles a bank lets new shapes change.
type Roles struct {
	// Buffers may turn into buffers, and Trained may be trained though they were buffers. With an outer optimizer,
	// that decides what step a tensor takes.
	Buffers []string `json:"buffers,omitempty"`
	Trained []string `json:"trained,omitempty"`
	// Restricted may become non-negative, constant or tied.
	Restricted []string `json:"restricted,omitempty"`
}

func matchesAny(patterns []string, name string) bool {
	return slices.ContainsFunc(patterns, func(pattern string) bool { return matches(pattern, name) })
}

// Unagreed returns the tensors whose step has changed without consent, even if they have been away meanwhile.
func (r Roles) Unagreed(layouts []Layout) (changed Roles) {
	agreed := map[string]bool{}
	for _, l := range layouts {
		changed = Roles{}
		for _, t := range l.Shared() {
			isBuffer, patterns, list := t.IsBuffer(), r.Trained, &changed.Trained
			if isBuffer {
				patterns, list = r.Buffers, &changed.Buffers
			}
			wasBuffer, isKnown := agreed[plainName(t.Name)]
			if !isKnown || matchesAny(patterns, t.Name) {
				agreed[plainName(t.Name)] = isBuffer
			} else if wasBuffer != isBuffer {
				*list = append(*list, t.Name)
			}
		}
	}
	return changed
}

// demands is what a layout asks of a tensor's values. A bank whose values fail that drops out, which operators see.
type demands struct {
	// sign and constant are 0 for no demand, 1 for a proposal, and 2 for one that holds for every update.
	sign, constant int
	// tie is equal for the tensors that must be equal.
	tie string
	// isLocal says that the tensor has never been shared. That takes a consent of its own, if it is any secret.
	isLocal bool
}

func (l Layout) demandsOn(t Tensor) demands {
	d := demands{tie: plainName(t.Name), isLocal: t.Local}
	strength := func(isFirm bool) int {
		if isFirm {
			return 2
		}
		return 1
	}
	if t.Constant != "" {
		d.constant = strength(t.Stated || !isStatistic(t.Name))
	} else if !t.Local && t.isNonNegative() {
		d.sign = strength(t.Stated)
	}
	if leader, has := l.find(t.TiedTo); has && !t.Local && leader.Stated {
		d.tie = plainName(leader.Name)
	}
	return d
}

// Restricts returns the tensors that banks had before, and whose values can now have an update refused in a new
// way, without consent.
func (r Roles) Restricts(layouts []Layout) (names []string) {
	agreed := map[string]demands{}
	for i, l := range layouts {
		names = nil
		earlierTies := map[string]map[string]bool{}
		for _, t := range l {
			if before, isKnown := agreed[plainName(t.Name)]; isKnown && !before.isLocal && !t.Local {
				tie := l.demandsOn(t).tie
				earlierTies[tie] = merged(earlierTies[tie], map[string]bool{before.tie: true})
			}
		}
		for _, t := range l {
			now := l.demandsOn(t)
			before, isKnown := agreed[plainName(t.Name)]
			isOld := isKnown && (t.Local || !before.isLocal) || !isKnown && i > 0 && now.constant > 0 && staysUnlisted(t.Name)
			isStricter := now.sign > before.sign || now.constant > before.constant ||
				!t.Local && len(earlierTies[now.tie]) > 1
			if isOld && isStricter && !matchesAny(r.Restricted, t.Name) {
				names = append(names, t.Name)
				continue
			}
			if t.Local && isKnown && !before.isLocal { // An old consent to share it must not cover a new demand.
				now.sign, now.tie, now.isLocal = before.sign, before.tie, false
			}
			agreed[plainName(t.Name)] = now
		}
	}
	return names
}

// An update may have these though the layout lacks them, and they then stay at the bank.
var unlistedName = regexp.MustCompile(`(running|moving)_(mean|var|variance|std)(:\d+)?$`)

func staysUnlisted(name string) bool { return unlistedName.MatchString(name) }

// Opening is a new shape that has begun to share some tensors, for which the bank has given no consent.
type Opening struct {
	// Shared has those of them that are still shared.
	Shared []string `json:"shared"`
	// Kept has the tensors that had stayed at the bank at some time before, since they were local or were left out.
	Kept []string `json:"kept"`
}

// Openings leaves out the tensors that patterns name.
func Openings(layouts []Layout, patterns []string) []Opening {
	return Shares{Patterns: patterns}.Openings(layouts)
}

// Shares is a bank's consent to share tensors.
type Shares struct {
	Patterns []string
	// Spent says for some tensors how many of the first patterns no longer cover them.
	Spent map[string]int
}

func (s Shares) cover(name string) bool {
	return matchesAny(s.Patterns[min(s.Spent[plainName(name)], len(s.Patterns)):], name)
}

// TakenBack returns the tensors that new shapes have begun to share, and how often, if the last does not share them.
func TakenBack(layouts []Layout) map[string]int {
	times, wasShared := map[string]int{}, layouts[0].sharedNames()
	for _, l := range layouts[1:] {
		isShared := l.sharedNames()
		for name := range isShared {
			if !wasShared[name] {
				times[name]++
			}
		}
		wasShared = isShared
	}
	maps.DeleteFunc(times, func(name string, _ int) bool { return wasShared[name] })
	return times
}

// Openings leaves out the tensors that s covers.
func (s Shares) Openings(layouts []Layout) (openings []Opening) {
	var wasShared, wasListed map[string]bool
	kept, inTheEnd := map[string]bool{}, layouts[len(layouts)-1].sharedNames()
	for i, l := range layouts {
		var opened []string
		for _, t := range l.Shared() {
			name := plainName(t.Name)
			if i > 0 && !wasShared[name] && inTheEnd[name] && !s.cover(t.Name) {
				opened = append(opened, t.Name)
				kept[name] = kept[name] || staysUnlisted(name) && t.Dtype == ""
			}
		}
		maps.DeleteFunc(kept, func(_ string, is bool) bool { return !is })
		if opened != nil && len(kept) > 0 {
			openings = append(openings, Opening{opened, slices.Sorted(maps.Keys(kept))})
		}
		isListed := map[string]bool{}
		for _, t := range l {
			name := plainName(t.Name)
			// A constant has the founder's values, and so is no bank's secret. A statistic may have been measured since.
			isListed[name], kept[name] = true, kept[name] || t.Role() == Local || t.Local && t.IsStatistic()
		}
		for name := range wasListed {
			kept[name] = kept[name] || !isListed[name]
		}
		wasShared, wasListed = l.sharedNames(), isListed
	}
	return openings
}

func (l Layout) sharedNames() map[string]bool {
	names := map[string]bool{}
	for _, t := range l.Shared() {
		names[plainName(t.Name)] = true
	}
	return names
}

// Exposed returns the shared tensors whose names show that their values used to stay at the bank. A list of tensors
// can be given as one, and one as a list, so a name also stands for all that it has in it.
func Exposed(openings []Opening) (names []string) {
	for _, o := range openings {
		isKept, holdsKept := map[string]bool{}, map[string]bool{}
		for _, name := range o.Kept {
			isKept[name] = true
			for _, part := range withHolders(name) {
				holdsKept[part] = true
			}
		}
		for _, name := range o.Shared {
			plain := plainName(name)
			if holdsKept[plain] || slices.ContainsFunc(withHolders(plain), func(part string) bool { return isKept[part] }) {
				names = append(names, name)
			}
		}
	}
	return slices.Compact(slices.Sorted(slices.Values(names)))
}

// withHolders returns "a.b.c", "a.b" and "a".
func withHolders(name string) (names []string) {
	for end := len(name); end >= 0; end = strings.LastIndexByte(name[:end], '.') {
		names = append(names, name[:end])
	}
	return names
}
