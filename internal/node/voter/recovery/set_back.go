package recovery

import "slices"

// setBackMajority returns the forgetful voters with those whose logs are shorter than another node has seen them,
// if they are a majority with the silent ones. They may then have committed anything after the newest log ends.
func setBackMajority(voters Members, forgetful, silent []string, all []Report) []string {
	lost := slices.Clone(forgetful)
	for _, r := range all {
		hasSeenMore := func(other Report) bool { return other.Held[r.Name].After(r.Log.Last) }
		if r.Log != nil && !r.Damaged && voters.Has(r.Name) && !slices.Contains(lost, r.Name) &&
			slices.ContainsFunc(all, hasSeenMore) {
			lost = append(lost, r.Name)
		}
	}
	if 2*(len(lost)+len(silent)) <= len(voters) || len(lost) == len(forgetful) {
		return nil
	}
	slices.Sort(lost)
	return lost
}

// isAnyHeldAfter reports whether a node has seen another with a committed entry beyond the end of a log.
func isAnyHeldAfter(last Position, all []Report) bool {
	for _, r := range all {
		for _, held := range r.Held {
			if held.After(last) {
				return true
			}
		}
	}
	return false
}
