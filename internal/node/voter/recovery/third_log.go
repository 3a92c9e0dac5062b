package recovery

import "slices"

// LogsPerReceipt is how many logs have a receipt before its bank takes it, while so many work.
const LogsPerReceipt = 3

// hasThirdLog reports whether the logs that are left have every receipt, if their members were at work to the end.
// No log can show that: one that was cut off, while the lost voters went on, ends just the same.
func hasThirdLog(log *Summary, heard map[string]Report, lost, unaccounted []string) bool {
	for _, name := range unaccounted {
		if !slices.Contains(lost, name) { // Its disk is an old copy.
			return false
		}
		for _, r := range heard {
			if epochOf(r.Announcements[name]) > epochOf(log.Last.Term) { // Rounds that were given up must stay so.
				return false
			}
		}
	}
	lostLogs := slices.DeleteFunc(slices.Clone(lost), func(name string) bool { return !log.Members.Has(name) })
	return len(lostLogs) < LogsPerReceipt && slices.ContainsFunc(log.Members, func(m Member) bool {
		r := heard[m.Name]
		return r.MayHoldWrites() && !r.Damaged && !slices.Contains(lost, m.Name)
	})
}
