package model

import "slices"

// Roles has patterns for the tensors that a bank lets new shapes turn into buffers, and for those that may be trained
// though they were buffers. With an outer optimizer, that decides what step a tensor takes.
type Roles struct {
	Buffers []string `json:"buffers,omitempty"`
	Trained []string `json:"trained,omitempty"`
}

// Unagreed is given all of a model's layouts so far, in order. It returns the tensors of the last whose role has
// changed without consent, even if they have been away meanwhile.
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
			isNamed := slices.ContainsFunc(patterns, func(pattern string) bool { return matches(pattern, t.Name) })
			if !isKnown || isNamed {
				agreed[plainName(t.Name)] = isBuffer
			} else if wasBuffer != isBuffer {
				*list = append(*list, t.Name)
			}
		}
	}
	return changed
}
