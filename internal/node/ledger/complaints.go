package ledger

import (
	"encoding/json"
	"fmt"
	"slices"

	"github.com/sealedsum/sealedsum/internal/shared/record"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

func complaintPrefix(n round.Number) string { return fmt.Sprintf("%scomplaint/%020d/", statePrefix, n) }

// complaintKey lets a bank both decline a round and complain of it.
func complaintKey(c *record.Complaint) string {
	if c.Fault == record.Declined {
		return complaintPrefix(c.Round) + string(c.Bank) + "/declined"
	}
	return complaintPrefix(c.Round) + string(c.Bank)
}

// applyComplaint relies on a round's complaints being deleted all at once.
func (b *builder) applyComplaint(n round.Number, e Entry) error {
	b.Complaints = clone(b.Complaints)
	if e.Deleted {
		delete(b.Complaints, n)
		return nil
	}
	c := new(record.Complaint)
	if err := json.Unmarshal(e.Value, c); err != nil {
		return err
	}
	if c.Round != n || e.Key != complaintKey(c) {
		return errMisfiled
	}
	others := slices.DeleteFunc(slices.Clone(b.Complaints[n]), func(other *record.Complaint) bool {
		return other.Bank == c.Bank && complaintKey(other) == e.Key
	})
	b.Complaints[n] = append(others, c)
	return nil
}
