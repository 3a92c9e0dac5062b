package witness

import (
	"maps"

	"github.com/sealedsum/sealedsum/internal/shared/api"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

// A node whose own links fail one after the other sees what it would if the others died in turn. So each node says
// whom it has lost, and decide.Roll.Partner goes by that. It is not kept on the disk, where it could be out of date.

// saidLoss is the part of a node's word that is about that.
type saidLoss struct {
	of         round.NodeName
	startedAt  int64
	wordsHeard uint64
}

// after keeps a late word from undoing the news that a node is back.
func (l saidLoss) after(word api.Word) saidLoss {
	if word.StartedAt == l.startedAt && word.WordsHeard < l.wordsHeard {
		return l
	}
	return saidLoss{word.Lost, word.StartedAt, word.WordsHeard}
}

func (w *Service) ownLoss() saidLoss {
	revoked, in := w.View.FirstState().Revoked, &w.inquiries
	in.mu.Lock()
	defer in.mu.Unlock()
	loss, lost := saidLoss{wordsHeard: in.words.Load()}, 0
	for name, met := range in.known {
		if met.IsLost && !revoked.Has(round.RevocationOfNode(name)) {
			loss.of, lost = name, lost+1
		}
	}
	if lost > 1 {
		loss.of = ""
	}
	return loss
}

// spreadLoss has a node of four greet the others, if it has lost one or heard it again.
func (w *Service) spreadLoss() {
	lost, in := w.ownLoss().of, &w.inquiries
	in.mu.Lock()
	isNews := lost != in.spread
	in.spread = lost
	in.mu.Unlock()
	if isNews && 1+len(w.roll(nil, nil)) == round.NodesForMostWitnesses {
		in.rollDue.Raise()
	}
}

// saidLosses are those of the first model, since another may have been added after a node fell silent.
func (w *Service) saidLosses() map[round.NodeName]saidLoss {
	in := &w.handovers.first.inquiries
	in.mu.Lock()
	defer in.mu.Unlock()
	return maps.Clone(in.losses)
}
