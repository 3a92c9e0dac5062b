package record

// Banks that answer different questions in one sum fill its cells differently, so a total can be one bank's number.

import (
	"github.com/sealedsum/sealedsum/internal/shared/refusal"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

// AsQuestion returns what a bank signs as its [Entry.Base] to say what the numbers in a summed model mean.
func AsQuestion(tag round.Hash) round.Hash {
	copy(tag[:], "question")
	return tag
}

// CheckOneQuestion refuses a round whose totals no bank may have, since its banks signed different questions.
// Most of them must have signed one, or two banks could withhold the average of a model that is not summed.
func (m *Manifest) CheckOneQuestion() error {
	if m.TotalWeight != uint64(len(m.Banks)) { // In a sum, every weight is 1.
		return nil
	}
	questions, askers := map[round.Hash]bool{}, 0
	for i := range m.Banks {
		if tag := m.Banks[i].Base; tag == AsQuestion(tag) {
			questions[tag] = true
			askers++
		}
	}
	if len(questions) < 2 || 2*askers <= len(m.Banks) {
		return nil
	}
	return refusal.New(refusal.BadUpdate, "the banks in round %d did not all ask the same, so its totals could show "+
		"one bank's numbers, and no bank gets them; have them make the same calls, with the same arguments and the "+
		"same labels on their data, from the same round on", m.Round)
}
