package history

import (
	"fmt"

	"github.com/sealedsum/sealedsum/internal/bank/notes"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

const spentDir = "spent-consents"

type spentConsents struct {
	Tensor string `json:"tensor"`
	Count  int    `json:"count"`
}

// SpendConsents notes that a tensor stays at the bank again, after it has become shared so many times. The first
// count patterns with which the bank has consented to share then no longer cover it.
func (d Dir) SpendConsents(tensor string, times, count int) error {
	path := d.recordPath(spentDir, fmt.Sprintf("%d-%s", times, round.HashOf([]byte(tensor))))
	_, err := notes.WriteOnce(path, &spentConsents{tensor, count})
	return err
}

// SpentConsents returns the highest such count of each tensor.
func (d Dir) SpentConsents() (map[string]int, error) {
	files, err := d.files(spentDir, ".json")
	spent := map[string]int{}
	for name := range files {
		note, err := notes.Read[spentConsents](d.path(spentDir, name))
		if err != nil {
			return nil, err
		} else if note != nil {
			spent[note.Tensor] = max(spent[note.Tensor], note.Count)
		}
	}
	return spent, err
}
